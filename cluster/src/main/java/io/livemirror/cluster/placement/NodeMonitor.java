package io.livemirror.cluster.placement;

import io.livemirror.cluster.catalog.Catalog;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives the state of each node from its reports in consecutive rounds. */
final class NodeMonitor {
    /** One ready report could predate the creation of a replica that the catalog has just placed. */
    static final int SETTLED_ROUND_COUNT = 2;

    static final int WARM_ROUND_COUNT = 20;
    static final int LOST_ROUND_COUNT = 120;

    /** For how many rounds a node has been ready, serving and silent without interruption. */
    private record RoundCounts(int ready, int serving, int silent) {
        static final RoundCounts NONE = new RoundCounts(0, 0, 0);

        RoundCounts addRound(@Nullable LoadReport report, long catalogVersion) {
            if (report == null) {
                return new RoundCounts(0, 0, silent + 1);
            }
            boolean isReady = report.ready() && report.catalogVersion() == catalogVersion;
            return new RoundCounts(isReady ? ready + 1 : 0, report.sources().isEmpty() ? 0 : serving + 1, 0);
        }
    }

    private final Map<Integer, RoundCounts> roundCounts = new HashMap<>();

    /** Records the {@code reports} of one round, by node id, and returns the resulting states. */
    NodeStates addRound(Catalog catalog, Map<Integer, LoadReport> reports) {
        roundCounts.keySet().retainAll(catalog.nodes().keySet());
        for (int nodeId : catalog.nodes().keySet()) {
            RoundCounts previous = roundCounts.getOrDefault(nodeId, RoundCounts.NONE);
            roundCounts.put(nodeId, previous.addRound(reports.get(nodeId), catalog.version()));
        }
        return new NodeStates(
                selectNodes(counts -> counts.ready() >= SETTLED_ROUND_COUNT),
                selectNodes(counts -> counts.serving() >= WARM_ROUND_COUNT),
                selectNodes(counts -> counts.silent() >= LOST_ROUND_COUNT));
    }

    /** Forgets all rounds, because another node is the balancer and the counts would have a gap. */
    void clearRounds() {
        roundCounts.clear();
    }

    private Set<Integer> selectNodes(Predicate<RoundCounts> condition) {
        return roundCounts.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
