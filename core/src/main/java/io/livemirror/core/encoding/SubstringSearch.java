package io.livemirror.core.encoding;

import io.livemirror.core.thread.ThreadBudget;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Finds a byte string. It tests a vector of positions at once for three of its bytes, and compares only those that pass. */
public final class SubstringSearch {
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
            int index = ByteArrays.findEitherByte(data, start, end, pattern[0], pattern[0]);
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
