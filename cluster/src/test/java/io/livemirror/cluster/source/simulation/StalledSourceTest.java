package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Placement;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.log.raft.GroupLog;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source saves whenever its sender reaches a majority, and otherwise reports why it does not. */
class StalledSourceTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private SimulatedSender sender;
    private SimulatedNode leader;

    @BeforeEach
    void startSource() {
        cluster.raiseFeatureLevel();
        sender = cluster.addSender();
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        assertThat(sender.isSaving()).isTrue();
        leader = cluster.findLeader(sender.sourceId);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void senderThatCannotReachTheLeaderKeepsSaving(boolean isNewSender) {
        if (isNewSender) {
            sender.reconnect();
        }
        sender.client.blockedNodeIds.add(leader.id);
        scheduler.runFor(4 * Scheduler.SECOND);
        int epochCount = sender.client.epochCount;
        for (int count = 0; count < 20; count++) {
            scheduler.runFor(Scheduler.SECOND);
            assertThat(sender.history.getLastSequence() - sender.savedSequence).isLessThan(10);
        }
        assertThat(sender.client.epochCount).isEqualTo(epochCount);

        sender.client.blockedNodeIds.clear();
        cluster.checkConvergence();
    }

    @Test
    void senderThatCannotReachTheOnlyServingReplicaKeepsSaving() {
        keepOnlyLeaderServing();
        sender.client.blockedNodeIds.add(leader.id);

        for (int count = 0; count < 15; count++) {
            long sequence = sender.history.getLastSequence();
            scheduler.runFor(10 * Scheduler.SECOND);
            assertThat(sender.savedSequence).isGreaterThan(sequence);
        }
        sender.client.blockedNodeIds.clear();
        cluster.checkConvergence();
    }

    @Test
    void sourceWhoseOnlyServingReplicaIsDownLeavesRoomInTheLog() {
        keepOnlyLeaderServing();
        SimulatedSender other = cluster.addSender();
        cluster.waitUntil("the other source has a leader", cluster::isSettled);
        leader.kill();
        scheduler.runFor(150 * Scheduler.SECOND);

        assertThat(other.isSaving()).isTrue();
        leader.start();
        cluster.checkConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedMemberIsConfirmedWhileTheThirdHasAFullOrStalledDisk(boolean isStalled) {
        SimulatedNode restarted = cluster.getNode(leader.id % 3 + 1);
        SimulatedNode third = cluster.getNode(restarted.id % 3 + 1);
        // The simulated window holds only a few batches.
        sender.generates = false;
        if (isStalled) {
            third.maximumWriteNanos = 100_000 * Scheduler.SECOND;
        } else {
            third.maxLogBytes = -1;
        }
        scheduler.runFor(Scheduler.SECOND);
        restarted.kill();
        restarted.start();
        scheduler.runFor(Scheduler.SECOND);

        assertThat(restarted.findGroup(sender.sourceId).isConfirmed()).isTrue();
        sender.generates = true;
        assertThat(sender.isSaving()).isTrue();
    }

    @Test
    void restartedMemberIsConfirmedWhileTheThirdIsManyWindowsBehind() {
        SimulatedNode restarted = cluster.getNode(leader.id % 3 + 1);
        cluster.getNode(restarted.id % 3 + 1).maximumWriteNanos = 100_000 * Scheduler.SECOND;
        scheduler.runFor(10 * Scheduler.SECOND);

        restarted.kill();
        restarted.start();
        scheduler.runFor(Scheduler.SECOND);

        assertThat(restarted.findGroup(sender.sourceId).isConfirmed()).isTrue();
        assertThat(sender.isSaving()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 3", "true, 0", "true, 3"})
    void restartedMemberIsConfirmedWhileTheThirdCannotSyncATerm(boolean restartsLeader, int downtimeSeconds) {
        SimulatedNode follower = cluster.getNode(leader.id % 3 + 1);
        SimulatedNode stalled = cluster.getNode(follower.id % 3 + 1);
        stallNextWrite(stalled, 30);
        leader.findGroup(sender.sourceId).sealTerm();
        assertThat(sender.isSaving()).isTrue();

        checkRestart(restartsLeader ? leader : follower, downtimeSeconds);

        stalled.cutPower();
        stalled.start();
        cluster.checkConvergence();
    }

    @Test
    void restartedMemberIsConfirmedWhileTheThirdCannotSyncASnapshot() {
        SimulatedNode follower = cluster.getNode(leader.id % 3 + 1);
        SimulatedNode stalled = cluster.getNode(follower.id % 3 + 1);
        stallNextWrite(stalled, 150);
        GroupLog stalledLog = stalled.findGroup(sender.sourceId).getLog();
        long lastIndex = stalledLog.getLastIndex();
        scheduler.runFor(120 * Scheduler.SECOND);
        assertThat(stalledLog.getSnapshot().index()).isGreaterThan(lastIndex + 100);

        checkRestart(follower, 3);

        cluster.checkConvergence();
    }

    @Test
    void unsyncedVoteCountsTowardNoMajority() {
        SimulatedNode follower = cluster.getNode(leader.id % 3 + 1);
        stallNextWrite(cluster.getNode(follower.id % 3 + 1), 10);
        leader.kill();

        assertThat(scheduler.runUntil(() -> cluster.findLeader(sender.sourceId) != null, 5 * Scheduler.SECOND))
                .isFalse();

        scheduler.runFor(5 * Scheduler.SECOND);
        assertThat(sender.isSaving()).isTrue();
    }

    private void stallNextWrite(SimulatedNode node, int durationSeconds) {
        node.addedWriteNanos = durationSeconds * Scheduler.SECOND;
        scheduler.runFor(2 * Scheduler.SECOND);
        node.addedWriteNanos = 0;
    }

    private void checkRestart(SimulatedNode node, int downtimeSeconds) {
        node.kill();
        scheduler.runFor(downtimeSeconds * Scheduler.SECOND);
        node.start();
        scheduler.runFor(3 * Scheduler.SECOND);

        assertThat(node.findGroup(sender.sourceId).isConfirmed()).isTrue();
        assertThat(sender.isSaving()).isTrue();
    }

    private void keepOnlyLeaderServing() {
        cluster.updateCatalog(editor -> {
            SourceDefinition source = editor.getCatalog().sources().get(sender.sourceId);
            Placement placement = source.placement();
            editor.putSource(source.withPlacement(
                    new Placement(placement.initialNodeIds(), placement.logNodeIds(), List.of(leader.id), leader.id)));
        });
    }

    @Test
    void sourceWithoutAMajorityReportsThat() {
        cluster.nodes.stream().filter(node -> node.id != 1).forEach(SimulatedNode::kill);
        scheduler.runFor(6 * Scheduler.SECOND);
        assertThat(cluster.findSourceError(sender.sourceId)).isEqualTo(SourceStatus.NO_LEADER_ERROR);

        cluster.nodes.forEach(SimulatedNode::start);
        cluster.checkConvergence();
        assertThat(cluster.findSourceError(sender.sourceId)).isNull();
    }

    @Test
    void sourceWhoseReplayStandsStillReportsThat() {
        cluster.nodes.forEach(node -> node.maximumReplayNanos = 40 * Scheduler.SECOND);
        cluster.waitUntil("the source has an error", () -> cluster.findSourceError(sender.sourceId) != null);
        assertThat(cluster.findSourceError(sender.sourceId)).startsWith("cannot save: replay on node");

        cluster.nodes.forEach(node -> node.maximumReplayNanos = SimulatedNode.HEALTHY_LATENCY_NANOS);
        cluster.checkConvergence();
        assertThat(cluster.findSourceError(sender.sourceId)).isNull();
    }

    @Test
    void singleNodeWithAStalledDiskReportsThat() {
        try (SimulatedCluster single = new SimulatedCluster(1, 1)) {
            SimulatedSender singleSender = single.addSender();
            assertThat(singleSender.isSaving()).isTrue();
            single.getNode(1).maximumWriteNanos = 1_000 * Scheduler.SECOND;
            single.waitUntil("the source has an error", () -> single.findSourceError(singleSender.sourceId) != null);
            assertThat(single.findSourceError(singleSender.sourceId)).contains("do not complete their writes");
        }
    }

    @Test
    void memberThatIsCutOffReportsNoErrorForASourceThatSaves() {
        cluster.network.partition(leader.id, leader.id % 3 + 1);
        scheduler.runFor(6 * Scheduler.SECOND);
        assertThat(sender.isSaving()).isTrue();
        for (SimulatedNode node : cluster.nodes) {
            assertThat(node.process.sourceNode.getWatermarks().getStatuses())
                    .allMatch(status -> status.error() == null || status.leaderNodeId() == 0);
        }
    }
}
