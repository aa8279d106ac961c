package io.livemirror.server.ingest;

/**
 * Asks senders for fewer, simultaneous batches while this node has few idle cores. Each batch takes about eight packets, a sync
 * and a replay task, and a packet costs 100 µs of CPU time on some networks. See journal/decisions/batch-period.md. One thread
 * adds samples, and any thread reads the period.
 */
final class BatchPeriod {
    static final long SAMPLE_INTERVAL_MILLIS = 250;

    /** Halves the batches of a sender with a tick of 4 ms, and adds 2 ms to its mean lag. */
    static final int BUSY_PERIOD_MILLIS = 8;

    private static final double BUSY_IDLE_SHARE = 0.2;

    /** The period itself frees CPU time, so it ends at a higher share than it starts at. */
    private static final double RECOVERED_IDLE_SHARE = 0.35;

    /** A scan that takes all cores for under a second changes nothing. */
    private static final double SAMPLE_WEIGHT = 1.0 / 8;

    private double meanIdleShare = 1;
    private volatile int periodMillis;

    /** {@code idleShare} is the fraction of this node's cores that was idle since the last sample. */
    void addSample(double idleShare) {
        meanIdleShare += SAMPLE_WEIGHT * (Math.clamp(idleShare, 0, 1) - meanIdleShare);
        boolean isBusy = meanIdleShare < (periodMillis == 0 ? BUSY_IDLE_SHARE : RECOVERED_IDLE_SHARE);
        periodMillis = isBusy ? BUSY_PERIOD_MILLIS : 0;
    }

    /** Returns 0 while cores are idle. */
    int getMillis() {
        return periodMillis;
    }
}
