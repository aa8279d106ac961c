package io.livemirror.execution.operator.sort;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.plan.PlanNode.SetOperation;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs INTERSECT and EXCEPT by sorting both inputs together, the right rows before the equal left ones. Each left row
 * then knows how many equal rows the right input has. The sort provides the spilling.
 */
public final class SetOperationOperator {
    private static final long RIGHT_SIDE = 0;
    private static final long LEFT_SIDE = 1;

    private final SetOperation node;
    private final List<DataType> types;
    private final GroupSorter sort;

    public SetOperationOperator(SetOperation node, OperatorContext context) {
        this.node = node;
        types = PlanNodes.getOutputTypes(node);
        List<SortKey> keys = IntStream.rangeClosed(0, types.size())
                .mapToObj(column -> new SortKey(column, false, false))
                .toList();
        sort = new GroupSorter(
                PlanNodes.concatenateTypes(types, List.of(DataType.BIGINT)), keys, types.size(), context);
    }

    public void produceRows(RowProducer left, RowProducer right, Supplier<BatchSink> sinkFactory) {
        sort.produceGroups(
                (_, sortSinks) -> {
                    left.produceRows(List.of(), appendSide(sortSinks, LEFT_SIDE));
                    right.produceRows(List.of(), appendSide(sortSinks, RIGHT_SIDE));
                },
                () -> new CountingSink(sinkFactory.get()));
    }

    private static Supplier<BatchSink> appendSide(Supplier<BatchSink> sinkFactory, long side) {
        return StreamingSink.mapBatches(
                sinkFactory, batch -> batch.appendColumns(Vectors.repeatLong(side, batch.rowCount())));
    }

    private final class CountingSink extends StreamingSink {
        private final KeyColumns keyColumns = KeyColumns.ofAllColumns(types);
        private ColumnVector @Nullable [] previousKeys;
        private long leftCount;
        private long rightCount;

        CountingSink(BatchSink output) {
            super(output);
        }

        @Override
        public void accept(Batch batch) {
            ColumnVector[] keys = Arrays.copyOf(sort.getOrder().getKeyVectors(batch), types.size());
            long[] sides = ((LongVector) batch.columns()[types.size()]).values();
            int[] selection = new int[batch.rowCount()];
            int count = 0;
            for (int row = 0; row < batch.rowCount(); row++) {
                boolean isRepeated = row > 0
                        ? KeyComparisons.areRowsEqual(keys, row - 1, keys, row)
                        : previousKeys != null && KeyComparisons.areRowsEqual(previousKeys, 0, keys, 0);
                if (!isRepeated) {
                    leftCount = 0;
                    rightCount = 0;
                }
                if (sides[row] == RIGHT_SIDE) {
                    rightCount++;
                } else if (countLeftRow()) {
                    selection[count++] = row;
                }
            }
            previousKeys = keyColumns.copyKeyRow(keys, batch.rowCount() - 1);
            outputSelected(batch.keepLeadingColumns(types.size()), selection, count);
        }

        /** Returns whether the row is output. */
        private boolean countLeftRow() {
            leftCount++;
            boolean isMatched = leftCount <= rightCount;
            return (node.isAll() || leftCount == 1) && isMatched == (node.kind() == SetOperation.Kind.INTERSECT);
        }
    }
}
