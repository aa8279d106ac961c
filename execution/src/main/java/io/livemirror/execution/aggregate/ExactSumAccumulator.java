package io.livemirror.execution.aggregate;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@code sum} and {@code avg} of integers and numerics. The state is the sum and the count. Longs of one scale are summed
 * as longs; an overflow, NaN or a value of another scale goes to an arbitrary-precision remainder of its group.
 */
final class ExactSumAccumulator implements Accumulator {
    private static final int NO_SCALE = -1;
    private static final int REMAINDER_BYTES = 128;
    /** The lowest magnitude that a numeric vector cannot hold as a long. */
    private static final long MAX_UNSCALED = Numeric.getPowerOfTen(DataType.MAX_LONG_PRECISION);

    private final boolean isAverage;
    private final DataType resultType;
    private final SparseStates<Remainder> remainders = new SparseStates<>();
    private final boolean readsNumerics;
    /** Each group's sum and count are adjacent, so that a row touches one cache line. */
    private long[] cells = {};

    private int scale = NO_SCALE;

    private record Remainder(Numeric sum, long count) {}

    ExactSumAccumulator(boolean isAverage, DataType argumentType, DataType resultType) {
        this.isAverage = isAverage;
        this.resultType = resultType;
        readsNumerics = argumentType.kind() == TypeKind.NUMERIC;
    }

    @Override
    public void ensureCapacity(int groupCount) {
        cells = GroupArrays.ensureLength(cells, 2L * groupCount);
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        ColumnVector vector = arguments[0];
        if (!(vector instanceof LongVector longs) || !acceptScale(longs, rowCount)) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (!vector.isNull(rowIndex)) {
                    addToRemainder(groupIds[rowIndex], Numeric.read(vector, rowIndex), 1);
                }
            }
            return;
        }
        boolean[] nulls = longs.nulls();
        int rowIndex = 0;
        while (true) {
            rowIndex = nulls == null
                    ? addLongs(cells, groupIds, longs.values(), rowIndex, rowCount)
                    : addNullableLongs(cells, groupIds, longs.values(), nulls, rowIndex, rowCount);
            if (rowIndex == rowCount) {
                return;
            }
            addLong(groupIds[rowIndex], longs.values()[rowIndex], 1, readsNumerics);
            rowIndex++;
        }
    }

    /** Adds rows until one overflows or may be NaN, and returns its index, or {@code to}. */
    private static int addLongs(long[] cells, int[] groupIds, long[] values, int from, int to) {
        for (int rowIndex = from; rowIndex < to; rowIndex++) {
            int offset = 2 * groupIds[rowIndex];
            long value = values[rowIndex];
            if (isIrregular(cells[offset], value)) {
                return rowIndex;
            }
            cells[offset] += value;
            cells[offset + 1]++;
        }
        return to;
    }

    private static int addNullableLongs(
            long[] cells, int[] groupIds, long[] values, boolean[] nulls, int from, int to) {
        for (int rowIndex = from; rowIndex < to; rowIndex++) {
            int offset = 2 * groupIds[rowIndex];
            long presenceMask = (nulls[rowIndex] ? 1 : 0) - 1L;
            long value = values[rowIndex] & presenceMask;
            if (isIrregular(cells[offset], value)) {
                return rowIndex;
            }
            cells[offset] += value;
            cells[offset + 1] -= presenceMask;
        }
        return to;
    }

    private static boolean isIrregular(long sum, long value) {
        long result = sum + value;
        return ((sum ^ result) & (value ^ result)) < 0 || value == LongVector.NUMERIC_NAN;
    }

    private void addLong(int groupId, long value, long count, boolean isNumeric) {
        int offset = 2 * groupId;
        if (!isIrregular(cells[offset], value)) {
            cells[offset] += value;
            cells[offset + 1] += count;
        } else if (value == LongVector.NUMERIC_NAN && isNumeric) {
            addToRemainder(groupId, Numeric.NAN, count);
        } else {
            addToRemainder(groupId, toNumeric(cells[offset]), cells[offset + 1]);
            cells[offset] = value;
            cells[offset + 1] = count;
        }
    }

    @Override
    public void addRowsToFirstGroup(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        if (arguments[0] instanceof LongVector longs && longs.nulls() == null && acceptScale(longs, rowCount)) {
            long[] values = longs.values();
            long sum = 0;
            long magnitudeBits = 0;
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                sum += values[rowIndex];
                magnitudeBits |= values[rowIndex] ^ (values[rowIndex] >> 63);
            }
            if (magnitudeBits < Long.MAX_VALUE / (rowCount + 1L)) {
                addLong(0, sum, rowCount, false);
                return;
            }
        }
        addRows(groupIds, arguments, rowCount);
    }

    @Override
    public boolean removeRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        // With a remainder, the display scale or a NaN could outlive the row that caused it.
        if (!remainders.isEmpty() || !(arguments[0] instanceof LongVector longs) || !acceptScale(longs, rowCount)) {
            return false;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long presenceMask = (longs.isNull(rowIndex) ? 1 : 0) - 1L;
            long value = longs.values()[rowIndex] & presenceMask;
            int offset = 2 * groupIds[rowIndex];
            if (value == Long.MIN_VALUE || isIrregular(cells[offset], -value)) {
                return false;
            }
            cells[offset] -= value;
            cells[offset + 1] += presenceMask;
        }
        return true;
    }

    /** Returns whether the vector has the scale of the long sums, which the first value sets. */
    private boolean acceptScale(LongVector vector, int rowCount) {
        for (int rowIndex = 0; scale == NO_SCALE && rowIndex < rowCount; rowIndex++) {
            if (!vector.isNull(rowIndex)) {
                scale = vector.scale();
            }
        }
        return scale == vector.scale();
    }

    private void addToRemainder(int groupId, Numeric value, long count) {
        Remainder previous = remainders.findState(groupId);
        remainders.setState(
                groupId,
                previous == null
                        ? new Remainder(value, count)
                        : new Remainder(previous.sum.add(value), previous.count + count),
                REMAINDER_BYTES);
    }

    private Numeric toNumeric(long unscaled) {
        return Numeric.of(BigDecimal.valueOf(unscaled, scale));
    }

    long getCount(int groupId) {
        Remainder remainder = remainders.findState(groupId);
        return cells[2 * groupId + 1] + (remainder == null ? 0 : remainder.count);
    }

    /** Returns the sum, or null if the group has no value. */
    @Nullable
    Numeric findSum(int groupId) {
        Remainder remainder = remainders.findState(groupId);
        if (cells[2 * groupId + 1] == 0) {
            return remainder == null ? null : remainder.sum;
        }
        Numeric sum = toNumeric(cells[2 * groupId]);
        return remainder == null ? sum : sum.add(remainder.sum);
    }

    @Override
    public ColumnVector[] writeStates(int firstGroupId, int count) {
        long[] counts = new long[count];
        for (int index = 0; index < count; index++) {
            counts[index] = getCount(firstGroupId + index);
        }
        return new ColumnVector[] {readSums(firstGroupId, count, DataType.NUMERIC), new LongVector(counts, null)};
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        long[] counts = ((LongVector) states[1]).values();
        long[] sums = states[0] instanceof LongVector longs && acceptScale(longs, rowCount) ? longs.values() : null;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (counts[rowIndex] > 0 && sums != null) {
                addLong(groupIds[rowIndex], sums[rowIndex], counts[rowIndex], true);
            } else if (counts[rowIndex] > 0) {
                addToRemainder(groupIds[rowIndex], Numeric.read(states[0], rowIndex), counts[rowIndex]);
            }
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        if (!isAverage) {
            return readSums(firstGroupId, count, resultType);
        }
        @Nullable Object[] averages = new Object[count];
        for (int index = 0; index < count; index++) {
            Numeric sum = findSum(firstGroupId + index);
            averages[index] = sum == null ? null : sum.divide(Numeric.of(getCount(firstGroupId + index)));
        }
        return Values.createVector(resultType, averages, count);
    }

    private ColumnVector readSums(int firstGroupId, int count, DataType type) {
        long[] sums = new long[count];
        boolean[] nulls = null;
        boolean fitsLongs = remainders.isEmpty();
        for (int index = 0; index < count && fitsLongs; index++) {
            int offset = 2 * (firstGroupId + index);
            sums[index] = cells[offset];
            fitsLongs = sums[index] > -MAX_UNSCALED && sums[index] < MAX_UNSCALED;
            if (cells[offset + 1] == 0) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[index] = true;
            }
        }
        if (fitsLongs) {
            return new LongVector(sums, nulls, Math.max(scale, 0));
        }
        @Nullable Object[] boxed = new Object[count];
        Arrays.setAll(boxed, index -> convertSum(findSum(firstGroupId + index), type));
        return Values.createVector(type, boxed, count);
    }

    private static @Nullable Object convertSum(@Nullable Numeric sum, DataType type) {
        if (sum == null || type.kind() == TypeKind.NUMERIC) {
            return sum;
        }
        if (sum.toBigDecimal().toBigInteger().bitLength() >= Long.SIZE) {
            throw new LivemirrorException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
        }
        return sum.toBigDecimal().longValue();
    }

    @Override
    public long getRetainedBytes() {
        return (long) cells.length * Long.BYTES + remainders.getRetainedBytes();
    }
}
