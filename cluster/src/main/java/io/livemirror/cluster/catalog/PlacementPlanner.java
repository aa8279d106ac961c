package io.livemirror.cluster.catalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Chooses the nodes of a source from the placement of the others. */
final class PlacementPlanner {
    static final int LOG_REPLICA_COUNT = 3;

    private final Catalog catalog;

    PlacementPlanner(Catalog catalog) {
        this.catalog = catalog;
    }

    Placement placeNewSource() {
        List<NodeDefinition> candidates = new ArrayList<>(catalog.nodes().values().stream()
                .filter(node -> !node.draining())
                .toList());
        if (candidates.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "no node can hold a source: all nodes are draining");
        }
        int memberCount = Math.min(Math.max(LOG_REPLICA_COUNT, catalog.servingReplicaCount()), candidates.size());
        List<NodeDefinition> members = new ArrayList<>();
        while (members.size() < memberCount) {
            int index = members.size();
            // The first member leads and the first few serve, so each is the node with the fewest of that role.
            NodeDefinition member = candidates.stream()
                    .min(Comparator.<NodeDefinition>comparingLong(node -> countInZone(members, node.zone()))
                            .thenComparingLong(node -> index == 0
                                    ? countSources(node, placement -> List.of(placement.preferredLeaderId()))
                                    : 0)
                            .thenComparingLong(node -> index < catalog.servingReplicaCount()
                                    ? countSources(node, Placement::servingNodeIds)
                                    : 0)
                            .thenComparingLong(node -> countSources(node, Placement::logNodeIds)))
                    .orElseThrow();
            members.add(member);
            candidates.remove(member);
        }
        List<Integer> nodeIds = members.stream().map(NodeDefinition::id).toList();
        return new Placement(
                nodeIds,
                nodeIds,
                nodeIds.subList(0, Math.min(catalog.servingReplicaCount(), nodeIds.size())),
                nodeIds.getFirst());
    }

    private static long countInZone(List<NodeDefinition> nodes, String zone) {
        return nodes.stream().filter(node -> node.zone().equals(zone)).count();
    }

    private long countSources(NodeDefinition node, Function<Placement, List<Integer>> role) {
        return catalog.sources().values().stream()
                .filter(source -> role.apply(source.placement()).contains(node.id()))
                .count();
    }
}
