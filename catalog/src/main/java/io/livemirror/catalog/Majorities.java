package io.livemirror.catalog;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The sets of nodes that can save data or confirm rights without the others. */
public final class Majorities {
    private Majorities() {}

    /** Returns whether {@code nodeIds} are a majority of the data nodes, or of any source's members. */
    public static boolean formsMajority(Set<Integer> nodeIds, Catalog catalog) {
        return formsMajorityWithAny(nodeIds, nodeIds, catalog);
    }

    /** Like {@link #formsMajority}, for a majority that includes one of {@code requiredIds}. */
    public static boolean formsMajorityWithAny(Set<Integer> nodeIds, Set<Integer> requiredIds, Catalog catalog) {
        List<Integer> dataNodeIds = catalog.nodes().values().stream()
                .filter(node -> !node.gatewayOnly())
                .map(NodeDefinition::id)
                .toList();
        return Stream.concat(
                        Stream.of(dataNodeIds),
                        catalog.sources().values().stream()
                                .map(source -> source.placement().logNodeIds()))
                .anyMatch(memberIds ->
                        isMajority(nodeIds, memberIds) && memberIds.stream().anyMatch(requiredIds::contains));
    }

    /** Returns the nodes of which a majority confirms rights. Gateways and drained nodes can be stopped at any time. */
    static List<Integer> listVoterIds(Catalog catalog) {
        List<Integer> voterIds = catalog.nodes().values().stream()
                .filter(node -> !node.gatewayOnly())
                .filter(node -> !node.draining()
                        || catalog.sources().values().stream()
                                .anyMatch(source ->
                                        source.placement().logNodeIds().contains(node.id())))
                .map(NodeDefinition::id)
                .toList();
        return voterIds.isEmpty() ? List.copyOf(catalog.nodes().keySet()) : voterIds;
    }

    public static boolean isMajority(Set<Integer> nodeIds, List<Integer> memberIds) {
        return 2 * memberIds.stream().filter(nodeIds::contains).count() > memberIds.size();
    }
}
