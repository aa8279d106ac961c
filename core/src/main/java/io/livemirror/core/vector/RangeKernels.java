package io.livemirror.core.vector;

import jdk.incubator.vector.LongVector;

/**
 * Loops for the range of longs, which are not inlined, so that the compiler's view of one caller cannot spoil them. A Vector API
 * loop was compiled to code that allocates every vector; see journal/decisions/large-groupings.md.
 */
final class RangeKernels {
    /** Before AVX-512, x86 has no instruction for the minimum of longs. */
    static final boolean HAS_VECTOR_MINIMUM = LongVector.SPECIES_PREFERRED.length() >= 8;

    private RangeKernels() {}

    /** The compiler vectorizes this loop. */
    static LongRange findRangeByReduction(long[] values, int count) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        return new LongRange(minimum, maximum);
    }

    /** Needs only subtractions, which the compiler vectorizes on any processor. {@code maximum - minimum} must be in {@code [0, 2^63)}. */
    static boolean areWithinBounds(long[] values, int count, long minimum, long maximum) {
        long signs = 0;
        for (int index = 0; index < count; index++) {
            signs |= (values[index] - minimum) | (maximum - values[index]);
        }
        return signs >= 0;
    }

    /** A new extremum is rare, so the branches are predicted. */
    static LongRange findRangeByBranches(long[] values, int count) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            long value = values[index];
            if (value < minimum) {
                minimum = value;
            }
            if (value > maximum) {
                maximum = value;
            }
        }
        return new LongRange(minimum, maximum);
    }
}
