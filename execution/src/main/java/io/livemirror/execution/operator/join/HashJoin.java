package io.livemirror.execution.operator.join;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchBuilder;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.operator.SinkPool;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.PlanNode.Join;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Join}. The right input becomes a {@link JoinTable} that the left one probes. If it does not fit the memory
 * limit, both inputs are partitioned on disk and each pair of partitions is joined in the same way. Rows that no key can
 * separate are joined in blocks, each with a pass over the left input.
 */
public final class HashJoin implements AutoCloseable {
    private static final int MAX_PARTITIONING_DEPTH = 3;

    /** Keeps every array of a table within the range of an int. */
    private static final long MAX_TABLE_BYTES = 2_000_000_000;

    private final JoinDefinition definition;
    private final OperatorContext context;
    private final int depth;
    private final MemoryReservation reservation;
    private @Nullable JoinTable table;
    private @Nullable SpilledPartitions rightPartitions;
    private @Nullable RowBuffer oversizedRows;
    private List<ColumnFilter> keyFilters = List.of();

    /** The condition of {@code node} has its parameters bound. */
    public HashJoin(Join node, OperatorContext context) {
        this(new JoinDefinition(node), context, 0);
    }

    private HashJoin(JoinDefinition definition, OperatorContext context, int depth) {
        this.definition = definition;
        this.context = context;
        this.depth = depth;
        reservation = context.createReservation();
    }

    public static LivemirrorException createCardinalityError() {
        return new LivemirrorException(
                SqlState.CARDINALITY_VIOLATION, "more than one row returned by a subquery used as an expression");
    }

    /** Consumes the right input. {@code outputFilters} are runtime filters on the join's output. */
    public void buildTable(RowProducer right, List<ColumnFilter> outputFilters) {
        int leftCount = definition.leftTypes.size();
        List<ColumnFilter> filters = definition.dropsUnmatchedLeft()
                ? ColumnFilter.remapColumns(outputFilters, column -> definition.outputColumns[column] - leftCount)
                : List.of();
        RowBuffer rows = RowBuffer.collectRows(right, filters, definition.rightTypes, context);
        long tableBytes = estimateTableBytes(rows.getByteCount(), rows.getRowCount());
        if (!tryReserve(reservation, tableBytes)) {
            if (definition.definiteKeyCount > 0 && depth < MAX_PARTITIONING_DEPTH) {
                rightPartitions = createPartitions(definition.rightTypes, definition.rightKeys);
                context.runPipeline(rows.getMorsels(), rightPartitions::createSink);
                rows.close();
                return;
            }
            if (!definition.tracksLeftMatches()) {
                oversizedRows = rows;
                return;
            }
            reservation.resize(tableBytes, "a join input that cannot be partitioned by key");
        }
        table = new JoinTable(definition, rows.concatenateBatches(), context);
        rows.close();
        if (depth == 0 && definition.dropsUnmatchedLeft()) {
            keyFilters = table.createRuntimeFilters(context);
        }
    }

    /** Consumes the left input and outputs the result. Several threads may call it, each with its own left input. */
    public void probeTable(RowProducer left, List<ColumnFilter> outputFilters, Supplier<BatchSink> sinkFactory) {
        List<ColumnFilter> filters = new ArrayList<>(keyFilters);
        if (!definition.tracksRightMatches()) {
            int leftCount = definition.leftTypes.size();
            filters.addAll(ColumnFilter.remapColumns(
                    outputFilters,
                    column -> definition.outputColumns[column] < leftCount ? definition.outputColumns[column] : -1));
        }
        if (table != null) {
            probeInMemory(table, left, filters, sinkFactory);
        } else if (oversizedRows != null) {
            probeInBlocks(oversizedRows, left, filters, sinkFactory);
        } else {
            probePartitions(Objects.requireNonNull(rightPartitions), left, filters, sinkFactory);
        }
    }

    @Override
    public void close() {
        table = null;
        reservation.close();
        if (rightPartitions != null) {
            rightPartitions.close();
        }
        if (oversizedRows != null) {
            oversizedRows.close();
        }
    }

    private void probeInMemory(
            JoinTable builtTable, RowProducer left, List<ColumnFilter> filters, Supplier<BatchSink> sinkFactory) {
        int buildRowCount = builtTable.rows.rowCount();
        if (buildRowCount == 0 && definition.dropsUnmatchedLeft()) {
            return;
        }
        boolean[] buildMatches = definition.tracksRightMatches() ? new boolean[buildRowCount] : null;
        left.produceRows(
                filters, () -> new ProbeSink(definition, builtTable, buildMatches, context, sinkFactory.get()));
        if (buildMatches != null) {
            context.runPipeline(
                    MorselSource.ofReader(
                            Math.ceilDiv(buildRowCount, Batch.TARGET_ROW_COUNT),
                            (index, sink) ->
                                    outputBuildRows(builtTable, buildMatches, index * Batch.TARGET_ROW_COUNT, sink)),
                    sinkFactory);
        }
    }

    private void outputBuildRows(JoinTable builtTable, boolean[] buildMatches, int start, BatchSink sink) {
        int end = Math.min(start + Batch.TARGET_ROW_COUNT, buildMatches.length);
        int[] rows = new int[end - start];
        int count = ProbeSink.selectFlaggedRows(buildMatches, definition.type == JoinType.RIGHT_SEMI, start, end, rows);
        if (count > 0) {
            sink.accept(definition.assembleOutput(
                    count,
                    column -> Vectors.createNulls(definition.leftTypes.get(column), count),
                    column -> builtTable.selectColumn(column, rows, count)));
        }
    }

    private void probePartitions(
            SpilledPartitions right, RowProducer left, List<ColumnFilter> filters, Supplier<BatchSink> sinkFactory) {
        SinkPool pool = new SinkPool(sinkFactory);
        try (SpilledPartitions leftPartitions = createPartitions(definition.leftTypes, definition.leftKeys)) {
            left.produceRows(filters, leftPartitions::createSink);
            for (int partition = 0; partition < SpilledPartitions.PARTITION_COUNT; partition++) {
                try (HashJoin join = new HashJoin(definition, context, depth + 1)) {
                    join.buildTable(right.getPartition(partition), List.of());
                    join.probeTable(leftPartitions.getPartition(partition), List.of(), pool);
                }
            }
        }
        pool.finishSinks(context);
    }

    private void probeInBlocks(
            RowBuffer right, RowProducer left, List<ColumnFilter> filters, Supplier<BatchSink> sinkFactory) {
        SinkPool pool = new SinkPool(sinkFactory);
        try (RowBuffer leftRows = RowBuffer.collectRows(left, filters, definition.leftTypes, context);
                MemoryReservation blockMemory = context.createReservation()) {
            BatchBuilder block = new BatchBuilder(definition.rightTypes);
            for (int batchIndex = 0; batchIndex < right.getBatchCount(); batchIndex++) {
                block.appendAll(right.readBatch(batchIndex));
                // The next batch may double the block's arrays.
                boolean canGrow =
                        tryReserve(blockMemory, estimateTableBytes(2 * block.getRetainedBytes(), block.getRowCount()));
                if (!canGrow || batchIndex == right.getBatchCount() - 1) {
                    probeInMemory(
                            new JoinTable(definition, block.build(), context),
                            (_, sinks) -> context.runPipeline(leftRows.getMorsels(), sinks),
                            List.of(),
                            pool);
                    block = new BatchBuilder(definition.rightTypes);
                }
            }
        }
        pool.finishSinks(context);
    }

    private static long estimateTableBytes(long rowBytes, long rowCount) {
        return rowBytes + JoinIndex.BYTES_PER_ROW * rowCount;
    }

    private static boolean tryReserve(MemoryReservation memory, long tableBytes) {
        return tableBytes <= RowBuffer.UNRESERVED_BYTES
                || (tableBytes <= MAX_TABLE_BYTES && memory.tryResize(tableBytes));
    }

    private SpilledPartitions createPartitions(List<DataType> types, KeyColumns keys) {
        int keyCount = definition.definiteKeyCount;
        KeyColumns definiteKeys = new KeyColumns(
                keys.columns().subList(0, keyCount), keys.keyTypes().subList(0, keyCount));
        return new SpilledPartitions(definition, types, definiteKeys, depth, context);
    }
}
