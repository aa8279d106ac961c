package io.livemirror.cluster.source.replay;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether one source's replay is close to the limit of its serial part. Prefetch then takes the searches of index runs, which are
 * about 40% of it, to other threads. See journal/decisions/write-path-tails.md. For the log thread.
 */
final class ReplayLoad {
    private static final long INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(500);
    private static final double START_CORE_COUNT = 0.55;

    /** Lower than what prefetch leaves of {@link #START_CORE_COUNT}. */
    private static final double STOP_CORE_COUNT = 0.3;

    private long intervalStartMicros;
    private long intervalStartCpuNanos;
    private boolean isHigh;

    /** {@code cpuNanos} is the total CPU time of the source's replay, with its forks. */
    boolean checkHigh(long nowMicros, long cpuNanos) {
        long intervalMicros = nowMicros - intervalStartMicros;
        if (intervalMicros >= INTERVAL_MICROS) {
            double coreCount =
                    (double) (cpuNanos - intervalStartCpuNanos) / TimeUnit.MICROSECONDS.toNanos(intervalMicros);
            isHigh = coreCount >= (isHigh ? STOP_CORE_COUNT : START_CORE_COUNT);
            intervalStartMicros = nowMicros;
            intervalStartCpuNanos = cpuNanos;
        }
        return isHigh;
    }
}
