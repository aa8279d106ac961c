package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.EncodedColumn;
import java.util.concurrent.TimeUnit;

/** Whether the rows of a file are deleted so often that reading its blocks costs less than a page per row. The replay thread samples it. */
public final class DeletionRate {
    /** Dashboards read about this many blocks for a row, once a second. */
    private static final int MIN_DELETIONS_PER_BLOCK_SECOND = 6;

    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long sampleNanos;
    private long sampledLiveCount = -1;
    private volatile boolean isHigh;

    public boolean isHigh() {
        return isHigh;
    }

    public void addSample(RowGroup group, long nowNanos) {
        if (sampledLiveCount >= 0 && nowNanos - sampleNanos < SAMPLE_INTERVAL_NANOS) {
            return;
        }
        double blockSeconds =
                EncodedColumn.countBlocks(group.getData().getRowCount()) * ((nowNanos - sampleNanos) / 1e9);
        isHigh = sampledLiveCount >= 0
                && sampledLiveCount - group.getLiveRowCount() > MIN_DELETIONS_PER_BLOCK_SECOND * blockSeconds;
        sampledLiveCount = group.getLiveRowCount();
        sampleNanos = nowNanos;
    }
}
