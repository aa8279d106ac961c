package io.livemirror.core;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC-32C, the checksum of every format. */
public final class Checksums {
    /** A ByteBuffer holds less than 2 GiB, and one update delays safepoints until it returns. */
    private static final int CHUNK_BYTES = 1 << 20;

    private Checksums() {}

    public static int computeChecksum(byte[] content) {
        return computeChecksum(content, 0, content.length);
    }

    public static int computeChecksum(byte[] content, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(content, offset, length);
        return (int) checksum.getValue();
    }

    /** Covers the remaining bytes of {@code content}, and keeps its position. */
    public static int computeChecksum(ByteBuffer content) {
        return computeChecksum(MemorySegment.ofBuffer(content));
    }

    public static int computeChecksum(MemorySegment content) {
        CRC32C checksum = new CRC32C();
        updateChecksum(checksum, content);
        return (int) checksum.getValue();
    }

    public static void updateChecksum(CRC32C checksum, MemorySegment content) {
        for (long offset = 0; offset < content.byteSize(); offset += CHUNK_BYTES) {
            checksum.update(content.asSlice(offset, Math.min(CHUNK_BYTES, content.byteSize() - offset))
                    .asByteBuffer());
        }
    }
}
