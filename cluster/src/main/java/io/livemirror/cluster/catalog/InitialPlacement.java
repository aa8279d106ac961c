package io.livemirror.cluster.catalog;

import io.livemirror.cluster.catalog.PlacementLoads.Role;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the nodes of a new source. Nodes that already share sources are placed together again while that keeps the
 * loads even. A node then exchanges log messages with few peers, so more of them share a packet, and half of the nodes
 * can answer a query over all sources.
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
                Set<Integer> partnerIds =
                        members.isEmpty() ? Set.of() : findPartners(catalog, loads, role, members.getFirst());
                Integer member = Collections.min(
                        candidates,
                        Comparator.<Integer>comparingLong(nodeId -> loads.countZonePeers(nodeId, members))
                                .thenComparing(nodeId -> !partnerIds.contains(nodeId))
                                .thenComparing(loads.compareSuitability(role, members)));
                members.add(member);
                candidates.remove(/* element */ member);
            }
        }
        int servingCount = Math.min(catalog.servingReplicaCount(), members.size());
        return new Placement(members, members, members.subList(0, servingCount), members.getFirst());
    }

    /** Returns the nodes that follow {@code leaderId} in {@code role}, or that it follows, unless they have more load. */
    private static Set<Integer> findPartners(Catalog catalog, PlacementLoads loads, Role role, int leaderId) {
        Set<Integer> partnerIds = new HashSet<>();
        for (SourceDefinition source : catalog.sources().values()) {
            List<Integer> holderIds = role.getNodeIds(source.placement());
            if (source.placement().preferredLeaderId() == leaderId) {
                partnerIds.addAll(holderIds);
            } else if (holderIds.contains(leaderId)) {
                partnerIds.add(source.placement().preferredLeaderId());
            }
        }
        // A log costs little, so one more of them is worth a peer less.
        double maxLoad = loads.getLoad(leaderId, role) + (role == Role.LOG ? 1 : 0);
        partnerIds.removeIf(nodeId -> loads.getLoad(nodeId, role) > maxLoad);
        return partnerIds;
    }
}
