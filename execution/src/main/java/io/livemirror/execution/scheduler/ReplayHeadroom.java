package io.livemirror.execution.scheduler;

/**
 * Decides how much of their headroom the query pools leave idle: none while changes pass through the node without delay, and
 * all of it after two intervals in which they did not. For one thread. See journal/decisions/scan-headroom.md.
 */
final class ReplayHeadroom {
    /** The lag limit applies to the 99th percentile. */
    private static final double MAX_SLOW_FRACTION = 0.01;

    private static final double INCREMENT = 0.5;
    private static final double DECREMENT = 0.05;

    private long previousTaskCount;
    private long previousSlowTaskCount;
    private double fraction = 1;

    /** Returns a fraction from 0 to 1. The arguments are the totals of replay's tasks, and of those that started late. */
    double updateFraction(long taskCount, long slowTaskCount) {
        boolean isDelayed =
                slowTaskCount - previousSlowTaskCount > MAX_SLOW_FRACTION * (double) (taskCount - previousTaskCount);
        previousTaskCount = taskCount;
        previousSlowTaskCount = slowTaskCount;
        fraction = Math.clamp(fraction + (isDelayed ? INCREMENT : -DECREMENT), 0, 1);
        return fraction;
    }
}
