package io.livemirror.execution.operator.window;

import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;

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

    static Runs findRuns(ColumnVector[] keys, int rowCount) {
        int[] runIndexes = new int[rowCount];
        int[] starts = new int[rowCount + 1];
        int runIndex = 0;
        for (int row = 1; row < rowCount; row++) {
            if (!KeyComparisons.areRowsEqual(keys, row - 1, keys, row)) {
                starts[++runIndex] = row;
            }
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
