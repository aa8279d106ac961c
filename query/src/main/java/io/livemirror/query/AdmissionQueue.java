package io.livemirror.query;

import io.livemirror.core.thread.FairQueue;
import io.livemirror.core.thread.ResourceShare;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many queries run at a time, separately for each class of cost, so that no query waits behind much more expensive ones. Expensive queries
 * are parallel, so a few keep all cores busy, and more would only divide the memory. Within a class, roles take turns by their cost, and a role's oldest
 * query goes first. Each gateway has one for its cheap queries, and the {@link AdmissionCoordinator} one for the cluster's others. Thread-safe.
 * See journal/decisions/cluster-admission.md.
 */
final class AdmissionQueue implements CostPermit.Issuer {
    /** A cheaper query would lose more to the coordinator's round trip than it could harm others. */
    static final long MAX_CHEAP_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** The CPU time on a query's busiest node at which each class ends. */
    private static final long[] CLASS_END_MILLIS = {5, 30, 200, 1_000, 10_000, 100_000, 1_000_000, 10_000_000};

    /** The limits of the classes from the third on. The last applies to all further ones. */
    private static final int[] EXPENSIVE_LIMITS = {9, 6, 4, 3};

    private static final int CHEAP_CLASS_COUNT = 2;
    private static final int MIN_CHEAP_LIMIT = 6;
    private static final int LIMIT_WITHOUT_MEMORY = 2;
    private static final int STALL_FACTOR_WITHOUT_MEMORY = 10;
    private static final long MIN_CHARGED_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final int maxRunningCount;
    private final long memoryBytes;
    private final Map<CostPermit.Lane, List<CostClass>> classesByLane = new EnumMap<>(CostPermit.Lane.class);
    private final List<CostClass> expensiveClasses = new ArrayList<>();

    private final class CostClass {
        final int limit;
        final boolean isExpensive;
        final Set<CostPermit> running = new HashSet<>();
        final FairQueue<CostPermit> waiting = new FairQueue<>(
                0, () -> new PriorityQueue<>(Comparator.comparingLong(permit -> permit.queryStartMicros)));

        /** The ticks in which permits have waited and none was granted. */
        int stalledTickCount;

        CostClass(int limit, boolean isExpensive) {
            this.limit = Math.min(limit, maxRunningCount);
            this.isExpensive = isExpensive;
        }

        void grantPermits() {
            while (waiting.getSize() > 0 && running.size() < maxRunningCount) {
                CostPermit next =
                        running.size() * 3 < limit * 2 && !isExpensive ? waiting.pollFirst() : pollWithinLimits();
                if (next == null) {
                    return;
                }
                startRunning(next);
            }
        }

        /** A role gets two thirds of the limit, and what it runs beyond that keeps no other role out. */
        private @Nullable CostPermit pollWithinLimits() {
            int roleLimit = limit == maxRunningCount ? limit : Math.ceilDiv(2 * limit, 3);
            Map<ResourceShare, Double> loads = new HashMap<>();
            running.forEach(permit -> loads.merge(permit.share, isExpensive ? permit.nodeFraction : 1.0, Double::sum));
            double load = loads.values().stream()
                    .mapToDouble(roleLoad -> Math.min(roleLoad, roleLimit))
                    .sum();
            if (load >= limit) {
                return null;
            }
            long freeBytes = computeFreeBytes();
            // Smaller grants must not overtake the first for ever.
            if (!fitsGrant(Objects.requireNonNull(waiting.peekFirst()), freeBytes)) {
                return null;
            }
            return waiting.pollFirst(permit -> loads.getOrDefault(permit.share, 0.0) < roleLimit
                    && fitsGrant(permit, freeBytes)
                    && !(isExpensive && permit.isShortOfMemory && running.size() >= LIMIT_WITHOUT_MEMORY));
        }

        private boolean fitsGrant(CostPermit permit, long freeBytes) {
            return !isExpensive || running.isEmpty() || permit.grantBytes <= Math.max(0, freeBytes);
        }

        /**
         * Admits one more query if none has started for a while, because the running ones may be asleep or stalled. The interval grows with each
         * one beyond the limit, until it matches the rate at which they end.
         */
        void grantIfStalled() {
            CostPermit first = waiting.peekFirst();
            stalledTickCount = first == null ? 0 : stalledTickCount + 1;
            if (first == null || running.size() >= maxRunningCount) {
                return;
            }
            boolean hasMemory = !first.isShortOfMemory && fitsGrant(first, computeFreeBytes());
            int intervalTicks = (isExpensive ? QueryService.TICKS_PER_SECOND : 1)
                    * (hasMemory ? 1 : STALL_FACTOR_WITHOUT_MEMORY)
                    * Math.max(1, running.size() - limit + 2);
            if (stalledTickCount >= intervalTicks) {
                startRunning(Objects.requireNonNull(waiting.pollFirst()));
            }
        }

        void startRunning(CostPermit permit) {
            waiting.chargeCost(permit.share, Math.max(permit.costNanos, MIN_CHARGED_NANOS));
            running.add(permit);
            stalledTickCount = 0;
            permit.markGranted();
        }
    }

    /** The grants of all expensive queries together must fit {@code memoryBytes}, except for each class's first. */
    AdmissionQueue(int maxRunningCount, int threadCount, long memoryBytes) {
        this.maxRunningCount = maxRunningCount;
        this.memoryBytes = memoryBytes;
        for (CostPermit.Lane lane : CostPermit.Lane.values()) {
            List<CostClass> classes = new ArrayList<>(List.of(
                    new CostClass(maxRunningCount, false),
                    new CostClass(Math.max(MIN_CHEAP_LIMIT, threadCount), false)));
            for (int index = 0; classes.size() <= CLASS_END_MILLIS.length; index++) {
                classes.add(new CostClass(EXPENSIVE_LIMITS[Math.min(index, EXPENSIVE_LIMITS.length - 1)], true));
            }
            classesByLane.put(lane, classes);
            expensiveClasses.addAll(classes.subList(CHEAP_CLASS_COUNT, classes.size()));
        }
    }

    static int findClassIndex(long costNanos) {
        int index = 0;
        while (index < CLASS_END_MILLIS.length && TimeUnit.NANOSECONDS.toMillis(costNanos) >= CLASS_END_MILLIS[index]) {
            index++;
        }
        return index;
    }

    /** A permit that is already granted counts as running. */
    @Override
    public synchronized void addPermit(CostPermit permit) {
        CostClass costClass = findClass(permit);
        if (permit.isGranted()) {
            costClass.startRunning(permit);
        } else {
            costClass.waiting.addElement(permit.share, permit);
            costClass.grantPermits();
        }
    }

    @Override
    public synchronized void forceGrant(CostPermit permit) {
        if (!permit.isGranted() && findClass(permit).waiting.removeElement(permit.share, permit)) {
            findClass(permit).startRunning(permit);
        }
    }

    @Override
    public synchronized void removePermit(CostPermit permit) {
        CostClass costClass = findClass(permit);
        if (!costClass.running.remove(permit) && !permit.isGranted()) {
            costClass.waiting.removeElement(permit.share, permit);
        }
        costClass.grantPermits();
    }

    /** Grants the permits for which another class has freed memory, and those that are overdue. */
    synchronized void onTick() {
        for (List<CostClass> classes : classesByLane.values()) {
            for (CostClass costClass : classes) {
                costClass.grantPermits();
                costClass.grantIfStalled();
            }
        }
    }

    private long computeFreeBytes() {
        long freeBytes = memoryBytes;
        for (CostClass costClass : expensiveClasses) {
            for (CostPermit permit : costClass.running) {
                freeBytes -= permit.grantBytes;
            }
        }
        return freeBytes;
    }

    private CostClass findClass(CostPermit permit) {
        return Objects.requireNonNull(classesByLane.get(permit.lane)).get(findClassIndex(permit.costNanos));
    }
}
