package io.livemirror.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** The machine or container to which a loopback address refers. What the operating system does not provide is "". */
record NetworkStack(String hostId, String bootId, String namespaceId) {
    static NetworkStack readLocal() {
        String host = readText("/etc/machine-id") + readText("/proc/sys/kernel/hostname");
        return new NetworkStack(
                UUID.nameUUIDFromBytes(host.getBytes(UTF_8)).toString(),
                readText("/proc/sys/kernel/random/boot_id"),
                readNamespaceId());
    }

    /** Returns whether a process of {@code other} can exist although this stack has no listener at its loopback address. */
    boolean isSeparateFrom(NetworkStack other) {
        // A reboot has ended every process.
        return bootId.equals(other.bootId) ? !namespaceId.equals(other.namespaceId) : !hostId.equals(other.hostId);
    }

    private static String readText(String path) {
        try {
            return Files.readString(Path.of(path)).strip();
        } catch (IOException _) {
            return "";
        }
    }

    private static String readNamespaceId() {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
        } catch (IOException _) {
            return "";
        }
    }
}
