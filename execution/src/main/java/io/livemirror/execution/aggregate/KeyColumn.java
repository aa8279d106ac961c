package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.StringInterner;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.VectorBuilder;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One key column of a {@link GroupTable}. It reduces every value to a long that is equal exactly if the values are: a
 * fixed-width value to its sort key, and a byte string to its number among the distinct strings.
 */
final class KeyColumn {
    private static final int MAX_CACHED_NUMERIC_COUNT = 1 << 12;

    private final DataType type;
    private final @Nullable StringInterner interner;
    /** Each group's first value, if equal values can differ, as 1.0 and 1.00 do. */
    private final @Nullable VectorBuilder representatives;

    private @Nullable Long2LongHashMap numericCodes;
    private int numericScale;
    private long[] groupKeys;
    private boolean @Nullable [] groupNulls;

    /** The keys of one batch. Strings have {@code codes}, in which null is -1; other types have {@code longs}. */
    record Input(ColumnVector original, long @Nullable [] longs, boolean @Nullable [] nulls, int[] codes) {
        long getKey(int rowIndex) {
            return longs == null ? codes[rowIndex] : isNull(rowIndex) ? 0 : longs[rowIndex];
        }

        boolean isNull(int rowIndex) {
            return nulls != null && nulls[rowIndex];
        }
    }

    KeyColumn(DataType type, int expectedGroupCount, boolean isOnlyKey) {
        groupKeys = new long[expectedGroupCount];
        this.type = ValueOrder.getEqualityType(type);
        interner = type.getPhysicalType() == PhysicalType.LONG
                ? null
                : new StringInterner(isOnlyKey ? expectedGroupCount : 0);
        representatives = ValueOrder.isIdentity(this.type) ? null : new VectorBuilder(type);
    }

    /** Reduces a batch's values to keys. The result uses {@code codeBuffer}. */
    Input convertValues(ColumnVector vector, int rowCount, int[] codeBuffer) {
        if (interner == null) {
            LongVector keys = (LongVector) ValueOrder.toKeyVector(type, vector, rowCount);
            return new Input(vector, keys.values(), keys.nulls(), codeBuffer);
        }
        if (vector instanceof LongVector numerics) {
            internNumerics(interner, numerics, rowCount, codeBuffer);
        } else {
            interner.internRows(ValueOrder.toKeyVector(type, vector, rowCount), rowCount, codeBuffer);
        }
        return new Input(vector, null, null, codeBuffer);
    }

    /** Encoding a numeric's key is slow, and results such as {@code extract(year FROM ...)} repeat, so they are cached. */
    private void internNumerics(StringInterner strings, LongVector vector, int rowCount, int[] codes) {
        if (numericCodes == null || numericScale != vector.scale() || numericCodes.size() > MAX_CACHED_NUMERIC_COUNT) {
            numericCodes = new Long2LongHashMap(StringInterner.NULL_CODE);
            numericScale = vector.scale();
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long value = vector.values()[rowIndex];
            long code = vector.isNull(rowIndex) ? StringInterner.NULL_CODE : numericCodes.get(value);
            if (code == StringInterner.NULL_CODE && !vector.isNull(rowIndex)) {
                byte[] key = ValueOrder.toKeyBytes(type, Numeric.ofUnscaled(value, numericScale));
                code = strings.internValue(key, 0, key.length);
                numericCodes.put(value, code);
            }
            codes[rowIndex] = (int) code;
        }
    }

    /** Returns bounds of the keys of a batch, including those that its null rows happen to hold. */
    KeyRange findRange(Input input, int rowCount) {
        long[] longs = input.longs;
        if (interner != null || longs == null) {
            return new KeyRange(StringInterner.NULL_CODE, interner == null ? 0 : interner.getSize() - 1L);
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            minimum = Math.min(minimum, longs[rowIndex]);
            maximum = Math.max(maximum, longs[rowIndex]);
        }
        return new KeyRange(minimum, maximum);
    }

    /** Returns bounds of the non-null keys of all groups. */
    KeyRange findGroupRange(int groupCount) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int groupId = 0; groupId < groupCount; groupId++) {
            if (!isGroupNull(groupId)) {
                minimum = Math.min(minimum, groupKeys[groupId]);
                maximum = Math.max(maximum, groupKeys[groupId]);
            }
        }
        return new KeyRange(minimum, maximum);
    }

    void addGroup(int groupId, Input input, int rowIndex) {
        if (groupId == groupKeys.length) {
            groupKeys = GroupArrays.ensureLength(groupKeys, groupId + 1L);
        }
        groupKeys[groupId] = input.getKey(rowIndex);
        if (groupNulls != null || input.isNull(rowIndex)) {
            groupNulls = GroupArrays.ensureLength(groupNulls == null ? new boolean[0] : groupNulls, groupKeys.length);
            groupNulls[groupId] = input.isNull(rowIndex);
        }
        if (representatives != null) {
            representatives.appendValue(input.original, rowIndex);
        }
    }

    long getGroupKey(int groupId) {
        return groupKeys[groupId];
    }

    /** Returns whether a fixed-width key is null. A null string is an ordinary key. */
    boolean isGroupNull(int groupId) {
        return groupNulls != null && groupNulls[groupId];
    }

    boolean matchesGroup(int groupId, Input input, int rowIndex) {
        return groupKeys[groupId] == input.getKey(rowIndex) && isGroupNull(groupId) == input.isNull(rowIndex);
    }

    ColumnVector readValues(int firstGroupId, int count) {
        if (representatives != null) {
            return representatives.build().select(Vectors.createRange(firstGroupId, count), count);
        }
        int end = firstGroupId + count;
        if (interner == null) {
            boolean[] nulls = groupNulls == null ? null : Arrays.copyOfRange(groupNulls, firstGroupId, end);
            return new LongVector(Arrays.copyOfRange(groupKeys, firstGroupId, end), nulls, type.scale());
        }
        BytesVector strings = interner.getValues();
        int[] starts = new int[count];
        int[] lengths = new int[count];
        boolean[] nulls = null;
        for (int index = 0; index < count; index++) {
            int code = (int) groupKeys[firstGroupId + index];
            if (code == StringInterner.NULL_CODE) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[index] = true;
            } else {
                starts[index] = strings.starts()[code];
                lengths[index] = strings.lengths()[code];
            }
        }
        return new BytesVector(strings.data(), starts, lengths, nulls);
    }

    long getRetainedBytes() {
        return (Long.BYTES + 1L) * groupKeys.length
                + (interner == null ? 0 : interner.getRetainedBytes())
                + (representatives == null ? 0 : representatives.getRetainedBytes());
    }
}
