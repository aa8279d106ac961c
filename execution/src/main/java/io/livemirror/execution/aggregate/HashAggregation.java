package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.BlockingOperator;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Parallel aggregation. Each thread aggregates its own rows. Few groups are then merged by one thread. A thread with many
 * groups, or without memory, moves its states to hash partitions, which can spill and are merged in parallel; if its keys seldom repeat, it stops using a table. If a call
 * has no mergeable state, the input rows are partitioned instead.
 */
final class HashAggregation implements BlockingOperator {
    /** A table of this many groups fits the L2 cache. That is enough if equal keys are adjacent, or never repeat. */
    private static final int INITIAL_GROUP_LIMIT = 30_000;

    private static final int MAX_GROUP_LIMIT = 64 * INITIAL_GROUP_LIMIT;
    /** Hashing that removes a smaller fraction of the rows is not worth its cost, if a later step merges them anyway. */
    private static final double MIN_REDUCTION = 0.25;

    private static final int MAX_PRESIZED_GROUP_COUNT = 1 << 17;
    private static final int MAX_SERIAL_MERGE_GROUP_COUNT = 20_000;
    /** Smaller tables are not reserved, so that they need no atomic operation and never have to spill. */
    private static final int MIN_RESERVED_BYTES = 1 << 17;
    /** The memory of a table, relative to the bytes of its rows if all keys are distinct. */
    private static final int TABLE_EXPANSION_FACTOR = 3;

    private static final int MAX_PARTITION_LEVEL = 3;
    private static final String PURPOSE = "an aggregation";

    private final AggregateLayout layout;
    private final boolean readsStates;
    private final boolean writesStates;
    private final boolean hasMergeableStates;
    private final OperatorContext context;
    private final List<ThreadSink> sinks = new ArrayList<>();
    private @Nullable PartitionedRows partitions;

    HashAggregation(AggregateLayout layout, boolean readsStates, boolean writesStates, OperatorContext context) {
        this.layout = layout;
        this.readsStates = readsStates;
        this.writesStates = writesStates;
        this.context = context;
        hasMergeableStates = layout.hasMergeableStates();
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
        if (partitions != null || mergedGroupCount > MAX_SERIAL_MERGE_GROUP_COUNT) {
            context.runInParallel(sinks.size(), index -> sinks.get(index).moveToPartitions());
            PartitionedRows rows = getPartitions();
            if (writesStates && rows.estimateRepeatedFraction() < MIN_REDUCTION) {
                return MorselSource.ofReader(
                        PartitionedRows.PARTITION_COUNT, (index, sink) -> rows.drainPartition(index, sink::accept));
            }
            return MorselSource.ofReader(
                    layout.groupColumns().isEmpty() ? 1 : PartitionedRows.PARTITION_COUNT,
                    (partitionIndex, sink) -> aggregatePartition(rows, partitionIndex, sink::accept));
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

    private synchronized PartitionedRows getPartitions() {
        if (partitions == null) {
            partitions = hasMergeableStates
                    ? new PartitionedRows(
                            layout.getStateTypes(),
                            IntStream.range(0, layout.groupColumns().size())
                                    .boxed()
                                    .toList(),
                            0,
                            context)
                    : new PartitionedRows(layout.inputTypes(), layout.groupColumns(), 0, context);
        }
        return partitions;
    }

    private void aggregatePartition(PartitionedRows rows, int partitionIndex, Consumer<Batch> output) {
        long byteCount = rows.getByteCount(partitionIndex);
        if (byteCount == 0 && !layout.groupColumns().isEmpty()) {
            return;
        }
        try (MemoryReservation reservation = context.createReservation()) {
            boolean fitsMemory =
                    byteCount * TABLE_EXPANSION_FACTOR <= reservation.getLimitBytes() / 3 / context.getParallelism();
            if (!fitsMemory
                    && byteCount > MIN_RESERVED_BYTES / TABLE_EXPANSION_FACTOR
                    && !layout.groupColumns().isEmpty()
                    && rows.getLevel() < MAX_PARTITION_LEVEL) {
                dividePartition(rows, partitionIndex, output);
                return;
            }
            long expectedGroupCount = hasMergeableStates ? rows.getRowCount(partitionIndex) : 0;
            Aggregator aggregator =
                    new Aggregator(layout, (int) Math.min(expectedGroupCount, MAX_PRESIZED_GROUP_COUNT));
            rows.drainPartition(partitionIndex, batch -> {
                if (hasMergeableStates) {
                    aggregator.mergeStates(batch);
                } else {
                    aggregator.addRows(batch);
                }
                reservation.resize(computeReservedBytes(aggregator), PURPOSE);
            });
            aggregator.writeOutput(writesStates, output);
        }
    }

    private void dividePartition(PartitionedRows rows, int partitionIndex, Consumer<Batch> output) {
        try (PartitionedRows parts = rows.createNextLevel()) {
            PartitionedRows.Writer writer = parts.createWriter();
            rows.drainPartition(partitionIndex, writer::appendRows);
            writer.flushBuffers();
            for (int partIndex = 0; partIndex < PartitionedRows.PARTITION_COUNT; partIndex++) {
                aggregatePartition(parts, partIndex, output);
            }
        }
    }

    private static long computeReservedBytes(Aggregator aggregator) {
        long byteCount = aggregator.getRetainedBytes();
        return byteCount < MIN_RESERVED_BYTES ? 0 : byteCount;
    }

    /** One thread's table, and its buffers for the partitions. */
    private final class ThreadSink implements BatchSink {
        private Aggregator aggregator = new Aggregator(layout);
        private long tableRowCount;
        private boolean bypassesTable;
        private int groupLimit = INITIAL_GROUP_LIMIT;
        private @Nullable MemoryReservation reservation;
        private PartitionedRows.@Nullable Writer writer;

        @Override
        public void accept(Batch batch) {
            if (!hasMergeableStates) {
                getWriter().appendRows(batch);
                return;
            }
            if (bypassesTable) {
                getWriter().appendRows(readsStates ? batch : Aggregator.convertToStates(layout, batch));
                bypassesTable = !tryGrowLimit();
                return;
            }
            tableRowCount += batch.rowCount();
            if (readsStates) {
                aggregator.mergeStates(batch);
            } else {
                aggregator.addRows(batch);
            }
            if (layout.groupColumns().isEmpty()) {
                return;
            }
            if (!tryReserve()) {
                moveToPartitions();
            } else if (aggregator.getGroupCount() > groupLimit) {
                boolean isIneffective = aggregator.getGroupCount() > (1 - MIN_REDUCTION) * (double) tableRowCount;
                moveStates();
                bypassesTable = !tryGrowLimit() && isIneffective;
                aggregator = new Aggregator(layout, bypassesTable ? 0 : INITIAL_GROUP_LIMIT + Batch.TARGET_ROW_COUNT);
                if (bypassesTable) {
                    moveToPartitions();
                }
            }
        }

        private boolean tryGrowLimit() {
            boolean grows = groupLimit < MAX_GROUP_LIMIT && getWriter().estimateRepeatedFraction() > MIN_REDUCTION;
            groupLimit *= grows ? 4 : 1;
            return grows;
        }

        @Override
        public void finish() {
            if (writer != null) {
                moveToPartitions();
            }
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

        private void moveStates() {
            aggregator.writeOutput(true, getWriter()::appendRows);
            tableRowCount = 0;
        }

        void moveToPartitions() {
            if (hasMergeableStates && aggregator.getGroupCount() > 0) {
                moveStates();
                aggregator = new Aggregator(layout);
            }
            if (reservation != null) {
                reservation.tryResize(0);
            }
            if (writer != null) {
                writer.flushBuffers();
            }
        }
    }
}
