package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.ColumnVector;

/** Keeps the first non-null value of each group. Later rows of a group cost one array read. */
final class AnyValueAccumulator implements Accumulator {
    private final DataType type;
    /** Row 0 is the null result of the groups that have no value. */
    private final VectorBuilder values;

    private int[] valueIndexes = {};

    AnyValueAccumulator(DataType type) {
        this.type = type;
        values = new VectorBuilder(type);
        values.appendNull();
    }

    @Override
    public void ensureCapacity(int groupCount) {
        valueIndexes = GroupArrays.ensureLength(valueIndexes, groupCount);
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (valueIndexes[groupIds[rowIndex]] == 0 && !arguments[0].isNull(rowIndex)) {
                valueIndexes[groupIds[rowIndex]] = values.getRowCount();
                values.appendValue(arguments[0], rowIndex);
            }
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        VectorBuilder results = new VectorBuilder(type, count);
        results.appendSelected(values.build(), valueIndexes, firstGroupId, count);
        return results.build();
    }

    @Override
    public long getRetainedBytes() {
        return values.getRetainedBytes() + (long) valueIndexes.length * Integer.BYTES;
    }
}
