package io.livemirror.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest {
    /** A truncation takes the pages from a mapping, as another machine's deletion does on NFS. */
    @Test
    void mappingOfALocalCopyOutlivesTheSharedFile(@TempDir Path root, @TempDir Path copyDirectory) throws IOException {
        byte[] content = {1, 2, 3};
        ObjectStore store = new DirectoryObjectStore(root, copyDirectory);
        store.put("object", MemorySegment.ofArray(content));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mapping = store.map("object", arena);
            Files.write(root.resolve("object"), new byte[0]);
            assertThat(mapping.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(content);
        }
        assertThat(copyDirectory).isEmptyDirectory();
    }
}
