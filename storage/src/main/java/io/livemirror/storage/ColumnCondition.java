package io.livemirror.storage;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a scan requires of one column, in its stored representation. No null satisfies it. */
public sealed interface ColumnCondition {
    /** The most values, or combinations of values, that a lookup searches for. */
    int MAX_VALUE_COUNT = 1024;

    record OneOf(ColumnVector values, int count) implements ColumnCondition {
        /** Returns each combination of the values of {@code columns}, or null if there are too many. */
        public static @Nullable Batch combineValues(List<OneOf> columns) {
            int keyCount = 1;
            for (OneOf column : columns) {
                if ((long) keyCount * column.count > MAX_VALUE_COUNT) {
                    return null;
                }
                keyCount *= column.count;
            }
            ColumnVector[] keys = new ColumnVector[columns.size()];
            int[] valueIndexes = new int[keyCount];
            for (int index = 0, stride = 1; index < keys.length; stride *= columns.get(index++).count) {
                OneOf column = columns.get(index);
                for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
                    valueIndexes[keyIndex] = keyIndex / stride % column.count;
                }
                keys[index] = column.values.select(valueIndexes, keyCount);
            }
            return new Batch(keys, keyCount);
        }
    }

    /** The bounds are inclusive. */
    record Between(long lower, long upper) implements ColumnCondition {}
}
