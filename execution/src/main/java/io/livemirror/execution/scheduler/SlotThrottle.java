package io.livemirror.execution.scheduler;

import java.util.concurrent.atomic.LongAdder;

/**
 * Limits a pool to the cores that other work leaves idle, minus a headroom. A low OS priority alone does not protect replay:
 * when no core is idle, Linux wakes a replay thread on a core that may be running another one (journal/decisions/query-scheduler.md).
 *
 * <p>The pool's minimum is CPU time and not a slot count, because on a saturated machine a slot gets a fraction of a core.
 */
final class SlotThrottle {
    /** With one slot, every query would wait for a thread that the OS has descheduled. */
    private static final int MIN_SLOT_COUNT = 2;

    private final int maxSlotCount;
    private final double guaranteedCores;
    private final double headroomCores;

    private final LongAdder cpuNanos = new LongAdder();

    /** Creates a throttle that grants {@code guaranteedCores} at any load, and more while up to {@code headroomCores} stay idle. */
    SlotThrottle(int maxSlotCount, double guaranteedCores, double headroomCores) {
        this.maxSlotCount = maxSlotCount;
        this.guaranteedCores = guaranteedCores;
        this.headroomCores = headroomCores;
    }

    /** Adds a thread's CPU time since its previous report. Thread-safe. */
    void recordUsage(long addedCpuNanos) {
        cpuNanos.add(addedCpuNanos);
    }

    /**
     * Returns the next slot count, {@code elapsedNanos} after the last call. It falls at once but rises by one, because nodes
     * that share a machine all see the same {@code idleCores}.
     */
    int computeSlotCount(
            int slotCount, boolean hasWaitingRequest, long elapsedNanos, double idleCores, double headroomFraction) {
        double usedCores = (double) cpuNanos.sumThenReset() / elapsedNanos;
        double allowedCores = Math.max(guaranteedCores, usedCores + idleCores - headroomFraction * headroomCores);
        double targetCount = allowedCores;
        if (usedCores < guaranteedCores) {
            targetCount = maxSlotCount;
        } else if (hasWaitingRequest) {
            targetCount = slotCount * allowedCores / usedCores;
        }
        return Math.clamp(
                Math.min(slotCount + 1, Math.round(targetCount)), Math.min(MIN_SLOT_COUNT, maxSlotCount), maxSlotCount);
    }
}
