package io.livemirror.storage.snapshot;

import io.livemirror.core.file.RowRecords;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The columns of one table that cached aggregates read, and whether the table is <em>cold</em>: the pool does not keep them. Thread-safe. */
public final class RowCopyDemand {
    /** Outlasts the aggregate cache's own limit for idle queries. */
    private static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** The newest rows are changed so often that their blocks are worth loading, and their files are soon rewritten. */
    public static final int MAX_RECENT_ROW_ID_COUNT = 1 << 21;

    private static final int RECENT_ROW_DIVISOR = 8;

    private final Set<Integer> requestedColumnIds = ConcurrentHashMap.newKeySet(0);
    private final Map<Integer, Long> requestNanosByColumnId = new TreeMap<>();
    private volatile Set<Integer> currentColumnIds = Set.of();
    private volatile boolean isCold;

    void requestColumns(List<Integer> columnIds) {
        // A negative id names a column that is not stored.
        for (Integer columnId : columnIds) {
            if (columnId >= 0) {
                requestedColumnIds.add(columnId);
            }
        }
    }

    public void recordAdoptedCopy(List<Integer> columnIds) {
        requestColumns(columnIds);
        isCold = true;
    }

    /** Returns the ids that have been requested lately. For the replay thread. */
    public Set<Integer> updateColumnIds(long nowNanos) {
        requestedColumnIds.removeIf(columnId -> {
            requestNanosByColumnId.put(columnId, nowNanos);
            return true;
        });
        requestNanosByColumnId.values().removeIf(requestNanos -> nowNanos - requestNanos > EXPIRY_NANOS);
        if (!currentColumnIds.equals(requestNanosByColumnId.keySet())) {
            currentColumnIds = Set.copyOf(requestNanosByColumnId.keySet());
        }
        return currentColumnIds;
    }

    /** Returns the last result of {@link #updateColumnIds}. */
    public Set<Integer> getColumnIds() {
        return currentColumnIds;
    }

    public boolean isCold() {
        return isCold;
    }

    public void setCold(boolean newIsCold) {
        isCold = newIsCold;
    }

    private static boolean isRecent(RowGroup group, long nextRowId) {
        return group.getEndRowId() > nextRowId - Math.min(MAX_RECENT_ROW_ID_COUNT, nextRowId / RECENT_ROW_DIVISOR);
    }

    /** Returns the records from which cached aggregates should read the deleted rows of {@code group}, or null if they should read its blocks. */
    public @Nullable RowRecords findRecords(RowGroup group, long nextRowId) {
        return isCold
                        && group.getData() instanceof FileData file
                        && !(file.hasOwnRecords()
                                && (isRecent(group, nextRowId)
                                        || file.getDeletionRate().isHigh()))
                ? file.findRecords()
                : null;
    }
}
