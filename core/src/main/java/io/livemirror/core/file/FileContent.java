package io.livemirror.core.file;

import io.livemirror.core.encoding.Layouts;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.file.FileFormat.Extent;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/** The bytes of a data file, and the verification of their checksums. */
record FileContent(MemorySegment segment, String name) {
    /** CRC32C cannot read memory of a shared arena, so the bytes pass through a buffer that fits the L1 cache. */
    private static final ThreadLocal<byte[]> CHECKSUM_BUFFERS = ThreadLocal.withInitial(() -> new byte[1 << 14]);

    /** Returns the bytes of {@code extent}, or throws an error that names it by {@code description}. */
    MemorySegment verifyExtent(Extent extent, String description) {
        if (!hasValidChecksum(extent)) {
            throw createChecksumError(extent, description);
        }
        return segment.asSlice(extent.offset(), extent.size());
    }

    boolean hasValidChecksum(Extent extent) {
        if (extent.offset() < 0 || extent.size() < 0 || extent.offset() > segment.byteSize() - extent.size()) {
            return false;
        }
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
        return new LivemirrorException(SqlState.DATA_CORRUPTED, "data file %s is corrupt: %s".formatted(name, reason));
    }
}
