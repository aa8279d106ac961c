package io.livemirror.execution.operator.sort;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.StreamingSink;
import org.jspecify.annotations.Nullable;

/** Outputs the first row of each run of equal keys in ordered input. */
public final class DistinctOnSink extends StreamingSink {
    private final KeyColumns keyColumns;
    private ColumnVector @Nullable [] previousKeys;

    public DistinctOnSink(KeyColumns keyColumns, BatchSink output) {
        super(output);
        this.keyColumns = keyColumns;
    }

    @Override
    public void accept(Batch batch) {
        ColumnVector[] keys = keyColumns.computeKeys(batch);
        int[] firstRows = new int[batch.rowCount()];
        int count = previousKeys != null && KeyComparisons.areRowsEqual(previousKeys, 0, keys, 0) ? 0 : 1;
        for (int row = 1; row < batch.rowCount(); row++) {
            if (!KeyComparisons.areRowsEqual(keys, row - 1, keys, row)) {
                firstRows[count++] = row;
            }
        }
        previousKeys = keyColumns.copyKeyRow(keys, batch.rowCount() - 1);
        outputSelected(batch, firstRows, count);
    }
}
