package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code sum} and {@code avg} of intervals. The state is the sum and the count. */
final class IntervalSumAccumulator implements Accumulator {
    private static final int INTERVAL_OBJECT_BYTES = 32;

    private final boolean isAverage;
    private final SparseStates<Interval> sums = new SparseStates<>();
    private long[] counts = {};

    IntervalSumAccumulator(boolean isAverage) {
        this.isAverage = isAverage;
    }

    @Override
    public void ensureCapacity(int groupCount) {
        counts = GroupArrays.ensureLength(counts, groupCount);
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            addValue(groupIds[rowIndex], arguments[0], rowIndex, 1);
        }
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            addValue(groupIds[rowIndex], states[0], rowIndex, ((LongVector) states[1]).values()[rowIndex]);
        }
    }

    private void addValue(int groupId, ColumnVector values, int rowIndex, long count) {
        if (!values.isNull(rowIndex)) {
            Interval value = Values.readSlice(values, rowIndex, Interval::fromBytes);
            Interval sum = sums.findState(groupId);
            sums.setState(groupId, sum == null ? value : sum.add(value), INTERVAL_OBJECT_BYTES);
            counts[groupId] += count;
        }
    }

    @Override
    public ColumnVector[] writeStates(int firstGroupId, int count) {
        return new ColumnVector[] {
            readIntervals(firstGroupId, count, false),
            new LongVector(Arrays.copyOfRange(counts, firstGroupId, firstGroupId + count), null)
        };
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        return readIntervals(firstGroupId, count, isAverage);
    }

    private ColumnVector readIntervals(int firstGroupId, int count, boolean dividesByCount) {
        @Nullable Object[] values = new Object[count];
        for (int index = 0; index < count; index++) {
            Interval sum = sums.findState(firstGroupId + index);
            values[index] = sum != null && dividesByCount ? sum.divide((double) counts[firstGroupId + index]) : sum;
        }
        return Values.createVector(DataType.INTERVAL, values, count);
    }

    @Override
    public long getRetainedBytes() {
        return sums.getRetainedBytes() + (long) counts.length * Long.BYTES;
    }
}
