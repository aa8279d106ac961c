package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.sort.RadixSorter;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The non-null values of a vector in ascending order, each repeated as often as its weight says. */
final class SortedValues {
    private final DataType type;
    private final ColumnVector vector;
    /** For each run of equal values: one of its rows, and the total weight through it. */
    private final int[] runRows;

    private final long[] runEnds;
    private int runCount;

    /** Without {@code weights}, each row counts once. */
    SortedValues(DataType type, ColumnVector vector, long @Nullable [] weights, int rowCount) {
        this.type = type;
        this.vector = vector;
        int[] rowIndexes = vector.nulls() == null
                ? Vectors.createRange(0, rowCount)
                : IntStream.range(0, rowCount)
                        .filter(rowIndex -> !vector.isNull(rowIndex))
                        .toArray();
        runRows = new int[rowIndexes.length];
        runEnds = new long[rowIndexes.length];
        int[] runIndexes = vector instanceof LongVector longs ? rankLongs(longs, rowIndexes) : rankValues(rowIndexes);
        for (int index = 0; index < rowIndexes.length; index++) {
            runRows[runIndexes[index]] = rowIndexes[index];
            runEnds[runIndexes[index]] += weights == null ? 1 : weights[rowIndexes[index]];
        }
        for (int runIndex = 1; runIndex < runCount; runIndex++) {
            runEnds[runIndex] += runEnds[runIndex - 1];
        }
    }

    /** Sorts {@code rowIndexes} by value. */
    private int[] rankLongs(LongVector longs, int[] rowIndexes) {
        long[] keys = new long[rowIndexes.length];
        for (int index = 0; index < keys.length; index++) {
            keys[index] = ValueOrder.toKeyLong(type, longs.values()[rowIndexes[index]]) ^ Long.MIN_VALUE;
        }
        new RadixSorter(keys, rowIndexes).sortRange(0, keys.length);
        int[] runIndexes = new int[keys.length];
        for (int index = 0; index < keys.length; index++) {
            runCount += index == 0 || keys[index - 1] != keys[index] ? 1 : 0;
            runIndexes[index] = runCount - 1;
        }
        return runIndexes;
    }

    /** Sorts {@code rowIndexes} by value. */
    private int[] rankValues(int[] rowIndexes) {
        Integer[] sorted =
                Arrays.stream(rowIndexes).boxed().sorted(this::compareRows).toArray(Integer[]::new);
        int[] runIndexes = new int[rowIndexes.length];
        for (int index = 0; index < sorted.length; index++) {
            rowIndexes[index] = sorted[index];
            runCount += index == 0 || compareRows(sorted[index - 1], sorted[index]) != 0 ? 1 : 0;
            runIndexes[index] = runCount - 1;
        }
        return runIndexes;
    }

    private int compareRows(int left, int right) {
        return ValueOrder.compare(type, vector, left, vector, right);
    }

    long getCount() {
        return runCount == 0 ? 0 : runEnds[runCount - 1];
    }

    Object getValue(long position) {
        int found = Arrays.binarySearch(runEnds, 0, runCount, position);
        return Values.read(type, vector, runRows[found >= 0 ? found + 1 : -found - 1]);
    }

    /** Returns the most frequent value: the lowest of several, or the highest if {@code prefersHighest}. */
    @Nullable
    Object findMode(boolean prefersHighest) {
        int modeIndex = -1;
        long modeWeight = 0;
        for (int runIndex = 0; runIndex < runCount; runIndex++) {
            long weight = runEnds[runIndex] - (runIndex == 0 ? 0 : runEnds[runIndex - 1]);
            if (weight > modeWeight || (prefersHighest && weight == modeWeight)) {
                modeIndex = runIndex;
                modeWeight = weight;
            }
        }
        return modeIndex < 0 ? null : Values.read(type, vector, runRows[modeIndex]);
    }
}
