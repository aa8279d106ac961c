package io.livemirror.execution.scheduler;

import java.util.concurrent.atomic.LongAdder;

/**
 * Gives a pool as many slots as it needs to use the cores that other work leaves idle, minus a headroom. A low OS priority alone does not protect
 * replay: when no core is idle, Linux wakes a replay thread on a core that may be running another one (journal/decisions/query-scheduler.md).
 *
 * <p>It controls CPU time and not threads. A slot yields only a fraction of a core while its thread is preempted, stolen by the host or waking up,
 * so a pool with waiting requests can get more slots than it may use cores (journal/decisions/idle-cores.md).
 */
final class SlotThrottle {
    /** With one slot, every query would wait for a thread that the OS has descheduled. */
    private static final int MIN_SLOT_COUNT = 2;

    private static final int MAX_SLOTS_PER_CORE = 3;

    /** The kernel counts idle time in steps of 10 ms, so less than this can be noise. */
    private static final double MIN_UNUSED_CORES = 0.25;

    private final int maxCoreCount;
    private final double guaranteedCores;
    private final double headroomCores;
    private final LongAdder cpuNanos = new LongAdder();
    private double usedCores;

    /** Creates a throttle that grants {@code guaranteedCores} at any load, and up to {@code maxCoreCount} while {@code headroomCores} stay idle. */
    SlotThrottle(int maxCoreCount, double guaranteedCores, double headroomCores) {
        this.maxCoreCount = maxCoreCount;
        this.guaranteedCores = guaranteedCores;
        this.headroomCores = headroomCores;
    }

    /** Adds a thread's CPU time since its previous report. Thread-safe. */
    void recordUsage(long addedCpuNanos) {
        cpuNanos.add(addedCpuNanos);
    }

    /** Returns the pool's CPU time per second, before the last call of {@link #computeSlotCount}. */
    double getUsedCores() {
        return usedCores;
    }

    /**
     * Returns the next slot count, {@code elapsedNanos} after the last call. It falls at once but rises by one, because nodes
     * that share a machine all see the same {@code idleCores}.
     */
    int computeSlotCount(
            int slotCount, boolean hasWaitingRequest, long elapsedNanos, double idleCores, double headroomFraction) {
        usedCores = (double) cpuNanos.sumThenReset() / elapsedNanos;
        double spareCores = idleCores - headroomFraction * headroomCores;
        double allowedCores = Math.min(maxCoreCount, Math.max(guaranteedCores, usedCores + spareCores));
        long targetCount;
        if (hasWaitingRequest && Math.min(spareCores, maxCoreCount - usedCores) >= MIN_UNUSED_CORES) {
            targetCount = slotCount + 1L;
        } else if (usedCores <= allowedCores && slotCount > maxCoreCount) {
            targetCount = slotCount - 1L;
        } else if (usedCores < guaranteedCores) {
            targetCount = maxCoreCount;
        } else {
            targetCount = Math.min(
                    Math.max(slotCount, maxCoreCount),
                    Math.round(hasWaitingRequest ? slotCount * allowedCores / usedCores : allowedCores));
        }
        return Math.clamp(
                Math.min(slotCount + 1, targetCount),
                Math.min(MIN_SLOT_COUNT, maxCoreCount),
                MAX_SLOTS_PER_CORE * maxCoreCount);
    }
}
