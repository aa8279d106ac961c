package io.livemirror.catalog;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The order in which nodes are neighbors: by id within each zone, with the zones evenly interleaved. */
public final class NodeRing {
    private NodeRing() {}

    public static List<NodeDefinition> sortNodes(Collection<NodeDefinition> nodes) {
        Map<Integer, Double> positions = new HashMap<>();
        for (List<NodeDefinition> zone : groupByZone(nodes)) {
            for (int index = 0; index < zone.size(); index++) {
                positions.put(zone.get(index).id(), (index + 0.5) / zone.size());
            }
        }
        return nodes.stream()
                .sorted(Comparator.comparingDouble((NodeDefinition node) -> positions.getOrDefault(node.id(), 0.0))
                        .thenComparing(NodeDefinition::zone))
                .toList();
    }

    /** Returns the zones of {@code nodes}, the largest first. */
    public static List<String> listZones(Collection<NodeDefinition> nodes) {
        return groupByZone(nodes).stream()
                .sorted(Comparator.comparingInt(zone -> -zone.size()))
                .map(zone -> zone.getFirst().zone())
                .toList();
    }

    private static Collection<List<NodeDefinition>> groupByZone(Collection<NodeDefinition> nodes) {
        return nodes.stream()
                .sorted(Comparator.comparingInt(NodeDefinition::id))
                .collect(Collectors.groupingBy(NodeDefinition::zone, TreeMap::new, Collectors.toList()))
                .values();
    }
}
