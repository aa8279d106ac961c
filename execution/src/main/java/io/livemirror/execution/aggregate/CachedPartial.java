package io.livemirror.execution.aggregate;

import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.storage.TableHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One query's aggregate of a range of one source's row ids. It is corrected in place, so that a refresh leaves no long-lived garbage. */
final class CachedPartial {
    /** Longer than a correction takes. The holder can also be a suspended query, which must not be waited for long. */
    private static final long MIN_LOCK_TIMEOUT_NANOS = 2_000_000;

    /** About what a scan takes, which is the alternative to waiting. */
    private static final long LOCK_TIMEOUT_NANOS_PER_ROW = 5;

    private static final long MAX_LOCK_TIMEOUT_NANOS = 200_000_000;
    /** The objects of a partial, apart from its arrays. */
    private static final int OVERHEAD_BYTES = 1024;

    /**
     * The aggregate of the rows below {@code endRowId} that are visible at {@code timestamp} and pass the filter.
     *
     * @param minRowId no row below it has passed the filter
     * @param visibleRowCount includes the rows that the filter rejects
     * @param boundIndexes the rows that the bounds of {@code timeRange} will pass next
     */
    record Content(
            Aggregator aggregator,
            long timestamp,
            long endRowId,
            long minRowId,
            long visibleRowCount,
            @Nullable ColumnRange timeRange,
            List<BoundIndex> boundIndexes) {
        static Content createEmpty(
                Aggregator aggregator, long timestamp, long firstRowId, @Nullable ColumnRange timeRange) {
            return new Content(aggregator, timestamp, firstRowId, Long.MAX_VALUE, 0, timeRange, new ArrayList<>(0));
        }

        long getRetainedBytes() {
            return aggregator.getRetainedBytes() + getOverheadBytes();
        }

        long getOverheadBytes() {
            long byteCount = OVERHEAD_BYTES;
            for (BoundIndex index : boundIndexes) {
                byteCount += index.getRetainedBytes();
            }
            return byteCount;
        }
    }

    final long firstRowId;

    /** {@link Long#MAX_VALUE} in the partial that takes the new rows. */
    final long endRowId;

    // Changed only after tryLock.
    volatile @Nullable Content content;

    /** Whether the last run has scanned the range again. */
    boolean wasRescanned;

    // Guarded by the monitor of the query.
    long accountedBytes;
    boolean isDropped;

    private final Semaphore lock = new Semaphore(1);

    CachedPartial(long firstRowId, long endRowId) {
        this.firstRowId = firstRowId;
        this.endRowId = endRowId;
    }

    /** Returns the end of the range in a snapshot, which is its start if the snapshot is older than all of its rows. */
    long getEndRowId(TableHistory history) {
        return Math.clamp(history.getEndRowId(), firstRowId, endRowId);
    }

    long countStoredRows(TableHistory history) {
        return history.listSpans(firstRowId, getEndRowId(history)).stream()
                .mapToLong(span -> span.toRow() - span.fromRow())
                .sum();
    }

    /** Returns up to {@code maxCount} empty partials for this range, all but the last of at least {@code minRowCount} rows. */
    List<CachedPartial> splitRange(TableHistory history, long minRowCount, int maxCount) {
        long targetRowCount = Math.max(minRowCount, Math.ceilDiv(countStoredRows(history), maxCount));
        List<CachedPartial> parts = new ArrayList<>();
        long partFirstRowId = firstRowId;
        long rowCount = 0;
        for (TableHistory.Span span : history.listSpans(firstRowId, getEndRowId(history))) {
            if (rowCount >= targetRowCount) {
                parts.add(new CachedPartial(partFirstRowId, span.firstRowId()));
                partFirstRowId = span.firstRowId();
                rowCount = 0;
            }
            rowCount += span.toRow() - span.fromRow();
        }
        parts.add(new CachedPartial(partFirstRowId, endRowId));
        return parts;
    }

    boolean tryLock(TableHistory history) {
        long scanNanos = (getEndRowId(history) - firstRowId) * LOCK_TIMEOUT_NANOS_PER_ROW;
        try {
            return lock.tryAcquire(
                    Math.clamp(scanNanos, MIN_LOCK_TIMEOUT_NANOS, MAX_LOCK_TIMEOUT_NANOS), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    void unlock() {
        lock.release();
    }
}
