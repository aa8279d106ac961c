package io.livemirror.cluster.catalog;

import io.livemirror.cluster.catalog.PlacementLoads.Role;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Chooses the nodes of a new source. */
final class InitialPlacement {
    private InitialPlacement() {}

    /** The first member leads and the first few serve, so each is the node with the fewest sources in that role. */
    static Placement choose(Catalog catalog) {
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
                members.add(member);
                candidates.remove(/* element */ member);
            }
        }
        int servingCount = Math.min(catalog.servingReplicaCount(), members.size());
        return new Placement(members, members, members.subList(0, servingCount), members.getFirst());
    }
}
