package io.livemirror.cluster.placement;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.Placement;
import io.livemirror.catalog.PlacementLoads;
import io.livemirror.catalog.PlacementLoads.Role;
import io.livemirror.catalog.SourceDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;

/**
 * Plans one round of placement changes. A move takes two rounds, so that a source never has too few replicas: one adds a
 * replica, and a later one, once that is warm, removes the least suitable replica.
 *
 * <p>A node that is restarting loses its roles like one that is draining. Its sources record their {@linkplain Placement#original
 * original placement} and return to it, because that node's disk has cached their files.
 */
final class MovePlanner {
    /** The bound on the rate of moves: a node rebuilds this many replicas at a time, or more if they are light. */
    private static final int MIN_ARRIVAL_COUNT = 2;

    private static final double MAX_ARRIVAL_WEIGHT = 8;
    /** Loads that differ by less than this fraction of the higher one are left alone. */
    private static final double LOAD_TOLERANCE = 0.1;

    private final Catalog catalog;
    private final NodeStates nodes;
    private final Map<Integer, SourceHealth> healths;
    private final IntToDoubleFunction sourceWeights;
    private final PlacementLoads loads;
    private final List<Integer> eligibleNodeIds;
    private final Map<Integer, Set<Integer>> arrivingSourceIds = new HashMap<>();

    MovePlanner(
            Catalog catalog, NodeStates nodes, Map<Integer, SourceHealth> healths, IntToDoubleFunction sourceWeights) {
        this.catalog = catalog;
        this.nodes = nodes;
        this.healths = healths;
        this.sourceWeights = sourceWeights;
        loads = new PlacementLoads(catalog, sourceWeights);
        eligibleNodeIds = catalog.nodes().values().stream()
                .filter(node -> isInService(node.id()) && !node.restarting())
                .map(NodeDefinition::id)
                .toList();
    }

    /**
     * Returns the sources whose placement changes. Each source is repaired by itself, and balancing waits until none needs
     * repair. A source that has no quorum or no serving replica may wait for the operator, so no other waits for it.
     */
    List<SourceDefinition> planRound() {
        List<SourceDefinition> servedSources = new ArrayList<>();
        boolean isSettled = true;
        for (SourceDefinition source : catalog.sources().values()) {
            SourceHealth health = healths.get(source.id());
            if (health != null && health.isServed(source.placement())) {
                servedSources.add(source);
                isSettled &=
                        source.placement().original() == null && health.isSettled(source.placement(), eligibleNodeIds);
                source.placement().logNodeIds().stream()
                        .filter(nodeId -> !health.readyNodeIds().contains(nodeId))
                        .forEach(nodeId -> getArrivals(nodeId).add(source.id()));
            }
        }
        List<SourceDefinition> changes = new ArrayList<>();
        for (SourceDefinition source : catalog.sources().values()) {
            SourceHealth health = healths.get(source.id());
            if (health != null) {
                Placement placement = trackOriginal(
                        source.placement(), repairPlacement(source, health).orElse(source.placement()));
                if (!placement.equals(source.placement())) {
                    changes.add(source.withPlacement(placement));
                }
            }
        }
        if (isSettled && changes.isEmpty()) {
            for (SourceDefinition source : servedSources) {
                balanceRole(source, Role.SERVING)
                        .or(() -> balanceRole(source, Role.LOG))
                        .or(() -> balanceRole(source, Role.LEADER))
                        .map(source::withPlacement)
                        .ifPresent(changes::add);
            }
        }
        return changes;
    }

    /** Only the steps that take something from a running node wait for the source to settle. */
    private Optional<Placement> repairPlacement(SourceDefinition source, SourceHealth health) {
        Optional<Placement> repaired = returnReplica(source, Role.SERVING)
                .or(() -> returnReplica(source, Role.LOG))
                .or(() -> addMissingReplica(source, Role.SERVING))
                .or(() -> addMissingReplica(source, Role.LOG))
                .or(() -> removeLostReplica(source, Role.SERVING, health))
                .or(() -> removeLostReplica(source, Role.LOG, health));
        if (!health.isSettled(source.placement(), eligibleNodeIds)) {
            return repaired;
        }
        return repaired.or(() -> removeSurplusReplica(source, Role.SERVING))
                .or(() -> removeSurplusReplica(source, Role.LOG))
                .or(() -> returnReplica(source, Role.LEADER))
                .or(() -> addMissingReplica(source, Role.LEADER));
    }

    /** Returns {@code next} with the placement that it must return to, from the start of a planned restart until it has returned. */
    private Placement trackOriginal(Placement current, Placement next) {
        Placement original = Objects.requireNonNullElse(current.original(), current);
        boolean hasReturned = original.logNodeIds().stream().allMatch(eligibleNodeIds::contains)
                && (current.original() == null || (next.equals(current) && hasSameRoles(current, original)));
        boolean canReturn = original.logNodeIds().stream().allMatch(this::isInService)
                && Stream.of(Role.values())
                        .allMatch(role -> role.getNodeIds(original).size() == loads.getTargetCount(role));
        return next.withOriginal(canReturn && !hasReturned ? original : null);
    }

    private static boolean hasSameRoles(Placement first, Placement second) {
        return Stream.of(Role.values())
                .allMatch(role -> Set.copyOf(role.getNodeIds(first)).equals(Set.copyOf(role.getNodeIds(second))));
    }

    private boolean isInService(int nodeId) {
        NodeDefinition node = catalog.nodes().get(nodeId);
        return node != null
                && !node.draining()
                && !nodes.lostNodeIds().contains(nodeId)
                && !nodes.failingNodeIds().contains(nodeId);
    }

    private Optional<Placement> returnReplica(SourceDefinition source, Role role) {
        return listOriginalHolders(source.placement(), role).stream()
                .filter(nodeId -> canTakeRole(source.placement(), role, nodeId) && hasRoomForArrival(role, nodeId))
                .findFirst()
                .map(nodeId -> addReplica(source, role, nodeId));
    }

    private static List<Integer> listOriginalHolders(Placement placement, Role role) {
        return placement.original() == null ? List.of() : role.getNodeIds(placement.original());
    }

    /** Removes a lost node that has been replaced, in the log by a voter, or that never became a voter. */
    private Optional<Placement> removeLostReplica(SourceDefinition source, Role role, SourceHealth health) {
        List<Integer> holderIds = role.getNodeIds(source.placement());
        long replicaCount = holderIds.stream()
                .filter(nodeId -> role != Role.LOG || health.voterIds().contains(nodeId))
                .count();
        boolean hasSurplus = replicaCount > loads.getTargetCount(role);
        return holderIds.stream()
                .filter(nodeId -> holderIds.size() > 1 && nodes.lostNodeIds().contains(nodeId))
                .filter(nodeId -> hasSurplus || !health.voterIds().contains(nodeId))
                .filter(nodeId ->
                        role != Role.LOG || !source.placement().servingNodeIds().contains(nodeId))
                .findFirst()
                .map(nodeId -> removeReplica(source, role, nodeId));
    }

    private Optional<Placement> addMissingReplica(SourceDefinition source, Role role) {
        List<Integer> holderIds = role.getNodeIds(source.placement()).stream()
                .filter(nodeId -> eligibleNodeIds.contains(nodeId) && !(role == Role.LOG && needsOtherVoter(nodeId)))
                .toList();
        boolean isUnserved = role == Role.SERVING && holderIds.stream().allMatch(this::needsOtherVoter);
        if (holderIds.size() >= loads.getTargetCount(role) && !isUnserved) {
            return Optional.empty();
        }
        // A member that has the log can serve without a change of voters, which is not worth making for a restart.
        List<Integer> memberIds = source.placement().logNodeIds().stream()
                .filter(nodeId -> canTakeRole(source.placement(), role, nodeId))
                .toList();
        boolean promotesMember = !memberIds.isEmpty()
                && role.getNodeIds(source.placement()).stream()
                        .anyMatch(nodeId -> isInService(nodeId) && (isUnserved || !eligibleNodeIds.contains(nodeId)));
        return listCandidates(source.placement(), role)
                .filter(nodeId -> !promotesMember || memberIds.contains(nodeId))
                .min(Comparator.<Integer, Boolean>comparing(nodes.fullNodeIds()::contains)
                        .thenComparing(loads.compareSuitability(role, holderIds)))
                .map(nodeId -> addReplica(source, role, nodeId));
    }

    /** A vote is cheap to replace. A serving replica is not, so it waits for its node while the source has another. */
    private boolean needsOtherVoter(int nodeId) {
        return nodes.silentNodeIds().contains(nodeId) && catalog.features().hasLevel5();
    }

    private Optional<Placement> removeSurplusReplica(SourceDefinition source, Role role) {
        List<Integer> holderIds = role.getNodeIds(source.placement());
        return findLeavingNode(source.placement(), role, holderIds)
                .filter(_ -> holderIds.size() > loads.getTargetCount(role))
                .map(nodeId -> removeReplica(source, role, nodeId));
    }

    private Placement removeReplica(SourceDefinition source, Role role, int leavingId) {
        Placement placement = source.placement();
        List<Integer> holderIds = role.getNodeIds(placement);
        loads.addLoad(leavingId, role, -sourceWeights.applyAsDouble(source.id()));
        List<Integer> remainingIds =
                holderIds.stream().filter(nodeId -> nodeId != leavingId).toList();
        if (role == Role.LOG) {
            return new Placement(
                    placement.initialNodeIds(),
                    remainingIds,
                    placement.servingNodeIds(),
                    placement.preferredLeaderId());
        }
        int leaderId = remainingIds.contains(placement.preferredLeaderId())
                ? placement.preferredLeaderId()
                : Collections.min(
                        remainingIds,
                        Comparator.<Integer, Boolean>comparing(nodeId -> !eligibleNodeIds.contains(nodeId))
                                .thenComparing(nodeId -> !listOriginalHolders(placement, Role.LEADER)
                                        .contains(nodeId))
                                .thenComparing(loads.compareSuitability(Role.LEADER, List.of())));
        if (leaderId != placement.preferredLeaderId()) {
            loads.addLoad(leaderId, Role.LEADER, sourceWeights.applyAsDouble(source.id()));
        }
        return assignLeader(placement, remainingIds, leaderId);
    }

    /** Adds a replica if removing the least suitable one afterwards would spread the zones or the load better. */
    private Optional<Placement> balanceRole(SourceDefinition source, Role role) {
        List<Integer> holderIds = role.getNodeIds(source.placement());
        double weight = sourceWeights.applyAsDouble(source.id());
        return findLeavingNode(source.placement(), role, holderIds).flatMap(leavingId -> {
            List<Integer> remainingIds = holderIds.stream()
                    .filter(nodeId -> !nodeId.equals(leavingId))
                    .toList();
            return listCandidates(source.placement(), role)
                    .filter(nodeId -> !nodes.fullNodeIds().contains(nodeId))
                    .min(loads.compareSuitability(role, remainingIds))
                    .filter(arrivingId -> isImprovement(role, leavingId, arrivingId, remainingIds, weight))
                    .map(arrivingId -> {
                        loads.addLoad(leavingId, role, -weight);
                        return addReplica(source, role, arrivingId);
                    });
        });
    }

    private boolean isImprovement(Role role, int leavingId, int arrivingId, List<Integer> remainingIds, double weight) {
        long zoneGain = loads.countZonePeers(leavingId, remainingIds) - loads.countZonePeers(arrivingId, remainingIds);
        return zoneGain == 0
                ? loads.getLoad(arrivingId, role) + weight < (1 - LOAD_TOLERANCE) * loads.getLoad(leavingId, role)
                : zoneGain > 0;
    }

    private Optional<Integer> findLeavingNode(Placement placement, Role role, List<Integer> holderIds) {
        return holderIds.stream()
                .filter(nodeId ->
                        role != Role.LOG || !placement.servingNodeIds().contains(nodeId))
                .max(Comparator.<Integer, Boolean>comparing(nodeId -> !eligibleNodeIds.contains(nodeId))
                        .thenComparing(
                                nodeId -> !listOriginalHolders(placement, role).contains(nodeId))
                        .thenComparing(loads.compareSuitability(role, holderIds)));
    }

    private Stream<Integer> listCandidates(Placement placement, Role role) {
        return eligibleNodeIds.stream()
                .filter(nodeId -> canTakeRole(placement, role, nodeId) && hasRoomForArrival(role, nodeId));
    }

    private boolean hasRoomForArrival(Role role, int nodeId) {
        Set<Integer> sourceIds = getArrivals(nodeId);
        return role == Role.LEADER
                || sourceIds.size() < MIN_ARRIVAL_COUNT
                || sourceIds.stream().mapToDouble(sourceWeights::applyAsDouble).sum() < MAX_ARRIVAL_WEIGHT;
    }

    private boolean canTakeRole(Placement placement, Role role, int nodeId) {
        return eligibleNodeIds.contains(nodeId)
                && nodes.runningNodeIds().contains(nodeId)
                && !role.getNodeIds(placement).contains(nodeId)
                && (role != Role.LEADER || placement.servingNodeIds().contains(nodeId));
    }

    private Set<Integer> getArrivals(int nodeId) {
        return arrivingSourceIds.computeIfAbsent(nodeId, _ -> new TreeSet<>());
    }

    private Placement addReplica(SourceDefinition source, Role role, int nodeId) {
        Placement placement = source.placement();
        loads.addLoad(nodeId, role, sourceWeights.applyAsDouble(source.id()));
        if (role == Role.LEADER) {
            return assignLeader(placement, placement.servingNodeIds(), nodeId);
        }
        getArrivals(nodeId).add(source.id());
        return new Placement(
                placement.initialNodeIds(),
                appendAbsent(placement.logNodeIds(), nodeId),
                role == Role.SERVING ? appendAbsent(placement.servingNodeIds(), nodeId) : placement.servingNodeIds(),
                placement.preferredLeaderId());
    }

    /** Queries prefer the first serving replica, so they move with the leadership and are as evenly spread. */
    private static Placement assignLeader(Placement placement, List<Integer> servingIds, int leaderId) {
        return new Placement(
                placement.initialNodeIds(),
                placement.logNodeIds(),
                Stream.concat(Stream.of(leaderId), servingIds.stream())
                        .distinct()
                        .toList(),
                leaderId);
    }

    private static List<Integer> appendAbsent(List<Integer> nodeIds, int nodeId) {
        return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).distinct().toList();
    }
}
