package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * Variance, covariance and regression of doubles, with the Youngs-Cramer updates that PostgreSQL uses. The arguments are
 * Y and X; a function of one argument uses it as both.
 */
final class MomentsAccumulator implements Accumulator {
    static final int MOMENT_COUNT = 6;

    private static final int COUNT = 0;
    private static final int SUM_X = 1;
    private static final int SUM_Y = 2;
    private static final int SXX = 3;
    private static final int SYY = 4;
    private static final int SXY = 5;

    private final AggregateFunction function;
    private double[] moments = {};

    MomentsAccumulator(AggregateFunction function) {
        this.function = function;
    }

    @Override
    public void ensureCapacity(int groupCount) {
        moments = GroupArrays.ensureLength(moments, (long) groupCount * MOMENT_COUNT);
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        LongVector ys = (LongVector) arguments[0];
        LongVector xs = (LongVector) arguments[arguments.length - 1];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!ys.isNull(rowIndex) && !xs.isNull(rowIndex)) {
                addPoint(groupIds[rowIndex] * MOMENT_COUNT, getDouble(xs, rowIndex), getDouble(ys, rowIndex));
            }
        }
    }

    private void addPoint(int offset, double x, double y) {
        double previousCount = moments[offset + COUNT];
        double count = previousCount + 1;
        moments[offset + COUNT] = count;
        moments[offset + SUM_X] = FloatSumAccumulator.addChecked(moments[offset + SUM_X], x);
        moments[offset + SUM_Y] = FloatSumAccumulator.addChecked(moments[offset + SUM_Y], y);
        double deviationX = x * count - moments[offset + SUM_X];
        double deviationY = y * count - moments[offset + SUM_Y];
        double divisor = count * Math.max(1, previousCount);
        if (function.getFamily() == AggregateFunction.Family.VARIANCE) {
            moments[offset + SXX] += deviationX * deviationX / divisor;
        } else {
            double factor = 1 / divisor;
            moments[offset + SXX] += deviationX * deviationX * factor;
            moments[offset + SYY] += deviationY * deviationY * factor;
            moments[offset + SXY] += deviationX * deviationY * factor;
        }
        checkOverflow(offset);
    }

    private void checkOverflow(int offset) {
        // An infinite input gives NaN here, so an infinity is an overflow.
        if (Double.isInfinite(moments[offset + SXX])
                || Double.isInfinite(moments[offset + SYY])
                || Double.isInfinite(moments[offset + SXY])) {
            throw FloatSumAccumulator.createOverflowError();
        }
    }

    @Override
    public ColumnVector[] writeStates(int firstGroupId, int count) {
        ColumnVector[] states = new ColumnVector[MOMENT_COUNT];
        for (int moment = 0; moment < MOMENT_COUNT; moment++) {
            long[] values = new long[count];
            for (int index = 0; index < count; index++) {
                values[index] = Double.doubleToLongBits(moments[(firstGroupId + index) * MOMENT_COUNT + moment]);
            }
            states[moment] = new LongVector(values, null);
        }
        return states;
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int offset = groupIds[rowIndex] * MOMENT_COUNT;
            double count = moments[offset + COUNT];
            double otherCount = getDouble(states[COUNT], rowIndex);
            if (count > 0 && otherCount > 0) {
                double differenceX = moments[offset + SUM_X] / count - getDouble(states[SUM_X], rowIndex) / otherCount;
                double differenceY = moments[offset + SUM_Y] / count - getDouble(states[SUM_Y], rowIndex) / otherCount;
                double weight = count * otherCount / (count + otherCount);
                moments[offset + SXX] += weight * differenceX * differenceX;
                moments[offset + SYY] += weight * differenceY * differenceY;
                moments[offset + SXY] += weight * differenceX * differenceY;
            }
            for (int moment = 0; moment < MOMENT_COUNT; moment++) {
                moments[offset + moment] =
                        FloatSumAccumulator.addChecked(moments[offset + moment], getDouble(states[moment], rowIndex));
            }
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        long[] values = new long[count];
        boolean[] nulls = new boolean[count];
        for (int index = 0; index < count; index++) {
            int offset = (firstGroupId + index) * MOMENT_COUNT;
            if (function == AggregateFunction.REGR_COUNT) {
                values[index] = (long) moments[offset + COUNT];
            } else {
                Double result = computeResult(offset);
                nulls[index] = result == null;
                values[index] = result == null ? 0 : Double.doubleToLongBits(result);
            }
        }
        return new LongVector(values, nulls);
    }

    private @Nullable Double computeResult(int offset) {
        double count = moments[offset + COUNT];
        double sxx = moments[offset + SXX];
        double syy = moments[offset + SYY];
        double sxy = moments[offset + SXY];
        if (count == 0) {
            return null;
        }
        return switch (function) {
            case CORR -> sxx == 0 || syy == 0 ? null : sxy / Math.sqrt(sxx * syy);
            case COVAR_POP -> sxy / count;
            case COVAR_SAMP -> count < 2 ? null : sxy / (count - 1);
            case REGR_AVGX -> moments[offset + SUM_X] / count;
            case REGR_AVGY -> moments[offset + SUM_Y] / count;
            case REGR_SXX -> sxx;
            case REGR_SYY -> syy;
            case REGR_SXY -> sxy;
            case REGR_SLOPE -> sxx == 0 ? null : sxy / sxx;
            case REGR_INTERCEPT ->
                sxx == 0 ? null : (moments[offset + SUM_Y] - moments[offset + SUM_X] * sxy / sxx) / count;
            case REGR_R2 -> sxx == 0 ? null : syy == 0 ? 1 : sxy * sxy / (sxx * syy);
            default -> {
                double divisor = function.isPopulationStatistic() ? count : count - 1;
                yield divisor == 0 ? null : function.isStandardDeviation() ? Math.sqrt(sxx / divisor) : sxx / divisor;
            }
        };
    }

    private static double getDouble(ColumnVector vector, int rowIndex) {
        return Double.longBitsToDouble(((LongVector) vector).values()[rowIndex]);
    }

    @Override
    public long getRetainedBytes() {
        return (long) moments.length * Double.BYTES;
    }
}
