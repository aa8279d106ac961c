package io.livemirror.query;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits how many queries a gateway runs at a time, separately for each class of cost, so that no query waits behind much
 * more expensive ones. Within a class, cheaper queries overtake for a bounded time. Thread-safe.
 */
final class AdmissionQueue {
    /** A query lets a later one of half its cost go first for this long. */
    private static final long DELAY_PER_DOUBLING_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final int maxRunningCount;
    private final List<CostClass> classes;

    /** The queries that take less than {@code maxCostNanos} of CPU time on their busiest node. */
    private final class CostClass {
        final long maxCostNanos;
        final int targetRunningCount;
        final int maxStalledTickCount;
        final Set<Permit> running = new LinkedHashSet<>();
        final PriorityQueue<Permit> waiting =
                new PriorityQueue<>((first, second) -> Long.signum(first.deadlineNanos - second.deadlineNanos));
        int stalledTickCount;

        CostClass(long maxCostMillis, int targetRunningCount, int maxStalledTickCount) {
            maxCostNanos = TimeUnit.MILLISECONDS.toNanos(maxCostMillis);
            this.targetRunningCount = Math.min(targetRunningCount, maxRunningCount);
            this.maxStalledTickCount = maxStalledTickCount;
        }

        void grantPermits(int runningCount) {
            while (running.size() < runningCount && !waiting.isEmpty()) {
                Permit next = waiting.remove();
                running.add(next);
                stalledTickCount = 0;
                next.isGranted = true;
                next.grantListener.run();
            }
        }
    }

    /** One query's position in the queue, and then its right to run. */
    final class Permit {
        private final long deadlineNanos;
        private final LongSupplier measuredCostNanos;
        private final Runnable grantListener;
        private CostClass costClass;
        private volatile boolean isGranted;

        private Permit(long expectedCostNanos, LongSupplier measuredCostNanos, Runnable grantListener) {
            deadlineNanos = System.nanoTime()
                    + DELAY_PER_DOUBLING_NANOS
                            * (Long.SIZE - Long.numberOfLeadingZeros(TimeUnit.NANOSECONDS.toMillis(expectedCostNanos)));
            costClass = findClass(expectedCostNanos);
            this.measuredCostNanos = measuredCostNanos;
            this.grantListener = grantListener;
        }

        boolean isGranted() {
            return isGranted;
        }

        /** Leaves the queue or frees the permit. Idempotent. */
        void release() {
            releasePermit(this);
        }
    }

    AdmissionQueue(int maxRunningCount, int threadCount) {
        this.maxRunningCount = maxRunningCount;
        // Expensive queries are parallel, so a few keep all cores busy, and more would only divide the memory.
        classes = List.of(
                new CostClass(5, maxRunningCount, 1),
                new CostClass(20, Math.max(4, threadCount / 2), 1),
                new CostClass(100, Math.max(2, threadCount / 4), QueryService.TICKS_PER_SECOND),
                new CostClass(Long.MAX_VALUE, Math.max(2, threadCount / 8), 2 * QueryService.TICKS_PER_SECOND));
    }

    /** Returns a permit that is granted now or later. {@code grantListener} runs when it is, and must not block. */
    synchronized Permit requestPermit(long expectedCostNanos, LongSupplier measuredCostNanos, Runnable grantListener) {
        Permit permit = new Permit(expectedCostNanos, measuredCostNanos, grantListener);
        permit.costClass.waiting.add(permit);
        permit.costClass.grantPermits(permit.costClass.targetRunningCount);
        return permit;
    }

    /**
     * Moves the queries that have outgrown their class. A class in which no query has started for a while admits one more,
     * so that a few very long queries cannot block it.
     */
    synchronized void onTick() {
        for (CostClass costClass : classes) {
            for (Permit permit : List.copyOf(costClass.running)) {
                long costNanos = permit.measuredCostNanos.getAsLong();
                if (costNanos >= costClass.maxCostNanos) {
                    costClass.running.remove(permit);
                    permit.costClass = findClass(costNanos);
                    permit.costClass.running.add(permit);
                }
            }
            costClass.grantPermits(costClass.targetRunningCount);
            if (!costClass.waiting.isEmpty() && ++costClass.stalledTickCount > costClass.maxStalledTickCount) {
                costClass.grantPermits(Math.min(costClass.running.size() + 1, maxRunningCount));
            }
        }
    }

    synchronized int getWaitingCount() {
        return classes.stream().mapToInt(costClass -> costClass.waiting.size()).sum();
    }

    private CostClass findClass(long costNanos) {
        int index = 0;
        while (costNanos >= classes.get(index).maxCostNanos) {
            index++;
        }
        return classes.get(index);
    }

    private synchronized void releasePermit(Permit permit) {
        (permit.isGranted ? permit.costClass.running : permit.costClass.waiting).remove(permit);
        permit.costClass.grantPermits(permit.costClass.targetRunningCount);
    }
}
