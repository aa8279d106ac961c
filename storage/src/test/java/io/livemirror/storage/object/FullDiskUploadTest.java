package io.livemirror.storage.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskSpace;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskUploadTest {
    @Test
    void onlyTheTemporaryFileOfAnUploadUsesTheLastUnit(@TempDir Path directory) throws IOException {
        Disk disk = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> method.getName().equals("measureSpace")
                        ? new DiskSpace(1 << 30, () -> 20 << 20)
                        : method.invoke(Disk.LOCAL, arguments));
        byte[] content = new byte[100_000];
        try (SpillDirectory spills = new SpillDirectory(disk, directory, 4096);
                ObjectOutput upload = spills.createOutput();
                ObjectOutput spill = spills.createOutput(DiskSpace.Use.BUFFER_SPILLS)) {
            upload.write(content);
            upload.readContent(written -> assertThat(written.byteSize()).isEqualTo(content.length));

            assertThatThrownBy(upload::openLocalFile).hasMessageContaining("reserved for the log");
            assertThatThrownBy(() -> spill.write(content)).hasMessageContaining("and for uploads");
        }
    }
}
