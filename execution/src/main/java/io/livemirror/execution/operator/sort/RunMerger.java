package io.livemirror.execution.operator.sort;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import java.util.List;

/** Merges sorted runs with a binary heap of cursors. */
final class RunMerger {
    private final SortOrder order;
    private final Cursor[] heap;
    private int heapSize;
    /** The bytes by which long rows make the cursors' batches larger than usual. */
    private long totalExcessBytes;

    private final class Cursor {
        final SortedRun run;
        int nextBatchIndex;
        Batch batch;
        ColumnVector[] keys;
        int row;
        long excessBytes;

        Cursor(SortedRun run) {
            this.run = run;
            batch = readNextBatch();
            keys = order.getKeyVectors(batch);
        }

        boolean advanceRow() {
            if (++row < batch.rowCount()) {
                return true;
            }
            if (nextBatchIndex == run.batchCount()) {
                return false;
            }
            batch = readNextBatch();
            keys = order.getKeyVectors(batch);
            row = 0;
            return true;
        }

        private Batch readNextBatch() {
            Batch next = run.batchReader().apply(nextBatchIndex++);
            totalExcessBytes -= excessBytes;
            excessBytes = Math.max(0, next.measureBytes() - 2L * SortedRun.BATCH_BYTES);
            totalExcessBytes += excessBytes;
            ThreadBudget.reserveForVector(totalExcessBytes, 1);
            return next;
        }

        boolean isBefore(Cursor other) {
            return order.compareRows(keys, row, other.keys, other.row, 0) < 0;
        }
    }

    private RunMerger(SortOrder order, List<SortedRun> runs) {
        this.order = order;
        heap = runs.stream().map(Cursor::new).toArray(Cursor[]::new);
        heapSize = heap.length;
        for (int index = heapSize / 2 - 1; index >= 0; index--) {
            siftDown(index);
        }
    }

    /** Outputs the first {@code rowLimit} rows of {@code runs}, none of which is empty or longer than that. */
    static void mergeRuns(
            SortOrder order, List<SortedRun> runs, long rowLimit, BatchSink sink, OperatorContext context) {
        if (runs.size() == 1) {
            runs.getFirst().readBatches(sink, context);
        } else {
            new RunMerger(order, runs).mergeRows(rowLimit, sink, context);
        }
    }

    private void mergeRows(long rowLimit, BatchSink sink, OperatorContext context) {
        BatchBuilder builder = new BatchBuilder(order.getExtendedTypes());
        for (long remainingCount = rowLimit; remainingCount > 0 && heapSize > 0; remainingCount--) {
            Cursor first = heap[0];
            builder.appendRow(first.batch, first.row);
            if (!first.advanceRow()) {
                heap[0] = heap[--heapSize];
            }
            siftDown(0);
            if (builder.getRowCount() == SortedRun.BATCH_ROW_COUNT
                    || builder.getRetainedBytes() >= SortedRun.BATCH_BYTES) {
                sink.accept(builder.build());
                builder = new BatchBuilder(order.getExtendedTypes(), builder.getRowCount());
                context.yieldToScheduler();
            }
        }
        if (builder.getRowCount() > 0) {
            sink.accept(builder.build());
        }
    }

    private void siftDown(int startIndex) {
        Cursor cursor = heap[startIndex];
        int index = startIndex;
        for (int child = 2 * index + 1; child < heapSize; child = 2 * index + 1) {
            if (child + 1 < heapSize && heap[child + 1].isBefore(heap[child])) {
                child++;
            }
            if (!heap[child].isBefore(cursor)) {
                break;
            }
            heap[index] = heap[child];
            index = child;
        }
        heap[index] = cursor;
    }
}
