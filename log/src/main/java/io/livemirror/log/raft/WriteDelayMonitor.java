package io.livemirror.log.raft;

import java.util.Arrays;

/**
 * Estimates how slow this node persistently is, from the time between the start of a log write and the log thread's
 * handling of its completion. That time includes the disk, two thread wake-ups, pauses and CPU steal.
 */
final class WriteDelayMonitor {
    private static final long PERIOD_NANOS = 1_000_000_000;
    private static final int PERIOD_COUNT = 5;
    private static final long STALL_NANOS = 20_000_000;

    private final long[] periodDelayNanos = new long[PERIOD_COUNT];
    private int periodIndex;
    private long periodStartNanos;
    private double durationSum;
    private double squareSum;
    private long delayNanos;
    private long stallNanos;

    WriteDelayMonitor(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    void recordWrite(long durationNanos) {
        durationSum += (double) durationNanos;
        squareSum += (double) durationNanos * (double) durationNanos;
        stallNanos += durationNanos >= STALL_NANOS ? durationNanos : 0;
    }

    /** Returns the total duration of the writes that took 20 ms or more. */
    long getStallNanos() {
        return stallNanos;
    }

    /** Ends the current period if it is due. One without writes counts as 0, so an idle node's estimate expires. */
    void advanceTime(long nowNanos) {
        if (nowNanos - periodStartNanos < PERIOD_NANOS) {
            return;
        }
        // Each write is weighted by its duration, as is the probability that an entry arrives during it.
        periodDelayNanos[periodIndex] = (long) (squareSum / Math.max(1, durationSum));
        periodIndex = (periodIndex + 1) % PERIOD_COUNT;
        periodStartNanos = nowNanos;
        durationSum = 0;
        squareSum = 0;
        long[] sorted = periodDelayNanos.clone();
        Arrays.sort(sorted);
        delayNanos = sorted[PERIOD_COUNT / 2];
    }

    /** Returns the median of the last periods, which one stall of any length does not change. */
    long getDelayNanos() {
        return delayNanos;
    }
}
