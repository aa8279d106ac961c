package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.Values;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@code min} and {@code max}, and thereby {@code bool_and} and {@code bool_or}. Longs of one scale
 * are kept in an array; any other value is kept as a vector of one row.
 */
final class ExtremumAccumulator implements Accumulator {
    private static final int NO_SCALE = -1;
    private static final int VECTOR_OVERHEAD_BYTES = 112;
    private static final int MIN_UNPREDICTABLE_GROUP_COUNT = 256;

    private final DataType type;
    /** XOR with all ones reverses the order, so that one loop computes the maximum or the minimum. */
    private final long orderMask;

    private final SparseStates<ColumnVector> others = new SparseStates<>();
    private long[] maximums = {};
    private boolean[] hasLong = {};
    private int scale = NO_SCALE;
    private @Nullable TopValues topValues;

    ExtremumAccumulator(DataType type, boolean isMaximum) {
        this.type = type;
        orderMask = isMaximum ? 0 : -1;
    }

    @Override
    public void ensureCapacity(int groupCount) {
        int previousLength = maximums.length;
        maximums = GroupArrays.ensureLength(maximums, groupCount);
        hasLong = GroupArrays.ensureLength(hasLong, groupCount);
        Arrays.fill(maximums, previousLength, maximums.length, Long.MIN_VALUE);
        if (topValues != null) {
            topValues.ensureCapacity(groupCount);
        }
    }

    @Override
    public boolean tryClear() {
        Arrays.fill(maximums, Long.MIN_VALUE);
        Arrays.fill(hasLong, false);
        scale = NO_SCALE;
        return others.isEmpty() && topValues == null;
    }

    @Override
    public void prepareForRemovals() {
        topValues = new TopValues();
        topValues.ensureCapacity(maximums.length);
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        if (arguments[0] instanceof LongVector longs && acceptLongs(longs)) {
            if (topValues == null) {
                addLongs(groupIds, convertKeys(type, longs, rowCount), rowCount);
            } else {
                addTopValues(topValues, groupIds, convertKeys(type, longs, rowCount), rowCount);
            }
            return;
        }
        ColumnVector vector = arguments[0];
        if (vector instanceof DictionaryVector texts
                && texts.dictionarySize() < rowCount
                && (type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR)) {
            addCodes(groupIds, texts, rowCount);
            return;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!vector.isNull(rowIndex)) {
                addOther(groupIds[rowIndex], vector, rowIndex);
            }
        }
    }

    /** A comparison in a collation is slow, so an entry that repeats in its group is skipped. */
    private void addCodes(int[] groupIds, DictionaryVector texts, int rowCount) {
        int[] lastGroupIds = new int[texts.dictionarySize()];
        Arrays.fill(lastGroupIds, -1);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!texts.isNull(rowIndex) && lastGroupIds[texts.codes()[rowIndex]] != groupIds[rowIndex]) {
                lastGroupIds[texts.codes()[rowIndex]] = groupIds[rowIndex];
                addOther(groupIds[rowIndex], texts, rowIndex);
            }
        }
    }

    /** PostgreSQL keeps the last of equal values, which matters if they can differ, as 1.0 and 1.00 do. */
    private void addOther(int groupId, ColumnVector vector, int rowIndex) {
        ColumnVector current = others.findState(groupId);
        if (current == null || compareExtremes(vector, rowIndex, current) >= 0) {
            replaceOther(groupId, vector, rowIndex);
        }
    }

    private void addLongs(int[] groupIds, LongVector vector, int rowCount) {
        long[] values = vector.values();
        boolean[] nulls = vector.nulls();
        long[] current = maximums;
        long mask = orderMask;
        if (nulls == null && current.length >= MIN_UNPREDICTABLE_GROUP_COUNT) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                int groupId = groupIds[rowIndex];
                long previous = current[groupId];
                long key = values[rowIndex] ^ mask;
                // The sign of the difference, corrected for overflow.  It avoids a branch.
                long difference = previous - key;
                current[groupId] =
                        previous - (difference & ((difference ^ ((previous ^ key) & (difference ^ previous))) >> 63));
                hasLong[groupId] = true;
            }
            return;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int groupId = groupIds[rowIndex];
            long key = values[rowIndex] ^ mask;
            // A new extremum is rare, so the branch is predicted and the state is seldom written.
            if ((key > current[groupId] || key == Long.MIN_VALUE) && (nulls == null || !nulls[rowIndex])) {
                current[groupId] = Math.max(key, current[groupId]);
                hasLong[groupId] = true;
            }
        }
    }

    private void addTopValues(TopValues top, int[] groupIds, LongVector vector, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int groupId = groupIds[rowIndex];
            long key = vector.values()[rowIndex] ^ orderMask;
            if (top.isCandidate(groupId, key) && !vector.isNull(rowIndex)) {
                top.addValue(groupId, key);
                maximums[groupId] = top.getMaximum(groupId);
                hasLong[groupId] = true;
            }
        }
    }

    @Override
    public void addRowsToFirstGroup(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        if (rowCount == 0
                || topValues != null
                || !(arguments[0] instanceof LongVector longs)
                || longs.nulls() != null
                || !acceptLongs(longs)) {
            addRows(groupIds, arguments, rowCount);
            return;
        }
        long[] values = convertKeys(type, longs, rowCount).values();
        long mask = orderMask;
        long maximum = maximums[0];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            maximum = Math.max(maximum, values[rowIndex] ^ mask);
        }
        maximums[0] = maximum;
        hasLong[0] = true;
    }

    /** It fails if a row holds its group's extremum, and the next one is unknown. */
    @Override
    public boolean removeRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        ColumnVector vector = arguments[0];
        long[] longs = vector instanceof LongVector values && acceptLongs(values)
                ? convertKeys(type, values, rowCount).values()
                : null;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int groupId = groupIds[rowIndex];
            if (vector.isNull(rowIndex)) {
                continue;
            }
            ColumnVector other = others.findState(groupId);
            if (longs != null && other == null) {
                if (!removeLong(groupId, longs[rowIndex] ^ orderMask)) {
                    return false;
                }
            } else if (other == null || hasLong[groupId] || compareExtremes(vector, rowIndex, other) >= 0) {
                return false;
            }
        }
        return true;
    }

    private boolean removeLong(int groupId, long key) {
        if (topValues == null || !topValues.isCandidate(groupId, key)) {
            return key < maximums[groupId];
        }
        boolean isExact = topValues.removeValue(groupId, key);
        maximums[groupId] = topValues.getMaximum(groupId);
        hasLong[groupId] = !topValues.isEmpty(groupId);
        return isExact;
    }

    /** Returns each group's further top values, and the last known one if lower values are missing. */
    @Override
    public ColumnVector @Nullable [] writeRemovalStates(int firstGroupId, int count) {
        TopValues top = topValues;
        if (top == null || !others.isEmpty()) {
            return null;
        }
        ColumnVector[] states = new ColumnVector[TopValues.CAPACITY];
        for (int column = 0; column < states.length; column++) {
            long[] keys = new long[count];
            boolean[] nulls = new boolean[count];
            for (int index = 0; index < count; index++) {
                int groupId = firstGroupId + index;
                int rank = column < states.length - 1
                        ? column + 1
                        : top.isTruncated(groupId) ? top.getCount(groupId) - 1 : TopValues.CAPACITY;
                nulls[index] = rank >= top.getCount(groupId);
                keys[index] = nulls[index] ? 0 : top.getValue(groupId, rank);
            }
            states[column] = new LongVector(keys, nulls, Math.max(scale, 0));
        }
        return states;
    }

    @Override
    public void mergeRemovalStates(int[] groupIds, Iterator<ColumnVector> states, int rowCount) {
        TopValues top = Objects.requireNonNull(topValues);
        for (int column = 0; column < TopValues.CAPACITY; column++) {
            LongVector keys = (LongVector) states.next();
            // With another scale the extremum is not among the top values, and removing it fails.
            for (int rowIndex = 0; rowIndex < rowCount && keys.scale() == scale; rowIndex++) {
                long key = keys.values()[rowIndex];
                if (keys.isNull(rowIndex) || !top.isCandidate(groupIds[rowIndex], key)) {
                    continue;
                }
                if (column < TopValues.CAPACITY - 1) {
                    top.addValue(groupIds[rowIndex], key);
                } else {
                    top.truncateBelow(groupIds[rowIndex], key);
                }
            }
        }
    }

    /** Converts doubles to longs of the same order. It keeps the sign of zero, so that it can be undone. */
    static LongVector convertKeys(DataType type, LongVector vector, int rowCount) {
        if (!type.kind().isFloatingPoint()) {
            return vector;
        }
        long[] keys = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            keys[rowIndex] =
                    invertIfNegative(Double.doubleToLongBits(Double.longBitsToDouble(vector.values()[rowIndex])));
        }
        return new LongVector(keys, vector.nulls());
    }

    static long invertIfNegative(long bits) {
        return bits ^ ((bits >> 63) >>> 1);
    }

    private boolean acceptLongs(LongVector vector) {
        if (scale == NO_SCALE) {
            scale = vector.scale();
        }
        return scale == vector.scale();
    }

    /** Returns a positive number if a row is more extreme than {@code current}, and 0 if they are equal. */
    private int compareExtremes(ColumnVector vector, int rowIndex, ColumnVector current) {
        int order = ValueOrder.compare(type, vector, rowIndex, current, 0);
        return orderMask == 0 ? order : -order;
    }

    private void replaceOther(int groupId, ColumnVector vector, int rowIndex) {
        if (vector instanceof LongVector longs) {
            others.setState(groupId, longs.select(new int[] {rowIndex}, 1), VECTOR_OVERHEAD_BYTES);
        } else {
            byte[] bytes = Values.copyBytes(vector, rowIndex);
            BytesVector copy = new BytesVector(bytes, new int[1], new int[] {bytes.length}, null);
            others.setState(groupId, copy, VECTOR_OVERHEAD_BYTES + bytes.length);
        }
    }

    @Override
    public ColumnVector[] convertToStates(ColumnVector[] arguments, int rowCount) {
        return arguments;
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        long[] values = new long[count];
        boolean[] nulls = new boolean[count];
        boolean hasNulls = false;
        for (int index = 0; index < count; index++) {
            nulls[index] = !hasLong[firstGroupId + index];
            hasNulls |= nulls[index];
            long key = nulls[index] ? 0 : maximums[firstGroupId + index] ^ orderMask;
            values[index] = type.kind().isFloatingPoint() ? invertIfNegative(key) : key;
        }
        LongVector longs = new LongVector(values, hasNulls ? nulls : null, Math.max(scale, 0));
        if (others.isEmpty() && scale != NO_SCALE) {
            return longs;
        }
        VectorBuilder results = new VectorBuilder(type, count);
        for (int index = 0; index < count; index++) {
            ColumnVector other = others.findState(firstGroupId + index);
            if (other == null || (!nulls[index] && compareExtremes(longs, index, other) > 0)) {
                results.appendValue(longs, index);
            } else {
                results.appendValue(other, 0);
            }
        }
        return results.build();
    }

    @Override
    public long getRetainedBytes() {
        return (Long.BYTES + 1L) * maximums.length
                + others.getRetainedBytes()
                + (topValues == null ? 0 : topValues.getRetainedBytes());
    }
}
