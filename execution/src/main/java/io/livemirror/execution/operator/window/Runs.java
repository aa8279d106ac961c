package io.livemirror.execution.operator.window;

import io.livemirror.core.encoding.NullFlags;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.core.vector.LongVector;

/** The runs of consecutive rows with equal keys, numbered from 0. Ends are exclusive. */
interface Runs {
    int getRunIndex(int row);

    /** Returns the first row of a run, or the row count for the index after the last run. */
    int getRunStart(int runIndex);

    default int getStart(int row) {
        return getRunStart(getRunIndex(row));
    }

    default int getEnd(int row) {
        return getRunStart(getRunIndex(row) + 1);
    }

    private static void markChanges(ColumnVector key, int rowCount, int[] changes) {
        if (key instanceof LongVector longs && longs.nulls() == null) {
            long[] values = longs.values();
            for (int row = 1; row < rowCount; row++) {
                long difference = values[row] ^ values[row - 1];
                changes[row] |= (int) ((difference | -difference) >>> (Long.SIZE - 1));
            }
            return;
        }
        if (key instanceof LongVector(long[] values, boolean[] nullFlags, int _) && nullFlags != null) {
            for (int row = 1; row < rowCount; row++) {
                long difference = values[row] ^ values[row - 1];
                int presence = NullFlags.countPresent(nullFlags, row);
                changes[row] |= ((int) ((difference | -difference) >>> (Long.SIZE - 1)) & presence)
                        | (presence ^ NullFlags.countPresent(nullFlags, row - 1));
            }
            return;
        }
        if (key instanceof BytesVector(byte[] data, int[] starts, int[] lengths, boolean[] nulls) && nulls == null) {
            for (int row = 1; row < rowCount; row++) {
                changes[row] |= lengths[row] == lengths[row - 1]
                                && ByteArrays.areEqual(data, starts[row], data, starts[row - 1], lengths[row])
                        ? 0
                        : 1;
            }
            return;
        }
        ColumnVector[] keys = {key};
        for (int row = 1; row < rowCount; row++) {
            changes[row] |= KeyComparisons.areRowsEqual(keys, row - 1, keys, row) ? 0 : 1;
        }
    }

    static Runs findRuns(ColumnVector[] keys, int rowCount) {
        int[] runIndexes = new int[rowCount];
        int[] starts = new int[rowCount + 1];
        int runIndex = 0;
        // Until it gets its run's index, each element is 1 if its row differs from the previous one.
        for (ColumnVector key : keys) {
            markChanges(key, rowCount, runIndexes);
        }
        for (int row = 1; row < rowCount; row++) {
            starts[runIndex + 1] = row;
            runIndex += runIndexes[row];
            runIndexes[row] = runIndex;
        }
        starts[runIndex + 1] = rowCount;
        return new Runs() {
            @Override
            public int getRunIndex(int row) {
                return runIndexes[row];
            }

            @Override
            public int getRunStart(int index) {
                return starts[index];
            }
        };
    }
}
