package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchOutput.LONG_VIEW;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/** Reads what {@link BatchOutput} wrote. The input is untrusted, so reads and allocations are bounded. */
final class BatchInput {
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.fastestInstance().safeDecompressor();

    private static final long CHECKSUM_MASK = (1L << (5 * Byte.SIZE)) - 1;
    private static final long[] NO_LONGS = {};

    private final byte[] bytes;
    private final int batchStart;
    private final int limit;
    private @Nullable DecodeArrays reusedArrays;
    private long[] scratch = {};
    private long[] sparseScratch = {};
    private int position;
    private long allocationBudget = 2L * ChangeBatchCodec.MAX_BATCH_BYTES;

    BatchInput(ByteBuffer buffer, @Nullable DecodeArrays reusedArrays) {
        this.reusedArrays = reusedArrays;
        if (buffer.hasArray()) {
            bytes = buffer.array();
            position = buffer.arrayOffset() + buffer.position();
        } else {
            bytes = new byte[buffer.remaining()];
            buffer.get(buffer.position(), bytes);
        }
        batchStart = position;
        limit = position + buffer.remaining() - BatchOutput.PADDING_BYTES;
    }

    static LivemirrorException createMalformed(String cause) {
        return new LivemirrorException(SqlState.PROTOCOL_VIOLATION, "malformed change batch: " + cause);
    }

    static int checkLength(long length) {
        if (length < 0 || length > ChangeBatchCodec.MAX_BATCH_BYTES) {
            throw createMalformed("a value has length %d".formatted(length));
        }
        return (int) length;
    }

    /** Returns the array to which {@link #advance} refers. It has 8 bytes after any position of the batch. */
    byte[] getBytes() {
        return bytes;
    }

    int readByte() {
        return bytes[advance(1)] & 0xFF;
    }

    long readUnsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = bytes[advance(1)];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw createMalformed("an integer has more than 64 bits");
    }

    long readSigned() {
        long value = readUnsigned();
        return (value >>> 1) ^ -(value & 1);
    }

    int readBounded(String name, int maximum) {
        long value = readUnsigned();
        if (value < 0 || value > maximum) {
            throw createMalformed("%s=%d is outside [0, %d]".formatted(name, value, maximum));
        }
        return (int) value;
    }

    /** Reads into a new array of exactly {@code count} values. */
    long[] readPacked(int count) {
        chargeAllocation((long) count * Long.BYTES);
        return unpackValues(count, new long[count]);
    }

    /** Reads the values of a column, whose array can be longer. */
    long[] readColumnValues(int count) {
        chargeAllocation((long) count * Long.BYTES);
        return unpackValues(count, allocateLongs(count));
    }

    /** Reads into an array that the next call overwrites, and that can be longer. */
    long[] readTemporary(int count) {
        chargeAllocation((long) count * Long.BYTES);
        if (scratch.length < count) {
            scratch = allocateLongs(count);
        }
        return unpackValues(count, scratch);
    }

    /**
     * Reads a value for each of {@code states} that is present, and returns one per row, which is 0 for the others. Unless
     * {@code isKept}, the next call overwrites the array.
     */
    long[] readSparseValues(long[] states, int rowCount, boolean isKept) {
        int presentCount = 0;
        for (int index = 0; index < rowCount; index++) {
            presentCount += SentColumn.countPresent(states[index]);
        }
        chargeAllocation((long) rowCount * Long.BYTES);
        if (!isKept && sparseScratch.length < rowCount) {
            sparseScratch = allocateLongs(rowCount);
        }
        long[] values = unpackValues(presentCount, isKept ? allocateLongs(rowCount) : sparseScratch);
        for (int index = rowCount - 1; index >= 0; index--) {
            int count = SentColumn.countPresent(states[index]);
            presentCount -= count;
            values[index] = values[presentCount] & -count;
        }
        return values;
    }

    long[] allocateLongs(int count) {
        return reusedArrays == null ? new long[count] : reusedArrays.acquireLongs(count);
    }

    int[] allocateInts(int count) {
        return reusedArrays == null ? new int[count] : reusedArrays.acquireInts(count);
    }

    /** Returns an array for the strings of a column, and counts them against the declared size. */
    byte[] allocateColumnBytes(long byteCount) {
        chargeAllocation(byteCount);
        return allocatePaddedBytes((int) byteCount);
    }

    /** Returns an array that {@link ByteArrays#copyPadded} can fill with {@code byteCount} bytes. */
    byte[] allocatePaddedBytes(int byteCount) {
        int length = byteCount + ByteArrays.COPY_PADDING;
        return reusedArrays == null ? new byte[length] : reusedArrays.acquireBytes(length);
    }

    /** Reads what {@link BatchOutput#writePacked} wrote into {@code values}, and returns them. */
    long[] unpackValues(int count, long[] values) {
        if (count == 0) {
            return values;
        }
        long minimum = readSigned();
        return unpackBits(count, minimum, readBounded("bitWidth", Long.SIZE), values);
    }

    long[] unpackBits(int count, long minimum, int bitWidth, long[] values) {
        if (bitWidth == 0) {
            Arrays.fill(values, 0, count, minimum);
            return values;
        }
        int start = advance((count * bitWidth + 7) / 8);
        long mask = -1L >>> (Long.SIZE - bitWidth);
        byte[] source = bytes;
        for (int index = 0, bitOffset = 0; index < count; index++, bitOffset += bitWidth) {
            long word = (long) LONG_VIEW.get(source, start + (bitOffset >>> 3));
            values[index] = minimum + ((word >>> (bitOffset & 7)) & mask);
        }
        return values;
    }

    byte[] readCompressed(long length) {
        chargeAllocation(length);
        int compressedLength = readBounded("compressedLength", ChangeBatchCodec.MAX_BATCH_BYTES);
        int start = advance(compressedLength == 0 ? (int) length : compressedLength);
        byte[] data = reusedArrays == null ? new byte[(int) length] : reusedArrays.acquireBytes((int) length);
        if (compressedLength == 0) {
            System.arraycopy(bytes, start, data, 0, (int) length);
        } else {
            decompressBytes(bytes, start, compressedLength, data, (int) length);
        }
        return data;
    }

    /** Throws unless the LZ4 bytes decompress to exactly {@code length} bytes. */
    static void decompressBytes(byte[] source, int start, int compressedLength, byte[] target, int length) {
        try {
            int actualLength = compressedLength == 0
                    ? 0
                    : DECOMPRESSOR.decompress(source, start, compressedLength, target, 0, length);
            if (actualLength != length) {
                throw createMalformed("a column has %d bytes instead of %d".formatted(actualLength, length));
            }
        } catch (LZ4Exception e) {
            throw createMalformed(String.valueOf(e.getMessage()));
        }
    }

    void stopReusingArrays() {
        if (reusedArrays != null) {
            reusedArrays = null;
            scratch = NO_LONGS;
            sparseScratch = NO_LONGS;
        }
    }

    /** Throws unless the padding starts with the checksum of the other bytes, or 0 for a version without one. */
    void checkPadding(boolean hasChecksum) {
        long expected = hasChecksum ? ChangeBatchCodec.computeChecksum(bytes, batchStart, limit) : 0;
        long actual = (long) LONG_VIEW.get(bytes, limit) & CHECKSUM_MASK;
        if (actual != expected) {
            throw createMalformed("its checksum is %x instead of %x".formatted(actual, expected));
        }
    }

    void checkEnd() {
        if (position != limit) {
            throw createMalformed("%d bytes follow its last table".formatted(limit - position));
        }
    }

    /** Refuses to allocate more than a batch of {@code decodedBytes} needs. */
    void limitAllocation(int decodedBytes) {
        allocationBudget = 2L * decodedBytes + Long.BYTES;
    }

    void chargeAllocation(long byteCount) {
        allocationBudget -= byteCount;
        if (allocationBudget < 0) {
            throw createMalformed("it decodes to more bytes than it declares");
        }
    }

    /** Returns the position of the next {@code byteCount} bytes, and moves past them. */
    int advance(int byteCount) {
        if (byteCount > limit - position) {
            throw createMalformed("it is truncated");
        }
        position += byteCount;
        return position - byteCount;
    }
}
