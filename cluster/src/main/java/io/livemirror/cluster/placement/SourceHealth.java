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
 * @param warmingNodeIds the members that do not run at full speed yet
 */
record SourceHealth(int leaderId, List<Integer> voterIds, Set<Integer> readyNodeIds, Set<Integer> warmingNodeIds) {
    /** Returns the health by source id. A source without a quorum has no entry. */
    static Map<Integer, SourceHealth> collect(Catalog catalog, Map<Integer, LoadReport> reports) {
        Map<Integer, Set<Integer>> readyNodeIds = new HashMap<>();
        Map<Integer, Set<Integer>> warmingNodeIds = new HashMap<>();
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
                Set<Integer> warmingIds = warmingNodeIds.computeIfAbsent(replica.sourceId(), _ -> new HashSet<>());
                if (replica.warming()) {
                    warmingIds.add(nodeId);
                }
                if (!replica.quorumVoterIds().isEmpty()) {
                    healths.put(
                            replica.sourceId(),
                            new SourceHealth(nodeId, replica.quorumVoterIds(), readyIds, warmingIds));
                }
            }
        });
        return healths;
    }

    /** Returns whether the log has reached {@code placement} and its members are warm, apart from the nodes that are leaving. */
    boolean isSettled(Placement placement, List<Integer> eligibleNodeIds) {
        return placement.logNodeIds().containsAll(voterIds)
                && placement.logNodeIds().stream()
                        .allMatch(nodeId -> isWarm(nodeId) || !eligibleNodeIds.contains(nodeId));
    }

    boolean isWarm(int nodeId) {
        return readyNodeIds.contains(nodeId) && !warmingNodeIds.contains(nodeId);
    }

    boolean isServed(Placement placement) {
        return placement.servingNodeIds().stream().anyMatch(readyNodeIds::contains);
    }
}
