package io.livemirror.catalog;

import io.livemirror.catalog.PlacementLoads.Role;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the nodes of a new source. While the loads allow, they are consecutive on the {@link NodeRing} (chained
 * declustering). A node then exchanges log messages with four peers, so more of them share a packet, and a slow node's reads
 * can shift along the ring instead of doubling one partner's.
 */
public final class InitialPlacement {
    private InitialPlacement() {}

    /** The first member leads and the first few serve, so each is the node with the fewest sources in that role. */
    public static Placement choose(Catalog catalog) {
        List<Integer> ringIds =
                NodeRing.sortNodes(catalog.nodes().values().stream()
                                .filter(node -> !node.draining())
                                .toList())
                        .stream()
                        .map(NodeDefinition::id)
                        .toList();
        List<Integer> candidates = new ArrayList<>(ringIds);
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
                    member = findSuccessor(ringIds, members, member, role, loads);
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
            List<Integer> ringIds, List<Integer> members, int bestId, Role role, PlacementLoads loads) {
        // Once every node has led a source, the ring has evened out this difference.
        double maxLoad = loads.getLoad(bestId, role) + members.size();
        int lastIndex = ringIds.indexOf(members.getLast());
        return IntStream.range(1, ringIds.size())
                .map(offset -> ringIds.get((lastIndex + offset) % ringIds.size()))
                .filter(nodeId -> !members.contains(nodeId)
                        && loads.countZonePeers(nodeId, members) == loads.countZonePeers(bestId, members)
                        && loads.getLoad(nodeId, role) <= maxLoad)
                .findFirst()
                .orElseThrow();
    }
}
