package io.livemirror.server.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** A node's data directory, locked against a second process and bound to one node of one cluster. */
final class DataDirectory implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;

    private final Path root;
    private final FileChannel lockFile;

    DataDirectory(Path root) throws IOException {
        this.root = Files.createDirectories(root);
        lockFile = FileChannel.open(root.resolve("lock"), CREATE, StandardOpenOption.WRITE);
        if (lockFile.tryLock() == null) {
            lockFile.close();
            throw new LivemirrorException(SqlState.OBJECT_IN_USE, "another process uses data_directory " + root);
        }
    }

    /** Records the owner of a new directory, and refuses a directory that has another owner. */
    void checkOwner(String clusterId, int nodeId) throws IOException {
        Path file = root.resolve("identity");
        String expected = "format_version=%d cluster_id=%s node_id=%d".formatted(FORMAT_VERSION, clusterId, nodeId);
        if (!Files.exists(file)) {
            Path temporaryFile =
                    Files.writeString(root.resolve("identity.tmp"), expected + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        }
        String actual = Files.readString(file).strip();
        if (!actual.equals(expected)) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "data_directory %s has %s, but node_id and object_store give %s".formatted(root, actual, expected));
        }
    }

    /** Returns a subdirectory, after creating it if needed. */
    Path resolve(String name) throws IOException {
        return Files.createDirectories(root.resolve(name));
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }
}
