package io.livemirror.log.raft;

import io.livemirror.core.memory.HeapShare;
import java.util.concurrent.TimeUnit;

/**
 * The limits of a node's replicated log.
 *
 * @param segmentBytes the size of a write-ahead log file
 * @param budgetBytes the size of the live write-ahead log above which leaders refuse new data; see {@link LogSpace}
 * @param maxEntryCount the number of live entries, whose headers are on the heap, above which they do the same
 * @param totalWindowBytes is divided among the groups; see {@link RaftGroup#getWindowBytes}
 * @param electionTimeoutNanos how long an election may take, and a follower or a disk may be unresponsive
 * @param diskNeverRollsBack the operator's statement that the disk is current or empty; see {@link GroupLog#isIntact}
 */
public record LogOptions(
        int segmentBytes,
        long budgetBytes,
        long maxEntryCount,
        long totalWindowBytes,
        long electionTimeoutNanos,
        boolean diskNeverRollsBack) {
    /** It outlasts an hour without the object store at 70 MB/s, which is above the largest shard's rate. */
    public static final long DEFAULT_BUDGET_BYTES = 256L << 30;
    /** Below this, the segments that are partly live would be a large part of the budget. */
    public static final long MIN_BUDGET_BYTES = 512 << 20;

    static final int HEAP_BYTES_PER_ENTRY = 160;

    private static final long MAX_RETENTION_BYTES = 8L << 30;
    /** A group holds a window for replay and one for replication, and a read adds a part of one to each. */
    private static final double BODY_BYTES_PER_WINDOW_BYTE = 2.4;

    public LogOptions(
            int segmentBytes, long budgetBytes, long maxEntryCount, long totalWindowBytes, long electionTimeoutNanos) {
        this(segmentBytes, budgetBytes, maxEntryCount, totalWindowBytes, electionTimeoutNanos, false);
    }

    public static LogOptions createDefault() {
        return new LogOptions(
                32 << 20,
                DEFAULT_BUDGET_BYTES,
                HeapShare.LOG_HEADERS.getBytes() / HEAP_BYTES_PER_ENTRY,
                (long) (HeapShare.LOG_BODIES.getBytes() / BODY_BYTES_PER_WINDOW_BYTE),
                TimeUnit.MILLISECONDS.toNanos(600));
    }

    public LogOptions withBudgetBytes(long newBudgetBytes) {
        return new LogOptions(
                segmentBytes,
                newBudgetBytes,
                maxEntryCount,
                totalWindowBytes,
                electionTimeoutNanos,
                diskNeverRollsBack);
    }

    public LogOptions withDiskNeverRollsBack(boolean neverRollsBack) {
        return new LogOptions(
                segmentBytes, budgetBytes, maxEntryCount, totalWindowBytes, electionTimeoutNanos, neverRollsBack);
    }

    /** Returns the size to which the log's housekeeping relates. A larger budget serves only outages of the object store. */
    long getRetentionBytes() {
        return Math.min(budgetBytes, MAX_RETENTION_BYTES);
    }

    /** Returns the shortest silence of a leader that starts an election: three and a half heartbeat intervals. */
    public long getLeaderTimeoutNanos() {
        return getHeartbeatNanos() * 7 / 2;
    }

    /** Returns the interval of heartbeats, which is also the period of all other timers. */
    public long getHeartbeatNanos() {
        return electionTimeoutNanos / 6;
    }
}
