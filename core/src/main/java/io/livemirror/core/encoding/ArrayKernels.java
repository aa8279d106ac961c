package io.livemirror.core.encoding;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Vector API loops over the arrays of decoded vectors. */
public final class ArrayKernels {
    static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    private ArrayKernels() {}

    /** Translates with a table of two vectors. Returns a negative number if an entry has not been seen. */
    static int permuteCodes(int[] translation, int[] inputCodes, int rowCount, int[] codes) {
        IntVector low = IntVector.fromArray(INTS, translation, 0).sub(1);
        IntVector high = IntVector.fromArray(INTS, translation, INTS.length()).sub(1);
        IntVector missing = IntVector.zero(INTS);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += INTS.length()) {
            IntVector translated =
                    IntVector.fromArray(INTS, inputCodes, rowIndex).selectFrom(low, high);
            translated.intoArray(codes, rowIndex);
            missing = missing.or(translated);
        }
        return missing.reduceLanes(VectorOperators.OR);
    }

    /** Stores {@code 2 * value + 1} for each row that is not null, and 0 for the others. */
    public static void tagPresentValues(long[] values, boolean[] nulls, int rowCount, long[] target) {
        int rowIndex = 0;
        for (; rowIndex < LONGS.loopBound(rowCount); rowIndex += LONGS.length()) {
            LongVector vector = LongVector.fromArray(LONGS, values, rowIndex);
            vector.add(vector)
                    .or(1)
                    .blend(0, VectorMask.fromArray(LONGS, nulls, rowIndex))
                    .intoArray(target, rowIndex);
        }
        for (; rowIndex < rowCount; rowIndex++) {
            target[rowIndex] = (2 * values[rowIndex] + 1) * NullFlags.countPresent(nulls, rowIndex);
        }
    }
}
