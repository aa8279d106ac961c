package io.livemirror.storage.snapshot;

import io.livemirror.storage.history.DeletionLog;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The recent deletions of one table and, while cached aggregates ask for them, the replaced row groups that still have
 * the deleted rows. The replay thread changes it, and any thread reads it.
 */
public final class RecentChanges {
    private static final AtomicLong NEXT_ID = new AtomicLong(1);
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(6);
    private static final int MAX_REPLACED_GROUP_COUNT = 256;

    private final long id = NEXT_ID.getAndIncrement();
    private final DeletionLog deletions = new DeletionLog();
    private final AtomicLong requestedTimestamp = new AtomicLong(Long.MAX_VALUE);
    private final List<Request> requests = new ArrayList<>(0);
    private final List<ReplacedGroup> replacedGroups = new CopyOnWriteArrayList<>();

    private record Request(long timestamp, long nanos) {}

    /** The successor of {@code group} has every row that was not deleted at {@code horizon}. */
    private record ReplacedGroup(RowGroup group, RowReader reference, long horizon) {}

    long getId() {
        return id;
    }

    public DeletionLog getDeletions() {
        return deletions;
    }

    void requestRetention(long timestamp) {
        if (timestamp < requestedTimestamp.get()) {
            requestedTimestamp.accumulateAndGet(timestamp, Math::min);
        }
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
        long timestamp = requestedTimestamp.get();
        for (Request request : requests) {
            timestamp = Math.min(timestamp, request.timestamp);
        }
        return timestamp;
    }

    public boolean hasReplacedGroups() {
        return !replacedGroups.isEmpty();
    }

    /** Frees the row groups that no request of the last seconds needs. A request counts from {@code minTimestamp} at most. */
    public void expireRequests(long nowNanos, long minTimestamp) {
        requests.removeIf(request -> nowNanos - request.nanos > RETENTION_NANOS);
        long timestamp = requestedTimestamp.getAndSet(Long.MAX_VALUE);
        if (timestamp != Long.MAX_VALUE) {
            requests.add(new Request(Math.max(timestamp, minTimestamp), nowNanos));
        }
        freeGroups(getRetainedTimestamp());
    }

    public void cancelRequests() {
        requests.clear();
        requestedTimestamp.set(Long.MAX_VALUE);
        freeGroups(Long.MAX_VALUE);
    }

    private void freeGroups(long retainedTimestamp) {
        while (hasReplacedGroups() && replacedGroups.getFirst().horizon <= retainedTimestamp) {
            replacedGroups.removeFirst().reference.close();
        }
    }
}
