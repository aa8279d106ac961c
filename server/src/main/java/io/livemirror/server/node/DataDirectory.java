package io.livemirror.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.Disk;
import io.livemirror.core.io.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.stream.Stream;

/** A node's data directory, locked against a second process and bound to one node of one cluster. */
public final class DataDirectory implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;

    private final Path root;
    private final FileChannel lockFile;

    DataDirectory(Path root) throws IOException {
        this.root = Files.createDirectories(root);
        PrivateFiles.restrictAccess(root);
        lockFile = FileChannel.open(root.resolve("lock"), CREATE, StandardOpenOption.WRITE);
        if (lockFile.tryLock() == null) {
            lockFile.close();
            throw new LivemirrorException(SqlState.OBJECT_IN_USE, "another process uses data_directory " + root);
        }
        // A start that was refused does not bind the directory to that cluster.
        if (!hasOwner(root)) {
            Files.deleteIfExists(getCatalogFile());
        }
    }

    /** Returns whether {@code root} is bound to a cluster. */
    public static boolean hasOwner(Path root) {
        return Files.exists(root.resolve("identity"));
    }

    /** Records the owner of a new directory, and refuses a directory that has another owner. */
    void checkOwner(String clusterId, int nodeId) throws IOException {
        Path file = root.resolve("identity");
        String expected = "format_version=%d cluster_id=%s node_id=%d".formatted(FORMAT_VERSION, clusterId, nodeId);
        if (!Files.exists(file)) {
            writeLine(file, expected);
        }
        String actual = Files.readString(file).strip();
        if (!actual.equals(expected)) {
            // The directory of an earlier release had no catalog of its own, and must not keep that of another cluster.
            if (!actual.contains(clusterId)) {
                Files.deleteIfExists(getCatalogFile());
            }
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "data_directory %s has %s, but node_id and object_store give %s".formatted(root, actual, expected));
        }
    }

    /** Returns the file with this node's copy of the catalog. */
    Path getCatalogFile() {
        return root.resolve("catalog");
    }

    Path getLogDirectory() throws IOException {
        return resolve("log");
    }

    boolean hasLog() throws IOException {
        return !Disk.LOCAL.listFiles(getLogDirectory()).isEmpty();
    }

    /** Returns an id that is new if the log is lost or put back. It includes an inode number, so a copy of the directory has another. */
    String assignDiskId() throws IOException {
        Path file = root.resolve("disk-id");
        if (!Files.exists(file) || !hasLog() || hasRestoredFile(file)) {
            writeLine(file, UUID.randomUUID().toString());
        }
        return Files.readString(file).strip() + "/" + Files.getAttribute(file, "unix:ino");
    }

    /** A file that a tool has put back with its modification time was created after that time, and after the disk's id. */
    private boolean hasRestoredFile(Path idFile) throws IOException {
        Instant idTime = Files.getLastModifiedTime(idFile).toInstant();
        try (Stream<Path> logFiles = Files.list(getLogDirectory())) {
            for (Path file : Stream.concat(Stream.of(idFile), logFiles).toList()) {
                FileTimes times = FileTimes.readTimes(file);
                if (times.isCopy(Duration.ZERO) && times.creationTime().isAfter(idTime)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns a subdirectory, after creating it if needed. */
    Path resolve(String name) throws IOException {
        return Files.createDirectories(root.resolve(name));
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    private static void writeLine(Path file, String line) throws IOException {
        Disk.LOCAL.replaceFile(file, (line + "\n").getBytes(UTF_8));
    }
}
