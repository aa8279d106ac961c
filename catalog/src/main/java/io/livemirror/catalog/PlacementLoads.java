package io.livemirror.catalog;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/** Each node's load in each role: the sum of the weights of the sources for which it has that role. */
public final class PlacementLoads {
    public enum Role {
        LEADER,
        SERVING,
        LOG;

        public List<Integer> getNodeIds(Placement placement) {
            return switch (this) {
                case LEADER -> List.of(placement.preferredLeaderId());
                case SERVING -> placement.servingNodeIds();
                case LOG -> placement.logNodeIds();
            };
        }
    }

    private record NodeRole(int nodeId, Role role) {}

    private final Catalog catalog;
    private final Map<NodeRole, Double> loads = new HashMap<>();

    public PlacementLoads(Catalog catalog, IntToDoubleFunction sourceWeights) {
        this.catalog = catalog;
        for (SourceDefinition source : catalog.sources().values()) {
            for (Role role : Role.values()) {
                role.getNodeIds(source.placement())
                        .forEach(nodeId -> addLoad(nodeId, role, sourceWeights.applyAsDouble(source.id())));
            }
        }
    }

    /** Returns how many nodes should have {@code role} for each source, if the cluster has enough. */
    public int getTargetCount(Role role) {
        return switch (role) {
            case LEADER -> 1;
            case SERVING -> catalog.servingReplicaCount();
            case LOG -> catalog.getLogReplicaCount();
        };
    }

    public double getLoad(int nodeId, Role role) {
        return loads.getOrDefault(new NodeRole(nodeId, role), 0.0);
    }

    public void addLoad(int nodeId, Role role, double weight) {
        loads.merge(new NodeRole(nodeId, role), weight, Double::sum);
    }

    /** Returns how many of {@code nodeIds}, apart from {@code nodeId} itself, are in its zone. */
    public long countZonePeers(int nodeId, Collection<Integer> nodeIds) {
        return nodeIds.stream()
                .filter(other -> other != nodeId && getZone(other).equals(getZone(nodeId)))
                .count();
    }

    /** Orders nodes from the best to the worst for {@code role}: first by zone diversity, then by load. */
    public Comparator<Integer> compareSuitability(Role role, Collection<Integer> holderIds) {
        return Comparator.<Integer>comparingLong(nodeId -> countZonePeers(nodeId, holderIds))
                .thenComparingDouble(nodeId -> getLoad(nodeId, role))
                .thenComparingDouble(nodeId -> getLoad(nodeId, Role.SERVING))
                .thenComparingDouble(nodeId -> getLoad(nodeId, Role.LOG))
                .thenComparingInt(nodeId -> nodeId);
    }

    private String getZone(int nodeId) {
        NodeDefinition node = catalog.nodes().get(nodeId);
        return node == null ? "" : node.zone();
    }
}
