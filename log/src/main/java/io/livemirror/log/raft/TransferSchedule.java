package io.livemirror.log.raft;

import java.util.concurrent.TimeUnit;

/**
 * Paces the leadership transfers from one node. Each transfer delays its source by a few round trips, and gives
 * the successor work for which it may not have compiled code yet. journal/decisions/rejoin.md has the measurements.
 */
final class TransferSchedule {
    private static final long OPTIONAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private long nextOptionalNanos;

    TransferSchedule(long nowNanos) {

        nextOptionalNanos = nowNanos;
    }

    /** Returns whether a transfer that is not urgent may start now, and if so counts it. */
    boolean tryStartOptionalTransfer(long nowNanos) {
        if (nowNanos - nextOptionalNanos < 0) {
            return false;
        }
        nextOptionalNanos = nowNanos + OPTIONAL_INTERVAL_NANOS;
        return true;
    }
}
