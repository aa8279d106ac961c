package io.livemirror.execution.scheduler;

import java.util.concurrent.atomic.LongAdder;

/**
 * Limits a pool to the cores that other work leaves idle. A low OS priority alone does not protect replay: when no core is
 * idle, Linux wakes a replay thread on a core that may be running another one (journal/query-scheduler.md). The machine counts as
 * saturated while the pool's threads wait in the OS run queue and few cores are idle. The wait alone is not enough, because
 * replay preempts them even while a third of the cores is idle.
 */
final class SlotThrottle {
    /** The run queue wait, relative to CPU time, above which the machine counts as saturated. */
    private static final double MAX_WAIT_RATIO = 0.25;

    private static final double MIN_IDLE_FRACTION = 0.18;

    /** These slots are never removed, so that queries progress on a saturated machine. */
    private final int minSlotCount;

    private final int maxSlotCount;
    private final LongAdder cpuNanos = new LongAdder();
    private final LongAdder waitNanos = new LongAdder();

    SlotThrottle(int minSlotCount, int maxSlotCount) {
        this.minSlotCount = minSlotCount;
        this.maxSlotCount = maxSlotCount;
    }

    /** Adds a thread's CPU time and run queue wait since its previous report. Thread-safe. */
    void recordUsage(long addedCpuNanos, long addedWaitNanos) {
        cpuNanos.add(addedCpuNanos);
        waitNanos.add(addedWaitNanos);
    }

    /**
     * Returns the next slot count, {@code elapsedNanos} after the last call. On a saturated machine, a pool that occupied more
     * than half its minimum is cut to a quarter less than it occupied. Otherwise it gains a slot.
     */
    int computeSlotCount(int slotCount, long elapsedNanos, double idleFraction) {
        long usedNanos = cpuNanos.sumThenReset();
        long waitedNanos = waitNanos.sumThenReset();

        double occupiedCount = Math.min(slotCount, (double) (usedNanos + waitedNanos) / elapsedNanos);
        boolean isExcessive = idleFraction < MIN_IDLE_FRACTION
                && waitedNanos > MAX_WAIT_RATIO * usedNanos
                && 2 * occupiedCount > minSlotCount;
        return Math.clamp(
                isExcessive ? Math.min(slotCount - 1, Math.round(0.75 * occupiedCount)) : slotCount + 1,
                minSlotCount,
                maxSlotCount);
    }
}
