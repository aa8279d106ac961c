package io.livemirror.log.raft;

import java.util.concurrent.TimeUnit;

/**
 * When one member has heard from the writer of a delegated log, or from one that asks to write. Only the leader can delegate
 * the log, so it should be a member that the writer reaches.
 */
final class WriterContact {
    /** The writer sends each member a message at least every 100 ms. */
    private static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Longer than {@link #MAX_GAP_NANOS}, so that no member has steady contact with a writer that has stopped. */
    private static final long LOST_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private long startNanos;
    private long lastNanos;

    WriterContact(long nowNanos) {
        lastNanos = nowNanos - LOST_NANOS;
        startNanos = lastNanos;
    }

    void recordMessage(long nowNanos) {
        startNanos = nowNanos - lastNanos > MAX_GAP_NANOS ? nowNanos : startNanos;
        lastNanos = nowNanos;
    }

    boolean isSteady(long nowNanos) {
        return nowNanos - lastNanos <= MAX_GAP_NANOS && lastNanos - startNanos >= STEADY_NANOS;
    }

    boolean isLost(long nowNanos) {
        return nowNanos - lastNanos >= LOST_NANOS;
    }
}
