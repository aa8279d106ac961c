package io.livemirror.execution.operator.sort;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.operator.OperatorContext;
import java.util.Arrays;

/** The extended rows from {@code start} to before {@code end} of a sorted run, on the heap or in native memory. */
record MemoryRun(RowReader reader, int start, int end, long bytesPerRow) {
    @FunctionalInterface
    interface RowReader {
        Batch readRows(int start, int end);
    }

    /** Sorts a batch from a {@link BatchBuilder}, and keeps at most {@code rowLimit} rows. The run shares its arrays. */
    static MemoryRun sortBatch(SortOrder order, Batch rows, long rowLimit, OperatorContext context) {
        return ofPermutation(rows, RowSorter.sortRows(order, rows, context::yieldToScheduler), rowLimit);
    }

    static MemoryRun ofPermutation(Batch rows, int[] sortedRows, long rowLimit) {
        return new MemoryRun(
                (start, end) -> rows.select(Arrays.copyOfRange(sortedRows, start, end), end - start),
                0,
                (int) Math.min(rowLimit, rows.rowCount()),
                1 + rows.measureBytes() / Math.max(1, rows.rowCount()));
    }

    int getRowCount() {
        return end - start;
    }

    MemoryRun sliceRun(int sliceStart, int sliceEnd) {
        return new MemoryRun(reader, sliceStart, sliceEnd, bytesPerRow);
    }

    SortedRun toBatches() {
        int batchRowCount = Math.clamp(SortedRun.BATCH_BYTES / bytesPerRow, 1, Batch.TARGET_ROW_COUNT);
        return new SortedRun(Math.ceilDiv(getRowCount(), batchRowCount), batchIndex -> {
            int batchStart = start + batchIndex * batchRowCount;
            return reader.readRows(batchStart, Math.min(batchStart + batchRowCount, end));
        });
    }
}
