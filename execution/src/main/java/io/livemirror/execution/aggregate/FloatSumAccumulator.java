package io.livemirror.execution.aggregate;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.util.Arrays;

/** {@code sum} and {@code avg} of real and double precision. The state is the sum and the count. */
final class FloatSumAccumulator implements Accumulator {
    private final boolean isAverage;
    private final boolean isSinglePrecision;
    private double[] sums = {};
    private long[] counts = {};

    /** With {@code isSinglePrecision}, every addition is rounded to real, as in PostgreSQL's {@code sum(real)}. */
    FloatSumAccumulator(boolean isAverage, boolean isSinglePrecision) {
        this.isAverage = isAverage;
        this.isSinglePrecision = isSinglePrecision;
    }

    static double addChecked(double left, double right) {
        double sum = left + right;
        if (Double.isInfinite(sum) && !Double.isInfinite(left) && !Double.isInfinite(right)) {
            throw createOverflowError();
        }
        return sum;
    }

    static LivemirrorException createOverflowError() {
        return new LivemirrorException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }

    @Override
    public void ensureCapacity(int groupCount) {
        int previousLength = sums.length;
        sums = GroupArrays.ensureLength(sums, groupCount);
        counts = GroupArrays.ensureLength(counts, groupCount);
        if (!isAverage) {
            // The identity of addition: the sum of a single -0 is -0.
            Arrays.fill(sums, previousLength, sums.length, -0.0);
        }
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        LongVector values = (LongVector) arguments[0];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!values.isNull(rowIndex)) {
                addValue(groupIds[rowIndex], values.values()[rowIndex], 1);
            }
        }
    }

    @Override
    public void addRowsToFirstGroup(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        LongVector vector = (LongVector) arguments[0];
        if (!isSinglePrecision && vector.nulls() == null) {
            long[] values = vector.values();
            double sum = sums[0];
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                sum += Double.longBitsToDouble(values[rowIndex]);
            }
            if (Double.isFinite(sum)) {
                sums[0] = sum;
                counts[0] += rowCount;
                return;
            }
        }
        addRows(groupIds, arguments, rowCount);
    }

    private void addValue(int groupId, long bits, long count) {
        double sum = addChecked(sums[groupId], Double.longBitsToDouble(bits));
        if (isSinglePrecision) {
            float rounded = (float) sum;
            if (Float.isInfinite(rounded) && !Double.isInfinite(sum)) {
                throw createOverflowError();
            }
            sum = rounded;
        }
        sums[groupId] = sum;
        counts[groupId] += count;
    }

    @Override
    public ColumnVector[] writeStates(int firstGroupId, int count) {
        long[] values = new long[count];
        Arrays.setAll(values, index -> Double.doubleToLongBits(sums[firstGroupId + index]));
        return new ColumnVector[] {
            new LongVector(values, null),
            new LongVector(Arrays.copyOfRange(counts, firstGroupId, firstGroupId + count), null)
        };
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        long[] stateSums = ((LongVector) states[0]).values();
        long[] stateCounts = ((LongVector) states[1]).values();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            addValue(groupIds[rowIndex], stateSums[rowIndex], stateCounts[rowIndex]);
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        long[] values = new long[count];
        boolean[] nulls = new boolean[count];
        for (int index = 0; index < count; index++) {
            int groupId = firstGroupId + index;
            nulls[index] = counts[groupId] == 0;
            values[index] = Double.doubleToLongBits(isAverage ? sums[groupId] / counts[groupId] : sums[groupId]);
        }
        return new LongVector(values, nulls);
    }

    @Override
    public long getRetainedBytes() {
        return 2L * sums.length * Long.BYTES;
    }
}
