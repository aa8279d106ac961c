package io.livemirror.cluster.placement;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Placement;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.ReplicaStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The state of a source that has a quorum, from one round of reports.
 *
 * @param readyNodeIds the members of the placement that vote, and serve if they should
 */
record SourceHealth(List<Integer> voterIds, Set<Integer> readyNodeIds) {
    /** Returns the health by source id. A source without a quorum has no entry. */
    static Map<Integer, SourceHealth> collect(Catalog catalog, Map<Integer, LoadReport> reports) {
        Map<Integer, Set<Integer>> readyNodeIds = new HashMap<>();
        Map<Integer, SourceHealth> healths = new HashMap<>();
        reports.forEach((nodeId, report) -> {
            for (ReplicaStatus replica : report.replicas()) {
                SourceDefinition source = catalog.sources().get(replica.sourceId());
                Set<Integer> readyIds = readyNodeIds.computeIfAbsent(replica.sourceId(), _ -> new HashSet<>());
                if (source != null
                        && replica.voting()
                        && (replica.serving()
                                || !source.placement().servingNodeIds().contains(nodeId))) {
                    readyIds.add(nodeId);
                }
                if (!replica.quorumVoterIds().isEmpty()) {
                    healths.put(replica.sourceId(), new SourceHealth(replica.quorumVoterIds(), readyIds));
                }
            }
        });
        return healths;
    }

    /** Returns whether the log has reached {@code placement}, apart from the nodes that are leaving. */
    boolean isSettled(Placement placement, List<Integer> eligibleNodeIds) {
        return placement.logNodeIds().containsAll(voterIds)
                && placement.logNodeIds().stream()
                        .allMatch(nodeId -> readyNodeIds.contains(nodeId) || !eligibleNodeIds.contains(nodeId));
    }

    boolean isServed(Placement placement) {
        return placement.servingNodeIds().stream().anyMatch(readyNodeIds::contains);
    }
}
