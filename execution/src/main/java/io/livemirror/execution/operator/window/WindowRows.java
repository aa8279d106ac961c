package io.livemirror.execution.operator.window;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.execution.plan.SortKey;
import java.util.List;

/** Whole, sorted partitions, with the boundaries of each row's partition and peer group. Ends are exclusive. */
final class WindowRows {
    final Batch batch;
    final List<DataType> types;
    final List<SortKey> orderKeys;
    final Runs partitions;
    final Runs peerGroups;

    /** The runs of consecutive rows with equal keys. */
    static final class Runs {
        private final int[] runIndexes;
        private final int[] starts;

        Runs(ColumnVector[] keys, int rowCount) {
            runIndexes = new int[rowCount];
            starts = new int[rowCount + 1];
            int runIndex = 0;
            for (int row = 1; row < rowCount; row++) {
                if (!KeyComparisons.areRowsEqual(keys, row - 1, keys, row)) {
                    starts[++runIndex] = row;
                }
                runIndexes[row] = runIndex;
            }
            starts[runIndex + 1] = rowCount;
        }

        int getRunIndex(int row) {
            return runIndexes[row];
        }

        /** Returns the first row of a run, or the row count for the index after the last run. */
        int getRunStart(int runIndex) {
            return starts[runIndex];
        }

        int getStart(int row) {
            return starts[runIndexes[row]];
        }

        int getEnd(int row) {
            return starts[runIndexes[row] + 1];
        }
    }

    WindowRows(
            Batch batch,
            List<DataType> types,
            List<SortKey> orderKeys,
            ColumnVector[] partitionKeys,
            ColumnVector[] allKeys) {
        this.batch = batch;
        this.types = types;
        this.orderKeys = orderKeys;
        partitions = new Runs(partitionKeys, batch.rowCount());
        peerGroups = new Runs(allKeys, batch.rowCount());
    }
}
