package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.BlockingOperator;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.PartitionedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parallel aggregation. Each thread aggregates its own rows, and few groups are then merged by one thread. A thread with
 * many groups, or without memory, empties its table into hash partitions, which can spill and are merged in parallel. If
 * its keys seldom repeat, it stops using the table. A partial step outputs such states at once instead, until they repeat
 * enough to be worth merging. If a call has no mergeable state, the input rows are partitioned.
 */
final class HashAggregation implements BlockingOperator {
    /** A table of this many groups fits the L2 cache. That is enough if equal keys are adjacent, or never repeat. */
    private static final int INITIAL_GROUP_LIMIT = 30_000;

    private static final int MAX_GROUP_LIMIT = 64 * INITIAL_GROUP_LIMIT;
    /** A table that removes a smaller fraction of the rows is not worth its cost, although they would cross the network. */
    private static final double MIN_PARTIAL_REDUCTION = 0.33;
    /** The same for a table whose output stays on this node. */
    private static final double MIN_REDUCTION = 0.5;
    /** A partial step merges the states of its threads once this fraction of them repeats a key. */
    private static final double MIN_MERGE_REDUCTION = 0.75;
    /** Keys that fit the table would, in random order, repeat at least twice as often as this among so many groups. */
    private static final double MIN_TRIAL_REDUCTION = 0.05;

    /** With more groups, only one in {@link #SPARSE_SAMPLE_INTERVAL} of the batches that are output at once is hashed for the sample. */
    private static final int MAX_FULLY_SAMPLED_GROUP_COUNT = 300_000;

    private static final int SPARSE_SAMPLE_INTERVAL = 4;
    private static final int TRIAL_GROUP_COUNT = 6000;

    private static final int MAX_SERIAL_MERGE_GROUP_COUNT = 20_000;
    /** Smaller tables are not reserved, so that they need no atomic operation and never have to spill. */
    private static final int MIN_RESERVED_BYTES = 1 << 17;
    /** The memory of a table, relative to the bytes of its rows if all keys are distinct. */
    private static final int TABLE_EXPANSION_FACTOR = 3;

    private static final int MAX_REUSED_TABLE_BYTES = 8 << 20;
    private static final int SPARSE_SLOTS_PER_ROW = 16;
    private static final int MAX_SPARSE_SLOT_COUNT = 1 << 19;
    private static final int MAX_SERIAL_MERGE_BYTES = 32 << 20;
    private static final int MAX_PARTITION_LEVEL = 3;
    private static final String PURPOSE = "an aggregation";

    private final AggregateLayout layout;
    private final boolean readsStates;
    private final boolean writesStates;
    private final boolean hasMergeableStates;
    private final OperatorContext context;
    private final List<ThreadSink> sinks = new ArrayList<>();
    private final KeySample sample = new KeySample();
    /** The keys of the rows that leave the threads: states, or input rows if those cannot be merged. */
    private final KeyColumns partitionKeys;

    private final @Nullable Supplier<BatchSink> earlySinks;
    private @Nullable PartitionedRows partitions;

    HashAggregation(AggregateLayout layout, boolean readsStates, boolean writesStates, OperatorContext context) {
        this(layout, readsStates, writesStates, context, null);
    }

    /** {@code earlySinks} may receive states before the input has ended. */
    HashAggregation(
            AggregateLayout layout,
            boolean readsStates,
            boolean writesStates,
            OperatorContext context,
            @Nullable Supplier<BatchSink> earlySinks) {
        this.earlySinks = writesStates ? earlySinks : null;
        this.layout = layout;
        this.readsStates = readsStates;
        this.writesStates = writesStates;
        this.context = context;
        hasMergeableStates = layout.hasMergeableStates();
        partitionKeys = hasMergeableStates
                ? KeyColumns.ofAllColumns(layout.getKeyTypes())
                : KeyColumns.ofInput(layout.inputTypes(), layout.groupColumns());
    }

    @Override
    public synchronized BatchSink createSink() {
        ThreadSink sink = new ThreadSink();
        sinks.add(sink);
        return sink;
    }

    @Override
    public MorselSource finishInput() {
        int mergedGroupCount = 0;
        for (int index = 1; index < sinks.size(); index++) {
            mergedGroupCount += sinks.get(index).aggregator.getGroupCount();
        }
        if (partitions != null
                || mergedGroupCount > MAX_SERIAL_MERGE_GROUP_COUNT
                || sinks.stream()
                                .mapToLong(sink -> sink.aggregator.getRetainedBytes())
                                .sum()
                        > MAX_SERIAL_MERGE_BYTES) {
            context.runInParallel(sinks.size(), index -> sinks.get(index).releaseRows());
            return createPartitionSource(getPartitions());
        }
        Aggregator merged = sinks.isEmpty() ? new Aggregator(layout) : sinks.getFirst().aggregator;
        // Without mergeable states, any row would have created the partitions.
        for (int index = 1; hasMergeableStates && index < sinks.size(); index++) {
            sinks.get(index).aggregator.writeOutput(true, merged::mergeStates);
        }
        return MorselSource.ofReader(
                merged.getOutputBatchCount(),
                (batchIndex, sink) -> sink.accept(merged.readOutput(batchIndex, writesStates)));
    }

    private MorselSource createPartitionSource(PartitionedRows rows) {
        // Without group columns there is a result even if there is no row.
        List<Integer> indexes = layout.groupColumns().isEmpty() ? List.of(0) : rows.listPartitionsBySize();
        if (writesStates && sample.estimateRepeatedFraction() < MIN_PARTIAL_REDUCTION) {
            return MorselSource.ofReader(
                    indexes.size(), (rank, sink) -> rows.readPartition(indexes.get(rank), sink::accept));
        }
        return new MorselSource() {
            @Override
            public int getMorselCount() {
                return indexes.size();
            }

            @Override
            public Reader createReader() {
                PartitionMerger merger = new PartitionMerger();
                return (rank, sink) -> merger.aggregatePartition(rows, indexes.get(rank), sink);
            }
        };
    }

    private synchronized PartitionedRows getPartitions() {
        if (partitions == null) {
            partitions = new PartitionedRows(
                    hasMergeableStates ? layout.getStateTypes() : layout.inputTypes(), partitionKeys, context);
        }
        return partitions;
    }

    private static long computeReservedBytes(Aggregator aggregator) {
        long byteCount = aggregator.getRetainedBytes();
        return byteCount < MIN_RESERVED_BYTES ? 0 : byteCount;
    }

    /** One thread's table for the partitions that it merges. Its arrays stay in the cache from one to the next. */
    private final class PartitionMerger {
        private final MemoryReservation reservation = context.createReservation();
        private Aggregator aggregator = new Aggregator(layout);

        void aggregatePartition(PartitionedRows rows, int partitionIndex, BatchSink output) {
            long tableBytes = rows.estimateBytes(partitionIndex) * TABLE_EXPANSION_FACTOR;
            if (tableBytes > Math.max(MIN_RESERVED_BYTES, reservation.getLimitBytes() / 3 / context.getParallelism())
                    && !layout.groupColumns().isEmpty()
                    && rows.getLevel() < MAX_PARTITION_LEVEL
                    && (rows.getLevel() == 0 || rows.listPartitionsBySize().size() > 1)) {
                dividePartition(rows, partitionIndex, output);
                return;
            }
            rows.readPartition(partitionIndex, batch -> {
                if (hasMergeableStates) {
                    aggregator.mergeStates(batch);
                } else {
                    aggregator.addRows(batch);
                }
                reservation.resize(computeReservedBytes(aggregator), PURPOSE);
            });
            aggregator.writeOutput(writesStates, output::accept);
            if (aggregator.getRetainedBytes()
                    > Math.min(MAX_REUSED_TABLE_BYTES, reservation.getLimitBytes() / 8 / context.getParallelism())) {
                aggregator = new Aggregator(layout);
            } else {
                aggregator.clear();
            }
            reservation.resize(computeReservedBytes(aggregator), PURPOSE);
        }

        private void dividePartition(PartitionedRows rows, int partitionIndex, BatchSink output) {
            try (PartitionedRows parts = rows.createNextLevel()) {
                BatchSink writer = parts.createWriter();
                rows.readPartition(partitionIndex, writer::accept);
                writer.finish();
                parts.listPartitionsBySize().forEach(partIndex -> aggregatePartition(parts, partIndex, output));
            }
        }
    }

    /** One thread's table, and its buffers for the partitions. */
    private final class ThreadSink implements BatchSink {
        private Aggregator aggregator = new Aggregator(layout);
        private long outputRowCount;
        private int outputBatchCount;
        private long tableRowCount;
        private boolean bypassesTable;
        private boolean isFinished;
        private int groupLimit = INITIAL_GROUP_LIMIT;
        private @Nullable MemoryReservation reservation;
        private PartitionedRows.@Nullable Writer writer;
        private @Nullable BatchSink earlySink;

        @Override
        public void accept(Batch batch) {
            if (!hasMergeableStates) {
                getWriter().accept(batch);
                return;
            }
            if (bypassesTable) {
                outputStates(readsStates ? batch : aggregator.convertToStates(batch));
                bypassesTable = !tryGrowLimit();
                return;
            }
            tableRowCount += batch.rowCount();
            if (outputRowCount == 0 && tableRowCount > (long) SPARSE_SLOTS_PER_ROW * aggregator.getGroupCount()) {
                aggregator.allowSparseIndex((int)
                        Math.min(Long.highestOneBit(tableRowCount) * SPARSE_SLOTS_PER_ROW, MAX_SPARSE_SLOT_COUNT));
            }
            if (readsStates) {
                aggregator.mergeStates(batch);
            } else {
                aggregator.addRows(batch);
            }
            if (layout.groupColumns().isEmpty()) {
                return;
            }
            double reduction = 1 - aggregator.getGroupCount() / (double) tableRowCount;
            bypassesTable = outputRowCount == 0
                    && aggregator.getGroupCount() > TRIAL_GROUP_COUNT
                    && reduction < MIN_TRIAL_REDUCTION;
            if (bypassesTable || !tryReserve()) {
                releaseTable();
            } else if (aggregator.getGroupCount() > groupLimit && !tryGrowLimit()) {
                bypassesTable = reduction < (writesStates ? MIN_PARTIAL_REDUCTION : MIN_REDUCTION);
                if (bypassesTable) {
                    releaseTable();
                } else {
                    outputTable();
                    aggregator.clear();
                }
            }
        }

        /** A table of all groups pays off once this thread alone has output each of them three times, on average. */
        private boolean tryGrowLimit() {
            long groupCount = sample.estimateDistinctCount();
            boolean grows = (bypassesTable || (groupCount > groupLimit / 2 && groupLimit < MAX_GROUP_LIMIT))
                    && groupCount < MAX_GROUP_LIMIT
                    && outputRowCount > 3 * groupCount;
            groupLimit = grows ? Math.clamp(2 * groupCount, groupLimit, MAX_GROUP_LIMIT) : groupLimit;
            return grows;
        }

        @Override
        public void finish() {
            if (writer != null || earlySink != null) {
                releaseRows();
            }
            if (earlySink != null) {
                earlySink.finish();
            }
            isFinished = true;
        }

        private boolean tryReserve() {
            long byteCount = computeReservedBytes(aggregator);
            if (byteCount == 0) {
                return true;
            }
            if (reservation == null) {
                reservation = context.createReservation();
            }
            return reservation.tryResize(byteCount);
        }

        private PartitionedRows.Writer getWriter() {
            if (writer == null) {
                writer = getPartitions().createWriter();
            }
            return writer;
        }

        private void outputStates(Batch states) {
            if (earlySink != null
                    && writer == null
                    && ++outputBatchCount % SPARSE_SAMPLE_INTERVAL != 0
                    && sample.estimateDistinctCount() > MAX_FULLY_SAMPLED_GROUP_COUNT) {
                earlySink.accept(states);
                return;
            }
            long[] hashes = partitionKeys.computeHashes(states);
            sample.addRows(hashes, hashes.length);
            outputRowCount += hashes.length;
            if (earlySinks == null
                    || isFinished
                    || writer != null
                    || sample.estimateRepeatedFraction() > MIN_MERGE_REDUCTION) {
                getWriter().appendRows(states, hashes);
            } else {
                earlySink = earlySink == null ? earlySinks.get() : earlySink;
                earlySink.accept(states);
            }
        }

        private void outputTable() {
            aggregator.writeOutput(true, this::outputStates);
            tableRowCount = 0;
        }

        private void releaseTable() {
            if (hasMergeableStates && aggregator.getGroupCount() > 0) {
                outputTable();
            }
            aggregator = new Aggregator(layout);
            if (reservation != null) {
                reservation.tryResize(0);
            }
        }

        void releaseRows() {
            releaseTable();
            if (writer != null) {
                writer.finish();
            }
        }
    }
}
