package io.livemirror.core.encoding;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Finds a byte string. It tests a vector of positions at once for three of its bytes, and compares only those that pass. */
public final class SubstringSearch {
    /** Succeeds in every text. */
    public static final SubstringSearch EMPTY = new SubstringSearch("");

    /** The worst time is the product of the lengths, so the search for a longer pattern can be cancelled. */
    private static final int MIN_CHECKED_LENGTH = 64;

    private static final byte CASE_BIT = 0x20;

    private final byte[] pattern;
    private final byte[] paddedPattern;
    private final byte caseMask;

    /** With {@code ignoresAsciiCase}, {@code pattern} must be in lower case. */
    public SubstringSearch(byte[] pattern, boolean ignoresAsciiCase) {
        this.pattern = pattern;
        paddedPattern =
                pattern.length < ByteArrays.COPY_PADDING ? Arrays.copyOf(pattern, ByteArrays.COPY_PADDING) : pattern;
        caseMask = ignoresAsciiCase ? CASE_BIT : 0;
    }

    public SubstringSearch(String pattern) {
        this(pattern.getBytes(StandardCharsets.UTF_8), false);
    }

    public int getLength() {
        return pattern.length;
    }

    /** Returns the index of the first occurrence from {@code start} that ends by {@code end}, or -1. */
    public int findFirst(byte[] data, int start, int end) {
        if (pattern.length == 0) {
            return start;
        }
        if (pattern.length == 1 && caseMask == 0) {
            int index = findByte(data, start, end, pattern[0]);
            return index < end ? index : -1;
        }
        int limit = end - pattern.length + 1;
        int index = start;
        while (index < limit) {
            index = ArrayKernels.skipMismatches(data, index, limit, pattern, caseMask);
            if (index < limit && matchesAt(data, index)) {
                return index;
            }
            index++;
        }
        return -1;
    }

    /** Returns the index of the first {@code value}, or one at or after {@code end}. */
    private static int findByte(byte[] data, int start, int end, byte value) {
        int index = start;
        int vectorLimit = Math.min(end, data.length - ArrayKernels.BYTE_LANE_COUNT + 1);
        for (; index < vectorLimit; index += ArrayKernels.BYTE_LANE_COUNT) {
            long matches = ArrayKernels.matchBytes(data, index, (byte) -1, value);
            if (matches != 0) {
                return index + Long.numberOfTrailingZeros(matches);
            }
        }
        return index >= end ? end : ByteArrays.findEitherByte(data, index, end, value, value);
    }

    /** Stores the starts of the first occurrences that do not overlap, as many as {@code starts} holds, and returns their count. */
    public int findSeveral(byte[] data, int start, int end, int[] starts) {
        int count = 0;
        int index = start;
        int vectorLimit = pattern.length == 1 && caseMask == 0
                ? Math.min(end, data.length - ArrayKernels.BYTE_LANE_COUNT + 1)
                : start;
        for (; index < vectorLimit; index += ArrayKernels.BYTE_LANE_COUNT) {
            for (long matches = keepLowBits(ArrayKernels.matchBytes(data, index, (byte) -1, pattern[0]), end - index);
                    matches != 0;
                    matches &= matches - 1) {
                starts[count++] = index + Long.numberOfTrailingZeros(matches);
                if (count == starts.length) {
                    return count;
                }
            }
        }
        while (count < starts.length && index < end && (index = findFirst(data, index, end)) >= 0) {
            starts[count++] = index;
            index += pattern.length;
        }
        return count;
    }

    /** Equals {@link Utf8#countCodePoints}, with vector instructions. */
    public static int countCodePoints(byte[] data, int start, int length) {
        if (start + length > data.length - ArrayKernels.BYTE_LANE_COUNT) {
            return Utf8.countCodePoints(data, start, length);
        }
        int count = length;
        for (int offset = 0; offset < length; offset += ArrayKernels.BYTE_LANE_COUNT) {
            count -= Long.bitCount(keepLowBits(
                    ArrayKernels.matchBytes(data, start + offset, (byte) 0xC0, (byte) 0x80), length - offset));
        }
        return count;
    }

    private static long keepLowBits(long bits, int positiveCount) {
        return bits & (-1L >>> (Long.SIZE - Math.min(positiveCount, Long.SIZE)));
    }

    private boolean matchesAt(byte[] data, int start) {
        if (pattern.length >= MIN_CHECKED_LENGTH) {
            ThreadBudget.checkCancellation();
        }
        if (caseMask == 0) {
            return ByteArrays.areEqual(data, start, paddedPattern, 0, pattern.length);
        }
        for (int index = 0; index < pattern.length; index++) {
            byte value = data[start + index];
            if (value != pattern[index] && !((value | caseMask) == pattern[index] && value >= 'A' && value <= 'Z')) {
                return false;
            }
        }
        return true;
    }
}
