package io.livemirror.execution.aggregate;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.sort.RowSorter;
import io.livemirror.execution.operator.sort.SortOrder;
import io.livemirror.execution.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps all rows, for functions whose result depends on their order or on all of them at once. */
final class CollectingAccumulator implements Accumulator {
    /** The memory of a sort, in integers per row. */
    private static final int SORT_ARRAY_COUNT = 10;

    private final List<DataType> types;
    private final List<SortKey> sortKeys;
    private final DataType resultType;
    private final Function<Batch, @Nullable Object> resultFunction;
    private final BatchBuilder rows;
    private int[] rowGroupIds = {};
    /** The rows in group order, and the end of each group among them. They are computed for the first result. */
    private int[] groupedRows = {};

    private int[] groupEnds = {};
    private int[] rowCounts = {};

    /** {@code resultFunction} receives the rows of a group that has any, sorted by {@code sortKeys}. */
    CollectingAccumulator(
            List<DataType> types,
            List<SortKey> sortKeys,
            DataType resultType,
            Function<Batch, @Nullable Object> resultFunction) {
        this.types = types;
        this.sortKeys = sortKeys;
        this.resultType = resultType;
        this.resultFunction = resultFunction;
        rows = new BatchBuilder(types);
    }

    @Override
    public void ensureCapacity(int groupCount) {
        rowCounts = GroupArrays.ensureLength(rowCounts, groupCount);
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        int firstRow = rows.getRowCount();
        rowGroupIds = GroupArrays.ensureLength(rowGroupIds, (long) firstRow + rowCount);
        rows.appendAll(new Batch(arguments, rowCount));
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int groupId = groupIds[rowIndex];
            rowGroupIds[firstRow + rowIndex] = groupId;
            rowCounts[groupId]++;
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        Batch allRows = rows.build();
        long byteCount = 0;
        @Nullable Object[] results = new Object[count];
        for (int index = 0; index < count; index++) {
            int[] rowIndexes = listRows(firstGroupId + index, allRows);
            if (rowIndexes.length > 0) {
                results[index] =
                        Values.compactValue(resultFunction.apply(allRows.select(rowIndexes, rowIndexes.length)));
                byteCount += Values.estimateLength(results[index]);
                Values.checkByteCount(byteCount);
            }
        }
        return Values.createVector(resultType, results, count);
    }

    private int[] listRows(int groupId, Batch allRows) {
        if (groupedRows.length != allRows.rowCount() || groupEnds.length != rowCounts.length) {
            groupRows(allRows);
        }
        return Arrays.copyOfRange(groupedRows, groupEnds[groupId] - rowCounts[groupId], groupEnds[groupId]);
    }

    private void groupRows(Batch allRows) {
        int rowCount = allRows.rowCount();
        groupedRows = new int[rowCount];
        groupEnds = new int[rowCounts.length];
        for (int groupId = 1; groupId < groupEnds.length; groupId++) {
            groupEnds[groupId] = groupEnds[groupId - 1] + rowCounts[groupId - 1];
        }
        for (int rowIndex : sortKeys.isEmpty() ? Vectors.createRange(0, rowCount) : sortRows(allRows)) {
            groupedRows[groupEnds[rowGroupIds[rowIndex]]++] = rowIndex;
        }
    }

    private int[] sortRows(Batch allRows) {
        ThreadBudget.reserveForVector((long) Integer.BYTES * allRows.rowCount(), SORT_ARRAY_COUNT);
        SortOrder order = new SortOrder(types, sortKeys);
        return RowSorter.sortRows(order, order.extendBatch(allRows), ThreadBudget::checkCancellation);
    }

    @Override
    public long getRetainedBytes() {
        // Computing a result copies the rows of a group once more.
        return 2 * rows.getRetainedBytes() + (2L * rowGroupIds.length + 2L * rowCounts.length) * Integer.BYTES;
    }
}
