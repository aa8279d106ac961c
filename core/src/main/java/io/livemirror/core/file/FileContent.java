package io.livemirror.core.file;

import io.livemirror.core.encoding.Layouts;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.FileFormat.Extent;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The bytes of a data file, their loading, and the verification of their checksums. */
record FileContent(
        MemorySegment segment, RangeLoader loader, String name, Consumer<UnreadableFileException> damageListener) {
    /** CRC32C cannot read memory of a shared arena, so the bytes pass through a buffer that fits the L1 cache. */
    private static final ThreadLocal<byte[]> CHECKSUM_BUFFERS = ThreadLocal.withInitial(() -> new byte[1 << 14]);

    /** Returns the bytes of {@code extent}, or throws an error that names it by {@code description}. */
    MemorySegment verifyExtent(Extent extent, String description) {
        if (!loadValidExtent(extent, 0)) {
            throw createChecksumError(extent, description);
        }
        return segment.asSlice(extent.offset(), extent.size());
    }

    void loadRange(long start, long end, long readAheadEnd) {
        try {
            loader.loadRange(start, end, readAheadEnd);
        } catch (IOException e) {
            throw createFetchError(e);
        }
    }

    /** Loads {@code extent} and returns whether it has its checksum. A damaged copy is fetched once more. */
    boolean loadValidExtent(Extent extent, long readAheadEnd) {
        if (extent.offset() < 0 || extent.size() < 0 || extent.offset() > segment.byteSize() - extent.size()) {
            return false;
        }
        long end = extent.offset() + extent.size();
        loadRange(extent.offset(), end, readAheadEnd);
        try {
            return hasValidChecksum(extent) || (loader.reloadRange(extent.offset(), end) && hasValidChecksum(extent));
        } catch (IOException e) {
            throw createFetchError(e);
        }
    }

    private LivemirrorException createFetchError(IOException cause) {
        if (cause instanceof NoSuchFileException) {
            return reportDamage(UnreadableFileException.createMissing(name));
        }
        return new LivemirrorException(
                SqlState.IO_ERROR, "cannot fetch data file %s: %s".formatted(name, cause.getMessage()), cause);
    }

    private boolean hasValidChecksum(Extent extent) {
        CRC32C checksum = new CRC32C();
        byte[] buffer = CHECKSUM_BUFFERS.get();
        for (long position = 0; position < extent.size(); position += buffer.length) {
            int length = (int) Math.min(buffer.length, extent.size() - position);
            MemorySegment.copy(segment, Layouts.BYTE, extent.offset() + position, buffer, 0, length);
            checksum.update(buffer, 0, length);
        }
        return (int) checksum.getValue() == extent.checksum();
    }

    LivemirrorException createChecksumError(Extent extent, String description) {
        return createCorruptionError("%s (offset=%d, size=%d) does not match checksum=%08x"
                .formatted(description, extent.offset(), extent.size(), extent.checksum()));
    }

    LivemirrorException createCorruptionError(String reason) {
        return reportDamage(new UnreadableFileException(
                SqlState.DATA_CORRUPTED, name, "data file %s is corrupt: %s".formatted(name, reason)));
    }

    private UnreadableFileException reportDamage(UnreadableFileException error) {
        damageListener.accept(error);
        return error;
    }
}
