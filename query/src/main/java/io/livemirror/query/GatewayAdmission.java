package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import io.livemirror.execution.memory.HeapGuard;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** What the queries of one gateway share, and this node's coordinator. Thread-safe. */
final class GatewayAdmission {
    /** Each keeps its threads and its snapshot. */
    private static final int MAX_SUSPENDED_COUNT = 32;

    /** A cheaper dashboard spends most of its time waiting for other nodes, so a few at a time would not keep up. */
    private static final long MIN_FRESH_CLUSTER_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Operators spill beyond this part of the memory. */
    private static final double GRANTED_MEMORY_FRACTION = 0.7;

    final GroupPermits groupPermits;
    final ClusterAdmission cluster;
    final AdmissionCoordinator coordinator;
    final Semaphore suspensions = new Semaphore(MAX_SUSPENDED_COUNT);

    private final QueryNode node;
    private final AdmissionQueue localQueue;

    GatewayAdmission(QueryNode node) {
        this.node = node;
        groupPermits = new GroupPermits(node.transport(), node.catalogs()::getCatalog);
        cluster = new ClusterAdmission(node.transport(), node.catalogs()::getCatalog);
        coordinator = new AdmissionCoordinator(node.transport(), createQueue(node.options()));
        localQueue = createQueue(node.options());
    }

    private static AdmissionQueue createQueue(QueryServiceOptions options) {
        return new AdmissionQueue(options.maxRunningQueries(), options.threadCount(), (long)
                (GRANTED_MEMORY_FRACTION * ((double) options.memoryBytes() + options.nativeMemoryBytes())));
    }

    static CostPermit.Lane chooseLane(QueryRequest request) {
        if (!request.snapshotOptions().needsFreshResult()) {
            return CostPermit.Lane.DEFAULT;
        }
        return request.isAggregateCacheEnabled() && aggregatesScan(request.plan(), false)
                ? CostPermit.Lane.CACHED
                : CostPermit.Lane.FRESH;
    }

    /** Returns whether the plan has an aggregate over projected or joined table scans, which is what the cache holds. */
    private static boolean aggregatesScan(PlanNode plan, boolean isAggregated) {
        if (plan instanceof PlanNode.TableScan) {
            return isAggregated;
        }
        boolean aggregatesInput = plan instanceof PlanNode.Aggregate
                || (isAggregated
                        && (plan instanceof PlanNode.Project
                                || plan instanceof PlanNode.Join
                                || plan instanceof PlanNode.Exchange));
        for (PlanNode input : PlanNodes.getInputs(plan)) {
            if (aggregatesScan(input, aggregatesInput)) {
                return true;
            }
        }
        return false;
    }

    CostPermit.Issuer chooseIssuer(CostPermit permit) {
        return needsCoordinator(permit) && isClusterWide() ? cluster : localQueue;
    }

    /**
     * A cached dashboard never does. It becomes cheap only by running, and a few permits for all dashboards would leave their caches behind for good
     * (journal/decisions/full-size-0.7.0.md).
     */
    static boolean needsCoordinator(CostPermit permit) {
        return switch (permit.lane) {
            case DEFAULT -> permit.costNanos >= AdmissionQueue.MAX_CHEAP_COST_NANOS;
            case FRESH -> permit.costNanos >= MIN_FRESH_CLUSTER_COST_NANOS;
            case CACHED -> false;
        };
    }

    private boolean isClusterWide() {
        Catalog catalog = node.catalogs().getCatalog();
        return catalog.nodes().size() > 1 && catalog.features().hasLevel5();
    }

    /** Nodes of release 0.6.0 cannot suspend a fragment. */
    boolean canSuspendFragments() {
        return node.catalogs().getCatalog().features().hasLevel5();
    }

    boolean isUnderMemoryPressure() {
        return node.memory().isUnderPressure() || HeapGuard.SYSTEM.isUnderPressure();
    }

    void onTick() {
        groupPermits.onTick();
        cluster.onTick();
        coordinator.onTick();
        localQueue.onTick();
    }
}
