package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import java.util.Arrays;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Combines the non-null boxed values of each group with an associative operator, for rarely used functions. */
final class FoldAccumulator implements Accumulator {
    private static final int ESTIMATED_VALUE_BYTES = 64;

    private final DataType type;
    private final BinaryOperator<Object> operator;
    private final SparseStates<Object> values = new SparseStates<>();

    FoldAccumulator(DataType type, BinaryOperator<Object> operator) {
        this.type = type;
        this.operator = operator;
    }

    @Override
    public void ensureCapacity(int groupCount) {}

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            Object value = Values.readNullable(type, arguments[0], rowIndex);
            if (value != null) {
                Object current = values.findState(groupIds[rowIndex]);
                values.setState(
                        groupIds[rowIndex],
                        current == null ? value : operator.apply(current, value),
                        ESTIMATED_VALUE_BYTES);
            }
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        @Nullable Object[] results = new Object[count];
        Arrays.setAll(results, index -> values.findState(firstGroupId + index));
        return Values.createVector(type, results, count);
    }

    @Override
    public long getRetainedBytes() {
        return values.getRetainedBytes();
    }
}
