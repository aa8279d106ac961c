package io.livemirror.execution.memory;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.DiskSpace;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** The directory of a node's spill files, and the quota that they share. Thread-safe. */
public final class SpillSpace {
    private final Path directory;
    private final long limitBytes;
    private final DiskSpace disk;
    private final AtomicLong usedBytes = new AtomicLong();

    public SpillSpace(Path directory, long limitBytes, DiskSpace disk) {
        this.directory = directory;
        this.limitBytes = limitBytes;
        this.disk = disk;
    }

    public static SpillSpace createUnlimited(Path directory) {
        return new SpillSpace(directory, Long.MAX_VALUE, DiskSpace.UNLIMITED);
    }

    public Path getDirectory() {
        return directory;
    }

    public DiskSpace getDisk() {
        return disk;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Counts bytes that are about to be written, or fails with SQLSTATE 53400 or 53100. */
    void reserveBytes(long byteCount) {
        if (byteCount > disk.getAvailableBytes(DiskSpace.Use.TEMPORARY_FILES)) {
            throw new LivemirrorException(
                    SqlState.DISK_FULL,
                    "cannot spill to %s: its %d MiB of free disk space are reserved for the log and storage"
                            .formatted(directory, disk.getFreeBytes() >> 20));
        }
        if (usedBytes.addAndGet(byteCount) > limitBytes) {
            releaseBytes(byteCount);
            throw new LivemirrorException(
                    SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                    "the spill files of the node's queries exceed spill_limit=%dm".formatted(limitBytes >> 20));
        }
    }

    void releaseBytes(long byteCount) {
        usedBytes.addAndGet(-byteCount);
    }
}
