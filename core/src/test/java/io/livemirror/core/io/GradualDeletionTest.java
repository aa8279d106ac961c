package io.livemirror.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests {@link Disk#deleteGradually}. */
final class GradualDeletionTest {
    @Test
    @Timeout(60)
    void removesTheNameAtOnceAndTruncatesToTheLastStep(@TempDir Path directory)
            throws IOException, InterruptedException {
        Path path = Files.write(directory.resolve("segment"), new byte[5 << 20]);
        try (FileChannel observer = FileChannel.open(path)) {
            Disk.LOCAL.deleteGradually(path);
            assertThat(path).doesNotExist();
            while (observer.size() > 1 << 20) {
                Thread.sleep(1);
            }
            assertThat(observer.size()).isEqualTo(1 << 20);
        }
    }
}
