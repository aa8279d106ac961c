package io.livemirror.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockDevicesTest {
    @ParameterizedTest
    @CsvSource({
        "dm/uuid, LVM-abc, LVM-abc",
        "dm/uuid, CRYPT-LUKS2-abc-name, ''",
        "device/serial, vol01234567890abcdef, vol01234567890abcdef",
        "device/serial, controller-3, ''",
        "loop/backing_file, /images/a.img, /images/a.img"
    })
    void diskAndItsPartitionHaveOnlyAPersistentId(
            String attribute, String value, String expectedId, @TempDir Path directory) throws IOException {
        Path disk = directory.resolve("devices/disk");
        Path partition = Files.createDirectories(disk.resolve("part1"));
        Files.writeString(partition.resolve("partition"), "1\n");
        Files.createDirectories(disk.resolve(attribute).getParent());
        Files.writeString(disk.resolve(attribute), value + " \n");
        Files.createSymbolicLink(directory.resolve("259:0"), disk);
        Files.createSymbolicLink(directory.resolve("259:257"), partition);
        BlockDevices devices = new BlockDevices(directory);

        assertThat(devices.findVolumeId(0x10300)).isEqualTo(expectedId);
        assertThat(devices.findVolumeId(0x110301)).isEqualTo(expectedId);
        assertThat(devices.findVolumeId(42)).isEmpty();
    }
}
