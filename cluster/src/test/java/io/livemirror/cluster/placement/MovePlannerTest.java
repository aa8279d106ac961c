package io.livemirror.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.Placement;
import io.livemirror.catalog.PlacementLoads;
import io.livemirror.catalog.PlacementLoads.Role;
import io.livemirror.catalog.SourceDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovePlannerTest {
    private Catalog catalog = Catalog.createInitial("test");
    private final Set<Integer> lostNodeIds = new HashSet<>();
    private final Set<Integer> joiningNodeIds = new HashSet<>();
    private final Set<Integer> fullNodeIds = new HashSet<>();
    private final Set<Integer> coldNodeIds = new HashSet<>();
    private final Set<Integer> quorumlessSourceIds = new HashSet<>();
    private IntToDoubleFunction weights = _ -> 1;

    @Test
    void newSourcesNeedNoMoves() {
        addNodes(1, 3, 1);
        addSources(48);
        assertThat(listLoads(Role.LEADER)).containsOnly(16.0);
        assertThat(listLoads(Role.SERVING)).containsOnly(32.0);
        assertThat(converge()).isZero();
    }

    @Test
    void fullNodeGetsOnlyReplicasThatNoOtherCanTake() {
        addNodes(1, 3, 1);
        addSources(6);
        addNodes(4, 4, 1);
        fullNodeIds.add(4);
        assertThat(converge()).isZero();

        lostNodeIds.add(1);
        converge();
        assertThat(listLoads(Role.LOG)).containsExactly(0.0, 6.0, 6.0, 6.0);
        assertThat(listLoads(Role.SERVING).getLast()).isZero();
    }

    @Test
    void addedNodesReceiveTheirShare() {
        addNodes(1, 6, 1);
        addSources(48);
        addNodes(7, 9, 1);
        assertThat(converge()).isPositive();
        assertThat(listLoads(Role.SERVING)).allSatisfy(load -> assertThat(load).isBetween(9.0, 12.0));
        assertThat(listLoads(Role.LOG)).allSatisfy(load -> assertThat(load).isBetween(14.0, 18.0));
        assertThat(listLoads(Role.LEADER)).allSatisfy(load -> assertThat(load).isBetween(4.0, 7.0));
    }

    @Test
    void newSourcesAreServedByNeighborsOnARing() {
        addNodes(1, 24, 1);
        addSources(192);
        assertThat(countDistinct(placement -> Set.copyOf(placement.servingNodeIds())))
                .isEqualTo(24);
        assertThat(countDistinct(Placement::logNodeIds)).isEqualTo(24);
        assertThat(listLoads(Role.LEADER)).containsOnly(8.0);
        assertThat(listLoads(Role.SERVING)).containsOnly(16.0);
        assertThat(converge()).isZero();
    }

    @Test
    void addedNodeLeadsOnlyOnceItIsWarm() {
        addNodes(1, 3, 1);
        addSources(12);
        addNodes(4, 4, 1);
        coldNodeIds.add(4);
        converge();
        assertThat(listLoads(Role.SERVING).getLast()).isEqualTo(6);
        assertThat(listLoads(Role.LEADER).getLast()).isZero();
        coldNodeIds.clear();
        converge();
        assertThat(listLoads(Role.LEADER)).containsOnly(3.0);
    }

    @Test
    void singleNodeGrowsToThreeCopies() {
        addNodes(1, 1, 1);
        addSources(5);
        addNodes(2, 3, 1);
        converge();
        assertThat(listLoads(Role.LOG)).containsOnly(5.0);
    }

    @Test
    void drainingAndLostNodesEndEmpty() {
        addNodes(1, 5, 1);
        addSources(20);
        edit(editor -> editor.putNode(catalog.nodes().get(1).withDraining(true)));
        lostNodeIds.add(2);
        converge();
        assertThat(listLoads(Role.LOG)).containsExactly(0.0, 0.0, 20.0, 20.0, 20.0);
    }

    @Test
    void sourceWithoutAQuorumStaysAndDelaysNoOther() {
        addNodes(1, 3, 1);
        addSources(6);
        addNodes(4, 4, 1);
        quorumlessSourceIds.add(catalog.sources().firstKey());
        lostNodeIds.add(3);

        converge();

        assertThat(listLoads(Role.LOG)).containsExactly(6.0, 6.0, 1.0, 5.0);
    }

    @Test
    void lostNodeStaysInTheLogWithoutAReplacement() {
        addNodes(1, 3, 1);
        addSources(6);
        lostNodeIds.add(3);
        converge();
        assertThat(listLoads(Role.LOG)).containsOnly(6.0);
        assertThat(listLoads(Role.SERVING)).containsExactly(6.0, 6.0, 0.0);
    }

    @Test
    void lostVoterStaysInThePlacementUntilItsReplacementVotes() {
        addNodes(1, 3, 1);
        addSources(1);
        addNodes(4, 4, 1);
        lostNodeIds.add(3);
        joiningNodeIds.add(4);
        for (int round = 0; round < 5; round++) {
            edit(editor -> planRound(Set.of(1, 2, 4)).forEach(editor::putSource));
        }
        assertThat(listLoads(Role.LOG)).containsOnly(1.0);

        joiningNodeIds.clear();
        converge();
        assertThat(listLoads(Role.LOG)).containsExactly(1.0, 1.0, 0.0, 1.0);
    }

    @Test
    void addedNodesAreNeededUntilEverySourceCanLoseANode() {
        addNodes(1, 1, 1);
        addSources(24);
        addNodes(2, 4, 1);
        edit(editor -> editor.putNode(catalog.nodes().get(4).withDraining(true)));
        assertThat(listNeededNodeIds()).containsExactly(2, 3);

        while (!listNeededNodeIds().isEmpty()) {
            List<SourceDefinition> changes = planRound(Set.of(1, 2, 3, 4));
            assertThat(changes).isNotEmpty();
            edit(editor -> changes.forEach(editor::putSource));
        }

        assertThat(catalog.sources().values()).allSatisfy(source -> {
            assertThat(source.placement().logNodeIds()).hasSize(3);
            assertThat(source.placement().servingNodeIds()).hasSize(2);
        });
    }

    private List<Integer> listNeededNodeIds() {
        return catalog.nodes().keySet().stream()
                .filter(nodeId -> ReplicaShortage.needsNode(catalog, nodeId))
                .toList();
    }

    /** Without the bound on arrivals, the new node would receive its whole share at once. */
    @ParameterizedTest
    @CsvSource({"1, 8", "2, 4", "3, 3", "10, 2"})
    void arrivalsAreBoundedAndNothingIsRemovedWhileAReplicaCatchesUp(double weight, int expectedArrivalCount) {
        weights = _ -> weight;
        addNodes(1, 3, 1);
        addSources(48);
        addNodes(4, 4, 1);
        List<SourceDefinition> firstRound = planRound(Set.of(1, 2, 3, 4));
        assertThat(firstRound).hasSize(expectedArrivalCount);
        edit(editor -> firstRound.forEach(editor::putSource));
        assertThat(planRound(Set.of(1, 2, 3))).isEmpty();
    }

    @Test
    void restartedNodeGetsItsReplicasBackAtTheSameBoundedRate() {
        addNodes(1, 4, 1);
        addSources(48);
        List<Double> originalLoads = listLoads(Role.SERVING);
        edit(editor -> editor.putNode(catalog.nodes().get(1).withRestarting(true)));
        converge();
        assertThat(listLoads(Role.LOG).getFirst()).isZero();

        edit(editor -> editor.putNode(catalog.nodes().get(1).withRestarting(false)));
        edit(editor -> planRound(Set.of(1, 2, 3, 4)).forEach(editor::putSource));
        assertThat(listLoads(Role.LOG).getFirst()).isEqualTo(8);
        joiningNodeIds.add(1);
        assertThat(planRound(Set.of(1, 2, 3, 4))).isEmpty();

        joiningNodeIds.clear();
        converge();
        assertThat(listLoads(Role.SERVING)).isEqualTo(originalLoads);
    }

    @Test
    void randomClustersConvergeAcrossZones() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            catalog = Catalog.createInitial("test");
            double[] sourceWeights = random.doubles(100, 1, 5).toArray();
            weights = sourceId -> sourceWeights[sourceId];
            int initialCount = 1 + random.nextInt(6);
            addNodes(1, initialCount, 3);
            addSources(1 + random.nextInt(40));
            addNodes(initialCount + 1, initialCount + 2 + random.nextInt(6), 3);
            converge();
            for (SourceDefinition source : catalog.sources().values()) {
                assertThat(source.placement().logNodeIds().stream()
                                .map(id -> catalog.nodes().get(id).zone()))
                        .as("zones with seed %d", seed)
                        .hasSize(3)
                        .doesNotHaveDuplicates();
            }
        }
    }

    /** Applies rounds until there is no change, checks each, and returns their count. */
    private int converge() {
        Set<Integer> settledNodeIds = new HashSet<>(catalog.nodes().keySet());
        settledNodeIds.removeAll(lostNodeIds);
        for (int round = 0; round < 500; round++) {
            List<SourceDefinition> changes = planRound(settledNodeIds);
            if (changes.isEmpty()) {
                return round;
            }
            for (SourceDefinition source : changes) {
                Placement previous = catalog.sources().get(source.id()).placement();
                Placement placement = source.placement();
                assertThat(placement.logNodeIds()).containsAll(placement.servingNodeIds());
                assertThat(placement.servingNodeIds()).startsWith(placement.preferredLeaderId());
                assertThat(placement.logNodeIds())
                        .hasSizeGreaterThanOrEqualTo(
                                Math.min(3, previous.logNodeIds().size()));
                assertThat(placement.servingNodeIds())
                        .hasSizeGreaterThanOrEqualTo(
                                Math.min(2, previous.servingNodeIds().size()));
            }
            edit(editor -> changes.forEach(editor::putSource));
        }
        throw new AssertionError("the placement does not converge");
    }

    private List<SourceDefinition> planRound(Set<Integer> settledNodeIds) {

        Set<Integer> readyNodeIds = new HashSet<>(settledNodeIds);
        readyNodeIds.removeAll(joiningNodeIds);
        Map<Integer, SourceHealth> healths = new HashMap<>();
        catalog.sources()
                .forEach((id, source) -> healths.put(
                        id,
                        new SourceHealth(
                                source.placement().preferredLeaderId(),
                                source.placement().logNodeIds().stream()
                                        .filter(nodeId -> !joiningNodeIds.contains(nodeId))
                                        .toList(),
                                readyNodeIds,
                                coldNodeIds)));
        healths.keySet().removeAll(quorumlessSourceIds);
        return new MovePlanner(
                        catalog,
                        new NodeStates(
                                settledNodeIds, Set.of(), lostNodeIds, Set.of(), fullNodeIds, lostNodeIds, lostNodeIds),
                        healths,
                        weights)
                .planRound();
    }

    private <T> long countDistinct(Function<Placement, T> property) {
        return catalog.sources().values().stream()
                .map(SourceDefinition::placement)
                .map(property)
                .distinct()
                .count();
    }

    private List<Double> listLoads(Role role) {
        PlacementLoads loads = new PlacementLoads(catalog, weights);
        return catalog.nodes().keySet().stream()
                .map(nodeId -> loads.getLoad(nodeId, role))
                .toList();
    }

    private void addNodes(int firstId, int lastId, int zoneCount) {
        edit(editor -> {
            for (int id = firstId; id <= lastId; id++) {
                editor.putNode(new NodeDefinition(id, "localhost", 1, 2, 3, 4, "zone" + id % zoneCount, false));
            }
        });
    }

    private void addSources(int count) {
        edit(editor -> {
            for (int index = 0; index < count; index++) {
                editor.createSource("source" + index, false, null);
            }
        });
    }

    private void edit(Consumer<CatalogEditor> change) {
        CatalogEditor editor = new CatalogEditor(catalog);
        change.accept(editor);
        catalog = editor.build();
    }
}
