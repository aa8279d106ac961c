package io.livemirror.execution.operator.window;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.PartitionedRows;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.operator.RowSearch;
import io.livemirror.execution.operator.sort.GroupSorter;
import io.livemirror.execution.operator.window.WindowRows.Page;
import io.livemirror.execution.plan.PlanNode.Window;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.SortKey;
import io.livemirror.execution.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Window}: sorts the input, then evaluates the calls on groups of whole partitions in memory, or on one
 * partition on disk.
 */
public final class WindowOperator {
    /** The partition, peer and frame indexes of a row, and its results. */
    private static final int WORKING_BYTES_PER_ROW = 64;

    /** Keeps every array of a partition within the range of an int. */
    private static final long MAX_MEMORY_PARTITION_BYTES = 1L << 30;

    private final Window node;
    private final List<DataType> inputTypes;
    private final OperatorContext context;
    private final GroupSorter sort;

    /** The expressions of {@code node} have their parameters bound. */
    public WindowOperator(Window node, OperatorContext context) {
        this.node = node;
        this.context = context;
        inputTypes = PlanNodes.getOutputTypes(node.input());
        List<SortKey> keys = new ArrayList<>();
        node.partitionColumns().forEach(column -> keys.add(new SortKey(column, false, false)));
        keys.addAll(node.orderKeys());
        sort = new GroupSorter(inputTypes, keys, node.partitionColumns().size(), context);
    }

    public void produceRows(RowProducer input, Supplier<BatchSink> sinkFactory) {
        sort.produceGroups(input, () -> new PartitionSink(sinkFactory.get()));
    }

    public void produceRows(PartitionedRows input, Supplier<BatchSink> sinkFactory) {
        sort.produceGroups(input, () -> new PartitionSink(sinkFactory.get()));
    }

    private ColumnVector[] getPartitionKeys(Batch extended) {
        return Arrays.copyOf(
                sort.getOrder().getKeyVectors(extended), node.partitionColumns().size());
    }

    private void outputRows(WindowRows rows, BatchSink output) {
        WindowInput input = new WindowInput(rows, inputTypes, node.orderKeys(), context);
        @Nullable
        FrameAggregator[] aggregators = node.calls().stream()
                .map(call -> call.aggregate() == null ? null : new FrameAggregator(call.aggregate(), input))
                .toArray(FrameAggregator[]::new);
        List<FrameRanges> frames = node.calls().stream()
                .map(call -> new FrameRanges(call.frame(), input))
                .toList();
        for (int pageIndex = 0; pageIndex < rows.getPageCount(); pageIndex++) {
            Page page = rows.getPage(pageIndex);
            ColumnVector[] results = new ColumnVector[aggregators.length];
            for (int index = 0; index < results.length; index++) {
                WindowCall call = node.calls().get(index);
                FrameAggregator aggregator = aggregators[index];
                results[index] = aggregator == null
                        ? new WindowFunctions(call, input, page, frames.get(index)).evaluateFunction()
                        : aggregator.aggregateFrames(page, frames.get(index));
            }
            outputBatches(page.batch().keepLeadingColumns(inputTypes.size()).appendColumns(results), output);
        }
        Arrays.stream(aggregators).filter(Objects::nonNull).forEach(FrameAggregator::close);
    }

    private void outputBatches(Batch result, BatchSink output) {
        for (int start = 0; start < result.rowCount(); start += Batch.TARGET_ROW_COUNT) {
            int count = Math.min(Batch.TARGET_ROW_COUNT, result.rowCount() - start);
            output.accept(
                    count == result.rowCount() ? result : result.select(Vectors.createRange(start, count), count));
            context.yieldToScheduler();
        }
    }

    /** Collects one thread's sorted rows until their partitions are complete. */
    private final class PartitionSink implements BatchSink {
        private final BatchSink output;
        private final MemoryReservation reservation = context.createReservation();
        private BatchBuilder rows = new BatchBuilder(sort.getOrder().getExtendedTypes());

        /** Replaces {@link #rows} for a partition that has exceeded the memory limit, whose keys are {@link #spilledKeys}. */
        private @Nullable SpilledPartition spilled;

        private ColumnVector[] spilledKeys = {};

        PartitionSink(BatchSink output) {
            this.output = output;
        }

        @Override
        public void accept(Batch batch) {
            ColumnVector[] keys = getPartitionKeys(batch);
            int start = 0;
            if (spilled != null) {
                start = RowSearch.findFirst(
                        0, batch.rowCount(), row -> !KeyComparisons.areRowsEqual(spilledKeys, 0, keys, row));
                spilled.appendRows(batch, start);
                if (start == batch.rowCount()) {
                    return;
                }
                outputPartitions();
            }
            // The last partition of the batch may continue in the next one.
            int lastRow = batch.rowCount() - 1;
            int lastPartitionStart =
                    RowSearch.findFirst(start, lastRow, row -> KeyComparisons.areRowsEqual(keys, row, keys, lastRow));
            int[] rowIndexes = Vectors.createRange(0, batch.rowCount());
            rows.appendSelected(batch, rowIndexes, start, lastPartitionStart - start);
            if (rows.getRowCount() > 0
                    && !KeyComparisons.areRowsEqual(
                            getPartitionKeys(rows.build()), rows.getRowCount() - 1, keys, lastRow)) {
                outputPartitions();
            }
            if (lastPartitionStart == 0) {
                rows.appendAll(batch);
            } else {
                rows.appendSelected(batch, rowIndexes, lastPartitionStart, batch.rowCount() - lastPartitionStart);
            }
            long byteCount = rows.getRetainedBytes() + (long) WORKING_BYTES_PER_ROW * rows.getRowCount();
            if (byteCount > MAX_MEMORY_PARTITION_BYTES
                    || !reservation.tryResize(Math.max(0, byteCount - RowBuffer.UNRESERVED_BYTES))) {
                spillPartition();
            }
        }

        @Override
        public void finish() {
            outputPartitions();
            output.finish();
        }

        private void spillPartition() {
            Batch partition = takeRows();
            spilledKeys = getPartitionKeys(
                    BatchBuilder.copyBatch(sort.getOrder().getExtendedTypes(), partition.repeatRow(0, 1)));
            spilled = new SpilledPartition(sort.getOrder(), context.createSpillFile());
            spilled.appendRows(partition, partition.rowCount());
            reservation.close();
        }

        private void outputPartitions() {
            if (spilled != null) {
                try (SpilledPartition partition = spilled) {
                    spilled = null;
                    partition.flushRows();
                    outputRows(partition, output);
                }
            } else if (rows.getRowCount() > 0) {
                Batch extended = takeRows();
                outputRows(
                        new MemoryPartitions(
                                extended,
                                sort.getOrder().getKeyVectors(extended),
                                node.partitionColumns().size()),
                        output);
            }
        }

        private Batch takeRows() {
            Batch taken = rows.build();
            rows = new BatchBuilder(sort.getOrder().getExtendedTypes());
            return taken;
        }
    }
}
