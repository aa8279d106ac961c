package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.scheduler.EarlyTermination;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs {@link Limit}, and stops its input once it has enough rows. */
public final class LimitOperator {
    private final long offset;
    private final long endIndex;
    private final KeyColumns tieColumns;
    private final AtomicLong seenRowCount = new AtomicLong();
    private final AtomicLong deliveredRowCount = new AtomicLong();
    private final EarlyTermination termination = new EarlyTermination();
    // With ties the input is ordered, so it has one sink.
    private ColumnVector @Nullable [] lastKeys;

    /** Outputs the rows from index {@code offset} to before {@code endIndex}. */
    public LimitOperator(long offset, long endIndex, KeyColumns tieColumns) {
        this.offset = offset;
        this.endIndex = endIndex;
        this.tieColumns = tieColumns;
    }

    public void produceRows(RowProducer input, OperatorContext context, Supplier<BatchSink> sinkFactory) {
        if (endIndex <= offset) {
            return;
        }
        SinkPool pool = new SinkPool(sinkFactory);
        termination.runUntilThrown(() -> input.produceRows(List.of(), () -> new LimitSink(pool.get())));
        pool.finishSinks(context);
    }

    /** Returns the end of the rows from {@code startRow} on that equal the last row within the limit. */
    private int findTieEnd(Batch batch, int startRow) {
        ColumnVector[] keys = tieColumns.computeKeys(batch);
        if (lastKeys == null) {
            lastKeys = tieColumns.copyKeyRow(keys, startRow - 1);
        }
        int endRow = startRow;
        while (endRow < batch.rowCount() && KeyComparisons.areRowsEqual(lastKeys, 0, keys, endRow)) {
            endRow++;
        }
        return endRow;
    }

    private final class LimitSink extends StreamingSink {
        LimitSink(BatchSink output) {
            super(output);
        }

        @Override
        public boolean mayStopEarly() {
            return endIndex < Long.MAX_VALUE || super.mayStopEarly();
        }

        @Override
        public void accept(Batch batch) {
            int rowCount = batch.rowCount();
            long firstIndex = seenRowCount.getAndAdd(rowCount);
            int startRow = Math.clamp(offset - firstIndex, 0, rowCount);
            int endRow = Math.clamp(endIndex - firstIndex, 0, rowCount);
            boolean mayHaveMoreTies = false;
            if (firstIndex + rowCount >= endIndex && !tieColumns.columns().isEmpty()) {
                endRow = findTieEnd(batch, endRow);
                mayHaveMoreTies = endRow == rowCount;
            }
            outputSelected(batch, Vectors.createRange(startRow, endRow - startRow), endRow - startRow);
            // Termination interrupts the other threads, so it waits until they have delivered the rows that they
            // counted.
            if (deliveredRowCount.addAndGet(endRow - startRow) >= endIndex - offset && !mayHaveMoreTies) {
                throw termination;
            }
        }
    }
}
