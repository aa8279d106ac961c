package io.livemirror.catalog;

import io.livemirror.catalog.PlacementLoads.Role;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the nodes of a new source. While the loads allow, they are consecutive on the ring of node ids (chained
 * declustering). A node then exchanges log messages with four peers, so more of them share a packet, and a slow node's reads
 * can shift along the ring instead of doubling one partner's.
 */
public final class InitialPlacement {
    private InitialPlacement() {}

    /** The first member leads and the first few serve, so each is the node with the fewest sources in that role. */
    public static Placement choose(Catalog catalog) {
        List<Integer> candidates = new ArrayList<>(catalog.nodes().values().stream()
                .filter(node -> !node.draining())
                .map(NodeDefinition::id)
                .toList());
        if (candidates.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "no node can hold a source: all nodes are draining");
        }
        PlacementLoads loads = new PlacementLoads(catalog, _ -> 1);
        List<Integer> members = new ArrayList<>();
        for (Role role : Role.values()) {
            while (members.size() < loads.getTargetCount(role) && !candidates.isEmpty()) {
                Integer member = Collections.min(candidates, loads.compareSuitability(role, members));
                if (!members.isEmpty()) {
                    member = findSuccessor(candidates, members, member, role, loads);
                }
                members.add(member);
                candidates.remove(/* element */ member);
            }
        }
        int servingCount = Math.min(catalog.servingReplicaCount(), members.size());
        return new Placement(members, members, members.subList(0, servingCount), members.getFirst());
    }

    /** Returns the first candidate after the last member that is about as suitable as {@code bestId}. */
    private static int findSuccessor(
            List<Integer> candidates, List<Integer> members, int bestId, Role role, PlacementLoads loads) {
        // Once every node has led a source, the ring has evened out this difference.
        double maxLoad = loads.getLoad(bestId, role) + members.size();
        return candidates.stream()
                .filter(nodeId -> loads.countZonePeers(nodeId, members) == loads.countZonePeers(bestId, members)
                        && loads.getLoad(nodeId, role) <= maxLoad)
                .min(Comparator.<Integer, Boolean>comparing(nodeId -> nodeId < members.getLast())
                        .thenComparingInt(nodeId -> nodeId))
                .orElseThrow();
    }
}
