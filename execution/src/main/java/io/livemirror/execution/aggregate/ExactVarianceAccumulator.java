package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.QuotientBuilder;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Variance and standard deviation of integers and numerics. The state is the sum, the count and the sum of squares. */
final class ExactVarianceAccumulator implements Accumulator {
    /** Values of lower magnitude have squares of at most 18 digits. */
    private static final long MAX_SQUARED_MAGNITUDE = 1_000_000_000;

    private final AggregateFunction function;
    private final DataType argumentType;
    private final ExactSumAccumulator sums;
    private final ExactSumAccumulator squareSums = new ExactSumAccumulator(false, DataType.NUMERIC, DataType.NUMERIC);

    ExactVarianceAccumulator(AggregateFunction function, DataType argumentType) {
        this.function = function;
        this.argumentType = argumentType;
        sums = new ExactSumAccumulator(false, argumentType, DataType.NUMERIC);
    }

    @Override
    public void ensureCapacity(int groupCount) {
        sums.ensureCapacity(groupCount);
        squareSums.ensureCapacity(groupCount);
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        sums.addRows(groupIds, arguments, rowCount);
        squareSums.addRows(groupIds, new ColumnVector[] {computeSquares(arguments[0], rowCount)}, rowCount);
    }

    @Override
    public boolean removeRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        return sums.removeRows(groupIds, arguments, rowCount)
                && squareSums.removeRows(
                        groupIds, new ColumnVector[] {computeSquares(arguments[0], rowCount)}, rowCount);
    }

    private ColumnVector computeSquares(ColumnVector vector, int rowCount) {
        if (vector instanceof LongVector longs && 2 * longs.scale() <= DataType.MAX_LONG_PRECISION) {
            long[] squares = new long[rowCount];
            boolean fitsLongs = true;
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                long value = longs.isNull(rowIndex) ? 0 : longs.values()[rowIndex];
                fitsLongs &= value > -MAX_SQUARED_MAGNITUDE && value < MAX_SQUARED_MAGNITUDE;
                squares[rowIndex] = value * value;
            }
            if (fitsLongs) {
                return new LongVector(squares, longs.nulls(), 2 * longs.scale());
            }
        }
        @Nullable Object[] squares = new Object[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!vector.isNull(rowIndex)) {
                Numeric value = argumentType.kind() == TypeKind.NUMERIC
                        ? Numeric.read(vector, rowIndex)
                        : Numeric.of(((LongVector) vector).values()[rowIndex]);
                squares[rowIndex] = value.multiply(value);
            }
        }
        return Values.createVector(DataType.NUMERIC, squares, rowCount);
    }

    @Override
    public ColumnVector[] writeStates(int firstGroupId, int count) {
        ColumnVector[] states = Arrays.copyOf(sums.writeStates(firstGroupId, count), 3);
        states[2] = squareSums.computeResults(firstGroupId, count);
        return states;
    }

    @Override
    public ColumnVector @Nullable [] writeRemovalStates(int firstGroupId, int count) {
        return sums.writeRemovalStates(firstGroupId, count) == null
                ? null
                : squareSums.writeRemovalStates(firstGroupId, count);
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        sums.mergeStates(groupIds, states, rowCount);
        squareSums.mergeStates(groupIds, new ColumnVector[] {states[2], states[1]}, rowCount);
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        LongVector longSums = sums.findLongSums(firstGroupId, count);
        LongVector longSquares = longSums == null ? null : squareSums.findLongSums(firstGroupId, count);
        QuotientBuilder results = new QuotientBuilder(count);
        for (int index = 0; index < count; index++) {
            if (longSums == null
                    || longSquares == null
                    || longSquares.scale() != 2 * longSums.scale()
                    || !tryAppendResult(
                            sums.getCount(firstGroupId + index),
                            longSums.values()[index],
                            longSquares.values()[index],
                            longSquares.scale(),
                            results)) {
                results.appendValue(computeResult(firstGroupId + index));
            }
        }
        return results.build();
    }

    private boolean tryAppendResult(long count, long sum, long squareSum, int scale, QuotientBuilder results) {
        // The squared sum is at most this product, so it fits a long too.
        if (count < 2
                || count > Integer.MAX_VALUE
                || Math.multiplyHigh(count, squareSum) != 0
                || count * squareSum < 0) {
            return false;
        }
        long numerator = count * squareSum - sum * sum;
        long denominator = count * (function.isPopulationStatistic() ? count : count - 1);
        return numerator > 0
                && (function.isStandardDeviation()
                        ? results.tryAppendRootOfQuotient(numerator, scale, denominator)
                        : results.tryAppendQuotient(numerator, scale, denominator, 0));
    }

    private @Nullable Numeric computeResult(int groupId) {
        long count = sums.getCount(groupId);
        long degreesOfFreedom = function.isPopulationStatistic() ? count : count - 1;
        Numeric sum = sums.findSum(groupId);
        if (sum == null || degreesOfFreedom == 0) {
            return null;
        }
        if (!sum.isFinite()) {
            return Numeric.NAN;
        }
        Numeric squareSum = Objects.requireNonNull(squareSums.findSum(groupId));
        Numeric numerator = Numeric.of(count).multiply(squareSum).subtract(sum.multiply(sum));
        if (numerator.getSign() <= 0) {
            return Numeric.ZERO;
        }
        Numeric denominator = Numeric.of(count).multiply(Numeric.of(degreesOfFreedom));
        int scale = numerator.selectDivisionScale(denominator);
        Numeric variance = numerator.divide(denominator, scale, RoundingMode.HALF_UP);
        return function.isStandardDeviation() ? variance.sqrt(scale) : variance;
    }

    @Override
    public long getRetainedBytes() {
        return sums.getRetainedBytes() + squareSums.getRetainedBytes();
    }
}
