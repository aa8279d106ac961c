package io.livemirror.cluster.query;

import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The CPU time that recent plans took on their busiest node, by which their next runs are admitted. Thread-safe. */
final class QueryCosts {
    private static final int SLOT_COUNT = 4096;
    private static final long ESTIMATED_NANOS_PER_ROW = 2;
    private static final long MAX_SMALL_ROW_COUNT = 1_000_000;
    private static final long MAX_CHEAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Indexed by the plan's identity hash, so that no plan stays reachable. A collision only misjudges one run. */
    private final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(SLOT_COUNT);

    private record Entry(int planHash, long lastNanos, long previousNanos, long lowestNanos) {}

    /**
     * Returns the lower of the last two costs, because one run may have missed a cache, or else a guess from the row counts. A
     * plan that reads few rows keeps its lowest cost. Its slow runs are due to a cold or busy node, and would put it in a queue
     * of scans, where it could not correct the prediction.
     */
    long predictCostNanos(PlanNode plan, boolean usesCache, ToLongFunction<PlanNode.TableScan> estimatedRowCounts) {
        Entry entry = findEntry(hashPlan(plan, usesCache));
        long rowCount = countScannedRows(plan, estimatedRowCounts);
        if (entry == null) {
            return rowCount * ESTIMATED_NANOS_PER_ROW;
        }
        return rowCount <= MAX_SMALL_ROW_COUNT ? entry.lowestNanos : Math.min(entry.lastNanos, entry.previousNanos);
    }

    private static long countScannedRows(PlanNode plan, ToLongFunction<PlanNode.TableScan> estimatedRowCounts) {
        AtomicLong rowCount = new AtomicLong();
        PlanNodes.visitNodes(plan, node -> {
            if (node instanceof PlanNode.TableScan scan) {
                rowCount.addAndGet(estimatedRowCounts.applyAsLong(scan));
            }
        });
        return rowCount.get();
    }

    boolean isCheap(PlanNode plan, boolean usesCache) {
        Entry entry = findEntry(hashPlan(plan, usesCache));
        return entry != null && Math.min(entry.lastNanos, entry.previousNanos) < MAX_CHEAP_NANOS;
    }

    void recordCost(PlanNode plan, boolean usesCache, long costNanos) {
        int planHash = hashPlan(plan, usesCache);
        Entry previous = findEntry(planHash);
        entries.set(
                planHash & (SLOT_COUNT - 1),
                previous == null
                        ? new Entry(planHash, costNanos, costNanos, costNanos)
                        : new Entry(
                                planHash, costNanos, previous.lastNanos, Math.min(costNanos, previous.lowestNanos)));
    }

    /** Sessions with and without the aggregate cache share a plan, but not its cost. */
    private static int hashPlan(PlanNode plan, boolean usesCache) {
        return System.identityHashCode(plan) ^ (usesCache ? 0 : 1);
    }

    private @Nullable Entry findEntry(int planHash) {
        Entry entry = entries.get(planHash & (SLOT_COUNT - 1));
        return entry != null && entry.planHash == planHash ? entry : null;
    }
}
