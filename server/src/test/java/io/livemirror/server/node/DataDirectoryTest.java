package io.livemirror.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @Test
    void diskIdChangesOnceAfterTheLogWasPutBack(@TempDir Path root) throws Exception {
        try (DataDirectory directory = new DataDirectory(root)) {
            Path segment = Files.createFile(directory.getLogDirectory().resolve("segment"));
            String originalId = directory.assignDiskId();
            assertThat(directory.assignDiskId()).isEqualTo(originalId);
            FileTime originalTime = Files.getLastModifiedTime(segment);
            // The copy must be created in a later tick of the file system's clock.
            do {
                Files.delete(segment);
                Files.createFile(segment);
            } while (Files.getLastModifiedTime(segment).compareTo(Files.getLastModifiedTime(root.resolve("disk-id")))
                    <= 0);
            Files.setLastModifiedTime(segment, originalTime);
            Assumptions.assumeFalse(
                    originalTime.equals(Files.getAttribute(segment, "creationTime")),
                    "the file system records no creation time");

            String restoredId = directory.assignDiskId();

            assertThat(restoredId).isNotEqualTo(originalId);
            assertThat(directory.assignDiskId()).isEqualTo(restoredId);
        }
    }
}
