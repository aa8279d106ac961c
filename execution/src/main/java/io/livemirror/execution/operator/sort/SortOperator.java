package io.livemirror.execution.operator.sort;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.NativeArena;
import io.livemirror.execution.memory.NativeRows;
import io.livemirror.execution.memory.RowPacker;
import io.livemirror.execution.memory.SpillFile;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.LimitOperator;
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
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An external merge sort with an optional row limit. Each thread sorts its own rows into runs, which go to native memory, or to disk when
 * that is short. One thread merges runs on disk; runs in memory are merged in parallel by {@link KeyRanges}. With a limit, a thread repeatedly cuts its rows down to that many and
 * rejects later rows that sort after the last one.
 */
public final class SortOperator {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    private static final int MAX_MERGED_RUNS = 64;
    private static final int MIN_ROWS_BETWEEN_CUTS = 256;
    /** Up to this limit, a thread keeps all its rows in one run, so that cutting it discards the most. */
    private static final int MAX_CUT_ROW_LIMIT = 1 << 18;

    /** Larger runs miss the cache when they are sorted, and their arrays are slow to grow. */
    private static final long MAX_RUN_BYTES = 4 << 20;
    /** A batch adds at most this many times the limit to the shared threshold's keys, which bounds the time under its lock. */
    private static final int MAX_POOLED_KEY_RATIO = 4;

    private final List<DataType> inputTypes;
    private final SortOrder order;
    private final long rowLimit;
    private final OperatorContext context;
    private final @Nullable TopNThreshold threshold;
    private final List<IndexedRun> memoryRuns = Collections.synchronizedList(new ArrayList<>());
    private final List<SortedRun> diskRuns = Collections.synchronizedList(new ArrayList<>());
    private @Nullable SpillFile spillFile;

    public SortOperator(List<DataType> inputTypes, List<SortKey> keys, long rowLimit, OperatorContext context) {
        this.inputTypes = inputTypes;
        this.rowLimit = rowLimit;
        this.context = context;
        order = new SortOrder(inputTypes, keys);
        boolean hasLongKey =
                !keys.isEmpty() && inputTypes.get(keys.getFirst().column()).getPhysicalType() == PhysicalType.LONG;
        threshold = rowLimit != NO_LIMIT && hasLongKey ? new TopNThreshold(keys.getFirst(), rowLimit) : null;
    }

    /** States that the input is a table scan with only projections above it. */
    public void countScannedRows() {
        if (threshold != null) {
            threshold.countScannedRows();
        }
    }

    public SortOrder getOrder() {
        return order;
    }

    /** Sorts {@code input} and outputs it to one sink. */
    public void produceRows(RowProducer input, Supplier<BatchSink> sinkFactory) {
        produceGroups(
                input, 0, StreamingSink.mapBatches(sinkFactory, batch -> batch.keepLeadingColumns(inputTypes.size())));
    }

    /**
     * Sorts {@code input} and outputs it with the additional key columns of {@link SortOrder}. The rows that are equal in
     * the first {@code groupKeyCount} keys go to one sink, consecutively and in order.
     */
    public void produceGroups(RowProducer input, int groupKeyCount, Supplier<BatchSink> sinkFactory) {
        if (rowLimit == 0) {
            return;
        }
        input.produceRows(createFilters(), SortSink::new);
        if (!diskRuns.isEmpty() || memoryRuns.isEmpty()) {
            mergeAllRuns(sinkFactory);
        } else if (groupKeyCount > 0) {
            KeyRanges ranges = new KeyRanges(order, memoryRuns, groupKeyCount, context);
            context.runPipeline(
                    MorselSource.ofReader(
                            ranges.getRangeCount(),
                            (index, sink) -> ranges.prepareRange(index).accept(sink)),
                    sinkFactory);
        } else {
            KeyRanges ranges = new KeyRanges(order, memoryRuns, order.getKeys().size(), context);
            new LimitOperator(0, rowLimit, KeyColumns.ofAllColumns(List.of()))
                    .produceRows(
                            (_, sinks) -> context.runPipeline(
                                    MorselSource.ofReader(1, (_, sink) -> outputRanges(ranges, sink)), sinks),
                            context,
                            sinkFactory);
        }
    }

    private List<ColumnFilter> createFilters() {
        if (threshold == null) {
            return List.of();
        }
        int column = order.getKeys().getFirst().column();
        return ValueFilter.supportsType(inputTypes.get(column))
                ? List.of(new ColumnFilter(column, threshold))
                : List.of();
    }

    /** Prepares one range per thread, outputs those in order, and repeats. */
    private void outputRanges(KeyRanges ranges, BatchSink sink) {
        int roundSize = Math.min(context.getParallelism(), ranges.getRangeCount());
        if (roundSize > 1 && !context.createReservation().tryResize(2L * KeyRanges.TARGET_RANGE_BYTES * roundSize)) {
            roundSize = 1;
        }
        for (int start = 0; start < ranges.getRangeCount(); start += roundSize) {
            int firstRangeIndex = start;
            int count = Math.min(roundSize, ranges.getRangeCount() - start);
            List<Consumer<BatchSink>> outputs = new ArrayList<>(Collections.nCopies(count, _ -> {}));
            context.runInParallel(count, index -> outputs.set(index, ranges.prepareRange(firstRangeIndex + index)));
            outputs.forEach(output -> output.accept(sink));
        }
    }

    private void mergeAllRuns(Supplier<BatchSink> sinkFactory) {
        List<SortedRun> runs = new ArrayList<>(diskRuns);
        memoryRuns.forEach(run -> runs.add(run.run().toBatches()));
        while (runs.size() > MAX_MERGED_RUNS) {
            List<SortedRun> group = runs.subList(0, MAX_MERGED_RUNS);
            SortedRun merged = SortedRun.writeRun(
                    getSpillFile(), sink -> RunMerger.mergeRuns(order, group, rowLimit, sink, context));
            group.clear();
            runs.add(merged);
        }
        context.runPipeline(
                MorselSource.ofReader(
                        runs.isEmpty() ? 0 : 1, (_, sink) -> RunMerger.mergeRuns(order, runs, rowLimit, sink, context)),
                sinkFactory);
    }

    private synchronized SpillFile getSpillFile() {
        if (spillFile == null) {
            spillFile = context.createSpillFile();
        }
        return spillFile;
    }

    private final class SortSink implements BatchSink {
        private final MemoryReservation reservation = context.createReservation();
        private BatchBuilder rows = new BatchBuilder(order.getExtendedTypes());
        private ColumnVector @Nullable [] lastKeys;
        private @Nullable ValueBound valueBound;
        private int lastRow;
        private long runBytes;
        private int[] selection = new int[0];

        @Override
        public void accept(Batch batch) {
            Batch extended = order.extendBatch(rejectByValue(batch));
            if (rowLimit == NO_LIMIT) {
                rows.appendAll(extended);
            } else {
                int candidateCount = selectCandidates(extended);
                rows.appendSelected(extended, selection, 0, candidateCount);
                if (threshold != null && candidateCount > 0 && rowLimit > 0 && rowLimit <= MAX_CUT_ROW_LIMIT) {
                    int keyCount = (int) Math.min(candidateCount, MAX_POOLED_KEY_RATIO * rowLimit);
                    threshold.poolKeys((LongVector) order.getKeyVectors(extended)[0], selection, keyCount);
                }
                long surplusCount = rows.getRowCount() - rowLimit;
                if (rowLimit <= MAX_CUT_ROW_LIMIT
                        && surplusCount >= rowLimit
                        && (surplusCount >= MIN_ROWS_BETWEEN_CUTS
                                || rows.getRetainedBytes() >= SplittingSink.TARGET_BATCH_BYTES)) {
                    cutRows();
                }
            }
            runBytes += rowLimit > MAX_CUT_ROW_LIMIT ? extended.measureBytes() : 0;
            long byteCount = rows.getRetainedBytes() + (long) RowSorter.WORKING_BYTES_PER_ROW * rows.getRowCount();
            if (byteCount > RowBuffer.UNRESERVED_BYTES && !reservation.tryResize(byteCount)) {
                storeRun();
                rows = new BatchBuilder(order.getExtendedTypes());
                reservation.close();
            } else if (rowLimit > MAX_CUT_ROW_LIMIT && runBytes > MAX_RUN_BYTES) {
                storeRun();
                rows.clear();
            }
        }

        @Override
        public void finish() {
            if (rows.getRowCount() > 0 && rows.getRetainedBytes() <= RowBuffer.UNRESERVED_BYTES) {
                Batch batch = rows.build();
                int[] sortedRows = RowSorter.sortRows(order, batch, context::yieldToScheduler);
                memoryRuns.add(new IndexedRun(
                        MemoryRun.ofPermutation(batch, sortedRows, rowLimit),
                        order.getKeyVectors(IndexedRun.selectIndexRows(batch, sortedRows))));
            } else {
                storeRun();
            }
            rows = new BatchBuilder(order.getExtendedTypes());
            reservation.close();
        }

        /** Sorts the rows into native memory or, if that is short, to disk. */
        private void storeRun() {
            runBytes = 0;
            Batch batch = buildCandidates();
            if (batch.rowCount() == 0) {
                return;
            }
            int[] sortedRows = RowSorter.sortRows(order, batch, context::yieldToScheduler);
            MemoryRun run = MemoryRun.ofPermutation(batch, sortedRows, rowLimit);
            Batch indexRows = IndexedRun.selectIndexRows(batch, sortedRows);
            MemoryReservation runReservation = context.createReservation();
            NativeRows copy = runReservation.tryResize(indexRows.measureBytes())
                    ? new RowPacker(batch, sortedRows)
                            .tryCopyRows(0, sortedRows.length, new NativeArena(runReservation)::tryAllocate)
                    : null;
            if (copy == null) {
                runReservation.close();
                diskRuns.add(SortedRun.writeRun(
                        getSpillFile(), sink -> run.toBatches().readBatches(sink, context)));
            } else {
                memoryRuns.add(new IndexedRun(
                        new MemoryRun(copy::readRows, 0, run.end(), run.bytesPerRow()),
                        order.getKeyVectors(BatchBuilder.copyBatch(order.getExtendedTypes(), indexRows))));
            }
        }

        /** Returns the collected rows, without those that the threshold has rejected since. */
        private Batch buildCandidates() {
            Batch batch = rows.build();
            if (threshold == null) {
                return batch;
            }
            int[] candidates = new int[batch.rowCount()];
            return batch.select(
                    candidates,
                    threshold.selectRows((LongVector) order.getKeyVectors(batch)[0], batch.rowCount(), candidates));
        }

        /** The key of a wide numeric or a collated text is slow to compute, so most rows are rejected by their values. */
        private Batch rejectByValue(Batch batch) {
            return valueBound == null ? batch : valueBound.selectEarlierRows(batch);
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
            SortedRun run = MemoryRun.sortBatch(order, buildCandidates(), rowLimit, context)
                    .toBatches();
            rows = new BatchBuilder(order.getExtendedTypes());
            run.readBatches(rows::appendAll, context);
            if (rows.getRowCount() < rowLimit) {
                return;
            }
            ColumnVector[] keys = order.getKeyVectors(rows.build());
            lastKeys = keys;
            lastRow = rows.getRowCount() - 1;
            if (threshold != null && !keys[0].isNull(lastRow)) {
                threshold.narrowRange(((LongVector) keys[0]).values()[lastRow]);
            }
            if (ValueBound.savesKeys(inputTypes, order.getKeys())) {
                valueBound = new ValueBound(inputTypes, order.getKeys(), rows.build(), lastRow);
            }
        }
    }
}
