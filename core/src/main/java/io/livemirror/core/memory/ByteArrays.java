package io.livemirror.core.memory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/** Little-endian access to byte arrays, and a hash of short byte strings. */
public final class ByteArrays {
    /** The bytes that {@link #copyPadded} may write, however short the value is. */
    public static final int COPY_PADDING = 2 * Long.BYTES;

    public static final long LOW_BITS = 0x0101_0101_0101_0101L;
    public static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private static final VarHandle SHORTS = MethodHandles.byteArrayViewVarHandle(short[].class, Layouts.ORDER);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, Layouts.ORDER);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, Layouts.ORDER);
    private static final int MAX_WORD_COMPARISON_BYTES = 4 * Long.BYTES;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Loaded on first use, because the Trino plugin has neither Agrona nor the JVM option that it needs. */
    private static final class ArrayLayout {
        static final long BASE_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);

        private ArrayLayout() {}
    }

    private ByteArrays() {}

    /** The caller has checked the bounds, once for several words. */
    private static long getLongUnchecked(byte[] data, int offset) {
        return UnsafeApi.getLong(data, ArrayLayout.BASE_OFFSET + offset);
    }

    public static long getLong(byte[] data, int offset) {
        return (long) LONGS.get(data, offset);
    }

    public static void putLong(byte[] data, int offset, long value) {
        LONGS.set(data, offset, value);
    }

    public static void putInt(byte[] data, int offset, int value) {
        INTS.set(data, offset, value);
    }

    public static void putShort(byte[] data, int offset, short value) {
        SHORTS.set(data, offset, value);
    }

    /** Copies {@code length} bytes, and may overwrite 16 bytes from {@code targetStart} if there are fewer. */
    public static void copyPadded(byte[] source, int start, byte[] target, int targetStart, int length) {
        if (length <= 2 * Long.BYTES && start + 2 * Long.BYTES <= source.length) {
            putLong(target, targetStart, getLong(source, start));
            putLong(target, targetStart + Long.BYTES, getLong(source, start + Long.BYTES));
        } else {
            System.arraycopy(source, start, target, targetStart, length);
        }
    }

    /** Returns the first {@code min(length, 8)} bytes as a long whose remaining bytes are zero. */
    public static long getPartialLong(byte[] data, int offset, int length) {
        if (offset + Long.BYTES <= data.length) {
            long word = getLong(data, offset);
            // Two shifts, because one of 64 bits would shift by 0.
            int halfBitCount = Math.min(length, Long.BYTES) * (Byte.SIZE / 2);
            return word & ((1L << halfBitCount << halfBitCount) - 1);
        }
        long word = 0;
        for (int index = 0; index < length; index++) {
            word |= (data[offset + index] & 0xFFL) << (index * Byte.SIZE);
        }
        return word;
    }

    /** Compares two ranges of one length, without a branch that depends on their bytes. */
    public static boolean areEqual(byte[] left, int leftStart, byte[] right, int rightStart, int length) {
        int readLength = Math.max(length, Long.BYTES);
        if (length > MAX_WORD_COMPARISON_BYTES
                || (leftStart
                                | rightStart
                                | (left.length - readLength - leftStart)
                                | (right.length - readLength - rightStart))
                        < 0) {
            return Arrays.equals(left, leftStart, leftStart + length, right, rightStart, rightStart + length);
        }
        // Four words that may overlap cover every length up to 32.
        int lastOffset = readLength - Long.BYTES;
        long differences = 0;
        for (int offset = 0; offset < MAX_WORD_COMPARISON_BYTES; offset += Long.BYTES) {
            int wordOffset = Math.min(offset, lastOffset);
            differences |=
                    getLongUnchecked(left, leftStart + wordOffset) ^ getLongUnchecked(right, rightStart + wordOffset);
        }
        return Long.numberOfTrailingZeros(differences) >= Math.min(length, Long.BYTES) * Byte.SIZE;
    }

    /** Compares two ranges as unsigned bytes. Their first words usually decide. */
    public static int compareRanges(
            byte[] left, int leftStart, int leftLength, byte[] right, int rightStart, int rightLength) {
        int order = Math.min(leftLength, rightLength) < Long.BYTES
                ? 0
                : Long.compareUnsigned(
                        Long.reverseBytes(getLong(left, leftStart)), Long.reverseBytes(getLong(right, rightStart)));
        return order != 0
                ? order
                : Arrays.compareUnsigned(
                        left, leftStart, leftStart + leftLength, right, rightStart, rightStart + rightLength);
    }

    /** Returns the index of the first byte that equals {@code first} or {@code second}, or {@code end}. */
    public static int findEitherByte(byte[] data, int start, int end, byte first, byte second) {
        int index = Math.max(start, 0);
        int wordLimit = Math.min(end, data.length - Long.BYTES + 1);
        while (index < wordLimit) {
            long word = getLongUnchecked(data, index);
            long firstDifference = word ^ ((first & 0xFFL) * LOW_BITS);
            long secondDifference = word ^ ((second & 0xFFL) * LOW_BITS);
            long matches = (((firstDifference - LOW_BITS) & ~firstDifference)
                            | ((secondDifference - LOW_BITS) & ~secondDifference))
                    & HIGH_BITS;
            if (matches != 0) {
                return Math.min(end, index + (Long.numberOfTrailingZeros(matches) >> 3));
            }
            index += Long.BYTES;
        }
        while (index < end && data[index] != first && data[index] != second) {
            index++;
        }
        return Math.min(index, end);
    }

    /** Returns a hash whose high and low bits all depend on every byte. */
    public static long hashBytes(byte[] data, int start, int length) {
        long hash = length;
        for (int index = 0; index < length; index += Long.BYTES) {
            hash = mixBits(hash ^ getPartialLong(data, start + index, length - index));
        }
        return hash;
    }

    public static long mixBits(long value) {
        return Math.unsignedMultiplyHigh(value, HASH_MULTIPLIER) ^ (value * HASH_MULTIPLIER);
    }
}
