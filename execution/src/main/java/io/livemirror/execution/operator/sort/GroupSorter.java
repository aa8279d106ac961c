package io.livemirror.execution.operator.sort;

import io.livemirror.core.Thresholds;
import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.PartitionedRows;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.operator.SinkPool;
import io.livemirror.execution.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Sorts the rows of each group, in no order of the groups. It divides them by the hash of the group keys and sorts each
 * partition once, where a full sort would sort runs and then merge them.
 */
public final class GroupSorter {
    /** A smaller input is sorted as a whole. */
    private static final int MIN_PARTITIONED_ROW_COUNT =
            (int) Thresholds.chooseValue("GroupSorter.MIN_PARTITIONED_ROW_COUNT", 50_000, 1000, 50000);
    /** A larger partition, which frequent keys cause, goes through the parallel, external sort. */
    private static final long MAX_PARTITION_BYTES = 64 << 20;

    private static final long MIN_DOMINANT_BYTES = 4 << 20;
    private static final int MAX_DOMINANT_COUNT = 8;

    private final List<DataType> inputTypes;
    private final int groupKeyCount;
    private final OperatorContext context;
    private final SortOperator sort;

    /** A group is the rows that are equal in the first {@code groupKeyCount} of {@code keys}. */
    public GroupSorter(List<DataType> inputTypes, List<SortKey> keys, int groupKeyCount, OperatorContext context) {
        this.inputTypes = inputTypes;
        this.groupKeyCount = groupKeyCount;
        this.context = context;
        // The order of the groups is undefined.
        List<DataType> sortedTypes = new ArrayList<>(inputTypes);
        keys.subList(0, groupKeyCount)
                .forEach(key -> sortedTypes.set(
                        key.column(), inputTypes.get(key.column()).removeCollation()));
        sort = new SortOperator(sortedTypes, keys, SortOperator.NO_LIMIT, context);
    }

    public SortOrder getOrder() {
        return sort.getOrder();
    }

    /** Outputs each group to one sink, consecutively and with the additional key columns of {@link SortOrder}. */
    public void produceGroups(RowProducer input, Supplier<BatchSink> sinkFactory) {
        if (groupKeyCount == 0) {
            sort.produceGroups(input, 0, sinkFactory);
            return;
        }
        List<Integer> groupColumns = getOrder().getKeys().stream()
                .limit(groupKeyCount)
                .map(SortKey::column)
                .toList();
        PartitionedRows rows = new PartitionedRows(inputTypes, KeyColumns.ofInput(inputTypes, groupColumns), context);
        input.produceRows(List.of(), rows::createWriter);
        produceGroups(rows, sinkFactory);
    }

    /** The same for {@code rows} whose partitions each have whole groups. */
    public void produceGroups(PartitionedRows rows, Supplier<BatchSink> sinkFactory) {
        int partitionCount = rows.getPartitionCount();
        SinkPool sinks = new SinkPool(sinkFactory);
        boolean[] isSorted = new boolean[partitionCount];
        if (rows.countRows() >= MIN_PARTITIONED_ROW_COUNT) {
            List<Integer> indexes = rows.listPartitionsBySize();
            long maxSerialBytes = Math.max(
                    MIN_DOMINANT_BYTES,
                    indexes.stream().mapToLong(rows::estimateBytes).sum()
                            / Math.min(context.getParallelism(), MAX_DOMINANT_COUNT));
            context.runPipeline(
                    MorselSource.ofReader(
                            indexes.size(),
                            (rank, sink) -> isSorted[indexes.get(rank)] =
                                    trySortPartition(rows, indexes.get(rank), maxSerialBytes, sink)),
                    sinks);
        }
        List<Integer> remaining = rows.listPartitionsBySize().stream()
                .filter(index -> !isSorted[index])
                .toList();
        sort.produceGroups(
                (_, sortSinks) -> {
                    context.runPipeline(
                            MorselSource.ofReader(
                                    remaining.size(),
                                    (rank, sink) -> rows.readPartition(remaining.get(rank), sink::accept)),
                            sortSinks);
                    rows.close();
                },
                groupKeyCount,
                sinks);
        sinks.finishSinks(context);
    }

    private boolean trySortPartition(PartitionedRows rows, int partitionIndex, long maxSerialBytes, BatchSink sink) {
        long byteCount = rows.estimateBytes(partitionIndex);
        long rowCount = rows.getRowCount(partitionIndex);
        if (byteCount > maxSerialBytes) {
            // One thread would still sort this partition long after the others have finished.
            new SortOperator(inputTypes, getOrder().getKeys(), SortOperator.NO_LIMIT, context)
                    .produceGroups(
                            (_, sinks) -> context.runPipeline(rows.getMorsels(partitionIndex), sinks),
                            0,
                            new SinkPool(() -> sink));
            return true;
        }
        try (MemoryReservation reservation = context.createReservation()) {
            // The keys and the doubling of the builder can each take as much as the rows.
            if (byteCount > MAX_PARTITION_BYTES
                    || !reservation.tryResize(3 * byteCount + RowSorter.WORKING_BYTES_PER_ROW * rowCount)) {
                return false;
            }
            BatchBuilder builder = new BatchBuilder(getOrder().getExtendedTypes(), (int) rowCount);
            rows.readPartition(partitionIndex, batch -> {
                builder.appendAll(getOrder().extendBatch(batch));
                reservation.resize(Math.max(reservation.getReservedBytes(), builder.getRetainedBytes()), "a sort");
            });
            MemoryRun.sortBatch(getOrder(), builder.build(), SortOperator.NO_LIMIT, context)
                    .toBatches()
                    .readBatches(sink, context);
            return true;
        }
    }
}
