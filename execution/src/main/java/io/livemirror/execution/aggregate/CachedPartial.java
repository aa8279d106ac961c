package io.livemirror.execution.aggregate;

import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.RangeIndex;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One query's aggregate of one row group. It is corrected in place, so that a refresh leaves no long-lived garbage. */
final class CachedPartial {
    /** Longer than a correction takes. The holder can also be a suspended query, which must not be waited for. */
    private static final long LOCK_TIMEOUT_MICROS = 2000;
    /** The objects of a partial, apart from its arrays. */
    private static final int OVERHEAD_BYTES = 1024;

    /**
     * The aggregate of the first {@code rowCount} rows that are visible at {@code timestamp} and pass the filter.
     *
     * @param boundIndexes the rows that the bounds of {@code timeRange} will pass next
     */
    record Content(
            Aggregator aggregator,
            long timestamp,
            int rowCount,
            @Nullable ColumnRange timeRange,
            List<RangeIndex> boundIndexes) {
        long getRetainedBytes() {
            long byteCount = aggregator.getRetainedBytes() + OVERHEAD_BYTES;
            for (RangeIndex index : boundIndexes) {
                byteCount += index.getRetainedBytes();
            }
            return byteCount;
        }
    }

    /** Guarded by {@link #tryLock}. */
    @Nullable
    Content content;

    // Guarded by the monitor of the query.
    long lastListedTimestamp = Long.MIN_VALUE;
    long accountedBytes;
    boolean isDropped;

    private final Semaphore lock = new Semaphore(1);

    boolean tryLock() {
        try {
            return lock.tryAcquire(LOCK_TIMEOUT_MICROS, TimeUnit.MICROSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    void unlock() {
        lock.release();
    }
}
