package io.livemirror.log.wal;

import io.livemirror.core.io.Disk;
import java.io.IOException;
import java.nio.file.Path;

/** An empty file that says that a log may lack synced records. It lasts until every group has saved that fact in its own state. */
public final class IncompleteLogMarker {
    private static final String FILE_NAME = "incomplete";

    private IncompleteLogMarker() {}

    public static void createMarker(Disk disk, Path logDirectory) throws IOException {
        disk.replaceFile(logDirectory.resolve(FILE_NAME), LogEntry.NO_BYTES);
    }

    static boolean hasMarker(Disk disk, Path logDirectory) {
        return disk.exists(logDirectory.resolve(FILE_NAME));
    }

    static void deleteMarker(Disk disk, Path logDirectory) throws IOException {
        disk.deleteRecursively(logDirectory.resolve(FILE_NAME));
    }
}
