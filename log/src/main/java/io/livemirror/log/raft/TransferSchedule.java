package io.livemirror.log.raft;

import java.util.concurrent.TimeUnit;

/**
 * Paces the leadership transfers from and to one node. Each transfer delays its source by a few round trips, and gives
 * the successor work for which it may not have compiled code yet. journal/rejoin.md has the measurements.
 */
final class TransferSchedule {
    private static final long OPTIONAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MIN_DEMOTION_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MAX_DEMOTION_NANOS = TimeUnit.MINUTES.toNanos(16);

    /** Lets the compiler of a restarted JVM catch up. */
    private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(5);

    private long warmUpEndNanos;
    private long nextOptionalNanos;
    private long demotionEndNanos;
    private long demotionNanos;

    TransferSchedule(long nowNanos) {
        warmUpEndNanos = nowNanos;
        nextOptionalNanos = nowNanos;
        demotionEndNanos = nowNanos;
    }

    /** Returns whether a transfer that is not urgent may start now, and if so counts it. */
    boolean tryStartOptionalTransfer(long nowNanos) {
        if (nowNanos - nextOptionalNanos < 0) {
            return false;
        }
        nextOptionalNanos = nowNanos + OPTIONAL_INTERVAL_NANOS;
        return true;
    }

    /**
     * Records that this node gave up a leadership because it was slow. It may be fast again only because it leads less,
     * so the time for which it gets none back doubles whenever it is demoted again soon.
     */
    void recordDemotion(long nowNanos) {
        if (!isDemoted(nowNanos)) {
            boolean isRepeated = nowNanos - demotionEndNanos < MAX_DEMOTION_NANOS;
            demotionNanos = Math.clamp(isRepeated ? 2 * demotionNanos : 0, MIN_DEMOTION_NANOS, MAX_DEMOTION_NANOS);
        }
        demotionEndNanos = nowNanos + demotionNanos;
    }

    /** Records that this node is restoring a snapshot or applying a backlog. */
    void recordRecovery(long nowNanos) {
        warmUpEndNanos = nowNanos + WARM_UP_NANOS;
    }

    boolean isWarmingUp(long nowNanos) {
        return nowNanos - warmUpEndNanos < 0;
    }

    boolean isDemoted(long nowNanos) {
        return nowNanos - demotionEndNanos < 0;
    }
}
