package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.ArrayKernels;
import io.livemirror.core.encoding.NullFlags;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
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
    private static final int MIN_MASKED_ROW_COUNT = 128;
    /** The lowest magnitude that a numeric vector cannot hold as a long. */
    private static final long MAX_UNSCALED = Numeric.getPowerOfTen(DataType.MAX_LONG_PRECISION);

    private static final ThreadLocal<long[]> TAG_BUFFERS =
            ThreadLocal.withInitial(() -> new long[Batch.TARGET_ROW_COUNT]);

    private final boolean isAverage;
    private final DataType resultType;
    private final SparseStates<Remainder> remainders = new SparseStates<>();
    private final boolean readsNumerics;
    /** Each group's sum and count are adjacent, so that a row touches one cache line. */
    private long[] cells = {};

    private int groupCount;
    private int scale = NO_SCALE;
    /** A lower bound of the distance of every long sum from overflow. Checked additions set it to 0. */
    private long remainingMagnitude = Long.MAX_VALUE;

    private record Remainder(Numeric sum, long count) {}

    ExactSumAccumulator(boolean isAverage, DataType argumentType, DataType resultType) {
        this.isAverage = isAverage;
        this.resultType = resultType;
        readsNumerics = argumentType.kind() == TypeKind.NUMERIC;
    }

    @Override
    public void ensureCapacity(int groupCount) {
        this.groupCount = Math.max(this.groupCount, groupCount);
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
        long[] values = longs.values();
        boolean[] nulls = longs.nulls();
        if (!reserveMagnitude(values, rowCount)) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (nulls == null || !nulls[rowIndex]) {
                    addLong(groupIds[rowIndex], values[rowIndex], 1, readsNumerics);
                }
            }
        } else {
            addSmallLongs(
                    groupIds,
                    nulls == null ? values : tagPresentValues(values, nulls, rowCount),
                    nulls != null,
                    rowCount);
        }
    }

    private void addSmallLongs(int[] groupIds, long[] values, boolean isTagged, int rowCount) {
        int from = 0;
        if (groupCount <= ArrayKernels.MAX_MASKED_GROUP_COUNT && rowCount >= MIN_MASKED_ROW_COUNT) {
            from = Math.min(rowCount, Short.MAX_VALUE) & -ArrayKernels.LONG_LANE_COUNT;
            cells = GroupArrays.ensureLength(cells, 2L * ArrayKernels.MAX_MASKED_GROUP_COUNT);
            for (int firstGroupId = 0; firstGroupId < groupCount; firstGroupId += 4) {
                ArrayKernels.sumFourGroups(groupIds, values, from, isTagged ? 1 : 0, firstGroupId, cells);
            }
        }
        if (isTagged) {
            addTaggedLongs(cells, groupIds, values, from, rowCount);
        } else {
            addPlainLongs(cells, groupIds, values, from, rowCount);
        }
    }

    /** Returns whether no sum can overflow when the values are added, so that they need no check one by one. */
    private boolean reserveMagnitude(long[] values, int rowCount) {
        long magnitudeBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            magnitudeBits |= values[rowIndex] ^ (values[rowIndex] >> 63);
        }
        boolean fits = magnitudeBits < remainingMagnitude / (rowCount + 1L);
        remainingMagnitude = fits ? remainingMagnitude - (magnitudeBits + 1) * rowCount : 0;
        return fits;
    }

    private static void addPlainLongs(long[] cells, int[] groupIds, long[] values, int from, int rowCount) {
        for (int rowIndex = from; rowIndex < rowCount; rowIndex++) {
            int offset = 2 * groupIds[rowIndex];
            cells[offset] += values[rowIndex];
            cells[offset + 1]++;
        }
    }

    private static long[] tagPresentValues(long[] values, boolean[] nulls, int rowCount) {
        long[] tagged = rowCount <= Batch.TARGET_ROW_COUNT ? TAG_BUFFERS.get() : new long[rowCount];
        ArrayKernels.tagPresentValues(values, nulls, rowCount, tagged);
        return tagged;
    }

    private static void addTaggedLongs(long[] cells, int[] groupIds, long[] tagged, int from, int rowCount) {
        for (int rowIndex = from; rowIndex < rowCount; rowIndex++) {
            int offset = 2 * groupIds[rowIndex];
            long value = tagged[rowIndex];
            cells[offset] += value >> 1;
            cells[offset + 1] += value & 1;
        }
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
    public boolean removeRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        // With a remainder, the display scale or a NaN could outlive the row that caused it.
        if (!remainders.isEmpty() || !(arguments[0] instanceof LongVector longs) || !acceptScale(longs, rowCount)) {
            return false;
        }
        boolean[] nulls = longs.nulls();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long presence = nulls == null ? 1 : NullFlags.countPresent(nulls, rowIndex);
            long value = longs.values()[rowIndex] * presence;
            int offset = 2 * groupIds[rowIndex];
            if (value == Long.MIN_VALUE || isIrregular(cells[offset], -value)) {
                return false;
            }
            cells[offset] -= value;
            cells[offset + 1] -= presence;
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
        remainingMagnitude = 0;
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
