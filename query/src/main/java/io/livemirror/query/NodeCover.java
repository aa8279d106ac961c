package io.livemirror.query;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.core.vector.KeyHashes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds few nodes that together serve a set of sources, for a fragment whose messages cost more than its scan. The
 * result includes the gateway, and differs between gateways, so that their load spreads over all nodes. Thread-safe.
 */
final class NodeCover {
    private final int gatewayNodeId;
    private volatile Cover previous = new Cover(List.of(), Set.of());

    private record Cover(List<SourceDefinition> sources, Set<Integer> nodeIds) {}

    NodeCover(int gatewayNodeId) {
        this.gatewayNodeId = gatewayNodeId;
    }

    /** Returns nodes among which each of {@code sources} has a serving replica. */
    Set<Integer> findNodeIds(List<SourceDefinition> sources) {
        Cover cover = previous;
        if (!cover.sources.equals(sources)) {
            cover = new Cover(sources, computeNodeIds(sources));
            previous = cover;
        }
        return cover.nodeIds;
    }

    /** The greedy set cover: it repeatedly adds the node that serves the most remaining sources. */
    private Set<Integer> computeNodeIds(List<SourceDefinition> sources) {
        Map<Integer, List<SourceDefinition>> remainingByNode = new HashMap<>();
        for (SourceDefinition source : sources) {
            for (int nodeId : source.placement().servingNodeIds()) {
                remainingByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(source);
            }
        }
        Comparator<Map.Entry<Integer, List<SourceDefinition>>> order =
                Comparator.<Map.Entry<Integer, List<SourceDefinition>>>comparingInt(
                                entry -> entry.getValue().size())
                        .thenComparingLong(
                                entry -> KeyHashes.hashLong((long) gatewayNodeId << Integer.SIZE | entry.getKey()));
        Set<Integer> nodeIds = new HashSet<>();
        int addedNodeId = gatewayNodeId;
        while (true) {
            nodeIds.add(addedNodeId);
            for (SourceDefinition source : List.copyOf(remainingByNode.getOrDefault(addedNodeId, List.of()))) {
                for (int nodeId : source.placement().servingNodeIds()) {
                    remainingByNode.computeIfPresent(nodeId, (_, remaining) -> {
                        remaining.removeIf(other -> other.id() == source.id());
                        return remaining.isEmpty() ? null : remaining;
                    });
                }
            }
            if (remainingByNode.isEmpty()) {
                return Set.copyOf(nodeIds);
            }
            addedNodeId = Collections.max(remainingByNode.entrySet(), order).getKey();
        }
    }
}
