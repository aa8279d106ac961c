package io.livemirror.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeapPagesTest {
    @Test
    void allocationKeepsTheContentAndSize(@TempDir Path directory) throws IOException {
        byte[] content = new byte[(5 << 20) + 1];
        new SplittableRandom(1).nextBytes(content);
        Path file = Files.write(directory.resolve("heap"), content);

        HeapPages.allocateFile(file);

        assertThat(file).hasBinaryContent(content);
    }

    @Test
    void smallHeapUsesNoHugePages() {
        assertThat(HeapPages.usesHugePages(1 << 30)).isFalse();
    }
}
