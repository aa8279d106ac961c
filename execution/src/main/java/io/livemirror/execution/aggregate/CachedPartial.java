package io.livemirror.execution.aggregate;

import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.storage.TableHistory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One query's aggregate of a range of one source's row ids. It is corrected in place, so that a refresh leaves no long-lived garbage. */
final class CachedPartial {
    /** A run waits about 25 times as long as its own scan would take on an idle node, because the node may be busy. */
    private static final long ROW_IDS_PER_TIMEOUT_MILLISECOND = 4000;

    private static final long MIN_LOCK_TIMEOUT_MILLIS = 2;
    private static final long MAX_LOCK_TIMEOUT_MILLIS = 10_000;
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

    // Changed only with the lock.
    volatile @Nullable Content content;

    /** The partials that have replaced this one, for the runs that listed it before. */
    volatile List<CachedPartial> parts = List.of();

    // Guarded by the monitor of the query.
    long accountedBytes;
    boolean isDropped;

    final PartialLock lock = new PartialLock();

    CachedPartial(long firstRowId, long endRowId) {
        this.firstRowId = firstRowId;
        this.endRowId = endRowId;
    }

    boolean isUncached() {
        return content == null && parts.isEmpty();
    }

    /** Returns the end of the range in a snapshot, which is its start if the snapshot is older than all of its rows. */
    long getEndRowId(TableHistory history) {
        return Math.clamp(history.getEndRowId(), firstRowId, endRowId);
    }

    /** Asks storage to keep the changes that the next correction needs. Without content, those after {@code timestamp}. */
    void requestRetention(TableHistory history, long timestamp) {
        Content current = content;
        history.requestRetention(
                lock, !parts.isEmpty() ? Long.MAX_VALUE : current == null ? timestamp : current.timestamp);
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

    long computeLockTimeoutMillis(TableHistory history) {
        long timeoutMillis = (getEndRowId(history) - firstRowId) / ROW_IDS_PER_TIMEOUT_MILLISECOND;
        return Math.clamp(timeoutMillis, MIN_LOCK_TIMEOUT_MILLIS, MAX_LOCK_TIMEOUT_MILLIS);
    }
}
