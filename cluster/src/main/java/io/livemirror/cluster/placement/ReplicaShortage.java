package io.livemirror.cluster.placement;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.Placement;
import io.livemirror.catalog.PlacementLoads.Role;
import io.livemirror.catalog.SourceDefinition;
import java.util.List;
import java.util.stream.Stream;

/** Finds the sources that would not survive the loss of one node, because the balancer has not placed their replicas yet. */
public final class ReplicaShortage {
    private static final int MIN_MEMBER_COUNT = 3;
    private static final int MIN_SERVING_COUNT = 2;

    private ReplicaShortage() {}

    /** Returns whether such a source lacks a replica that {@code nodeId} could hold, or one has yet to return to it. */
    public static boolean needsNode(Catalog catalog, int nodeId) {
        NodeDefinition node = catalog.nodes().get(nodeId);
        int servingCount = Math.min(MIN_SERVING_COUNT, catalog.servingReplicaCount());
        return node != null
                && !node.draining()
                && !node.restarting()
                && catalog.sources().values().stream()
                        .map(SourceDefinition::placement)
                        .anyMatch(placement -> hasVacancy(placement.logNodeIds(), MIN_MEMBER_COUNT, nodeId)
                                || hasVacancy(placement.servingNodeIds(), servingCount, nodeId)
                                || isLent(placement, nodeId));
    }

    /** Returns whether other nodes still have the roles of {@code nodeId} after its planned restart. */
    public static boolean isReturning(Catalog catalog, int nodeId) {
        return catalog.sources().values().stream()
                .map(SourceDefinition::placement)
                .anyMatch(placement -> isLent(placement, nodeId)
                        || (placement.original() != null
                                && placement.original().preferredLeaderId() == nodeId
                                && placement.preferredLeaderId() != nodeId));
    }

    private static boolean isLent(Placement placement, int nodeId) {
        Placement original = placement.original();
        return original != null
                && Stream.of(Role.SERVING, Role.LOG)
                        .anyMatch(role -> role.getNodeIds(original).contains(nodeId)
                                && !role.getNodeIds(placement).contains(nodeId));
    }

    private static boolean hasVacancy(List<Integer> holderIds, int minCount, int nodeId) {
        return holderIds.size() < minCount && !holderIds.contains(nodeId);
    }
}
