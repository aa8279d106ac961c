package io.livemirror.storage.history;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The encoding of a spilled chunk, which only the process that wrote it reads.
 *
 * <pre>
 * chunk   column of values, column of differences between consecutive timestamps, padding
 * column  minimum (8 bytes), bit width (1 byte), each number minus the minimum in that many bits
 * </pre>
 */
final class PackedEntries {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int HEADER_BYTES = Long.BYTES + 1;

    /** A wider number could span 9 bytes, so it gets 64 bits. */
    private static final int MAX_UNALIGNED_WIDTH = 57;

    private PackedEntries() {}

    private record Column(byte[] bytes, int offset, long minimum, int width) {
        static Column openColumn(byte[] bytes, int offset) {
            return new Column(bytes, offset + HEADER_BYTES, (long) LONG.get(bytes, offset), bytes[offset + Long.BYTES]);
        }

        long getNumber(int index) {
            int bit = index * width;
            long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
            return minimum + (((long) LONG.get(bytes, offset + (bit >>> 3)) >>> (bit & 7)) & mask);
        }

        int computeEndOffset(int count) {
            return offset + Math.ceilDiv(count * width, Byte.SIZE);
        }
    }

    /** Returns the size of a buffer that {@link #packEntries} can use for {@code count} entries. */
    static int computeMaxBytes(int count) {
        return 2 * (HEADER_BYTES + count * Long.BYTES) + Long.BYTES;
    }

    /** Encodes {@code count} interleaved entries, and returns the number of bytes. */
    static int packEntries(long[] entries, int count, byte[] target) {
        long[] numbers = new long[count];
        for (int index = 0; index < count; index++) {
            numbers[index] = entries[2 * index + 1];
        }
        int offset = packColumn(numbers, target, 0);
        numbers[0] = 0;
        for (int index = 1; index < count; index++) {
            numbers[index] = entries[2 * index] - entries[2 * index - 2];
        }
        return packColumn(numbers, target, offset) + Long.BYTES;
    }

    private static int packColumn(long[] numbers, byte[] target, int startOffset) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (long number : numbers) {
            minimum = Math.min(minimum, number);
            maximum = Math.max(maximum, number);
        }
        int exactWidth = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
        int width = exactWidth > MAX_UNALIGNED_WIDTH ? Long.SIZE : exactWidth;
        LONG.set(target, startOffset, minimum);
        target[startOffset + Long.BYTES] = (byte) width;
        int offset = startOffset + HEADER_BYTES;
        long pendingBits = 0;
        int pendingBitCount = 0;
        for (long number : numbers) {
            pendingBits |= (number - minimum) << pendingBitCount;
            pendingBitCount += width;
            LONG.set(target, offset, pendingBits);
            offset += pendingBitCount >>> 3;
            pendingBits = pendingBitCount == Long.SIZE ? 0 : pendingBits >>> (pendingBitCount & ~7);
            pendingBitCount &= 7;
        }
        return offset + Math.ceilDiv(pendingBitCount, Byte.SIZE);
    }

    /** Returns the entries, interleaved. */
    static long[] unpackEntries(byte[] packed, int count, long firstTimestamp) {
        Column values = Column.openColumn(packed, 0);
        Column differences = Column.openColumn(packed, values.computeEndOffset(count));
        long[] entries = new long[2 * count];
        long timestamp = firstTimestamp;
        for (int index = 0; index < count; index++) {
            timestamp += differences.getNumber(index);
            entries[2 * index] = timestamp;
            entries[2 * index + 1] = values.getNumber(index);
        }
        return entries;
    }

    /** Sets, for each entry, the bit {@code value - firstBit} if it is below {@code bitCount}. */
    static void setBits(byte[] packed, int count, int firstBit, int bitCount, long[] words) {
        Column values = Column.openColumn(packed, 0);
        for (int index = 0; index < count; index++) {
            HistoryChunk.setBit((int) values.getNumber(index) - firstBit, bitCount, words);
        }
    }
}
