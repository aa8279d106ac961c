package io.livemirror.core.vector;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The compiler vectorizes a loop for the minimum and the maximum only in some callers, and the scalar one is 25 times slower. */
final class RangeKernels {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    static final boolean IS_SUPPORTED = LONGS.length() >= 4;

    private RangeKernels() {}

    /** {@code count} must fill at least one vector. */
    static LongRange findRange(long[] values, int count) {
        LongVector minimums = LongVector.fromArray(LONGS, values, count - LONGS.length());
        LongVector maximums = minimums;
        for (int index = 0; index < LONGS.loopBound(count); index += LONGS.length()) {
            LongVector vector = LongVector.fromArray(LONGS, values, index);
            minimums = minimums.min(vector);
            maximums = maximums.max(vector);
        }
        return new LongRange(minimums.reduceLanes(VectorOperators.MIN), maximums.reduceLanes(VectorOperators.MAX));
    }
}
