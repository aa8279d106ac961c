package io.livemirror.execution.scheduler;

/**
 * Decides how much of their headroom the query pools leave idle: none while changes pass through the node without delay, and
 * all of it after two intervals in which they did not. Delays that also occur without scans, as under CPU steal, do not count, because idle cores would
 * not prevent them. For one thread. See journal/decisions/scan-headroom.md.
 */
final class ReplayHeadroom {
    /** The lag limit applies to the 99th percentile. */
    private static final double MAX_SLOW_FRACTION = 0.01;

    private static final double INCREMENT = 0.5;
    private static final double DECREMENT = 0.05;

    /** The weight of one interval in {@link #baselineSlowFraction}. Continuous scans make it decay, so that an old backlog excuses nothing. */
    private static final double BASELINE_WEIGHT = 0.05;

    private long previousTaskCount;
    private long previousSlowTaskCount;
    private double baselineSlowFraction;
    private double fraction = 1;

    /** Returns a fraction from 0 to 1. The counts are the totals of replay's tasks, and of those that started late. */
    double updateFraction(long taskCount, long slowTaskCount, boolean hasScanned) {
        double slowFraction =
                (double) (slowTaskCount - previousSlowTaskCount) / Math.max(1, taskCount - previousTaskCount);
        previousTaskCount = taskCount;
        previousSlowTaskCount = slowTaskCount;
        boolean isDelayed = slowFraction > MAX_SLOW_FRACTION + 2 * baselineSlowFraction;
        baselineSlowFraction += BASELINE_WEIGHT * ((hasScanned ? 0 : slowFraction) - baselineSlowFraction);
        fraction = Math.clamp(fraction + (isDelayed ? INCREMENT : -DECREMENT), 0, 1);
        return fraction;
    }
}
