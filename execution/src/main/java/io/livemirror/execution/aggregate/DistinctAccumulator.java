package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.plan.PlanNodes;
import java.util.Arrays;
import java.util.List;

/** Passes the first row with each combination of group and arguments to another accumulator. */
final class DistinctAccumulator implements Accumulator {
    private final Accumulator delegate;
    private final GroupTable seenRows;

    DistinctAccumulator(Accumulator delegate, List<DataType> argumentTypes) {
        this.delegate = delegate;
        seenRows = new GroupTable(PlanNodes.concatenateTypes(argumentTypes, List.of(DataType.INTEGER)));
    }

    @Override
    public void ensureCapacity(int groupCount) {
        delegate.ensureCapacity(groupCount);
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        long[] widenedGroupIds = new long[rowCount];
        Arrays.setAll(widenedGroupIds, rowIndex -> groupIds[rowIndex]);
        ColumnVector[] keys = Arrays.copyOf(arguments, arguments.length + 1);
        keys[arguments.length] = new LongVector(widenedGroupIds, null);
        int[] rowIds = new int[rowCount];
        int firstNewId = seenRows.getGroupCount();
        seenRows.assignGroups(keys, rowCount, rowIds);
        int[] newRows = new int[seenRows.getGroupCount() - firstNewId];
        int[] newGroupIds = new int[newRows.length];
        boolean[] isPassed = new boolean[newRows.length];
        int newCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (rowIds[rowIndex] >= firstNewId && !isPassed[rowIds[rowIndex] - firstNewId]) {
                isPassed[rowIds[rowIndex] - firstNewId] = true;
                newRows[newCount] = rowIndex;
                newGroupIds[newCount++] = groupIds[rowIndex];
            }
        }
        delegate.addRows(
                newGroupIds,
                new Batch(arguments, rowCount).select(newRows, newCount).columns(),
                newCount);
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        return delegate.computeResults(firstGroupId, count);
    }

    @Override
    public long getRetainedBytes() {
        return delegate.getRetainedBytes() + seenRows.getRetainedBytes();
    }
}
