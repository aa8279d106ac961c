package io.livemirror.cluster.placement;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NodeDefinition;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives the state of each node from its reports in consecutive rounds. */
final class NodeMonitor {
    static final int RUNNING_ROUND_COUNT = 2;
    static final int OVERDUE_ROUND_COUNT = 900;
    static final int SILENT_ROUND_COUNT = 3;
    static final int LOST_ROUND_COUNT = 120;
    /** The operator has already given up a node that is draining or has left the catalog. */
    static final int ABANDONED_ROUND_COUNT = 3;

    /** For how many rounds a node has been reporting, prepared for a restart and silent without interruption. */
    private record RoundCounts(int reporting, int prepared, int silent) {
        static final RoundCounts NONE = new RoundCounts(0, 0, 0);

        RoundCounts addRound(@Nullable LoadReport report, boolean isPrepared) {
            return report == null
                    ? new RoundCounts(0, 0, silent + 1)
                    : new RoundCounts(reporting + 1, isPrepared ? prepared + 1 : 0, 0);
        }
    }

    private final Map<Integer, RoundCounts> roundCounts = new HashMap<>();

    /** Records the {@code reports} of one round, by node id, and returns the resulting states. */
    NodeStates addRound(Catalog catalog, Map<Integer, LoadReport> reports) {
        Set<Integer> nodeIds = new HashSet<>(catalog.nodes().keySet());
        catalog.sources()
                .values()
                .forEach(source -> nodeIds.addAll(source.placement().logNodeIds()));
        roundCounts.keySet().retainAll(nodeIds);
        for (int nodeId : nodeIds) {
            NodeDefinition node = catalog.nodes().get(nodeId);
            boolean isPrepared = node != null
                    && node.restarting()
                    && (roundCounts.getOrDefault(nodeId, RoundCounts.NONE).prepared() > 0
                            || RestartProgress.compute(catalog, nodeId, reports).isFinished());

            roundCounts.put(
                    nodeId,
                    roundCounts.getOrDefault(nodeId, RoundCounts.NONE).addRound(reports.get(nodeId), isPrepared));
        }
        Set<Integer> expiredNodeIds = selectNodes(counts -> counts.silent() >= LOST_ROUND_COUNT);
        Set<Integer> lostNodeIds = new HashSet<>(expiredNodeIds);
        for (int nodeId : selectNodes(counts -> counts.silent() >= ABANDONED_ROUND_COUNT)) {
            NodeDefinition node = catalog.nodes().get(nodeId);
            if (node == null || node.draining()) {
                lostNodeIds.add(nodeId);
            }
        }
        return new NodeStates(
                selectNodes(counts -> counts.reporting() >= RUNNING_ROUND_COUNT),
                selectNodes(counts -> counts.prepared() >= OVERDUE_ROUND_COUNT),
                selectNodes(counts -> counts.silent() >= SILENT_ROUND_COUNT),
                selectCapacity(reports, LoadReport.Capacity.FAILING),
                selectCapacity(reports, LoadReport.Capacity.FULL),
                lostNodeIds,
                expiredNodeIds);
    }

    /** A node that is only cut off registers again at once. With its former silence, each round would remove it again. */
    void forgetNodes(Collection<Integer> removedNodeIds) {
        roundCounts.keySet().removeAll(removedNodeIds);
    }

    /** Forgets all rounds, because another node is the balancer and the counts would have a gap. */
    void clearRounds() {
        roundCounts.clear();
    }

    private static Set<Integer> selectCapacity(Map<Integer, LoadReport> reports, LoadReport.Capacity capacity) {
        return reports.entrySet().stream()
                .filter(entry -> entry.getValue().capacity() == capacity)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private Set<Integer> selectNodes(Predicate<RoundCounts> condition) {
        return roundCounts.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
