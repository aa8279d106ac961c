package io.livemirror.query;

import io.livemirror.core.thread.FairQueue;
import io.livemirror.core.thread.ResourceShare;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Limits how many queries a gateway runs at a time, separately for each class of cost, so that no query waits behind much
 * more expensive ones. Within a class, roles take turns by their cost. Within a role, cheaper queries overtake for a bounded time.
 * A query that outgrows its class moves to the next. If that one is full, the query starts again in its queue, because underestimated queries
 * would otherwise run without a limit, and starve those that wait there. The last class can stay full for hours, so one query of
 * each role continues beside it instead, for as long as it holds little memory. Thread-safe.
 */
final class AdmissionQueue {
    /** A query lets a later one of half its cost go first for this long. */
    private static final long DELAY_PER_DOUBLING_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** All roles together run this many times the queries of one. The first queries of further roles can double that. */
    private static final int FULL_ROLE_COUNT = 3;

    private static final long MIN_CHARGED_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** While queries wait for the node's memory, a class above this cost admits a query only beside fewer than two others. */
    static final long MAX_CHEAP_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int RUNNING_COUNT_UNDER_PRESSURE = 2;

    /** A query that has used this much CPU time may run for hours. */
    private static final long MIN_LONG_COST_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Queries that hold less on each node compete only for CPU time, which the scheduler divides by role. */
    private static final long MAX_SMALL_QUERY_BYTES = 1 << 20;

    private final BooleanSupplier isUnderMemoryPressure;
    private final int maxRunningCount;
    private final List<CostClass> classes;
    /** The small queries that have outgrown their class while the last one was full. */
    private final Map<ResourceShare, Permit> smallQueries = new HashMap<>();

    private long tickCount;

    /** A role that runs queries in one class. */
    private static final class RunningRole {
        int runningCount;
        long lastGrantTick;
    }

    /** The queries that take less than {@code maxCostNanos} of CPU time on their busiest node. */
    private final class CostClass {
        final long maxCostNanos;
        final int runningCountPerRole;
        final int maxStalledTickCount;
        final Set<Permit> running = new LinkedHashSet<>();
        final Map<ResourceShare, RunningRole> runningRoles = new HashMap<>();
        final FairQueue<Permit> waiting = new FairQueue<>(
                0,
                () -> new PriorityQueue<>((first, second) -> Long.signum(first.deadlineNanos - second.deadlineNanos)));
        long lastExtraGrantTick;
        /** Excludes each role's queries beyond {@link #runningCountPerRole}, which must not keep other roles out. */
        int regularCount;

        CostClass(long maxCostMillis, int runningCountPerRole, int maxStalledTickCount) {
            maxCostNanos = TimeUnit.MILLISECONDS.toNanos(maxCostMillis);
            this.runningCountPerRole = Math.min(runningCountPerRole, maxRunningCount);
            this.maxStalledTickCount = maxStalledTickCount;
        }

        void grantPermits() {
            boolean hasGranted = true;
            while (hasGranted) {
                hasGranted = grantFirst(this::hasRoomFor);
            }
        }

        /**
         * Admits one more query of a role that has started none for a while, so that a few very long queries cannot block it. Among many roles
         * there is always one, so the interval grows with each query beyond the limit of all roles, until it matches the rate at which they end.
         * Long queries count only under memory pressure, because a shorter one must not wait for their end.
         */
        void grantExtraPermit() {
            long stalledTick = tickCount - maxStalledTickCount;
            long excessCount = regularCount - 2L * getTotalCount();
            if (excessCount > 0 && !isUnderMemoryPressure.getAsBoolean()) {
                excessCount -= running.stream()
                        .filter(permit -> permit.measuredCostNanos.getAsLong() >= MIN_LONG_COST_NANOS)
                        .count();
            }
            if (lastExtraGrantTick < stalledTick - Math.max(0, excessCount) * maxStalledTickCount
                    && running.size() < maxRunningCount
                    && grantFirst(permit -> {
                        RunningRole role = runningRoles.get(permit.share);
                        return (role == null ? permit.requestTick : role.lastGrantTick) < stalledTick
                                && !permit.isShortOfMemory.getAsBoolean();
                    })) {
                lastExtraGrantTick = tickCount;
            }
        }

        boolean hasRoomFor(Permit permit) {
            if (maxCostNanos > MAX_CHEAP_COST_NANOS
                    && running.size() >= RUNNING_COUNT_UNDER_PRESSURE
                    && isUnderMemoryPressure.getAsBoolean()) {
                return false;
            }
            RunningRole role = runningRoles.get(permit.share);
            return role == null
                    ? regularCount < 2 * getTotalCount()
                    : regularCount < getTotalCount() && role.runningCount < runningCountPerRole;
        }

        /** A few queries beyond one role's limit cost less than their restarts. */
        boolean isFullFor(Permit permit) {
            return running.size() >= (isUnderMemoryPressure.getAsBoolean() ? 1 : 2) * getTotalCount()
                    && !hasRoomFor(permit);
        }

        int getTotalCount() {
            return Math.min(FULL_ROLE_COUNT * runningCountPerRole, maxRunningCount);
        }

        boolean grantFirst(Predicate<Permit> isEligible) {
            Permit next = waiting.pollFirst(isEligible);
            if (next != null) {
                waiting.chargeCost(next.share, Math.max(next.expectedCostNanos, MIN_CHARGED_NANOS));
                addRunning(next);
                next.isGranted = true;
                next.grantListener.run();
            }
            return next != null;
        }

        void addRunning(Permit permit) {
            permit.costClass = this;
            running.add(permit);
            RunningRole role = runningRoles.computeIfAbsent(permit.share, _ -> new RunningRole());
            regularCount += ++role.runningCount <= runningCountPerRole ? 1 : 0;
            role.lastGrantTick = tickCount;
        }

        void removeRunning(Permit permit) {
            if (running.remove(permit)) {
                RunningRole role = Objects.requireNonNull(runningRoles.get(permit.share));
                regularCount -= role.runningCount <= runningCountPerRole ? 1 : 0;
                if (--role.runningCount == 0) {
                    runningRoles.remove(permit.share);
                }
            }
        }
    }

    /** One query's position in the queue, and then its right to run. */
    final class Permit {
        private final ResourceShare share;
        private final long requestTick = tickCount;
        private final long expectedCostNanos;
        private final long deadlineNanos;
        private final LongSupplier measuredCostNanos;
        private final LongSupplier heldBytes;
        private final BooleanSupplier isShortOfMemory;
        private final BooleanSupplier restarter;
        private final Runnable grantListener;
        private CostClass costClass;
        private volatile boolean isGranted;

        private Permit(
                ResourceShare share,
                long expectedCostNanos,
                LongSupplier measuredCostNanos,
                LongSupplier heldBytes,
                BooleanSupplier isShortOfMemory,
                BooleanSupplier restarter,
                Runnable grantListener) {
            deadlineNanos = System.nanoTime()
                    + DELAY_PER_DOUBLING_NANOS
                            * (Long.SIZE - Long.numberOfLeadingZeros(TimeUnit.NANOSECONDS.toMillis(expectedCostNanos)));
            costClass = findClass(expectedCostNanos);
            this.share = share;
            this.expectedCostNanos = expectedCostNanos;
            this.measuredCostNanos = measuredCostNanos;
            this.heldBytes = heldBytes;
            this.isShortOfMemory = isShortOfMemory;
            this.restarter = restarter;
            this.grantListener = grantListener;
        }

        boolean isGranted() {
            return isGranted;
        }

        long getExpectedCostNanos() {
            return expectedCostNanos;
        }

        /** Leaves the queue or frees the permit. Idempotent. */
        void release() {
            releasePermit(this);
        }
    }

    AdmissionQueue(int maxRunningCount, int threadCount, BooleanSupplier isUnderMemoryPressure) {
        this.isUnderMemoryPressure = isUnderMemoryPressure;
        this.maxRunningCount = maxRunningCount;
        // Expensive queries are parallel, so a few keep all cores busy, and more would only divide the memory.
        classes = List.of(
                new CostClass(5, maxRunningCount, 1),
                new CostClass(20, Math.max(4, threadCount / 2), 1),
                new CostClass(100, Math.max(2, threadCount / 4), QueryService.TICKS_PER_SECOND),
                new CostClass(Long.MAX_VALUE, Math.max(2, threadCount / 8), 2 * QueryService.TICKS_PER_SECOND));
    }

    /**
     * Returns a permit that is granted now or later. {@code grantListener} runs when it is, and must not block. While
     * {@code isShortOfMemory} holds, the role gets no more than its usual number of permits. {@code restarter} makes the query start again, or returns
     * false if it cannot. {@code heldBytes} is its memory on the node where it holds most.
     */
    synchronized Permit requestPermit(
            ResourceShare share,
            long expectedCostNanos,
            LongSupplier measuredCostNanos,
            LongSupplier heldBytes,
            BooleanSupplier isShortOfMemory,
            BooleanSupplier restarter,
            Runnable grantListener) {
        Permit permit = new Permit(
                share, expectedCostNanos, measuredCostNanos, heldBytes, isShortOfMemory, restarter, grantListener);
        permit.costClass.waiting.addElement(share, permit);
        permit.costClass.grantPermits();
        return permit;
    }

    /** Moves the queries that have outgrown their class, and grants the permits that are due. */
    synchronized void onTick() {
        tickCount++;
        for (Permit permit : List.copyOf(smallQueries.values())) {
            if (permit.heldBytes.getAsLong() >= MAX_SMALL_QUERY_BYTES) {
                smallQueries.remove(permit.share);
                // The restart of a long query would lose an unbounded amount of work.
                if (permit.measuredCostNanos.getAsLong() >= MIN_LONG_COST_NANOS) {
                    classes.getLast().addRunning(permit);
                } else {
                    movePermit(permit, classes.getLast());
                }
            }
        }
        for (CostClass costClass : classes) {
            for (Permit permit : List.copyOf(costClass.running)) {
                long costNanos = permit.measuredCostNanos.getAsLong();
                if (costNanos >= costClass.maxCostNanos) {
                    costClass.removeRunning(permit);
                    movePermit(permit, findClass(costNanos));
                }
            }
            costClass.grantPermits();
            costClass.grantExtraPermit();
        }
    }

    private void movePermit(Permit permit, CostClass nextClass) {
        if (!nextClass.isFullFor(permit)) {
            nextClass.addRunning(permit);
        } else if (nextClass == classes.getLast() && mayRunAsSmallQuery(permit)) {
            smallQueries.put(permit.share, permit);
        } else if (!permit.restarter.getAsBoolean()) {
            nextClass.addRunning(permit);
        }
    }

    private boolean mayRunAsSmallQuery(Permit permit) {
        return permit.heldBytes.getAsLong() < MAX_SMALL_QUERY_BYTES
                && smallQueries.size() < maxRunningCount
                && !smallQueries.containsKey(permit.share)
                && !classes.getLast().runningRoles.containsKey(permit.share)
                && !isUnderMemoryPressure.getAsBoolean();
    }

    synchronized int getWaitingCount() {
        return classes.stream()
                .mapToInt(costClass -> costClass.waiting.getSize())
                .sum();
    }

    private CostClass findClass(long costNanos) {
        int index = 0;
        while (costNanos >= classes.get(index).maxCostNanos) {
            index++;
        }
        return classes.get(index);
    }

    private synchronized void releasePermit(Permit permit) {
        if (permit.isGranted) {
            smallQueries.remove(permit.share, permit);
            permit.costClass.removeRunning(permit);
        } else {
            permit.costClass.waiting.removeElement(permit.share, permit);
        }
        permit.costClass.grantPermits();
    }
}
