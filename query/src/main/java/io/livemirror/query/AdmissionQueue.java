package io.livemirror.query;

import io.livemirror.core.thread.FairQueue;
import io.livemirror.core.thread.ResourceShare;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many queries run at a time, separately for each class of cost, so that no query waits behind much more expensive ones. Expensive queries
 * are parallel, so a few keep all cores busy, and more would only divide the memory. A class can have several <em>subclasses</em>, of which the cheaper have
 * priority. Within one, roles take turns by their cost, and a role's oldest query goes first. Each gateway has one for its cheap queries, and the {@link AdmissionCoordinator} one for the cluster's others. Thread-safe.
 * See journal/decisions/cluster-admission.md.
 */
final class AdmissionQueue implements CostPermit.Issuer {
    /** A cheaper query would lose more to the coordinator's round trip than it could harm others. */
    static final long MAX_CHEAP_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** The CPU time on a query's busiest node at which each class ends. */
    private static final long[] CLASS_END_MILLIS = {5, 30, 200, 1_000, 10_000, 100_000, 1_000_000, 10_000_000};

    /** The further costs at which a subclass ends. A query under 1 s thus waits only behind those of at most twice its cost. */
    private static final long[] SUBCLASS_END_MILLIS = {55, 105, 340, 580};

    /** The limits of the classes from the third on. The last applies to all further ones. */
    private static final int[] EXPENSIVE_LIMITS = {9, 6, 4, 3};

    private static final int CHEAP_CLASS_COUNT = 2;
    private static final int MIN_CHEAP_LIMIT = 6;
    private static final int LIMIT_WITHOUT_MEMORY = 2;
    private static final int STALL_FACTOR_WITHOUT_MEMORY = 10;

    /** A grant of this fraction of the memory always fits, since the limits allow too few of them to matter. */
    private static final int SMALL_GRANT_DIVISOR = 256;

    private static final long MIN_CHARGED_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final int maxRunningCount;
    private final long memoryBytes;
    private final Map<CostPermit.Lane, NavigableMap<Long, Subclass>> subclassesByLane =
            new EnumMap<>(CostPermit.Lane.class);
    private final List<Subclass> expensiveSubclasses = new ArrayList<>();

    private final class Subclass {
        final int limit;
        final boolean isExpensive;

        /** Those of the same class, cheapest first, including this one. */
        final List<Subclass> siblings;

        final Set<CostPermit> running = new HashSet<>();
        final FairQueue<CostPermit> waiting = new FairQueue<>(
                0, () -> new PriorityQueue<>(Comparator.comparingLong(permit -> permit.queryStartMicros)));

        /** The ticks in which permits have waited and none was granted. */
        int stalledTickCount;

        Subclass(int limit, boolean isExpensive, List<Subclass> siblings) {
            this.siblings = siblings;
            this.limit = Math.min(limit, maxRunningCount);
            this.isExpensive = isExpensive;
        }

        void grantPermits() {
            while (waiting.getSize() > 0 && countClassRunning() < maxRunningCount) {
                CostPermit next =
                        running.size() * 3 < limit * 2 && !isExpensive ? waiting.pollFirst() : pollWithinLimits();
                if (next == null) {
                    return;
                }
                startRunning(next);
            }
        }

        private int countClassRunning() {
            return siblings.stream().mapToInt(sibling -> sibling.running.size()).sum();
        }

        /** Returns the running permits that count against the limit. Cheaper ones count only beside one of this subclass, which thus never starves. */
        private List<CostPermit> listCountedPermits() {
            return running.isEmpty()
                    ? List.of()
                    : siblings.subList(0, siblings.indexOf(this) + 1).stream()
                            .flatMap(sibling -> sibling.running.stream())
                            .toList();
        }

        /** A role gets two thirds of the limit, and what it runs beyond that keeps no other role out. */
        private @Nullable CostPermit pollWithinLimits() {
            int roleLimit = limit == maxRunningCount ? limit : Math.ceilDiv(2 * limit, 3);
            Map<ResourceShare, Double> loads = new HashMap<>();
            List<CostPermit> counted = listCountedPermits();
            counted.forEach(permit -> loads.merge(permit.share, isExpensive ? permit.nodeFraction : 1.0, Double::sum));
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
                    && !(isExpensive && permit.isShortOfMemory && counted.size() >= LIMIT_WITHOUT_MEMORY));
        }

        private boolean fitsGrant(CostPermit permit, long freeBytes) {
            return !isExpensive
                    || running.isEmpty()
                    || permit.grantBytes <= Math.max(memoryBytes / SMALL_GRANT_DIVISOR, freeBytes);
        }

        /**
         * Admits one more query if none has started for a while, because the running ones may be asleep or stalled. The interval grows with each
         * one beyond the limit, until it matches the rate at which they end.
         */
        void grantIfStalled() {
            CostPermit first = waiting.peekFirst();
            stalledTickCount = first == null ? 0 : stalledTickCount + 1;
            if (first == null || countClassRunning() >= maxRunningCount) {
                return;
            }
            boolean hasMemory = !first.isShortOfMemory && fitsGrant(first, computeFreeBytes());
            int intervalTicks = (isExpensive ? QueryService.TICKS_PER_SECOND : 1)
                    * (hasMemory ? 1 : STALL_FACTOR_WITHOUT_MEMORY)
                    * Math.max(1, listCountedPermits().size() - limit + 2);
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

    /** The grants of all expensive queries together must fit {@code memoryBytes}, except for each subclass's first. */
    AdmissionQueue(int maxRunningCount, int threadCount, long memoryBytes) {
        this.maxRunningCount = maxRunningCount;
        this.memoryBytes = memoryBytes;
        for (CostPermit.Lane lane : CostPermit.Lane.values()) {
            NavigableMap<Long, Subclass> subclassesByStartMillis = new TreeMap<>();
            Map<Integer, List<Subclass>> siblingsByClassIndex = new HashMap<>();
            for (long startMillis : Stream.of(new long[] {0}, CLASS_END_MILLIS, SUBCLASS_END_MILLIS)
                    .flatMapToLong(Arrays::stream)
                    .sorted()
                    .toArray()) {
                int classIndex = findClassIndex(TimeUnit.MILLISECONDS.toNanos(startMillis));
                List<Subclass> siblings = siblingsByClassIndex.computeIfAbsent(classIndex, _ -> new ArrayList<>());
                Subclass subclass =
                        new Subclass(computeLimit(classIndex, threadCount), classIndex >= CHEAP_CLASS_COUNT, siblings);
                siblings.add(subclass);
                subclassesByStartMillis.put(startMillis, subclass);
                if (subclass.isExpensive) {
                    expensiveSubclasses.add(subclass);
                }
            }
            subclassesByLane.put(lane, subclassesByStartMillis);
        }
    }

    private int computeLimit(int classIndex, int threadCount) {
        return switch (classIndex) {
            case 0 -> maxRunningCount;
            case 1 -> Math.max(MIN_CHEAP_LIMIT, threadCount);
            default -> EXPENSIVE_LIMITS[Math.min(classIndex - CHEAP_CLASS_COUNT, EXPENSIVE_LIMITS.length - 1)];
        };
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
        Subclass subclass = findSubclass(permit);
        if (permit.isGranted()) {
            subclass.startRunning(permit);
        } else {
            subclass.waiting.addElement(permit.share, permit);
            subclass.grantPermits();
        }
    }

    @Override
    public synchronized void forceGrant(CostPermit permit) {
        if (!permit.isGranted() && findSubclass(permit).waiting.removeElement(permit.share, permit)) {
            findSubclass(permit).startRunning(permit);
        }
    }

    @Override
    public synchronized void removePermit(CostPermit permit) {
        Subclass subclass = findSubclass(permit);
        if (!subclass.running.remove(permit) && !permit.isGranted()) {
            subclass.waiting.removeElement(permit.share, permit);
        }
        subclass.siblings.forEach(Subclass::grantPermits);
    }

    /** Grants the permits for which another class has freed memory, and those that are overdue. */
    synchronized void onTick() {
        for (NavigableMap<Long, Subclass> subclasses : subclassesByLane.values()) {
            for (Subclass subclass : subclasses.values()) {
                subclass.grantPermits();
                subclass.grantIfStalled();
            }
        }
    }

    private long computeFreeBytes() {
        long freeBytes = memoryBytes;
        for (Subclass subclass : expensiveSubclasses) {
            for (CostPermit permit : subclass.running) {
                freeBytes -= permit.grantBytes;
            }
        }
        return freeBytes;
    }

    private Subclass findSubclass(CostPermit permit) {
        return Objects.requireNonNull(subclassesByLane.get(permit.lane))
                .floorEntry(TimeUnit.NANOSECONDS.toMillis(Math.max(0, permit.costNanos)))
                .getValue();
    }
}
