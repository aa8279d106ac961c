package io.livemirror.core.vector;

/** Inclusive bounds of longs. It is empty if {@code minimum} is above {@code maximum}. */
public record LongRange(long minimum, long maximum) {
    private static final int MIN_VECTOR_COUNT = 128;

    public static LongRange ofValues(long[] values, int count) {
        return count >= MIN_VECTOR_COUNT && RangeKernels.HAS_VECTOR_MINIMUM
                ? RangeKernels.findRangeByReduction(values, count)
                : RangeKernels.findRangeByBranches(values, count);
    }
}
