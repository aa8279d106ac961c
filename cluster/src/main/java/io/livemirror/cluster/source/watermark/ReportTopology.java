package io.livemirror.cluster.source.watermark;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The nodes with which one node exchanges reports. In a small cluster that is all of them. A larger one has about the
 * square root of its node count in groups, each with two aggregators. A member talks only to those, and an aggregator also
 * to one aggregator of each other group. So two paths with no node in common connect any two members.
 *
 * @param scopes says, by neighbor, whose reports this node sends to it
 * @param groupIds the nodes of this node's group
 * @param maxNeighborCount that of the busiest node
 */
record ReportTopology(SortedMap<Integer, Scope> scopes, Set<Integer> groupIds, int maxNeighborCount) {
    /** Up to this size, an aggregator would have as many neighbors as each node has without any. */
    private static final int MAX_DIRECT_NODE_COUNT = 6;

    private static final int MAX_SINGLE_GROUP_NODE_COUNT = 10;
    private static final int AGGREGATOR_COUNT = 2;

    /** Whose reports a neighbor gets. */
    enum Scope {
        OWN,
        GROUP,
        ALL
    }

    static ReportTopology computeFor(int nodeId, List<Integer> nodeIds) {
        SortedMap<Integer, Scope> scopes = new TreeMap<>();
        int nodeCount = nodeIds.size();
        if (nodeCount <= MAX_DIRECT_NODE_COUNT || !nodeIds.contains(nodeId)) {
            nodeIds.stream().filter(id -> id != nodeId).forEach(id -> scopes.put(id, Scope.OWN));
            return new ReportTopology(scopes, Set.of(nodeId), scopes.size());
        }
        int groupCount = nodeCount <= MAX_SINGLE_GROUP_NODE_COUNT ? 1 : (int) Math.sqrt(nodeCount);
        List<List<Integer>> groups = IntStream.range(0, groupCount)
                .mapToObj(
                        index -> nodeIds.subList(index * nodeCount / groupCount, (index + 1) * nodeCount / groupCount))
                .toList();
        List<Integer> ownGroup = groups.stream()
                .filter(group -> group.contains(nodeId))
                .findFirst()
                .orElseThrow();
        int rank = ownGroup.indexOf(nodeId);
        if (rank < AGGREGATOR_COUNT) {
            groups.forEach(group -> scopes.put(group.get(rank), Scope.GROUP));
            ownGroup.forEach(id -> scopes.put(id, Scope.ALL));
            scopes.remove(nodeId);
        } else {
            ownGroup.subList(0, AGGREGATOR_COUNT).forEach(id -> scopes.put(id, Scope.OWN));
        }
        return new ReportTopology(scopes, Set.copyOf(ownGroup), Math.ceilDiv(nodeCount, groupCount) + groupCount - 2);
    }
}
