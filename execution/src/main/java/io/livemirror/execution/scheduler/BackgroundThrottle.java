package io.livemirror.execution.scheduler;

import java.util.concurrent.atomic.LongAdder;

/**
 * Limits the background pool to the cores that other work leaves idle. A low OS priority alone does not protect replay:
 * when no core is idle, Linux wakes a replay thread on a core that may be running another one
 * (journal/query-scheduler.md). The signal is the time that background threads wait in the OS run queue, which also
 * reflects other processes, and excludes waits for I/O.
 */
final class BackgroundThrottle {
    /** The run queue wait, relative to CPU time, above which the machine counts as saturated. */
    private static final double MAX_WAIT_RATIO = 0.25;
    /** This fraction of the slots is never removed, so that scans progress on a saturated machine. */
    private static final int MIN_SLOT_DIVISOR = 4;

    private final SlotPool pool;
    private final int maxSlotCount;
    private final LongAdder cpuNanos = new LongAdder();
    private final LongAdder waitNanos = new LongAdder();

    BackgroundThrottle(SlotPool pool) {
        this.pool = pool;
        maxSlotCount = pool.getSlotCount();
    }

    /** Adds a background thread's CPU time and run queue wait since its previous report. Thread-safe. */
    void recordUsage(long addedCpuNanos, long addedWaitNanos) {
        cpuNanos.add(addedCpuNanos);
        waitNanos.add(addedWaitNanos);
    }

    /** Removes a quarter of the slots if the machine was saturated since the last call, and otherwise adds one. */
    void adjustSlotCount() {
        int slotCount = pool.getSlotCount();
        boolean isSaturated = waitNanos.sumThenReset() > MAX_WAIT_RATIO * cpuNanos.sumThenReset();
        pool.setSlotCount(Math.clamp(
                isSaturated ? slotCount - Math.ceilDiv(slotCount, 4) : slotCount + 1,
                Math.ceilDiv(maxSlotCount, MIN_SLOT_DIVISOR),
                maxSlotCount));
    }
}
