package io.livemirror.execution.exchange;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.operator.KeyColumns;

/** Chooses the node of each row, from its key alone. One thread uses it. */
final class RowRouter {
    /** Hash tables and spill partitions use the bits of the hash itself, so the node depends on a mix of all of them. */
    private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;

    private final KeyColumns keys;
    private final int nodeCount;

    RowRouter(KeyColumns keys, int nodeCount) {
        this.keys = keys;
        this.nodeCount = nodeCount;
    }

    /** Replaces each {@link SharedKeys#NO_OWNER} in {@code nodeIndexes} with the node of the row's hash. */
    void routeByHash(Batch batch, int[] nodeIndexes) {
        int rowCount = batch.rowCount();
        long[] hashes = keys.computeHashes(batch);
        for (int row = 0; row < rowCount; row++) {
            if (nodeIndexes[row] == SharedKeys.NO_OWNER) {
                nodeIndexes[row] = (int) ((((hashes[row] * MULTIPLIER) >>> 32) * nodeCount) >>> 32);
            }
        }
    }
}
