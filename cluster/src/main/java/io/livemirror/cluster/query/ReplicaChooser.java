package io.livemirror.cluster.query;

import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the serving replica that reads each source for one query, and remembers the replicas that failed it. Without
 * failures the choice is stable, so that the aggregate cache hits, unless that replica has not applied the snapshot.
 */
final class ReplicaChooser {
    private static final int NO_NODE = -1;
    private static final int MAX_CONSECUTIVE_FAILURES = 16;

    private final ClusterWatermarks watermarks;
    private final long timestampMicros;
    private final QueryTask task;
    private final Map<Integer, Integer> failureCounts = new ConcurrentHashMap<>();
    private final Map<Replica, LivemirrorException> replicaErrors = new ConcurrentHashMap<>();

    private record Replica(int sourceId, int nodeId) {}

    ReplicaChooser(ClusterWatermarks watermarks, long timestampMicros, QueryTask task) {
        this.watermarks = watermarks;
        this.timestampMicros = timestampMicros;
        this.task = task;
    }

    /** Groups {@code sources} by node. It waits, up to a timeout, for a source that no replica can serve now. */
    Map<Integer, List<SourceDefinition>> assignSources(List<SourceDefinition> sources) {
        Map<Integer, List<SourceDefinition>> sourcesByNode = new TreeMap<>();
        WatermarkView view = watermarks.getView();
        long startNanos = System.nanoTime();
        for (SourceDefinition source : sources) {
            int nodeId = chooseNode(source, view);
            while (nodeId == NO_NODE) {
                long remainingNanos = SnapshotChooser.REPLICA_TIMEOUT_NANOS - (System.nanoTime() - startNanos);
                if (remainingNanos <= 0) {
                    throw new LivemirrorException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "source \"%s\" has no reachable replica that has applied the snapshot at %s"
                                    .formatted(source.name(), QuerySnapshot.formatTimestamp(timestampMicros)));
                }
                view = SnapshotChooser.waitForAdvance(watermarks, view, remainingNanos, task);
                nodeId = chooseNode(source, view);
            }
            sourcesByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(source);
        }
        return sourcesByNode;
    }

    int getFailureCount(int nodeId) {
        return failureCounts.getOrDefault(nodeId, 0);
    }

    /** Records that {@code nodeId} did not finish {@code sources}, or throws if trying again is pointless. */
    void recordFailure(int nodeId, List<SourceDefinition> sources, FragmentFailure failure) {
        if (failure.getKind() == FragmentFailure.Kind.REPLICA_ERROR) {
            sources.stream()
                    .filter(source -> failure.concernsSource(source.id()))
                    .forEach(source -> replicaErrors.put(new Replica(source.id(), nodeId), failure.getError()));
            return;
        }
        int failureCount = failureCounts.merge(nodeId, 1, Integer::sum);
        if (failure.getKind() == FragmentFailure.Kind.QUERY_ERROR || failureCount > MAX_CONSECUTIVE_FAILURES) {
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

    private int chooseNode(SourceDefinition source, WatermarkView view) {
        SourceWatermark watermark = view.findSource(source.id());
        int bestNodeId = NO_NODE;
        int bestRank = Integer.MAX_VALUE;
        boolean hasUsableReplica = false;
        LivemirrorException error = null;
        List<Integer> servingNodeIds = source.placement().servingNodeIds();
        for (SourceWatermark.Replica replica :
                watermark == null ? List.<SourceWatermark.Replica>of() : watermark.replicas()) {
            LivemirrorException replicaError = replicaErrors.get(new Replica(source.id(), replica.nodeId()));
            if (replicaError != null) {
                error = replicaError;
                continue;
            }
            hasUsableReplica = true;
            int rankCount = servingNodeIds.size() + 1;
            int rank = getFailureCount(replica.nodeId()) * rankCount
                    + Math.floorMod(servingNodeIds.indexOf(replica.nodeId()), rankCount);
            if (replica.watermarkMicros() >= timestampMicros && rank < bestRank) {
                bestRank = rank;
                bestNodeId = replica.nodeId();
            }
        }
        if (error != null && !hasUsableReplica) {
            throw error;
        }
        return bestNodeId;
    }
}
