package io.livemirror.execution.operator.window;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import java.util.Arrays;

/** Partitions that fit in memory together, as one page. */
final class MemoryPartitions implements WindowRows {
    private final Page page;
    private final Runs partitions;
    private final Runs peerGroups;

    /** {@code keys} are the partition keys followed by the order keys. */
    MemoryPartitions(Batch batch, ColumnVector[] keys, int partitionKeyCount) {
        page = new Page(0, 0, batch);
        partitions = Runs.findRuns(Arrays.copyOf(keys, partitionKeyCount), batch.rowCount());
        peerGroups = Runs.findRuns(keys, batch.rowCount());
    }

    @Override
    public int getPageCount() {
        return 1;
    }

    @Override
    public Page getPage(int pageIndex) {
        return page;
    }

    @Override
    public Page findPage(int row) {
        return page;
    }

    @Override
    public Runs getPartitions() {
        return partitions;
    }

    @Override
    public Runs getPeerGroups() {
        return peerGroups;
    }
}
