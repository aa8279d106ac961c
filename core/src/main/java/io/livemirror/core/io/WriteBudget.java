package io.livemirror.core.io;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the background writes and deletions of a process, so that the log's syncs do not queue behind a burst. Thread-safe.
 *
 * <p>The rate falls when a sync of the log is slow, and rises with each byte that is written. Processes that share a device
 * all see its delay, so they need no coordination. The rate is never less than twice the recent throughput: it grows
 * exponentially while writers keep waiting, so the budget delays a burst but causes no lasting backlog.
 * journal/decisions/write-budget.md has the measurements.
 */
public final class WriteBudget {
    static final double MIN_BYTES_PER_SECOND = 64 << 20;
    static final double INITIAL_BYTES_PER_SECOND = 512 << 20;

    /** Only the recent throughput raises the rate further. */
    private static final double MAX_BYTES_PER_SECOND = 1 << 30;

    private static final double DECREASE_FACTOR = 0.7;
    private static final long DECREASE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final double MIN_RATE_PER_THROUGHPUT = 2;
    private static final double THROUGHPUT_TIME_CONSTANT_SECONDS = 2;

    /** A sync is slow if it takes this much more than twice the baseline. */
    private static final long SYNC_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** The baseline follows this quantile of the syncs' durations, in relative steps of {@link #BASELINE_STEP}. */
    private static final double BASELINE_QUANTILE = 0.1;

    private static final double BASELINE_STEP = 0.05;

    private static final double CHUNK_SECONDS = 0.004;
    private static final int MIN_CHUNK_BYTES = 512 << 10;
    private static final int MAX_CHUNK_BYTES = 2 << 20;

    private double targetRate = INITIAL_BYTES_PER_SECOND;
    private double throughput;
    private double baselineSyncNanos = TimeUnit.MILLISECONDS.toNanos(1);
    private long lastStartNanos;
    private long nextStartNanos;
    private long lastDecreaseNanos;
    private long waitNanos;

    WriteBudget(long nowNanos) {
        lastStartNanos = nowNanos;
        nextStartNanos = nowNanos;
        lastDecreaseNanos = nowNanos;
    }

    /** Reports a synced write of the log that has just ended. */
    public void recordLogSync(long durationNanos) {
        recordLogSync(durationNanos, System.nanoTime());
    }

    public synchronized double getBytesPerSecond() {
        return Math.max(targetRate, MIN_RATE_PER_THROUGHPUT * throughput);
    }

    /** Returns the sum of all writers' waits. */
    public synchronized long getWaitNanos() {
        return waitNanos;
    }

    /** Returns how much a writer should send to the device at once. A power of two, so that no page is written twice. */
    long getChunkBytes() {
        return Long.highestOneBit(
                Math.clamp((long) (CHUNK_SECONDS * getBytesPerSecond()), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
    }

    /** Blocks until {@code byteCount} may be written, or the thread is interrupted. */
    void acquireBytes(long byteCount) {
        long startNanos = reserveBytes(byteCount, System.nanoTime());
        while (startNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(startNanos - System.nanoTime());
        }
    }

    /** Returns the time at which a write of {@code byteCount} may start. */
    synchronized long reserveBytes(long byteCount, long nowNanos) {
        long startNanos = nowNanos + Math.max(0, nextStartNanos - nowNanos);
        double elapsedSeconds = (startNanos - lastStartNanos) / 1e9;
        throughput = throughput * Math.exp(-elapsedSeconds / THROUGHPUT_TIME_CONSTANT_SECONDS)
                + byteCount / THROUGHPUT_TIME_CONSTANT_SECONDS;
        lastStartNanos = startNanos;
        nextStartNanos = startNanos + (long) (1e9 * byteCount / getBytesPerSecond());
        waitNanos += startNanos - nowNanos;
        targetRate = Math.min(MAX_BYTES_PER_SECOND, targetRate + byteCount);
        return startNanos;
    }

    synchronized void recordLogSync(long durationNanos, long nowNanos) {
        boolean isSlow = durationNanos > 2 * baselineSyncNanos + SYNC_TOLERANCE_NANOS;
        boolean overlapsWrite = nowNanos - durationNanos - nextStartNanos < DECREASE_INTERVAL_NANOS;
        if (isSlow && overlapsWrite && nowNanos - lastDecreaseNanos >= DECREASE_INTERVAL_NANOS) {
            targetRate = Math.max(MIN_BYTES_PER_SECOND, DECREASE_FACTOR * targetRate);
            lastDecreaseNanos = nowNanos;
        }
        baselineSyncNanos *=
                1 + BASELINE_STEP * (durationNanos > baselineSyncNanos ? BASELINE_QUANTILE : BASELINE_QUANTILE - 1);
    }
}
