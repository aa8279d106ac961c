package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.ArrayKernels;
import io.livemirror.core.encoding.NullFlags;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.NumericVectors;
import io.livemirror.core.type.QuotientBuilder;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.function.LongArithmetic;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@code sum} and {@code avg} of integers and numerics. The state is the sum and the count. Longs of one scale are summed
 * as longs, and those of other scales in further accumulators. An overflow carries into a sum of upper bits. NaN or a wide value goes to an arbitrary-precision remainder of its group.
 */
final class ExactSumAccumulator implements Accumulator {
    private static final int NO_SCALE = NumericVectors.NO_SCALE;
    private static final int LOW_BIT_COUNT = Byte.SIZE * NumericVectors.LOW_PART_BYTES;
    private static final long LOW_MASK = (1L << LOW_BIT_COUNT) - 1;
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

    /** The sums of the values with another scale than {@link #scale}, by scale. It is empty until there is one. */
    private @Nullable ExactSumAccumulator[] otherScales = {};

    /** The sums of the upper bits of values that exceed a long, as most quotients do. */
    private @Nullable ExactSumAccumulator highParts;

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
        if (highParts != null) {
            highParts.ensureCapacity(groupCount);
        }
        for (ExactSumAccumulator other : otherScales) {
            if (other != null) {
                other.ensureCapacity(groupCount);
            }
        }
    }

    @Override
    public boolean tryClear() {
        Arrays.fill(cells, 0, 2 * groupCount, 0);
        groupCount = 0;
        scale = NO_SCALE;
        remainingMagnitude = Long.MAX_VALUE;
        return hasOnlyLongSums();
    }

    private boolean hasOnlyLongSums() {
        return remainders.isEmpty() && otherScales.length == 0 && highParts == null;
    }

    @Override
    public ColumnVector @Nullable [] convertToStates(ColumnVector[] arguments, int rowCount) {
        return arguments[0] instanceof LongVector longs
                        && LongArithmetic.measureBits(longs.values(), rowCount)
                                >= Long.SIZE - Long.numberOfLeadingZeros(MAX_UNSCALED)
                ? null
                : new ColumnVector[] {arguments[0], new CountAccumulator().convertToStates(arguments, rowCount)[0]};
    }

    /** Adds numerics of any scale and representation, each of which stands for one row or for its entry in {@code counts}. */
    private void addMixedValues(int[] groupIds, ColumnVector vector, long @Nullable [] counts, int rowCount) {
        BytesVector bytes = vector instanceof LongVector ? null : Vectors.toBytes(vector, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long count = counts == null ? 1 : counts[rowIndex];
            if (count == 0 || vector.isNull(rowIndex)) {
                continue;
            }
            if (vector instanceof LongVector longs) {
                selectByScale(longs.scale()).addLong(groupIds[rowIndex], longs.values()[rowIndex], count, true);
            } else if (bytes != null) {
                int start = bytes.starts()[rowIndex];
                int length = bytes.lengths()[rowIndex];
                int valueScale = NumericVectors.readShortScale(bytes.data(), start, length);
                if (valueScale == NO_SCALE && NumericVectors.hasTwoParts(bytes.data(), start, length)) {
                    selectByScale(NumericVectors.readScale(bytes.data(), start))
                            .addTwoParts(
                                    groupIds[rowIndex],
                                    NumericVectors.readUnscaled(
                                            bytes.data(), start, length - NumericVectors.LOW_PART_BYTES),
                                    NumericVectors.readLowPart(bytes.data(), start, length),
                                    count);
                } else if (valueScale == NO_SCALE) {
                    addToRemainder(groupIds[rowIndex], Numeric.read(bytes, rowIndex), count);
                } else {
                    selectByScale(valueScale)
                            .addLong(
                                    groupIds[rowIndex],
                                    NumericVectors.readUnscaled(bytes.data(), start, length),
                                    count,
                                    true);
                }
            }
        }
    }

    private void addTwoParts(int groupId, long highPart, long lowPart, long count) {
        if (highParts == null) {
            highParts = createPart(scale);
        }
        highParts.addLong(groupId, highPart, 1, false);
        addLong(groupId, lowPart, count, false);
    }

    private ExactSumAccumulator createPart(int partScale) {
        ExactSumAccumulator part = new ExactSumAccumulator(false, DataType.NUMERIC, DataType.NUMERIC);
        part.scale = partScale;
        part.ensureCapacity(groupCount);
        return part;
    }

    private ExactSumAccumulator selectByScale(int valueScale) {
        if ((scale == NO_SCALE && valueScale <= DataType.MAX_LONG_PRECISION) || scale == valueScale) {
            scale = valueScale;
            remainingMagnitude = 0;
            return this;
        }
        if (otherScales.length <= valueScale) {
            otherScales = Arrays.copyOf(otherScales, valueScale + 1);
        }
        ExactSumAccumulator other = otherScales[valueScale];
        if (other == null) {
            other = createPart(valueScale);
            otherScales[valueScale] = other;
        }
        return other;
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        ColumnVector vector = arguments[0];
        if (!(vector instanceof LongVector longs) || !acceptScale(longs, rowCount)) {
            addMixedValues(groupIds, vector, null, rowCount);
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

    /** Sums the upper and lower halves of the values separately, so that no row needs an overflow check or a store. */
    @Override
    public void addRowsToFirstGroup(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        if (readsNumerics
                || !(arguments[0] instanceof LongVector longs)
                || longs.nulls() != null
                || !acceptScale(longs, rowCount)) {
            addRows(groupIds, arguments, rowCount);
            return;
        }
        long[] values = longs.values();
        long wrappedSum = 0;
        long upperSum = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            wrappedSum += values[rowIndex];
            upperSum += values[rowIndex] >> Integer.SIZE;
        }
        remainingMagnitude = 0;
        if (Math.abs(upperSum) + rowCount < Integer.MAX_VALUE) {
            addLong(0, wrappedSum, rowCount, false);
        } else {
            long highPart = upperSum >> (LOW_BIT_COUNT - Integer.SIZE);
            addTwoParts(0, highPart, wrappedSum - (highPart << LOW_BIT_COUNT), rowCount);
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
            long carry = (cells[offset] >> LOW_BIT_COUNT) + (value >> LOW_BIT_COUNT);
            cells[offset] &= LOW_MASK;
            addTwoParts(groupId, carry, value & LOW_MASK, count);
        }
    }

    @Override
    public boolean removeRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        // With a remainder, the display scale or a NaN could outlive the row that caused it.
        if (!hasOnlyLongSums() || !(arguments[0] instanceof LongVector longs) || !acceptScale(longs, rowCount)) {
            return false;
        }
        // The values of a merged state can cancel out, so removing one can increase a sum.
        boolean _ = reserveMagnitude(longs.values(), rowCount);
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
        long count = cells[2 * groupId + 1] + (remainder == null ? 0 : remainder.count);
        for (ExactSumAccumulator other : otherScales) {
            count += other == null ? 0 : other.getCount(groupId);
        }
        return count;
    }

    /** Returns the unscaled sums of groups if they are all longs of one scale, and otherwise null. */
    @Nullable
    LongVector findLongSums(int firstGroupId, int count) {
        return hasOnlyLongSums() && readSums(firstGroupId, count, DataType.NUMERIC) instanceof LongVector sums
                ? sums
                : null;
    }

    /** Returns the sum, or null if the group has no value. */
    @Nullable
    Numeric findSum(int groupId) {
        Remainder remainder = remainders.findState(groupId);
        Numeric sum = addSums(
                cells[2 * groupId + 1] == 0 ? null : toNumeric(cells[2 * groupId]),
                remainder == null ? null : remainder.sum);
        Numeric highSum = highParts == null ? null : highParts.findSum(groupId);
        if (highSum != null) {
            sum = addSums(sum, highSum.multiply(Numeric.of(1L << LOW_BIT_COUNT)));
        }
        for (ExactSumAccumulator other : otherScales) {
            sum = other == null ? sum : addSums(sum, other.findSum(groupId));
        }
        return sum;
    }

    private static @Nullable Numeric addSums(@Nullable Numeric left, @Nullable Numeric right) {
        return left == null ? right : right == null ? left : left.add(right);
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
    public ColumnVector @Nullable [] writeRemovalStates(int firstGroupId, int count) {
        return hasOnlyLongSums() ? new ColumnVector[0] : null;
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        long[] counts = ((LongVector) states[1]).values();
        if (!(states[0] instanceof LongVector sums) || !acceptScale(sums, rowCount)) {
            addMixedValues(groupIds, states[0], counts, rowCount);
            return;
        }
        if (reserveMagnitude(sums.values(), rowCount)) {
            mergeSmallSums(cells, groupIds, sums.values(), counts, rowCount);
            return;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (counts[rowIndex] > 0) {
                addLong(groupIds[rowIndex], sums.values()[rowIndex], counts[rowIndex], true);
            }
        }
    }

    private static void mergeSmallSums(long[] cells, int[] groupIds, long[] sums, long[] counts, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int offset = 2 * groupIds[rowIndex];
            long presenceMask = -counts[rowIndex] >> 63;
            cells[offset] += sums[rowIndex] & presenceMask;
            cells[offset + 1] += counts[rowIndex] & presenceMask;
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        if (!isAverage) {
            return readSums(firstGroupId, count, resultType);
        }
        QuotientBuilder averages = new QuotientBuilder(count);
        for (int groupId = firstGroupId; groupId < firstGroupId + count; groupId++) {
            if (!hasOnlyLongSums()
                    || !averages.tryAppendQuotient(cells[2 * groupId], scale, cells[2 * groupId + 1], 0)) {
                Numeric sum = findSum(groupId);
                averages.appendValue(sum == null ? null : sum.divide(Numeric.of(getCount(groupId))));
            }
        }
        return averages.build();
    }

    private ColumnVector readSums(int firstGroupId, int count, DataType type) {
        long[] sums = new long[count];
        boolean[] nulls = null;
        boolean fitsLongs = hasOnlyLongSums();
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
        long byteCount = (long) cells.length * Long.BYTES
                + remainders.getRetainedBytes()
                + (highParts == null ? 0 : highParts.getRetainedBytes());
        for (ExactSumAccumulator other : otherScales) {
            byteCount += other == null ? 0 : other.getRetainedBytes();
        }
        return byteCount;
    }
}
