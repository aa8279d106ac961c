package io.livemirror.storage.snapshot;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The columns of one table that cached aggregates read, and whether its files have row copies of them. Thread-safe. */
public final class RowCopyDemand {
    /** Outlasts the aggregate cache's own limit for idle queries. */
    private static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** Queries that load the same rows at once would otherwise each read them. */
    final Lock loadLock = new ReentrantLock(true);

    private final Set<Integer> requestedColumnIds = ConcurrentHashMap.newKeySet(0);
    private final Map<Integer, Long> requestNanosByColumnId = new TreeMap<>();
    private volatile boolean hasCopies;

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
        hasCopies = true;
    }

    /** Returns a view of the ids that have been requested lately. For the replay thread. */
    public Set<Integer> updateColumnIds(long nowNanos) {
        requestedColumnIds.removeIf(columnId -> {
            requestNanosByColumnId.put(columnId, nowNanos);
            return true;
        });
        requestNanosByColumnId.values().removeIf(requestNanos -> nowNanos - requestNanos > EXPIRY_NANOS);
        return requestNanosByColumnId.keySet();
    }

    public boolean hasCopies() {
        return hasCopies;
    }

    public void setHasCopies(boolean newHasCopies) {
        hasCopies = newHasCopies;
    }
}
