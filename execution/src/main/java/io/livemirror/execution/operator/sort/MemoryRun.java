package io.livemirror.execution.operator.sort;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.execution.operator.OperatorContext;
import java.util.Arrays;

/** A sorted run in memory: the extended {@code rows} at {@code sortedRows} from {@code start} to before {@code end}. */
record MemoryRun(Batch rows, int[] sortedRows, int start, int end, long bytesPerRow) {
    /** Sorts a batch from a {@link BatchBuilder}, and keeps at most {@code rowLimit} rows. */
    static MemoryRun sortBatch(SortOrder order, Batch rows, long rowLimit, OperatorContext context) {
        return new MemoryRun(
                rows,
                RowSorter.sortRows(order, rows, context),
                0,
                (int) Math.min(rowLimit, rows.rowCount()),
                Math.ceilDiv(BatchCodec.measureBatch(rows), rows.rowCount()));
    }

    int getRowCount() {
        return end - start;
    }

    MemoryRun sliceRun(int sliceStart, int sliceEnd) {
        return new MemoryRun(rows, sortedRows, sliceStart, sliceEnd, bytesPerRow);
    }

    SortedRun toBatches() {
        int batchRowCount = Math.clamp(SortedRun.BATCH_BYTES / bytesPerRow, 1, SortedRun.BATCH_ROW_COUNT);
        return new SortedRun(Math.ceilDiv(getRowCount(), batchRowCount), batchIndex -> {
            int batchStart = start + batchIndex * batchRowCount;
            int batchEnd = Math.min(batchStart + batchRowCount, end);
            return rows.select(Arrays.copyOfRange(sortedRows, batchStart, batchEnd), batchEnd - batchStart);
        });
    }
}
