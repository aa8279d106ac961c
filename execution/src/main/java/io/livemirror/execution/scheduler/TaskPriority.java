package io.livemirror.execution.scheduler;

import io.livemirror.core.thread.ResourceShare;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.memory.QueryOwner;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Which pool a task runs in, and its position there. In the background, a role's queries run by their order of magnitude of CPU time, and then
 * oldest first. All nodes therefore work on the same query, where alternating would make every query finish late. Thread-safe.
 */
final class TaskPriority {
    private static final long MAX_FOREGROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MAX_SMALL_FOREGROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_FRESH_FOREGROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long FOREGROUND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long FOREGROUND_DELAY_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long[] LEVEL_END_MILLIS = {50, 1_000, 10_000, 100_000, 1_000_000};

    /** Above every start time in microseconds. */
    private static final int LEVEL_SHIFT = 56;

    /** In the background, queries with a freshness limit get this many times the CPU time of all others, for their first second. */
    private static final int DASHBOARD_WEIGHT = 8;

    private static final long MAX_DASHBOARD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final boolean hasFreshnessLimit;
    private final ResourceShare share;
    private final long startMicros;
    private final LongSupplier cpuNanos;

    volatile boolean hasSmallInput;
    volatile boolean sharesReads;

    /** The CPU time that the query has used, or will use, on a node. It stands for the task's own while it is higher. */
    volatile long expectedCostNanos;

    TaskPriority(boolean hasFreshnessLimit, QueryOwner owner, LongSupplier cpuNanos) {
        this.hasFreshnessLimit = hasFreshnessLimit;
        share = owner.share();
        startMicros = owner.startMicros() != 0 ? owner.startMicros() : Clock.SYSTEM.getWallMicros();
        this.cpuNanos = cpuNanos;
    }

    long getStartMicros() {
        return startMicros;
    }

    /** Returns whether the task needs so little CPU time that it may compete with replay. */
    boolean isShort() {
        long defaultNanos = hasSmallInput ? MAX_SMALL_FOREGROUND_NANOS : MAX_FOREGROUND_NANOS;
        return getCostNanos() < (hasFreshnessLimit ? MAX_FRESH_FOREGROUND_NANOS : defaultNanos);
    }

    /** A cache's refresh has a dashboard's weight too, because it costs more for each row the further it falls behind. */
    ResourceShare getCpuShare() {
        return hasFreshnessLimit && getCostNanos() < MAX_DASHBOARD_NANOS
                ? share.withClassWeight(DASHBOARD_WEIGHT)
                : share;
    }

    /** Returns the task's position among those of its role in the background. A lower rank goes first. */
    long getRank() {
        return ((long) getLevel() << LEVEL_SHIFT) + startMicros;
    }

    /** Scans that share their reads take turns, so each of their requests counts as that of a new query. */
    long getQueueRank() {
        return sharesReads ? ((long) getLevel() << LEVEL_SHIFT) + Clock.SYSTEM.getWallMicros() : getRank();
    }

    /** Returns the order of magnitude of the task's CPU time, from 0. */
    int getLevel() {
        long costMillis = TimeUnit.NANOSECONDS.toMillis(getCostNanos());
        int level = 0;
        while (level < LEVEL_END_MILLIS.length && costMillis >= LEVEL_END_MILLIS[level]) {
            level++;
        }
        return level;
    }

    /**
     * Returns how long a request in the foreground may wait behind newer ones. Each doubling of the CPU time adds more than a round of all waiting
     * dashboards takes, so that the cheapest queries go first under any overload.
     */
    long getForegroundDelayNanos() {
        // Before its code is compiled, a small query takes several steps. It must not then wait for dashboards.
        long stepCount = hasSmallInput && !hasFreshnessLimit ? 0 : cpuNanos.getAsLong() / MAX_FOREGROUND_NANOS;
        if (stepCount == 0) {
            return hasFreshnessLimit ? 0 : FOREGROUND_DELAY_NANOS;
        }
        return FOREGROUND_DELAY_STEP_NANOS * (Long.SIZE - Long.numberOfLeadingZeros(stepCount));
    }

    private long getCostNanos() {
        return Math.max(cpuNanos.getAsLong(), expectedCostNanos);
    }
}
