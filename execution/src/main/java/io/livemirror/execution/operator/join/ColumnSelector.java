package io.livemirror.execution.operator.join;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Selects rows of one column into arrays that it reuses, because a new array is never in the cache. A result is valid until the next call. */
final class ColumnSelector {
    private long[] longs = {};
    private int[] ints = {};
    private int[] lengths = {};
    private boolean[] flags = {};

    /** Returns the {@code rows} of {@code vector}, with nulls also at the positions that {@code padding} flags. */
    ColumnVector selectRows(ColumnVector vector, int[] rows, int count, boolean @Nullable [] padding) {
        boolean[] nulls = selectNulls(vector.nulls(), rows, count, padding);
        return switch (vector) {
            case LongVector source -> {
                longs = selectLongs(source.values(), rows, count, longs);
                yield new LongVector(longs, nulls, source.scale());
            }
            case DictionaryVector source -> {
                ints = selectInts(source.codes(), rows, count, ints);
                yield new DictionaryVector(ints, nulls, source.dictionary(), source.dictionarySize());
            }
            case BytesVector source -> {
                ints = selectInts(source.starts(), rows, count, ints);
                lengths = selectInts(source.lengths(), rows, count, lengths);
                yield new BytesVector(source.data(), ints, lengths, nulls);
            }
        };
    }

    private boolean @Nullable [] selectNulls(
            boolean @Nullable [] nulls, int[] rows, int count, boolean @Nullable [] padding) {
        if (nulls == null) {
            return padding;
        }
        boolean[] target = flags.length < count ? new boolean[computeLength(count)] : flags;
        for (int index = 0; index < count; index++) {
            target[index] = nulls[rows[index]];
        }
        for (int index = 0; padding != null && index < count; index++) {
            target[index] |= padding[index];
        }
        flags = target;
        return target;
    }

    private static long[] selectLongs(long[] values, int[] rows, int count, long[] buffer) {
        long[] target = buffer.length < count ? new long[computeLength(count)] : buffer;
        for (int index = 0; index < count; index++) {
            target[index] = values[rows[index]];
        }
        return target;
    }

    private static int[] selectInts(int[] values, int[] rows, int count, int[] buffer) {
        int[] target = buffer.length < count ? new int[computeLength(count)] : buffer;
        for (int index = 0; index < count; index++) {
            target[index] = values[rows[index]];
        }
        return target;
    }

    private static int computeLength(int count) {
        return Math.max(count, Math.min(2 * count, Batch.TARGET_ROW_COUNT));
    }
}
