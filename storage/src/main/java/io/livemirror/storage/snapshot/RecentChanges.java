package io.livemirror.storage.snapshot;

import io.livemirror.storage.history.DeletionLog;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The recent deletions of one table and, while cached aggregates ask for them, the replaced row groups that still have
 * the deleted rows. The replay thread changes it, and any thread reads it.
 */
public final class RecentChanges {
    private static final AtomicLong NEXT_ID = new AtomicLong(1);
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(6);

    /** A scan of a table that is not in memory takes far longer, and so does the wait behind other scans. */
    private static final long COLD_DELETION_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long MIN_READER_LAG_MICROS = TimeUnit.SECONDS.toMicros(2);
    private static final long MIN_LARGE_TABLE_ROW_COUNT = 1 << 24;
    private static final int MAX_REPLACED_GROUP_COUNT = 256;

    private final long id = NEXT_ID.getAndIncrement();
    private final DeletionLog deletions = new DeletionLog();
    private final Map<Object, Request> requestsByOwner = new ConcurrentHashMap<>();
    private final List<ReplacedGroup> replacedGroups = new CopyOnWriteArrayList<>();

    private final RowCopyDemand rowCopyDemand = new RowCopyDemand();
    private final Lock addressLock = new ReentrantLock();
    private volatile long storedRowCount;
    private volatile boolean hasLaggingReader;
    private long minRetainedTimestamp = Long.MIN_VALUE;

    private static final class Request {
        final long timestamp;

        /** When the replay thread first saw it. */
        @Nullable
        Long startNanos;

        final long durationNanos;

        Request(long timestamp, long durationNanos) {
            this.timestamp = timestamp;
            this.durationNanos = durationNanos;
        }
    }

    /** The successor of {@code group} has every row that was not deleted at {@code horizon}. */
    private record ReplacedGroup(RowGroup group, RowReader reference, long horizon) {}

    long getId() {
        return id;
    }

    /** Returns the lock on the block addresses of {@link ScatteredRows}. */
    Lock getAddressLock() {
        return addressLock;
    }

    public DeletionLog getDeletions() {
        return deletions;
    }

    public RowCopyDemand getRowCopyDemand() {
        return rowCopyDemand;
    }

    /** Takes the number of rows in the table's uploaded files. */
    public void setStoredRowCount(long rowCount) {
        storedRowCount = rowCount;
    }

    long getStoredRowCount() {
        return storedRowCount;
    }

    /** Returns whether scanning the table again costs far more than keeping its deletions and replaced files for a while. */
    public boolean isScanExpensive() {
        return rowCopyDemand.isCold() || getStoredRowCount() >= MIN_LARGE_TABLE_ROW_COUNT;
    }

    void requestRetention(Object owner, long timestamp) {
        requestsByOwner.put(
                owner, new Request(timestamp, isScanExpensive() ? COLD_DELETION_RETENTION_NANOS : RETENTION_NANOS));
    }

    /** Returns the kept row groups whose range has {@code rowId}, oldest first. */
    List<RowGroup> findReplacedGroups(long rowId) {
        return replacedGroups.stream()
                .map(ReplacedGroup::group)
                .filter(group -> group.getFirstRowId() <= rowId && rowId < group.getEndRowId())
                .toList();
    }

    /** Keeps a row group that is being replaced, if a reader may need rows that only it has. */
    public void recordReplacement(RowGroup group, long horizon) {
        if (getRetainedTimestamp() < Math.min(horizon, group.getChain().getLastTimestamp())
                && replacedGroups.size() < MAX_REPLACED_GROUP_COUNT) {
            replacedGroups.add(new ReplacedGroup(group, group.openData(), horizon));
        }
    }

    /** Returns the timestamp after which readers may ask for the deletions, or {@link Long#MAX_VALUE}. */
    public long getRetainedTimestamp() {
        long timestamp = Long.MAX_VALUE;
        for (Request request : requestsByOwner.values()) {
            timestamp = Math.min(timestamp, request.timestamp);
        }
        return Math.max(timestamp, minRetainedTimestamp);
    }

    /** Returns whether a cached aggregate is about to read the rows that are deleted now. */
    public boolean hasReaders() {
        return !requestsByOwner.isEmpty();
    }

    public void updateReaderLag(long horizon) {
        hasLaggingReader = getRetainedTimestamp() < horizon - MIN_READER_LAG_MICROS;
    }

    /** Returns whether a reader is so far behind that it will read the rows again which others are reading now. */
    boolean hasLaggingReader() {
        return hasLaggingReader;
    }

    public boolean hasReplacedGroups() {
        return !replacedGroups.isEmpty();
    }

    /**
     * Frees the row groups that no request of the last seconds needs. A request keeps deletions and files from {@code minTimestamp}
     * at most, and write buffers from {@code minBufferTimestamp}.
     */
    public void expireRequests(long nowNanos, long minTimestamp, long minBufferTimestamp) {
        minRetainedTimestamp = minTimestamp;

        long groupTimestamp = Long.MAX_VALUE;
        Map<Object, Request> expiredRequests = new HashMap<>();
        for (Map.Entry<Object, Request> entry : requestsByOwner.entrySet()) {
            Request request = entry.getValue();
            if (request.startNanos == null) {
                request.startNanos = nowNanos;
            }
            long ageNanos = nowNanos - request.startNanos;
            if (ageNanos <= RETENTION_NANOS) {
                groupTimestamp = Math.min(groupTimestamp, request.timestamp);
            } else if (ageNanos > request.durationNanos) {
                expiredRequests.put(entry.getKey(), request);
            }
        }
        expiredRequests.forEach(requestsByOwner::remove);
        freeGroups(getRetainedTimestamp(), Math.max(groupTimestamp, minBufferTimestamp));
    }

    public void cancelRequests() {
        requestsByOwner.clear();
        freeGroups(Long.MAX_VALUE, Long.MAX_VALUE);
    }

    private void freeGroups(long fileTimestamp, long bufferTimestamp) {
        for (ReplacedGroup replaced : List.copyOf(replacedGroups)) {
            if (replaced.horizon <= (replaced.group.getData() instanceof FileData ? fileTimestamp : bufferTimestamp)) {
                replacedGroups.remove(replaced);
                replaced.reference.close();
            }
        }
    }
}
