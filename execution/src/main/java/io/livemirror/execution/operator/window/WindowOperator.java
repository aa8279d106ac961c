package io.livemirror.execution.operator.window;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchBuilder;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.operator.sort.SortOperator;
import io.livemirror.execution.plan.PlanNode.Window;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Runs {@link Window}: sorts the input, then evaluates the calls on groups of whole partitions that fit in memory. */
public final class WindowOperator {
    /** The partition, peer and frame indexes of a row, and its results. */
    private static final int WORKING_BYTES_PER_ROW = 64;

    private final Window node;
    private final List<DataType> inputTypes;
    private final OperatorContext context;
    private final SortOperator sort;

    /** The expressions of {@code node} have their parameters bound. */
    public WindowOperator(Window node, OperatorContext context) {
        this.node = node;
        this.context = context;
        inputTypes = PlanNodes.getOutputTypes(node.input());
        List<SortKey> keys = new ArrayList<>();
        node.partitionColumns().forEach(column -> keys.add(new SortKey(column, false, false)));
        keys.addAll(node.orderKeys());
        sort = new SortOperator(inputTypes, keys, SortOperator.NO_LIMIT, context);
    }

    public void produceRows(RowProducer input, Supplier<BatchSink> sinkFactory) {
        sort.produceGroups(input, node.partitionColumns().size(), () -> new PartitionSink(sinkFactory.get()));
    }

    private ColumnVector[] getPartitionKeys(Batch extended) {
        return Arrays.copyOf(
                sort.getOrder().getKeyVectors(extended), node.partitionColumns().size());
    }

    private final class PartitionSink implements BatchSink {
        private final BatchSink output;
        private final MemoryReservation reservation = context.createReservation();
        private BatchBuilder rows = new BatchBuilder(sort.getOrder().getExtendedTypes());

        PartitionSink(BatchSink output) {
            this.output = output;
        }

        @Override
        public void accept(Batch batch) {
            // The last partition of the batch may continue in the next one.
            ColumnVector[] keys = getPartitionKeys(batch);
            int lastRow = batch.rowCount() - 1;
            int lastPartitionStart = lastRow;
            while (lastPartitionStart > 0 && KeyComparisons.areRowsEqual(keys, lastPartitionStart - 1, keys, lastRow)) {
                lastPartitionStart--;
            }
            int[] rowIndexes = Vectors.createRange(0, batch.rowCount());
            rows.appendSelected(batch, rowIndexes, 0, lastPartitionStart);
            if (rows.getRowCount() > 0
                    && !KeyComparisons.areRowsEqual(
                            getPartitionKeys(rows.build()), rows.getRowCount() - 1, keys, lastRow)) {
                outputPartitions();
            }
            rows.appendSelected(batch, rowIndexes, lastPartitionStart, batch.rowCount() - lastPartitionStart);
            long byteCount = rows.getRetainedBytes() + (long) WORKING_BYTES_PER_ROW * rows.getRowCount();
            reservation.resize(Math.max(0, byteCount - RowBuffer.UNRESERVED_BYTES), "a window partition");
        }

        @Override
        public void finish() {
            outputPartitions();
            output.finish();
        }

        private void outputPartitions() {
            Batch extended = rows.build();
            rows = new BatchBuilder(sort.getOrder().getExtendedTypes());
            Batch input = extended.keepLeadingColumns(inputTypes.size());
            WindowRows windowRows = new WindowRows(
                    input,
                    inputTypes,
                    node.orderKeys(),
                    getPartitionKeys(extended),
                    sort.getOrder().getKeyVectors(extended));
            Batch result = input.appendColumns(node.calls().stream()
                    .map(call -> WindowFunctions.evaluateCall(call, windowRows, context))
                    .toArray(ColumnVector[]::new));
            for (int start = 0; start < result.rowCount(); start += Batch.TARGET_ROW_COUNT) {
                int count = Math.min(Batch.TARGET_ROW_COUNT, result.rowCount() - start);
                output.accept(
                        count == result.rowCount() ? result : result.select(Vectors.createRange(start, count), count));
                context.yieldToScheduler();
            }
        }
    }
}
