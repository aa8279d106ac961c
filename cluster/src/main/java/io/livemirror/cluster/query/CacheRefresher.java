package io.livemirror.cluster.query;

import io.livemirror.cluster.source.ServingStores;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.aggregate.CacheRefresh;
import io.livemirror.execution.aggregate.MissedRunRefresh;
import io.livemirror.execution.executor.NodeContext;
import io.livemirror.execution.executor.QueryRuntime;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each {@link CacheRefresh} when it is due, at low priority and at the replicas' applied watermarks. */
record CacheRefresher(ServingStores stores, ScheduledExecutorService timer, AtomicInteger runningCount) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CacheRefresher.class);
    /** A query that runs with an older horizon accepts stale snapshots, so its aggregates must not move ahead of those. */
    private static final long MAX_RUN_HORIZON_AGE_MICROS = TimeUnit.SECONDS.toMicros(5);

    private static final long STALE_HORIZON_AGE_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final long MAX_FRESH_IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_STALE_IDLE_NANOS = TimeUnit.HOURS.toNanos(1);
    private static final long REPEAT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A refresh is not analyzed, so no plan node receives its counters. */
    private static final PlanNode NO_PLAN = new PlanNode.Values(List.of(), List.of());

    CacheRefresher(ServingStores stores, ScheduledExecutorService timer) {
        this(stores, timer, new AtomicInteger());
    }

    void scheduleRefreshes(QueryNode node, CacheRefresh refresh, List<FragmentAssignment.Source> standbySources) {
        if (refresh.isWorthwhile()) {
            scheduleRefresh(node, refresh);
        }
        Map<Integer, String> standbyNamesById = standbySources.stream()
                .collect(Collectors.toMap(FragmentAssignment.Source::id, FragmentAssignment.Source::name));
        CacheRefresh standby = standbySources.isEmpty() ? null : refresh.claimStandbyRefresh(standbyNamesById);
        if (standby != null) {
            scheduleRefresh(node, standby);
        }
        MissedRunRefresh missed = isHorizonOlder(node, MAX_RUN_HORIZON_AGE_MICROS)
                ? null
                : refresh.claimMissedRunRefresh(standbyNamesById);
        if (missed != null) {
            repeatRefresh(node, missed, System.nanoTime(), missed.getDelayNanos());
        }
    }

    /** Only a gateway knows that it refuses a query. Here it is presumed briefly, and then while the snapshot is stale. */
    private void repeatRefresh(QueryNode node, MissedRunRefresh refresh, long runNanos, long delayNanos) {
        var _ = timer.schedule(
                () -> {
                    if (!refresh.isObsolete()
                            && System.nanoTime() - runNanos
                                    < (isHorizonOlder(node, STALE_HORIZON_AGE_MICROS)
                                            ? MAX_STALE_IDLE_NANOS
                                            : MAX_FRESH_IDLE_NANOS)
                            && !tryStartRefresh(
                                    node, refresh, () -> repeatRefresh(node, refresh, runNanos, REPEAT_DELAY_NANOS))) {
                        repeatRefresh(node, refresh, runNanos, RETRY_DELAY_NANOS);
                    }
                },
                delayNanos,
                TimeUnit.NANOSECONDS);
    }

    private static boolean isHorizonOlder(QueryNode node, long ageMicros) {
        return node.watermarks().getCurrentView().getHorizonMicros() < Clock.SYSTEM.getWallMicros() - ageMicros;
    }

    private void scheduleRefresh(QueryNode node, CacheRefresh refresh) {
        var _ = timer.schedule(
                () -> tryStartRefresh(node, refresh, () -> {}), refresh.getDelayNanos(), TimeUnit.NANOSECONDS);
    }

    private boolean tryStartRefresh(QueryNode node, CacheRefresh refresh, Runnable successListener) {
        // On a saturated node refreshes accumulate, each with a thread and possibly a lock that a query needs.
        if (refresh.isObsolete() || runningCount.get() >= node.scheduler().getSlotCount()) {
            return false;
        }
        runningCount.incrementAndGet();
        QueryTask task = node.scheduler().createTask(true);
        task.startInBackground(() -> {
            QueryRuntime runtime = node.createRuntime(
                    task, 0, EvaluationContext.ofTimeZone(refresh.getTimeZone()), true, List.of(), false);
            try (NodeContext context = new NodeContext(runtime, NO_PLAN)) {
                refresh.getSourceNamesById().forEach((id, name) -> refreshSource(refresh, id, name, context));
                successListener.run();
            } catch (LivemirrorException | RejectedExecutionException e) {
                // The query's next run reports the error if it persists.
                LOGGER.debug("A refresh of the aggregate cache failed: {}", e.getMessage());
            } finally {
                runningCount.decrementAndGet();
            }
        });
        return true;
    }

    private void refreshSource(CacheRefresh refresh, int sourceId, String sourceName, NodeContext context) {
        SourceStore store = refresh.isObsolete() ? null : stores.findStore(sourceId);
        // A finished source has no changes, and its watermark is not a timestamp.
        long watermark = store == null ? SourceWatermark.FINISHED_WATERMARK : store.getWatermark();
        if (store == null || watermark == SourceWatermark.FINISHED_WATERMARK) {
            return;
        }
        try (SnapshotPin pin = store.pinSnapshot(watermark)) {
            if (pin != null) {
                refresh.refreshSource(new PinnedSource(sourceId, sourceName, pin), context);
            }
        }
    }
}
