package io.livemirror.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Linux's description of its block devices. {@code directory} has an entry named MAJOR:MINOR for each. */
record BlockDevices(Path directory) {
    static final BlockDevices SYSTEM = new BlockDevices(Path.of("/sys/dev/block"));

    /**
     * Returns an id that the volume keeps on every machine, and that differs in its clones, or "" if none is known. Other
     * serial numbers are ignored, because a hypervisor or an iSCSI target can assign new ones at each attachment.
     */
    String findVolumeId(long deviceNumber) {
        long major = (deviceNumber >>> 8) & 0xfff;
        long minor = (deviceNumber & 0xff) | ((deviceNumber >>> 12) & 0xfff00);
        Path device = directory.resolve(major + ":" + minor);
        // The entry is a symbolic link, and a partition's target is inside that of its disk.
        Path disk = Files.exists(device.resolve("partition")) ? device.resolve("..") : device;
        String mapperId = readAttribute(disk.resolve("dm/uuid"));
        if (mapperId.startsWith("LVM-")) {
            return mapperId;
        }
        String serialNumber = readAttribute(disk.resolve("device/serial"));
        // Amazon EBS reports the volume's id.
        return serialNumber.matches("vol\\p{XDigit}{8,}")
                ? serialNumber
                : readAttribute(disk.resolve("loop/backing_file"));
    }

    private static String readAttribute(Path file) {
        try {
            return Files.readString(file).lines().findFirst().orElse("").strip();
        } catch (IOException _) {
            return "";
        }
    }
}
