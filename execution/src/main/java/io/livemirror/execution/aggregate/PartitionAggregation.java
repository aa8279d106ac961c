package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.PartitionedRows;
import java.util.List;

/** Aggregates partitions that each have whole groups. A morsel is one partition. */
final class PartitionAggregation implements MorselSource {
    /** The memory of a table, relative to the bytes of its rows if all keys are distinct. */
    private static final int TABLE_EXPANSION_FACTOR = 3;

    private static final int MIN_DIVIDED_BYTES = 1 << 17;
    private static final int MAX_REUSED_TABLE_BYTES = 16 << 20;
    private static final int MAX_PARTITION_LEVEL = 3;
    private static final int MAX_EXPECTED_GROUP_COUNT = 1 << 15;
    static final String PURPOSE = "an aggregation";

    private final AggregateLayout layout;
    private final PartitionedRows input;
    private final List<Integer> partitionIndexes;
    private final boolean readsStates;
    private final boolean writesStates;
    private final List<ColumnFilter> outputFilters;
    private final OperatorContext context;

    PartitionAggregation(
            AggregateLayout layout,
            PartitionedRows input,
            boolean readsStates,
            boolean writesStates,
            List<ColumnFilter> outputFilters,
            OperatorContext context) {
        this.layout = layout;
        this.input = input;
        this.readsStates = readsStates;
        this.writesStates = writesStates;
        this.outputFilters = outputFilters;
        this.context = context;
        // Without group columns there is a result even if there is no row.
        partitionIndexes = layout.groupColumns().isEmpty() ? List.of(0) : input.listPartitionsBySize();
    }

    @Override
    public int getMorselCount() {
        return partitionIndexes.size();
    }

    @Override
    public Reader createReader() {
        PartitionMerger merger = new PartitionMerger();
        return (rank, sink) -> merger.aggregatePartition(input, partitionIndexes.get(rank), sink);
    }

    /** One thread's table for the partitions that it merges. Its arrays stay in the cache from one to the next. */
    private final class PartitionMerger {
        private final MemoryReservation reservation = context.createReservation();
        private final int maxRowCount = layout.computeMaxRowCount();
        private Aggregator aggregator = new Aggregator(layout);

        void aggregatePartition(PartitionedRows rows, int partitionIndex, BatchSink output) {
            long tableBytes = rows.estimateBytes(partitionIndex) * TABLE_EXPANSION_FACTOR;
            if (tableBytes > Math.max(MIN_DIVIDED_BYTES, reservation.getLimitBytes() / 3 / context.getParallelism())
                    && !layout.groupColumns().isEmpty()
                    && rows.getLevel() < MAX_PARTITION_LEVEL
                    && (rows.getLevel() == 0 || rows.listPartitionsBySize().size() > 1)) {
                dividePartition(rows, partitionIndex, output);
                return;
            }
            aggregator.expectGroups((int) Math.min(MAX_EXPECTED_GROUP_COUNT, rows.getRowCount(partitionIndex) / 2));
            rows.readPartition(partitionIndex, this::addBatch);
            if (writesStates) {
                aggregator.writeOutput(true, output::accept);
            } else {
                aggregator.writeResults(outputFilters, output::accept);
            }
            if (aggregator.getRetainedBytes()
                    > Math.min(MAX_REUSED_TABLE_BYTES, reservation.getLimitBytes() / 8 / context.getParallelism())) {
                aggregator = new Aggregator(layout);
            } else {
                aggregator.clear();
            }
            reservation.resize(HashAggregation.computeReservedBytes(aggregator), PURPOSE);
        }

        private void addBatch(Batch batch) {
            if (batch.rowCount() > maxRowCount) {
                batch.splitByRowCount(maxRowCount, this::addBatch);
            } else if (readsStates) {
                aggregator.mergeStates(batch);
            } else {
                aggregator.addRows(batch);
            }
            reservation.resize(HashAggregation.computeReservedBytes(aggregator), PURPOSE);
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
}
