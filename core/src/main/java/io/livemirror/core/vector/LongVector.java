package io.livemirror.core.vector;

import org.jspecify.annotations.Nullable;

/**
 * Values of a fixed-width type.
 *
 * @param scale the display scale of every value of a numeric, whose NaN is {@link #NUMERIC_NAN}; 0 for other types
 */
public record LongVector(long[] values, boolean @Nullable [] nulls, int scale) implements ColumnVector {
    public static final long NUMERIC_NAN = Long.MAX_VALUE;

    public LongVector(long[] values, boolean @Nullable [] nulls) {
        this(values, nulls, 0);
    }

    @Override
    public LongVector select(int[] rowIndexes, int count) {
        long[] selected = new long[count];
        for (int index = 0; index < count; index++) {
            selected[index] = values[rowIndexes[index]];
        }
        return new LongVector(selected, Selections.selectNulls(nulls, rowIndexes, count), scale);
    }
}
