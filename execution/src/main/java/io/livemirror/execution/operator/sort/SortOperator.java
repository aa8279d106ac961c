package io.livemirror.execution.operator.sort;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchBuilder;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.SpillFile;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.operator.SplittingSink;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.operator.ValueFilter;
import io.livemirror.execution.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An external merge sort with an optional row limit. Each thread sorts its own rows into runs, which go to disk when
 * memory is short, and one thread merges them. With a limit, a thread repeatedly cuts its rows down to that many and
 * rejects later rows that sort after the last one.
 */
public final class SortOperator {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    private static final int MAX_MERGED_RUNS = 64;
    private static final int MIN_ROWS_BETWEEN_CUTS = 256;
    /** Bounds the arrays of one run, and the time between yields. */
    private static final long MAX_RUN_BYTES = 128 << 20;

    private final List<DataType> inputTypes;
    private final SortOrder order;
    private final long rowLimit;
    private final OperatorContext context;
    private final @Nullable TopNThreshold threshold;
    private final List<SortedRun> runs = Collections.synchronizedList(new ArrayList<>());
    private @Nullable SpillFile spillFile;

    public SortOperator(List<DataType> inputTypes, List<SortKey> keys, long rowLimit, OperatorContext context) {
        this.inputTypes = inputTypes;
        this.rowLimit = rowLimit;
        this.context = context;
        order = new SortOrder(inputTypes, keys);
        boolean hasLongKey =
                !keys.isEmpty() && inputTypes.get(keys.getFirst().column()).getPhysicalType() == PhysicalType.LONG;
        threshold = rowLimit != NO_LIMIT && hasLongKey ? new TopNThreshold(keys.getFirst()) : null;
    }

    public SortOrder getOrder() {
        return order;
    }

    /** Sorts {@code input} and outputs it to one sink. */
    public void produceRows(RowProducer input, Supplier<BatchSink> sinkFactory) {
        produceExtendedRows(
                input, StreamingSink.mapBatches(sinkFactory, batch -> batch.keepLeadingColumns(inputTypes.size())));
    }

    /** Like {@link #produceRows}, but with the additional key columns of {@link SortOrder}. */
    public void produceExtendedRows(RowProducer input, Supplier<BatchSink> sinkFactory) {
        if (rowLimit == 0) {
            return;
        }
        List<ColumnFilter> filters = List.of();
        if (threshold != null) {
            int column = order.getKeys().getFirst().column();
            if (ValueFilter.supportsType(inputTypes.get(column))) {
                filters = List.of(new ColumnFilter(column, threshold));
            }
        }
        input.produceRows(filters, SortSink::new);
        while (runs.size() > MAX_MERGED_RUNS) {
            List<SortedRun> group = runs.subList(0, MAX_MERGED_RUNS);
            SortedRun merged = SortedRun.writeRun(getSpillFile(), sink -> mergeRuns(group, sink));
            group.clear();
            runs.add(merged);
        }
        context.runPipeline(
                MorselSource.ofReader(runs.isEmpty() ? 0 : 1, (_, sink) -> mergeRuns(runs, sink)), sinkFactory);
    }

    private void mergeRuns(List<SortedRun> mergedRuns, BatchSink sink) {
        if (mergedRuns.size() == 1) {
            mergedRuns.getFirst().readBatches(sink, context);
        } else {
            new RunMerger(order, mergedRuns).mergeRows(rowLimit, sink, context);
        }
    }

    private synchronized SpillFile getSpillFile() {
        if (spillFile == null) {
            spillFile = context.createSpillFile();
        }
        return spillFile;
    }

    private final class SortSink implements BatchSink {
        private MemoryReservation reservation = context.createReservation();
        private BatchBuilder rows = new BatchBuilder(order.getExtendedTypes());
        private ColumnVector @Nullable [] lastKeys;
        private int lastRow;
        private int[] selection = new int[0];

        @Override
        public void accept(Batch batch) {
            Batch extended = order.extendBatch(batch);
            if (rowLimit == NO_LIMIT) {
                rows.appendAll(extended);
            } else {
                int candidateCount = selectCandidates(extended);
                rows.appendSelected(extended, selection, 0, candidateCount);
                long surplusCount = rows.getRowCount() - rowLimit;
                if (surplusCount >= rowLimit
                        && (surplusCount >= MIN_ROWS_BETWEEN_CUTS
                                || rows.getRetainedBytes() >= SplittingSink.TARGET_BATCH_BYTES)) {
                    cutRows();
                }
            }
            long byteCount = rows.getRetainedBytes() + (long) RowSorter.WORKING_BYTES_PER_ROW * rows.getRowCount();
            if (byteCount > RowBuffer.UNRESERVED_BYTES && !reservation.tryResize(byteCount)) {
                SortedRun run = takeRun();
                runs.add(SortedRun.writeRun(getSpillFile(), sink -> run.readBatches(sink, context)));
                reservation.close();
            } else if (byteCount > MAX_RUN_BYTES) {
                runs.add(takeRun());
                reservation = context.createReservation();
            }
        }

        @Override
        public void finish() {
            if (rows.getRowCount() > 0) {
                runs.add(takeRun());
            }
        }

        private int selectCandidates(Batch extended) {
            int rowCount = extended.rowCount();
            if (selection.length < rowCount) {
                selection = new int[rowCount];
            }
            ColumnVector[] keys = order.getKeyVectors(extended);
            int count = rowCount;
            if (threshold != null) {
                count = threshold.selectRows((LongVector) keys[0], rowCount, selection);
            } else {
                Arrays.setAll(selection, row -> row);
            }
            if (lastKeys == null) {
                return count;
            }
            int candidateCount = 0;
            for (int index = 0; index < count; index++) {
                if (order.compareRows(keys, selection[index], lastKeys, lastRow, 0) < 0) {
                    selection[candidateCount++] = selection[index];
                }
            }
            return candidateCount;
        }

        private void cutRows() {
            SortedRun run = takeRun();
            run.readBatches(rows::appendAll, context);
            ColumnVector[] keys = order.getKeyVectors(rows.build());
            lastKeys = keys;
            lastRow = rows.getRowCount() - 1;
            if (threshold != null && !keys[0].isNull(lastRow)) {
                threshold.narrowRange(((LongVector) keys[0]).values()[lastRow]);
            }
        }

        private SortedRun takeRun() {
            Batch batch = rows.build();
            rows = new BatchBuilder(order.getExtendedTypes());
            int[] sortedRows = RowSorter.sortRows(order, batch, context);
            return SortedRun.ofRows(batch, sortedRows, (int) Math.min(rowLimit, batch.rowCount()));
        }
    }
}
