package io.livemirror.query;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanRewriter;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The CPU time that recent plans took on their busiest node, by which their next runs are admitted. Thread-safe. */
final class QueryCosts {
    static final long UNKNOWN_ROW_COUNT = -1;

    private static final long NO_COMPLETE_RUN = Long.MAX_VALUE;
    private static final int SLOT_COUNT = 4096;
    private static final int OWN_THREAD_RUN_COUNT = 64;
    private static final long ESTIMATED_NANOS_PER_ROW = 2;
    private static final long MAX_SMALL_ROW_COUNT = 1_000_000;
    private static final long MAX_CHEAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Indexed by the plan's identity hash, so that no plan stays reachable. A collision only misjudges one run. */
    private final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(SLOT_COUNT);

    private final AtomicReferenceArray<@Nullable ScanSize> scanSizes = new AtomicReferenceArray<>(SLOT_COUNT);

    private final PlanShapes shapes = new PlanShapes();

    private record ScanSize(int planHash, long rowCount) {}

    /**
     * @param isRepeatable whether a run has no effect on its session; null until that is needed
     * @param ownThreadRunCount how many more runs get a thread of their own, because one has needed that
     */
    private record Entry(
            int planHash,
            long lastNanos,
            long previousNanos,
            long lowestNanos,
            @Nullable Boolean isRepeatable,
            int ownThreadRunCount) {
        boolean isCheap() {
            return Math.min(lastNanos, previousNanos) < MAX_CHEAP_NANOS;
        }
    }

    /**
     * Returns the lower of the last two costs, because one run may have missed a cache, or else a guess from the rows that pruning leaves and the plan's shape. A
     * plan that reads few rows keeps its lowest cost. Its slow runs are due to a cold or busy node, and would put it in a queue
     * of scans, where it could not correct the prediction.
     */
    CostPrediction predictCost(
            PlanNode plan,
            boolean usesCache,
            ToLongFunction<PlanNode.TableScan> estimatedRowCounts,
            ToDoubleFunction<PlanNode.TableScan> scannedFractions,
            int nodeCount,
            float nodeFraction) {
        Entry entry = findEntry(hashPlan(plan, usesCache));
        long rowCount = countScannedRows(plan, estimatedRowCounts);

        if (entry != null) {
            long costNanos = rowCount <= MAX_SMALL_ROW_COUNT && entry.lowestNanos != NO_COMPLETE_RUN
                    ? entry.lowestNanos
                    : Math.min(entry.lastNanos, entry.previousNanos);
            // Only expensive queries have memory grants.
            PlanShapes.Usage usage = costNanos < AdmissionQueue.MAX_CHEAP_COST_NANOS
                    ? null
                    : shapes.findUsage(PlanShapes.hashShape(plan));
            return new CostPrediction(
                    costNanos, usage == null ? 0 : (long) usage.heldBytes(), rowCount, nodeFraction, null, true);
        }
        // The cost of a small plan is mostly fixed, and is higher on a cold node.
        Integer shapeHash = rowCount <= MAX_SMALL_ROW_COUNT ? null : PlanShapes.hashShape(plan);
        long scannedCount = countScannedRows(plan, scan ->
                (long) Math.ceil(estimatedRowCounts.applyAsLong(scan) * scannedFractions.applyAsDouble(scan)));
        PlanShapes.Usage usage = shapeHash == null ? null : shapes.findUsage(shapeHash);
        return usage == null
                ? new CostPrediction(
                        scannedCount * ESTIMATED_NANOS_PER_ROW / nodeCount,
                        0,
                        scannedCount,
                        nodeFraction,
                        shapeHash,
                        false)
                : new CostPrediction(
                        (long) (scannedCount * usage.nanosPerRow()),
                        (long) usage.heldBytes(),
                        scannedCount,
                        nodeFraction,
                        shapeHash,
                        true);
    }

    /** Corrects the predictions for other plans of the same shape. */
    void recordShapeUsage(CostPrediction prediction, long costNanos, long heldBytes) {
        if (prediction.shapeHash() != null) {
            shapes.recordUsage(prediction.shapeHash(), (double) costNanos / prediction.rowCount(), heldBytes);
        }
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
        return entry != null && entry.isCheap();
    }

    /** Returns whether the next run is likely to finish on its session's thread, and can start again if not. */
    boolean mayRunOnCaller(PlanNode plan, boolean usesCache) {
        Entry entry = findEntry(hashPlan(plan, usesCache));
        if (entry == null || !entry.isCheap() || entry.ownThreadRunCount > 0) {
            return false;
        }
        if (entry.isRepeatable != null) {
            return entry.isRepeatable;
        }
        boolean isRepeatable = !PlanRewriter.containsExpression(
                plan, node -> node instanceof Expression.Call && ExpressionProperties.isVolatile(node));
        updateEntry(entry, isRepeatable, 0);
        return isRepeatable;
    }

    void recordLongRun(PlanNode plan, boolean usesCache) {
        Entry entry = findEntry(hashPlan(plan, usesCache));
        if (entry != null) {
            updateEntry(entry, entry.isRepeatable, OWN_THREAD_RUN_COUNT);
        }
    }

    private void updateEntry(Entry entry, @Nullable Boolean isRepeatable, int ownThreadRunCount) {
        entries.set(
                entry.planHash & (SLOT_COUNT - 1),
                new Entry(
                        entry.planHash,
                        entry.lastNanos,
                        entry.previousNanos,
                        entry.lowestNanos,
                        isRepeatable,
                        ownThreadRunCount));
    }

    /** The query can be cancelled by now, so this must not visit expressions, which checks for cancellation. */
    void recordCost(PlanNode plan, boolean usesCache, long costNanos) {
        recordRun(plan, usesCache, costNanos, costNanos);
    }

    /** The {@code costNanos} of a failed, cancelled or preempted run is only a lower bound, so it never becomes the plan's lowest cost. */
    void recordIncompleteRun(PlanNode plan, boolean usesCache, long costNanos) {
        recordRun(plan, usesCache, costNanos, NO_COMPLETE_RUN);
    }

    private void recordRun(PlanNode plan, boolean usesCache, long costNanos, long completeNanos) {
        int planHash = hashPlan(plan, usesCache);
        Entry previous = findEntry(planHash);
        entries.set(
                planHash & (SLOT_COUNT - 1),
                previous == null
                        ? new Entry(planHash, costNanos, costNanos, completeNanos, null, 0)
                        : new Entry(
                                planHash,
                                costNanos,
                                previous.lastNanos,
                                Math.min(completeNanos, previous.lowestNanos),
                                previous.isRepeatable,
                                Math.max(0, previous.ownThreadRunCount - 1)));
    }

    void recordScannedRows(PlanNode plan, boolean usesCache, long rowCount) {
        int planHash = hashPlan(plan, usesCache);
        scanSizes.set(planHash & (SLOT_COUNT - 1), new ScanSize(planHash, rowCount));
    }

    /** Returns the rows that the last complete run scanned on all nodes, or {@link #UNKNOWN_ROW_COUNT}. */
    long getScannedRowCount(PlanNode plan, boolean usesCache) {
        int planHash = hashPlan(plan, usesCache);
        ScanSize size = scanSizes.get(planHash & (SLOT_COUNT - 1));
        return size != null && size.planHash == planHash ? size.rowCount : UNKNOWN_ROW_COUNT;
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
