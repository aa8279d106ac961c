package io.livemirror.log.raft;

import java.util.concurrent.TimeUnit;

/**
 * The limits of a node's replicated log.
 *
 * @param segmentBytes the size of a write-ahead log file
 * @param budgetBytes the size of the live write-ahead log above which leaders refuse new data
 * @param maxEntryCount the number of live entries, whose headers are on the heap, above which they do the same
 * @param totalWindowBytes is divided among the groups; see {@link RaftGroup#getWindowBytes}
 * @param electionTimeoutNanos the shortest silence of a leader that starts an election
 */
public record LogOptions(
        int segmentBytes, long budgetBytes, long maxEntryCount, long totalWindowBytes, long electionTimeoutNanos) {
    public static final long DEFAULT_BUDGET_BYTES = 8L << 30;
    /** Below this, the segments that are partly live would be a large part of the budget. */
    public static final long MIN_BUDGET_BYTES = 512 << 20;

    private static final int HEAP_BYTES_PER_ENTRY = 150;

    /** Uses at most a tenth of the heap for headers, and for bodies about as much, which only overload reaches. */
    public static LogOptions createDefault() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return new LogOptions(
                32 << 20,
                DEFAULT_BUDGET_BYTES,
                heapBytes / 10 / HEAP_BYTES_PER_ENTRY,
                heapBytes / 24,
                TimeUnit.MILLISECONDS.toNanos(600));
    }

    public LogOptions withBudgetBytes(long newBudgetBytes) {
        return new LogOptions(segmentBytes, newBudgetBytes, maxEntryCount, totalWindowBytes, electionTimeoutNanos);
    }

    /** Returns the interval of heartbeats, which is also the period of all other timers. */
    public long getHeartbeatNanos() {
        return electionTimeoutNanos / 6;
    }
}
