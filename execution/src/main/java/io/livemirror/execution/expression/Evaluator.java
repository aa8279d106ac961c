package io.livemirror.execution.expression;

import io.livemirror.core.encoding.NullFlags;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;

/** A compiled expression. It is used by one thread at a time. It never modifies its input or a vector it returned. */
public interface Evaluator {
    /** Returns the value for each row of {@code batch}. The result may share arrays with the batch. */
    ColumnVector evaluate(Batch batch);

    /**
     * Writes the ascending indexes of the rows for which this boolean expression is true to {@code selection}, which
     * holds at least {@code batch.rowCount()} elements, and returns their count.
     */
    default int filter(Batch batch, int[] selection) {
        LongVector result = (LongVector) evaluate(batch);
        long[] values = result.values();
        boolean[] nulls = result.nulls();
        int count = 0;
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            selection[count] = rowIndex;
            count += (int) values[rowIndex] & (nulls == null ? 1 : NullFlags.countPresent(nulls, rowIndex));
        }
        return count;
    }
}
