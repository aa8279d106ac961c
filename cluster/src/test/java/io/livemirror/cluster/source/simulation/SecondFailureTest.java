package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.log.wal.IncompleteLogMarker;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source keeps saving, or resumes without an operator, while two of its members are unavailable. */
class SecondFailureTest {
    private static final long SEED = Long.getLong("simulation.seedOffset", 0);

    @ParameterizedTest
    @CsvSource({"1, 2", "1, 3", "2, 1", "2, 3", "3, 1", "3, 2"})
    void silentMemberLosesItsVoteBeforeASecondRestarts(int deadId, int restartedId) {
        try (SimulatedCluster cluster = startCluster(4, 3)) {
            SimulatedSender sender = cluster.senders.getFirst();
            cluster.getNode(deadId).cutPower();
            cluster.scheduler.runFor(10 * Scheduler.SECOND);
            assertThat(cluster.findLeader(sender.sourceId)
                            .findGroup(sender.sourceId)
                            .getLog()
                            .getVoterIds())
                    .hasSize(3)
                    .doesNotContain(deadId);
            assertThat(cluster.getPlacement(sender.sourceId).servingNodeIds()).containsExactly(1, 2);

            restartNodes(cluster, restartedId);
            assertSaves(cluster);

            cluster.getNode(deadId).start();
            cluster.waitUntil(
                    "the additional member leaves",
                    () -> cluster.getPlacement(sender.sourceId).logNodeIds().size() == 3);
            cluster.checkConvergence();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void majorityOfIntactLogsResumesAfterAPowerLoss(int memberCount) {
        try (SimulatedCluster cluster = startCluster(memberCount, memberCount)) {
            int[] majorityIds = IntStream.rangeClosed(1, memberCount / 2 + 1).toArray();
            cluster.nodes.forEach(SimulatedNode::cutPower);
            restartNodes(cluster, majorityIds);
            assertWaits(cluster);

            cluster.nodes.forEach(node -> node.diskNeverRollsBack = true);
            restartNodes(cluster, majorityIds);
            assertSaves(cluster);
            restartNodes(cluster, 2);
            assertSaves(cluster);
            cluster.nodes.forEach(SimulatedNode::start);
            cluster.checkConvergence();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logThatHasLostRecordsIsNotIntactAfterAnyRestart(boolean isEmpty) throws IOException {
        try (SimulatedCluster cluster = startCluster(3, 3)) {
            cluster.nodes.forEach(node -> node.diskNeverRollsBack = true);
            cluster.nodes.forEach(SimulatedNode::cutPower);
            SimulatedNode damaged = cluster.getNode(2);
            if (isEmpty) {
                damaged.wipeDisk();
            } else {
                IncompleteLogMarker.createMarker(damaged.disk, cluster.options.logDirectory());
            }
            for (int restartCount = 0; restartCount < 2; restartCount++) {
                restartNodes(cluster, 1, 2);
                assertWaits(cluster);
            }

            cluster.getNode(3).start();
            cluster.waitUntil("the log is repaired", cluster::isSettled);
            assertSaves(cluster);
            cluster.getNode(3).cutPower();
            restartNodes(cluster, 1, 2);
            assertSaves(cluster);
        }
    }

    @Test
    void intactMemberKeepsItsReportedFenceAfterAPowerLoss() {
        try (SimulatedCluster cluster = startCluster(3, 3)) {
            int sourceId = cluster.senders.getFirst().sourceId;
            cluster.nodes.forEach(node -> node.diskNeverRollsBack = true);
            cluster.nodes.forEach(SimulatedNode::cutPower);
            restartNodes(cluster, 2);
            cluster.scheduler.runFor(Scheduler.SECOND);
            long fenceTerm = cluster.getNode(2).findGroup(sourceId).getTerm() + 1;

            assertThat(new SimulatedOperator(cluster)
                            .fenceMembers(Set.of(2), Map.of(sourceId, fenceTerm))
                            .get(2))
                    .hasSize(1);
            restartNodes(cluster, 2, 3);
            assertWaits(cluster);
            cluster.getNode(1).start();
            cluster.checkConvergence();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "1, 5", "3, 4"})
    void fiveMembersSurviveTwoDeadNodes(int firstId, int secondId) {
        try (SimulatedCluster cluster = startCluster(5, 5)) {
            int sourceId = cluster.senders.getFirst().sourceId;
            cluster.getNode(firstId).cutPower();
            cluster.getNode(secondId).cutPower();
            long sequence = cluster.senders.getFirst().history.getLastSequence();
            cluster.scheduler.runFor(15 * Scheduler.SECOND);
            assertSaves(cluster);
            assertThat(cluster.getNode(secondId == 5 ? 4 : 5)
                            .process
                            .sourceNode
                            .getWatermarks()
                            .getCurrentView()
                            .listReplicas(sourceId))
                    .isNotEmpty();
            assertThat(cluster.senders.getFirst().savedSequence).isGreaterThan(sequence);
            cluster.nodes.forEach(SimulatedNode::start);
            cluster.checkConvergence();
        }
    }

    @Test
    void twoOldDisksDoNotLetAnObsoleteLeaderConfirmThem() {
        try (SimulatedCluster cluster = startCluster(5, 5)) {
            SimulatedSender sender = cluster.senders.getFirst();
            List<SimulatedNode> obsoleteNodes = List.of(cluster.getNode(1), cluster.getNode(5));
            List<SimulatedDisk> oldDisks = List.of(
                    cluster.getNode(2).disk.copy(), cluster.getNode(3).disk.copy());
            obsoleteNodes.forEach(node -> node.process.pause());
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            assertSaves(cluster);

            for (int nodeId = 2; nodeId <= 4; nodeId++) {
                cluster.getNode(nodeId).cutPower();
            }
            cluster.getNode(2).disk = oldDisks.getFirst();
            cluster.getNode(3).disk = oldDisks.getLast();
            restartNodes(cluster, 2, 3);
            obsoleteNodes.forEach(node -> node.process.resume());
            assertWaits(cluster);
            assertThat(cluster.getNode(2).findGroup(sender.sourceId).isConfirmed())
                    .isFalse();
            cluster.getNode(4).start();
            cluster.checkConvergence();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true"})
    void failingNodeIsDrainedBeforeAnotherDies(int failingId, boolean isStalled) {
        try (SimulatedCluster cluster = startCluster(4, 3)) {
            int sourceId = cluster.senders.getFirst().sourceId;
            SimulatedNode failing = cluster.getNode(failingId);
            if (isStalled) {
                failing.addedWriteNanos = 1_000 * Scheduler.SECOND;
            } else {
                failing.maxLogBytes = -1;
            }
            cluster.waitUntil(
                    "the node is drained",
                    () -> !cluster.getPlacement(sourceId).logNodeIds().contains(failingId));
            assertThat(failing.process.sourceNode.isFailing()).isTrue();
            cluster.scheduler.runFor(2 * Scheduler.SECOND);

            cluster.getNode(cluster.getPlacement(sourceId).preferredLeaderId()).cutPower();
            assertSaves(cluster);
        }
    }

    private static void restartNodes(SimulatedCluster cluster, int... nodeIds) {
        IntStream.of(nodeIds).mapToObj(cluster::getNode).forEach(SimulatedNode::cutPower);
        IntStream.of(nodeIds).mapToObj(cluster::getNode).forEach(SimulatedNode::start);
    }

    private static void assertSaves(SimulatedCluster cluster) {
        SimulatedSender sender = cluster.senders.getFirst();
        long sequence = sender.history.getLastSequence();
        assertThat(cluster.scheduler.runUntil(() -> sender.savedSequence > sequence, 5 * Scheduler.SECOND))
                .as(cluster::describeGroups)
                .isTrue();
    }

    private static void assertWaits(SimulatedCluster cluster) {
        SimulatedSender sender = cluster.senders.getFirst();
        long sequence = sender.history.getLastSequence();
        cluster.scheduler.runFor(5 * Scheduler.SECOND);
        assertThat(sender.savedSequence).isLessThanOrEqualTo(sequence);
    }

    private static SimulatedCluster startCluster(int nodeCount, int memberCount) {
        SimulatedCluster cluster = new SimulatedCluster(SEED, nodeCount);
        cluster.raiseFeatureLevel();
        cluster.updateCatalog(editor -> editor.setMinLogReplicaCount(memberCount));
        cluster.addSender();
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        cluster.scheduler.repeat(Scheduler.SECOND, () -> {
            cluster.nodes.stream()
                    .filter(node -> node.process != null)
                    .forEach(node -> node.process.balancer.scheduleRound());
            cluster.scheduler.schedule(Scheduler.MILLISECOND, () -> cluster.updateCatalog(_ -> {}));
        });
        cluster.scheduler.runFor(4 * Scheduler.SECOND);
        return cluster;
    }
}
