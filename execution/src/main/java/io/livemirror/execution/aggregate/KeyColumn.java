package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.StringInterner;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.NumericVectors;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.Values;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One key column of a {@link GroupTable}. It reduces every value to a long that is equal exactly if the values are: a
 * fixed-width value to its sort key, and a byte string to its number among the distinct strings.
 */
final class KeyColumn {

    private final DataType type;
    private final @Nullable StringInterner interner;
    /** Each group's first value, if equal values can differ, as 1.0 and 1.00 do. */
    private final @Nullable VectorBuilder representatives;

    /** The number of strings that the interner held before it was last cleared. */
    private int expectedStringCount;

    /** A copy of the few strings of a column, which outlives them. */
    private volatile @Nullable Dictionary dictionary;

    private long[] groupKeys = {};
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

    KeyColumn(DataType type) {
        this.type = ValueOrder.getEqualityType(type);
        interner = type.getPhysicalType() == PhysicalType.LONG ? null : new StringInterner();
        representatives = ValueOrder.isIdentity(this.type) ? null : new VectorBuilder(type);
    }

    /** Reduces a batch's values to keys. The result uses {@code codeBuffer}. */
    Input convertValues(ColumnVector vector, int rowCount, int[] codeBuffer) {
        if (interner == null) {
            LongVector keys = (LongVector) ValueOrder.toKeyVector(type, vector, rowCount);
            return new Input(vector, keys.values(), keys.nulls(), codeBuffer);
        }
        StringInterner strings = interner;
        if (type.kind() == TypeKind.NUMERIC) {
            LongVector keys =
                    NumericVectors.toEqualityKeys(vector, rowCount, key -> strings.internValue(key, 0, key.length));
            return new Input(vector, keys.values(), keys.nulls(), codeBuffer);
        }
        strings.internRows(ValueOrder.toKeyVector(type, vector, rowCount), rowCount, codeBuffer);
        return new Input(vector, null, null, codeBuffer);
    }

    void clear() {
        groupNulls = null;
        dictionary = null;
        if (interner != null) {
            expectedStringCount = interner.getSize();
            interner.clear();
        }
        if (representatives != null) {
            representatives.clear();
        }
    }

    /** Returns bounds of the keys of a batch, including those that its null rows happen to hold. */
    KeyRange findRange(Input input, int rowCount) {
        long[] longs = input.longs;
        if (longs == null) {
            return new KeyRange(
                    StringInterner.NULL_CODE,
                    interner == null ? 0 : Math.max(expectedStringCount, interner.getSize()) - 1L);
        }
        return KeyRange.ofKeys(longs, rowCount);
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

    /** Appends the keys of the first {@code count} of {@code rowIndexes} as those of the groups from {@code firstGroupId}. */
    void addGroups(int firstGroupId, Input input, int[] rowIndexes, int count) {
        groupKeys = GroupArrays.ensureLength(groupKeys, (long) firstGroupId + count);
        long[] keys = groupKeys;
        for (int index = 0; index < count; index++) {
            keys[firstGroupId + index] = input.getKey(rowIndexes[index]);
        }
        if (groupNulls != null || input.nulls != null) {
            groupNulls = GroupArrays.ensureLength(groupNulls == null ? new boolean[0] : groupNulls, keys.length);
            for (int index = 0; index < count; index++) {
                groupNulls[firstGroupId + index] = input.isNull(rowIndexes[index]);
            }
        }
        if (representatives != null) {
            representatives.appendSelected(input.original, rowIndexes, 0, count);
        }
    }

    /** Returns whether each row has the key of its group. */
    boolean matchesGroups(int[] groupIds, Input input, int rowCount) {
        long[] keys = groupKeys;
        long differences = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            differences |= keys[groupIds[rowIndex]] ^ input.getKey(rowIndex);
        }
        for (int rowIndex = 0; (groupNulls != null || input.nulls != null) && rowIndex < rowCount; rowIndex++) {
            differences |= isGroupNull(groupIds[rowIndex]) == input.isNull(rowIndex) ? 0 : 1;
        }
        return differences == 0;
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
        if (interner.getSize() == 0) {
            return Values.createNulls(type, count);
        }
        int[] codes = new int[count];
        boolean[] nulls = null;
        for (int index = 0; index < count; index++) {
            int code = (int) groupKeys[firstGroupId + index];
            if (code == StringInterner.NULL_CODE) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[index] = true;
            } else {
                codes[index] = code;
            }
        }
        DictionaryVector strings = new DictionaryVector(codes, nulls, interner.getValues(), interner.getSize());
        if (end < Batch.TARGET_ROW_COUNT || !strings.hasSmallDictionary()) {
            return strings.flatten(count);
        }
        Dictionary copy = dictionary;
        if (copy == null || copy.size() != interner.getSize()) {
            VectorBuilder entries = new VectorBuilder(type);
            entries.appendAll(interner.getValues(), interner.getSize());
            copy = new Dictionary((BytesVector) entries.build(), interner.getSize());
            dictionary = copy;
        }
        return new DictionaryVector(codes, nulls, copy.values(), copy.size());
    }

    long getRetainedBytes() {
        return (Long.BYTES + 1L) * groupKeys.length
                + (interner == null ? 0 : interner.getRetainedBytes())
                + (representatives == null ? 0 : representatives.getRetainedBytes());
    }
}
