package io.livemirror.query;

import io.livemirror.execution.aggregate.Aggregations;
import io.livemirror.execution.executor.Fragment;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.KeyLookups;
import io.livemirror.execution.scan.Stripes;
import io.livemirror.storage.ColumnCondition;
import java.util.Collections;
import java.util.List;

/**
 * How a fragment's input is divided among nodes.
 *
 * @param isLong whether it goes to the scan workers, or else to idle replicas too
 * @param stripedTableId the result of {@link StripeAnalysis#findStripedTableId}
 */
record ScanMode(boolean isLong, int stripedTableId) {
    /** One replica reads each source, with its indexes and cached aggregates. */
    static final ScanMode SHORT = new ScanMode(false, StripeAnalysis.NO_TABLE);

    private static final int MIN_STRIPE_COUNT = 4;
    /** A query with a freshness limit is a dashboard, unless it has scanned this many stripes: about a second of CPU time. */
    private static final int MIN_FRESH_STRIPE_COUNT = 64;

    /**
     * @param lastScannedRowCount that of the plan's previous run, an estimate, or {@link QueryCosts#UNKNOWN_ROW_COUNT}
     * @param isRepeated whether the gateway has sent the fragment recently, with the aggregate cache enabled
     */
    static ScanMode chooseMode(QueryRequest request, Fragment fragment, long lastScannedRowCount, boolean isRepeated) {
        boolean isFresh = request.snapshotOptions().needsFreshResult();
        boolean isMeasured = lastScannedRowCount != QueryCosts.UNKNOWN_ROW_COUNT;
        long stripeRowCount = request.stripeRowCount();
        if (stripeRowCount == 0
                || ((isMeasured || isFresh)
                        && lastScannedRowCount / stripeRowCount
                                < (isFresh ? MIN_FRESH_STRIPE_COUNT : MIN_STRIPE_COUNT))) {
            return SHORT;
        }
        long rowCount = 0;
        for (TableScan scan : FragmentRunner.listScans(fragment.plan())) {
            if (needsReplica(
                    scan,
                    fragment,
                    request.catalog().listIndexedColumnIds(scan.table().id()))) {
                return SHORT;
            }
            // Counting the visible rows costs a replica less than sending their bitmaps.
            rowCount += scan.columnIds().isEmpty()
                    ? 0
                    : request.estimatedRowCounts().applyAsLong(scan.table().id());
        }
        boolean usesCache = isRepeated || (isFresh && request.isAggregateCacheEnabled());
        if (rowCount / stripeRowCount < MIN_STRIPE_COUNT
                || (!fragment.isCollected() && outputsAllRows(fragment.plan()))
                || (usesCache && hasCacheableAggregate(fragment.plan(), request.evaluationContext()))) {
            return SHORT;
        }
        return new ScanMode(true, StripeAnalysis.findStripedTableId(fragment.plan()));
    }

    /** Striping a probe table repeats the builds, so it is only for a query that would leave workers idle. */
    boolean dividesSources(int sourceCount, int workerCount) {
        return stripedTableId == Stripes.ALL_TABLES
                || (stripedTableId != StripeAnalysis.NO_TABLE && (workerCount == 0 || sourceCount < workerCount));
    }

    /** Only a replica has row ids and indexes. A join looks up the few keys of a broadcast in an index of the scan's output. */
    private static boolean needsReplica(TableScan scan, Fragment fragment, List<Integer> indexedColumnIds) {
        List<Integer> outputIds = scan.columnIds().subList(0, scan.outputColumnCount());
        List<Integer> keyIds = scan.table().keyColumnIds();
        boolean outputsIndexedColumns = (!keyIds.isEmpty() && outputIds.containsAll(keyIds))
                || !Collections.disjoint(outputIds, indexedColumnIds);
        return scan.sample() != null
                || KeyLookups.isLookup(scan, indexedColumnIds)
                || (outputsIndexedColumns
                        && fragment.broadcasts().values().stream()
                                .anyMatch(rows -> rows.getRowCount() <= ColumnCondition.MAX_VALUE_COUNT));
    }

    /** Such a fragment ends early, or runs at the pace of its consumer. */
    private static boolean outputsAllRows(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Project _, PlanNode.Limit _ ->
                outputsAllRows(PlanNodes.getInputs(plan).getFirst());
            case TableScan scan -> scan.filter() == null;
            default -> false;
        };
    }

    private static boolean hasCacheableAggregate(PlanNode plan, EvaluationContext context) {
        return (plan instanceof PlanNode.Aggregate aggregate && Aggregations.isCacheable(aggregate, context))
                || PlanNodes.getInputs(plan).stream().anyMatch(input -> hasCacheableAggregate(input, context));
    }
}
