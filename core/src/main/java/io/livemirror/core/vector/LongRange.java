package io.livemirror.core.vector;

/** Inclusive bounds of longs. It is empty if {@code minimum} is above {@code maximum}. */
public record LongRange(long minimum, long maximum) {
    private static final int MIN_VECTOR_COUNT = 128;

    /** Returns whether the range has the first {@code count} values. It is faster than {@link #ofValues}, and false for a range of over 2^63 values. */
    public boolean containsValues(long[] values, int count) {
        return minimum <= maximum
                && maximum - minimum >= 0
                && RangeKernels.areWithinBounds(values, count, minimum, maximum);
    }

    public static LongRange ofValues(long[] values, int count) {
        return count >= MIN_VECTOR_COUNT && RangeKernels.HAS_VECTOR_MINIMUM
                ? RangeKernels.findRangeByReduction(values, count)
                : RangeKernels.findRangeByBranches(values, count);
    }
}
