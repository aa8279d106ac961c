package io.livemirror.core.encoding;

import java.util.Objects;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.agrona.UnsafeApi;

/** Branch-free use of a vector's null flags. C2 compiles {@code flag ? 0 : 1} to a branch that random nulls mispredict. */
public final class NullFlags {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final long BASE_OFFSET = UnsafeApi.arrayBaseOffset(boolean[].class);

    private NullFlags() {}

    /** Returns 0 for a null row and 1 for any other. */
    public static int countPresent(boolean[] nulls, int rowIndex) {
        return UnsafeApi.getByte(nulls, BASE_OFFSET + Objects.checkIndex(rowIndex, nulls.length)) ^ 1;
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
            target[rowIndex] = (2 * values[rowIndex] + 1) * countPresent(nulls, rowIndex);
        }
    }
}
