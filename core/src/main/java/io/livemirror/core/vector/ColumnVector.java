package io.livemirror.core.vector;

import org.jspecify.annotations.Nullable;

/**
 * The values of one column for the rows of a {@link Batch}. The arrays may be longer than the row count, and the value
 * at a null row is unspecified but safe to read.
 */
public sealed interface ColumnVector permits LongVector, BytesVector, DictionaryVector {
    /** Returns one flag per row, or null if no row is null. */
    boolean @Nullable [] nulls();

    default boolean isNull(int rowIndex) {
        boolean[] nulls = nulls();
        return nulls != null && nulls[rowIndex];
    }

    /** Returns a vector of the rows at the first {@code count} of {@code rowIndexes}. Byte strings are shared. */
    ColumnVector select(int[] rowIndexes, int count);
}
