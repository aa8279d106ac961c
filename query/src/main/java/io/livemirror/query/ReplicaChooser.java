package io.livemirror.query;

import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.cluster.snapshot.SnapshotRules;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the serving replica that reads each source for one query, and remembers the replicas that failed it. Without
 * failures the choice is stable, so that the aggregate cache hits, unless that replica has not applied the snapshot or
 * is warming up. Such a replica would stall every query, so it gets copies of fragments, whose results are discarded.
 */
final class ReplicaChooser {
    private static final int NO_NODE = -1;
    private static final int MAX_CONSECUTIVE_FAILURES = 16;
    /** How long a query waits for a warm replica to apply the snapshot, if one that is warming up already has. */
    private static final long WARM_REPLICA_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A replica that is further behind the snapshot than this is not waited for because of its cache. */
    private static final long MAX_AWAITED_LAG_MICROS = TimeUnit.MILLISECONDS.toMicros(25);

    /** How long a repeated aggregate waits for its usual replica, whose cache is the most recent. */
    private static final long USUAL_REPLICA_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A node's scans take about twice as long once it runs this many, and three times as long at twice that. */
    private static final int SCANS_PER_SLOWDOWN = 4;

    private final QueryNode node;
    private final RemoteFragments remoteFragments;
    private final ClusterWatermarks watermarks;

    private final ReadTimestamps timestamps;
    private final boolean isNamed;
    private final QueryTask task;
    private final Map<Integer, Integer> failureCounts = new ConcurrentHashMap<>();
    /** When each node last refused because it opens a checkpoint. They take turns, since that may last as long as a store's stall. */
    private final Map<Integer, Long> refusalNumbers = new ConcurrentHashMap<>();

    private final AtomicLong refusalCount = new AtomicLong();
    private final Map<Replica, LivemirrorException> replicaErrors = new ConcurrentHashMap<>();

    private record Replica(int sourceId, int nodeId) {}

    ReplicaChooser(QueryNode node, RemoteFragments remoteFragments, QuerySnapshot snapshot, QueryTask task) {
        this.remoteFragments = remoteFragments;
        this.node = node;
        watermarks = node.watermarks();

        timestamps = snapshot.getTimestamps();
        isNamed = snapshot.isNamed();
        this.task = task;
    }

    /** Groups {@code sources} by node, preferring {@code coverNodeIds}. */
    Map<Integer, List<SourceDefinition>> assignSmallFragment(
            List<SourceDefinition> sources, Set<Integer> coverNodeIds) {
        Set<Integer> nodeIds = coverNodeIds;
        if (coverNodeIds.stream().anyMatch(this::isSlow)) {
            nodeIds = selectFastNodes(sources.stream()
                    .map(source -> source.placement().servingNodeIds())
                    .flatMap(ids -> ids.stream()
                            .filter(id ->
                                    coverNodeIds.contains(id) || ids.stream().anyMatch(this::isSlow))));
        }
        return assignSources(sources, nodeIds, false);
    }

    private Set<Integer> selectFastNodes(Stream<Integer> nodeIds) {
        return nodeIds.filter(nodeId -> !isSlow(nodeId)).collect(Collectors.toSet());
    }

    boolean isSlow(int nodeId) {
        return remoteFragments.getSlowNodes().isSlow(nodeId);
    }

    /** Groups {@code sources} by the replicas that have their columns cached, even if those have yet to apply the snapshot. */
    Map<Integer, List<SourceDefinition>> assignToUsualReplicas(List<SourceDefinition> sources) {
        Map<Integer, List<SourceDefinition>> sourcesByNode = new TreeMap<>();
        assignSources(sources, Set.of(), false).forEach((nodeId, assigned) -> {
            WatermarkView view = watermarks.getView();
            for (SourceDefinition source : assigned) {
                int ownerId = nodeId;
                for (SourceWatermark.Replica replica : listReplicas(source, view)) {
                    if ((isAboutToApply(source, replica) || canRead(source, replica.nodeId(), true))
                            && isPreferred(source, replica.nodeId(), ownerId, Set.of(), view)) {
                        ownerId = replica.nodeId();
                    }
                }
                sourcesByNode.computeIfAbsent(ownerId, _ -> new ArrayList<>()).add(source);
            }
        });
        return sourcesByNode;
    }

    List<Integer> listReplicaNodeIds(SourceDefinition source) {
        return listReplicas(source, watermarks.getView()).stream()
                .map(SourceWatermark.Replica::nodeId)
                .toList();
    }

    /** Returns whether {@code nodeId} has applied the snapshot, answers, and has not failed this query. */
    boolean canRead(SourceDefinition source, int nodeId, boolean mayBeWarming) {
        WatermarkView view = watermarks.getView();
        return listAlternatives(source, NO_NODE, view).anyMatch(id -> id == nodeId)
                && (mayBeWarming || !isWarming(source, nodeId, view));
    }

    /**
     * Groups {@code sources} by node. If a node is unusable, slow or busy, the others that take over its sources pass some of their
     * own on, so that none gets all of its work.
     */
    Map<Integer, List<SourceDefinition>> assignScan(List<SourceDefinition> sources, boolean isCached) {
        Map<Integer, List<SourceDefinition>> sourcesByNode = assignSources(
                sources,
                isCached
                        ? Set.of()
                        : selectFastNodes(
                                sources.stream().flatMap(source -> source.placement().servingNodeIds().stream())),
                isCached);
        WatermarkView view = watermarks.getView();
        boolean isUneven = sourcesByNode.entrySet().stream()
                .anyMatch(entry -> getSlowdown(entry.getKey(), view) > 1
                        || entry.getValue().stream()
                                .anyMatch(source -> !source.placement()
                                        .servingNodeIds()
                                        .getFirst()
                                        .equals(entry.getKey())));
        while (isUneven) {
            isUneven = moveOneSource(sourcesByNode, view);
        }
        sourcesByNode.values().removeIf(List::isEmpty);
        return sourcesByNode;
    }

    /** Groups {@code sources} by replicas other than {@code lateNodeId}, or returns nothing if one has no such replica now. */
    Map<Integer, List<SourceDefinition>> findAlternatives(List<SourceDefinition> sources, int lateNodeId) {
        Map<Integer, List<SourceDefinition>> sourcesByNode = new TreeMap<>();
        WatermarkView view = watermarks.getView();
        for (SourceDefinition source : sources) {
            int nodeId = listAlternatives(source, lateNodeId, view).findFirst().orElse(NO_NODE);
            if (nodeId == NO_NODE) {
                return Map.of();
            }
            sourcesByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(source);
        }
        return sourcesByNode;
    }

    /**
     * Returns the warm replicas of {@code source} that are not among {@code busyNodeIds}. The snapshot follows the fastest replica, so until
     * shortly after {@code startNanos} it waits for one that is about to apply it.
     */
    List<Integer> findIdleReplicas(SourceDefinition source, Set<Integer> busyNodeIds, long startNanos) {
        IntPredicate isIdle = nodeId ->
                !busyNodeIds.contains(nodeId) && !isSlow(nodeId) && !isWarming(source, nodeId, watermarks.getView());
        WatermarkView view = watermarks.getView();
        while (System.nanoTime() - startNanos < USUAL_REPLICA_TIMEOUT_NANOS
                && listReplicas(source, view).stream()
                        .anyMatch(replica -> isIdle.test(replica.nodeId()) && isAboutToApply(source, replica))) {
            view = SnapshotChooser.waitForAdvance(
                    watermarks, view, USUAL_REPLICA_TIMEOUT_NANOS - (System.nanoTime() - startNanos), task);
        }
        return listAlternatives(source, NO_NODE, view).filter(isIdle).boxed().toList();
    }

    private boolean isAboutToApply(SourceDefinition source, SourceWatermark.Replica replica) {
        long micros = timestamps.getMicros(source.id());
        return replica.watermarkMicros() < micros && micros - MAX_AWAITED_LAG_MICROS <= replica.watermarkMicros();
    }

    /** Any node can read a named snapshot from the object store, but the serving replicas have cached some of its files. */
    private List<SourceWatermark.Replica> listReplicas(SourceDefinition source, WatermarkView view) {
        List<SourceWatermark.Replica> replicas = view.listReplicas(source.id());
        if (!isNamed) {
            return replicas;
        }
        Stream<Integer> nodeIds = replicas.isEmpty()
                ? node.catalogs().getCatalog().nodes().values().stream()
                        .filter(other -> !other.gatewayOnly())
                        .map(NodeDefinition::id)
                : replicas.stream().map(SourceWatermark.Replica::nodeId);
        return nodeIds.map(nodeId -> new SourceWatermark.Replica(nodeId, timestamps.getMicros(source.id())))
                .toList();
    }

    private IntStream listAlternatives(SourceDefinition source, int currentNodeId, WatermarkView view) {
        return listReplicas(source, view).stream()
                .filter(replica -> replica.watermarkMicros() >= timestamps.getMicros(source.id()))
                .mapToInt(SourceWatermark.Replica::nodeId)
                .filter(nodeId -> nodeId != currentNodeId
                        && getFailureCount(nodeId) == 0
                        && !remoteFragments.isSilent(nodeId)
                        && !replicaErrors.containsKey(new Replica(source.id(), nodeId)));
    }

    /** Moves a source to a node that would then end before its current one does, and returns whether there was one. */
    private boolean moveOneSource(Map<Integer, List<SourceDefinition>> sourcesByNode, WatermarkView view) {
        for (Map.Entry<Integer, List<SourceDefinition>> entry : sourcesByNode.entrySet()) {
            int duration = entry.getValue().size() * getSlowdown(entry.getKey(), view);
            for (SourceDefinition source : entry.getValue()) {
                int targetId = listAlternatives(source, entry.getKey(), view)
                        .filter(nodeId -> !isWarming(source, nodeId, view)
                                && !isSlow(nodeId)
                                && (sourcesByNode
                                                                .getOrDefault(nodeId, List.of())
                                                                .size()
                                                        + 1)
                                                * getSlowdown(nodeId, view)
                                        < duration)
                        .findFirst()
                        .orElse(NO_NODE);
                if (targetId != NO_NODE) {
                    entry.getValue().remove(source);
                    sourcesByNode
                            .computeIfAbsent(targetId, _ -> new ArrayList<>())
                            .add(source);
                    return true;
                }
            }
        }
        return false;
    }

    /** A query with a freshness limit does not wait behind scans. */
    private int getSlowdown(int nodeId, WatermarkView view) {
        int scanCount = nodeId == node.getId() ? watermarks.getLocalScanCount().get() : view.getScanCount(nodeId);
        return task.hasFreshnessLimit() ? 1 : 1 + scanCount / SCANS_PER_SLOWDOWN;
    }

    /**
     * Groups {@code sources} by node. It waits, up to a timeout, for a source that no replica can serve now.
     *
     * @param preferredNodeIds nodes that take precedence over the order of the placement
     * @param isCached whether to wait briefly for the usual replica, which has the query's cached aggregates
     */
    private Map<Integer, List<SourceDefinition>> assignSources(
            List<SourceDefinition> sources, Set<Integer> preferredNodeIds, boolean isCached) {
        Map<Integer, List<SourceDefinition>> sourcesByNode = new TreeMap<>();
        WatermarkView view = watermarks.getView();
        long startNanos = System.nanoTime();
        for (SourceDefinition source : sources) {
            int nodeId = chooseNode(source, view, preferredNodeIds);
            while (nodeId == NO_NODE
                    || System.nanoTime() - startNanos < getPreferenceTimeout(source, nodeId, view, isCached)) {
                node.checkNotDropped(isNamed ? List.of() : List.of(source));
                long remainingNanos = (nodeId == NO_NODE
                                ? SnapshotRules.REPLICA_TIMEOUT_NANOS
                                : getPreferenceTimeout(source, nodeId, view, isCached))
                        - (System.nanoTime() - startNanos);
                if (remainingNanos <= 0 && nodeId == NO_NODE) {
                    node.checkNotCorrupt(List.of(source));
                    throw new LivemirrorException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            SnapshotRules.describeUnappliedSnapshot(source, timestamps.getMicros(source.id())));
                }
                view = SnapshotChooser.waitForAdvance(watermarks, view, remainingNanos, task);
                nodeId = chooseNode(source, view, preferredNodeIds);
            }
            sourcesByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(source);
        }
        return sourcesByNode;
    }

    /** Groups by node the sources that have a replica which is warming up, and that {@code assigned} reads on a warm one. */
    Map<Integer, List<SourceDefinition>> findWarmingSources(Map<Integer, List<SourceDefinition>> assigned) {
        Map<Integer, List<SourceDefinition>> sourcesByNode = new HashMap<>();
        WatermarkView view = watermarks.getView();
        assigned.forEach((assignedNodeId, sources) -> {
            for (SourceDefinition source : sources) {
                for (SourceWatermark.Replica replica : view.listReplicas(source.id())) {
                    if (replica.isWarming()
                            && replica.watermarkMicros() >= timestamps.getMicros(source.id())
                            && !isWarming(source, assignedNodeId, view)) {
                        sourcesByNode
                                .computeIfAbsent(replica.nodeId(), _ -> new ArrayList<>())
                                .add(source);
                    }
                }
            }
        });
        return sourcesByNode;
    }

    int getFailureCount(int nodeId) {
        return failureCounts.getOrDefault(nodeId, 0);
    }

    /** Records that {@code nodeId} did not finish {@code sources}, or throws if trying again is pointless. */
    void recordFailure(int nodeId, List<SourceDefinition> sources, FragmentFailure failure) {
        if (failure.getKind() == FragmentFailure.Kind.QUERY_ERROR) {
            throw failure.getError();
        }
        if (failure.getKind() == FragmentFailure.Kind.REPLICA_ERROR) {
            sources.stream()
                    .filter(source -> failure.concernsSource(source.id()))
                    .forEach(source -> replicaErrors.put(new Replica(source.id(), nodeId), failure.getError()));
            return;
        }
        if (failure.getKind() == FragmentFailure.Kind.RESTORING) {
            refusalNumbers.put(nodeId, refusalCount.incrementAndGet());
        }
        int maximumCount = failure.getKind() == FragmentFailure.Kind.RESTORING ? 2 : Integer.MAX_VALUE;
        int failureCount = failureCounts.merge(nodeId, 1, (count, _) -> Math.min(count + 1, maximumCount));
        if (failureCount > MAX_CONSECUTIVE_FAILURES) {
            throw failure.getError();
        }
        // A repeated failure means that there was no alternative, so give the node or the watermarks time to change.
        if (failureCount > 1) {
            long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(20L * failureCount);
            for (long nowNanos = System.nanoTime(); nowNanos < endNanos; nowNanos = System.nanoTime()) {
                SnapshotChooser.waitForAdvance(watermarks, watermarks.getView(), endNanos - nowNanos, task);
            }
        }
    }

    /** Makes earlier failures of {@code nodeId} count as one, because it has delivered rows since. */
    void recordProgress(int nodeId) {
        failureCounts.computeIfPresent(nodeId, (_, _) -> 1);
    }

    /** Returns how long to wait for a better replica than the one on {@code nodeId}. */
    private long getPreferenceTimeout(SourceDefinition source, int nodeId, WatermarkView view, boolean isCached) {
        if (hasWarmerReplica(source, nodeId, view)) {
            return WARM_REPLICA_TIMEOUT_NANOS;
        }
        return isCached && isUsualReplicaLagSmall(source, nodeId, view) ? USUAL_REPLICA_TIMEOUT_NANOS : 0;
    }

    private boolean hasWarmerReplica(SourceDefinition source, int nodeId, WatermarkView view) {
        return isWarming(source, nodeId, view)
                && listReplicas(source, view).stream()
                        .anyMatch(replica ->
                                !replica.isWarming() && isPreferred(source, replica.nodeId(), nodeId, Set.of(), view));
    }

    /** Returns whether a replica that is preferred to {@code nodeId} is about to apply the snapshot. */
    private boolean isUsualReplicaLagSmall(SourceDefinition source, int nodeId, WatermarkView view) {
        for (SourceWatermark.Replica replica : listReplicas(source, view)) {
            if (isAboutToApply(source, replica) && isPreferred(source, replica.nodeId(), nodeId, Set.of(), view)) {
                return true;
            }
        }
        return false;
    }

    private int chooseNode(SourceDefinition source, WatermarkView view, Set<Integer> preferredNodeIds) {
        int bestNodeId = NO_NODE;
        boolean hasUsableReplica = false;
        LivemirrorException error = null;
        for (SourceWatermark.Replica replica : listReplicas(source, view)) {
            LivemirrorException replicaError =
                    replicaErrors.isEmpty() ? null : replicaErrors.get(new Replica(source.id(), replica.nodeId()));
            if (replicaError != null) {
                error = replicaError;
                continue;
            }
            hasUsableReplica = true;
            if (replica.watermarkMicros() >= timestamps.getMicros(source.id())
                    && (bestNodeId == NO_NODE
                            || isPreferred(source, replica.nodeId(), bestNodeId, preferredNodeIds, view))) {
                bestNodeId = replica.nodeId();
            }
        }
        if (error != null && !hasUsableReplica) {
            throw error;
        }
        return bestNodeId;
    }

    /** Orders replicas by their failures in this query, then by silence, their turn after a refusal, warmth, the preference and the placement. */
    private boolean isPreferred(
            SourceDefinition source, int nodeId, int otherNodeId, Set<Integer> preferredNodeIds, WatermarkView view) {
        int order = Integer.compare(getFailureCount(nodeId), getFailureCount(otherNodeId));
        if (order == 0) {
            order = Boolean.compare(remoteFragments.isSilent(nodeId), remoteFragments.isSilent(otherNodeId));
        }
        if (order == 0) {
            order = Long.compare(refusalNumbers.getOrDefault(nodeId, 0L), refusalNumbers.getOrDefault(otherNodeId, 0L));
        }
        if (order == 0) {
            order = Boolean.compare(isWarming(source, nodeId, view), isWarming(source, otherNodeId, view));
        }
        if (order == 0) {
            order = Boolean.compare(preferredNodeIds.contains(otherNodeId), preferredNodeIds.contains(nodeId));
        }
        if (order == 0) {
            // A replica that the query's catalog does not list has index -1, which is last without a sign.
            List<Integer> nodeIds = source.placement().servingNodeIds();
            order = Integer.compareUnsigned(nodeIds.indexOf(nodeId), nodeIds.indexOf(otherNodeId));
        }
        return order < 0;
    }

    private static boolean isWarming(SourceDefinition source, int nodeId, WatermarkView view) {
        for (SourceWatermark.Replica replica : view.listReplicas(source.id())) {
            if (replica.nodeId() == nodeId) {
                return replica.isWarming();
            }
        }
        return false;
    }
}
