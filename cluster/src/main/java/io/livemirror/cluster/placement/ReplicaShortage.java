package io.livemirror.cluster.placement;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceDefinition;
import java.util.List;

/** Finds the sources that would not survive the loss of one node, because the balancer has not placed their replicas yet. */
public final class ReplicaShortage {
    private static final int MIN_MEMBER_COUNT = 3;
    private static final int MIN_SERVING_COUNT = 2;

    private ReplicaShortage() {}

    /** Returns whether such a source lacks a replica that {@code nodeId} could hold. */
    public static boolean needsNode(Catalog catalog, int nodeId) {
        NodeDefinition node = catalog.nodes().get(nodeId);
        int servingCount = Math.min(MIN_SERVING_COUNT, catalog.servingReplicaCount());
        return node != null
                && !node.draining()
                && catalog.sources().values().stream()
                        .map(SourceDefinition::placement)
                        .anyMatch(placement -> hasVacancy(placement.logNodeIds(), MIN_MEMBER_COUNT, nodeId)
                                || hasVacancy(placement.servingNodeIds(), servingCount, nodeId));
    }

    private static boolean hasVacancy(List<Integer> holderIds, int minCount, int nodeId) {
        return holderIds.size() < minCount && !holderIds.contains(nodeId);
    }
}
