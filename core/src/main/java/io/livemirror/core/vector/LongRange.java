package io.livemirror.core.vector;

/** Inclusive bounds of longs. It is empty if {@code minimum} is above {@code maximum}. */
public record LongRange(long minimum, long maximum) {
    private static final int MIN_VECTOR_COUNT = 128;

    public static LongRange ofValues(long[] values, int count) {
        if (count >= MIN_VECTOR_COUNT && RangeKernels.IS_SUPPORTED) {
            return RangeKernels.findRange(values, count);
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        return new LongRange(minimum, maximum);
    }
}
