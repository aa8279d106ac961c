package io.livemirror.storage.memory;

import io.livemirror.core.memory.NativeMemory;

/**
 * Loads in loops that are short enough for their cache misses to overlap. A miss costs about 180 ns if the next load
 * depends on it, and 10 ns in such a loop. Java has no prefetch instruction, so a method named {@code touch} returns a
 * meaningless value instead, which its caller must store: otherwise the compiler removes the loads.
 */
public final class CacheLines {
    private static final int LONGS_PER_LINE = 8;
    private static final int MAX_TOUCHED_LINE_COUNT = 32;

    private CacheLines() {}

    /** Stores the long at each of the first {@code count} of {@code addresses} in {@code values}. */
    public static void loadAddresses(long[] addresses, int count, long[] values) {
        for (int index = 0; index < count; index++) {
            values[index] = NativeMemory.getLong(addresses[index]);
        }
    }

    /** Touches every line of a short array, and evenly spaced lines of a long one. */
    public static long touchArray(long[] values) {
        int stride = Math.max(LONGS_PER_LINE, values.length / MAX_TOUCHED_LINE_COUNT);
        long bits = 0;
        for (int index = values.length - 1; index >= 0; index -= stride) {
            bits += values[index];
        }
        return bits;
    }
}
