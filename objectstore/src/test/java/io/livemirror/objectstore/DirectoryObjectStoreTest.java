package io.livemirror.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.io.ReadableFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest {
    @TempDir
    Path root;

    @Test
    void truncatedFileReadsAsZerosAndItsReplacementIsReadAfterARefresh() throws IOException {
        ObjectStore store = new DirectoryObjectStore(root);
        store.put("object", MemorySegment.ofArray(new byte[] {1, 2, 3}));
        try (Arena arena = Arena.ofConfined();
                ReadableFile file = store.open("object", ObjectStore.Caching.IMMEDIATE)) {
            MemorySegment target = arena.allocate(3).fill((byte) 9);
            Files.write(root.resolve("object"), new byte[] {1});
            file.readBytes(0, target);
            assertThat(target.toArray(ValueLayout.JAVA_BYTE)).containsExactly(1, 0, 0);

            store.put("object", MemorySegment.ofArray(new byte[] {1, 2, 3}));
            file.refreshRange(0, 3);
            file.readBytes(0, target);
            assertThat(target.toArray(ValueLayout.JAVA_BYTE)).containsExactly(1, 2, 3);
        }
    }
}
