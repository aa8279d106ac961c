package io.livemirror.log.loop;

/**
 * Spaces the cycles of a thread by its load. Each cycle pays for wake-ups, packets and a disk write whatever its size, so a
 * busy thread gains from fewer and larger cycles, while one with time to spare starts each at once. See
 * journal/decisions/no-timers.md. Not thread-safe.
 */
final class CyclePacer {
    private static final long SAMPLE_NANOS = 20_000_000;
    private static final double MAX_UNPACED_LOAD = 0.2;
    private static final double FULLY_PACED_LOAD = 0.6;
    private static final long MAX_PERIOD_NANOS = 1_000_000;

    private long sampleStartNanos;
    private long busyNanos;
    private long periodNanos;

    CyclePacer(long nowNanos) {
        sampleStartNanos = nowNanos;
    }

    /** Records a cycle, and returns the earliest start of the next one. */
    long recordCycle(long startNanos, long endNanos) {
        busyNanos += endNanos - startNanos;
        if (endNanos - sampleStartNanos >= SAMPLE_NANOS) {
            double load = (double) busyNanos / (endNanos - sampleStartNanos);
            double fraction = Math.clamp((load - MAX_UNPACED_LOAD) / (FULLY_PACED_LOAD - MAX_UNPACED_LOAD), 0, 1);
            periodNanos = (periodNanos + (long) (fraction * MAX_PERIOD_NANOS)) / 2;
            sampleStartNanos = endNanos;
            busyNanos = 0;
        }
        return startNanos + periodNanos;
    }
}
