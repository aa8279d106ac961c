package io.livemirror.log.raft;

import java.util.concurrent.TimeUnit;

/**
 * The limits of a node's replicated log.
 *
 * @param segmentBytes the size of a write-ahead log file
 * @param budgetBytes the size of the live write-ahead log above which leaders refuse new data
 * @param windowBytes the most that one group sends to a follower, or holds uncommitted, without an acknowledgement
 * @param cacheBytes the most that one group keeps in memory of bodies that are durable
 * @param electionTimeoutNanos the shortest silence of a leader that starts an election
 */
public record LogOptions(
        int segmentBytes, long budgetBytes, int windowBytes, int cacheBytes, long electionTimeoutNanos) {
    public static final LogOptions DEFAULT =
            new LogOptions(32 << 20, 8L << 30, 2 << 20, 4 << 20, TimeUnit.MILLISECONDS.toNanos(600));

    public LogOptions withBudgetBytes(long newBudgetBytes) {
        return new LogOptions(segmentBytes, newBudgetBytes, windowBytes, cacheBytes, electionTimeoutNanos);
    }

    /** Returns the interval of heartbeats, which is also the period of all other timers. */
    public long getHeartbeatNanos() {
        return electionTimeoutNanos / 6;
    }
}
