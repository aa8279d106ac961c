package io.livemirror.cluster.source.watermark;

import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.NodeRing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Divides a large cluster into about the square root of its node count in groups. The first aggregators of all groups are in the
 * largest zone and the second ones in the next, so the loss of a zone leaves one whole plane.
 */
final class ReportGroups {
    private static final int MAX_SINGLE_GROUP_NODE_COUNT = 10;

    /** {@code aggregatorIds} are in the order of their planes. */
    record Group(Set<Integer> nodeIds, List<Integer> aggregatorIds) {}

    private ReportGroups() {}

    static List<Group> divideNodes(List<NodeDefinition> hosts, List<Integer> subscriberIds) {
        List<NodeDefinition> ring = NodeRing.sortNodes(hosts);
        List<String> zones = NodeRing.listZones(hosts);
        int groupCount = ring.size() <= MAX_SINGLE_GROUP_NODE_COUNT ? 1 : (int) Math.sqrt(ring.size());
        List<Group> groups = new ArrayList<>();
        for (int index = 0; index < groupCount; index++) {
            List<NodeDefinition> candidates = new ArrayList<>(
                    ring.subList(index * ring.size() / groupCount, (index + 1) * ring.size() / groupCount));
            Set<Integer> nodeIds = new HashSet<>();
            candidates.forEach(node -> nodeIds.add(node.id()));
            for (int subscriberId : subscriberIds) {
                if (subscriberId % groupCount == index) {
                    nodeIds.add(subscriberId);
                }
            }
            int firstId = takeAggregator(candidates, zones, 0);
            // Neighbors on the ring share sources, and no source should have two members with this extra load.
            Collections.rotate(candidates, candidates.size() / 2 + 1);
            groups.add(new Group(nodeIds, List.of(firstId, takeAggregator(candidates, zones, 1))));
        }
        return groups;
    }

    /** Prefers the plane's zone, and then any but that of the other plane. */
    private static int takeAggregator(List<NodeDefinition> candidates, List<String> zones, int planeIndex) {
        NodeDefinition aggregator = Collections.min(
                candidates,
                Comparator.comparing((NodeDefinition node) -> zones.indexOf(node.zone()) != planeIndex)
                        .thenComparing(node -> zones.indexOf(node.zone()) == 1 - planeIndex));
        candidates.remove(aggregator);
        return aggregator.id();
    }
}
