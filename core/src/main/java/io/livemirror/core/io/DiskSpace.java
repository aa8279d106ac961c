package io.livemirror.core.io;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * The free space of a node's disk, and the order in which its users stop as the disk fills. The log never stops here,
 * so the last of the space is reserved for it. Thread-safe, and cheap enough to ask for every batch.
 */
public final class DiskSpace {
    public static final DiskSpace UNLIMITED = new DiskSpace(Long.MAX_VALUE, () -> Long.MAX_VALUE);

    /** Before its log is truncated, a change can be in a local file, in a data file and in a checkpoint. */
    private static final int WRITTEN_BYTES_PER_LOG_BYTE = 3;

    private final long totalBytes;
    private final long reserveUnitBytes;
    private final LongSupplier freeBytesReader;
    private volatile long freeBytes;

    /** Each use must leave a number of reserve units free. A unit is 1% of the disk, from 32 MiB to 1 GiB. */
    public enum Use {
        /** The temporary file of an upload, which frees the log and the spills. It is deleted when the upload ends. */
        UPLOADS(0),
        /** Flushes, rewrites and checkpoints, which let the log be truncated and garbage be deleted. */
        STORAGE(1),
        /** New changes from senders. */
        CHANGES(3),
        /** Write buffers that move to the disk. Only an upload frees them, and it needs a temporary file first. */
        BUFFER_SPILLS(4),
        /** Replaced files that only old snapshots read. */
        PINS(4),
        /** Spill files of queries, and cached copies of objects. */
        TEMPORARY_FILES(5);

        private final int unitCount;

        Use(int unitCount) {
            this.unitCount = unitCount;
        }
    }

    public DiskSpace(long totalBytes, LongSupplier freeBytesReader) {
        this.totalBytes = totalBytes;
        this.freeBytesReader = freeBytesReader;
        reserveUnitBytes = Math.clamp(totalBytes / 100, 32L << 20, 1L << 30);
        freeBytes = freeBytesReader.getAsLong();
    }

    /** Measures the file system that has {@code directory}, or will have it once it is created. */
    public static DiskSpace measureDirectory(Path directory) {
        Path existing = directory.toAbsolutePath();
        while (!Files.exists(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        File file = existing.toFile();
        return file.getTotalSpace() == 0 ? UNLIMITED : new DiskSpace(file.getTotalSpace(), file::getUsableSpace);
    }

    /** Reads the free space again. One thread calls it about ten times a second. */
    public void refreshFreeBytes() {
        freeBytes = freeBytesReader.getAsLong();
    }

    public long getTotalBytes() {
        return totalBytes;
    }

    public long getFreeBytes() {
        return freeBytes;
    }

    /** Returns how much more {@code use} may write, which is negative once it should give space back. */
    public long getAvailableBytes(Use use) {
        return freeBytes - use.unitCount * reserveUnitBytes;
    }

    public boolean hasRoomFor(Use use) {
        return getAvailableBytes(use) > 0;
    }

    /** Returns whether senders may add to a log of {@code logBytes}, whose changes storage has yet to write. */
    public boolean hasRoomForChanges(long logBytes) {
        return getAvailableBytes(Use.CHANGES) > WRITTEN_BYTES_PER_LOG_BYTE * logBytes;
    }

    /** Returns whether the disk has twice the reserve at which its first users stop. */
    public boolean hasRoomForReplica() {
        return getAvailableBytes(Use.TEMPORARY_FILES) > Use.TEMPORARY_FILES.unitCount * reserveUnitBytes;
    }

    /** Throws unless storage may write {@code byteCount} more bytes. */
    public void checkRoomForFile(long byteCount) throws IOException {
        checkRoomForFile(byteCount, Use.STORAGE);
    }

    /** Throws unless {@code use} may write {@code byteCount} more bytes. */
    public void checkRoomForFile(long byteCount, Use use) throws IOException {
        if (byteCount > getAvailableBytes(use)) {
            throw new IOException("cannot write %d bytes: the disk has %d free, of which %d are reserved for the log%s"
                    .formatted(
                            byteCount,
                            freeBytes,
                            use.unitCount * reserveUnitBytes,
                            use == Use.BUFFER_SPILLS ? " and for uploads" : ""));
        }
    }
}
