package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.NodeDefinition;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.raft.TargetMembership;
import io.livemirror.protocol.ingest.StreamMessage;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long faults delay visibility, in simulated time, and what restarted members may do. */
@ParameterizedClass
@ValueSource(ints = {4, 5})
class FailoverTest {
    @Parameter
    int featureLevel;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private SimulatedSender sender;
    private SimulatedNode leader;
    private SimulatedNode servingFollower;
    private SimulatedNode logFollower;

    @BeforeEach
    void startSource() {
        if (featureLevel == 5) {
            cluster.raiseFeatureLevel();
            scheduler.runFor(100 * Scheduler.MILLISECOND);
        }
        cluster.sendIntervalNanos = 4 * Scheduler.MILLISECOND;
        sender = cluster.addSender();
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        // Node 2 can win the first election if it loads the catalog first.
        cluster.waitUntil(
                "node 1 leads",
                () -> cluster.isSettled() && cluster.getNode(1).equals(cluster.findLeader(sender.sourceId)));
        scheduler.runFor(1500 * Scheduler.MILLISECOND);
        leader = cluster.getNode(1);
        servingFollower = cluster.getNode(2);
        logFollower = cluster.getNode(3);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void killedLeaderIsReplacedWithoutWaitingForATimeout() {
        for (int killCount = 0; killCount < 20; killCount++) {
            leader.kill();

            assertThat(measureMaximumLagMillis()).isLessThan(50);
            assertThat(cluster.findLeader(sender.sourceId)).isEqualTo(servingFollower);
            leader.start();
            cluster.waitUntil("the preferred leader returns", cluster::isSettled);
            scheduler.runFor(Scheduler.SECOND / 2);
        }
    }

    @Test
    void pausedLeaderIsReplacedAndLeadsAgainLater() {
        leader.process.pause();
        assertThat(measureMaximumLagMillis()).isLessThan(50);

        leader.process.resume();
        cluster.checkConvergence();
    }

    @Test
    void isolatedLeaderIsReplacedWithoutAGap() {
        cluster.network.partition(1, 2);
        cluster.network.partition(1, 3);

        assertThat(measureMaximumLagMillis()).isLessThan(50);
    }

    @Test
    void repeatedStallsOfAServingReplicaAddNoLag() {
        int expectedEpochCount = sender.client.epochCount;
        for (int stallCount = 0; stallCount < 6; stallCount++) {
            SimulatedProcess process = (stallCount % 2 == 0 ? leader : servingFollower).process;
            process.pause();
            scheduler.schedule(200 * Scheduler.MILLISECOND, process::resume);
            assertThat(measureMaximumLagMillis()).isLessThan(50);
        }
        assertThat(sender.client.epochCount).isEqualTo(expectedEpochCount);
    }

    @Test
    void memberThatTheSenderCannotReachGetsRelays() {
        sender.client.sendFilter = (nodeId, message) -> nodeId != leader.id || !(message instanceof StreamMessage.Item);
        servingFollower.kill();
        scheduler.runFor(Scheduler.SECOND);
        assertThat(measureMaximumLagMillis()).isLessThan(50);
    }

    @Test
    void stalledConnectionIsBypassedWhileAMemberIsDown() {
        logFollower.kill();
        for (SimulatedNode stalled : List.of(servingFollower, leader)) {
            sender.client.stallConnection(stalled.id, 200 * Scheduler.MILLISECOND);

            assertThat(measureMaximumLagMillis(leader)).isLessThan(50);
        }
    }

    @Test
    void leaderWhoseDiskCannotKeepUpHandsOver() {
        leader.maximumWriteNanos = 550 * Scheduler.MILLISECOND;

        for (int intervalIndex = 0; intervalIndex < 4; intervalIndex++) {
            assertThat(measureMaximumLagMillis()).isLessThan(50);
        }
        assertThat(cluster.findLeader(sender.sourceId)).isEqualTo(servingFollower);
    }

    @Test
    void senderWithoutBandwidthForThreeCopiesRelaysAndStillHidesAStall() {
        sender.client.itemNanos = 3 * Scheduler.MILLISECOND / 2;
        scheduler.runFor(45 * Scheduler.SECOND);
        sender.client.maxSingleCopyQueueNanos = 0;
        long lagMillis = measureMaximumLagMillis();
        assertThat(lagMillis).isLessThan(50);
        // A random burst of fragments queues even as one copy, which no delivery mode avoids.
        assertThat(lagMillis - sender.client.maxSingleCopyQueueNanos / Scheduler.MILLISECOND)
                .isLessThan(20);
        leader.process.pause();
        scheduler.schedule(200 * Scheduler.MILLISECOND, leader.process::resume);
        assertThat(measureMaximumLagMillis()).isLessThan(100);
    }

    @Test
    void senderReturnsToDirectDeliveryOnceItsLoadHasHalved() {
        sender.client.itemNanos = 3 * Scheduler.MILLISECOND / 2;
        // After two failed attempts, the next one is 20 s later.
        scheduler.runFor(20 * Scheduler.SECOND);
        sender.generates = false;
        sender.sendsHeartbeats = false;
        scheduler.runFor(3 * Scheduler.SECOND);
        Set<Integer> receiverIds = new HashSet<>();
        sender.client.itemNanos = 0;
        sender.client.itemRewriter = (nodeId, item) -> {
            receiverIds.add(nodeId);
            return item;
        };
        sender.sendsHeartbeats = true;
        scheduler.runFor(100 * Scheduler.MILLISECOND);

        assertThat(receiverIds).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void stoppingLeaderHandsOver() {
        leader.beginStopping();

        assertThat(measureMaximumLagMillis()).isLessThan(50);
        assertThat(leader.process.sourceNode.hasTransferableLeadership()).isFalse();
    }

    @Test
    void successorThatLoadsANewPlacementDuringItsElectionStillWins() {
        RaftGroup successor = servingFollower.findGroup(sender.sourceId);
        long term = successor.getTerm();
        leader.beginStopping();
        // waitUntil polls every 5 ms, in which the whole election can pass.
        for (int stepCount = 0; stepCount < 100_000 && successor.getTerm() == term; stepCount++) {
            scheduler.runFor(Scheduler.MILLISECOND / 100);
        }
        assertThat(successor.getTerm()).isGreaterThan(term);
        assertThat(successor.isLeader()).isFalse();
        successor.setTarget(new TargetMembership(List.of(1, 2, 3), List.of(2, 3), List.of(2, 3)));

        assertThat(measureMaximumLagMillis()).isLessThan(50);
    }

    @Test
    void leaderThatCannotSaveResigns() {
        leader.maximumWriteNanos = 1_000 * Scheduler.SECOND;

        assertThat(measureMaximumLagMillis()).isLessThan(50);
        assertThat(cluster.findLeader(sender.sourceId)).isEqualTo(servingFollower);
    }

    @Test
    void followersAcknowledgeOnlyWhatIsDurable() {
        servingFollower.maximumWriteNanos = 1_000 * Scheduler.SECOND;
        logFollower.maximumWriteNanos = 1_000 * Scheduler.SECOND;

        assertThat(sender.isSaving()).isFalse();
    }

    @Test
    void checkpointOfAnEarlierTermIsNotCommitted() {
        for (int electionCount = 0; electionCount < 4; electionCount++) {
            cluster.waitUntil("the preferred leader returns", cluster::isSettled);
            // Delays the replay thread's report of the next checkpoint until after an election.
            cluster.objectStore.putListener = key -> {
                if (key.endsWith(".checkpoint")) {
                    leader.maximumReplayNanos = 6 * Scheduler.SECOND;
                    cluster.objectStore.putListener = _ -> {};
                }
            };
            cluster.waitUntil("a checkpoint is written", () -> leader.maximumReplayNanos > Scheduler.SECOND);
            cluster.network.partition(2, 3);
            cluster.network.block(2, 1);
            cluster.network.block(3, 1);
            scheduler.runFor(Scheduler.SECOND);
            cluster.network.heal();
            leader.maximumReplayNanos = SimulatedNode.HEALTHY_LATENCY_NANOS;
            scheduler.runFor(6 * Scheduler.SECOND);
        }
    }

    @Test
    void leaderThatHearsNobodyResigns() {
        cluster.network.block(2, 1);
        cluster.network.block(3, 1);
        scheduler.runFor(4 * Scheduler.SECOND);

        assertThat(cluster.findLeader(sender.sourceId)).isEqualTo(servingFollower);
        assertThat(sender.isSaving()).isTrue();
    }

    @Test
    void followerThatCannotHearTheLeaderDoesNotDeposeIt() {
        long term = leader.findGroup(sender.sourceId).getTerm();
        sender.generates = false;
        sender.sendsHeartbeats = false;
        scheduler.runFor(20 * Scheduler.SECOND);
        cluster.network.block(1, 3);
        scheduler.runFor(3 * Scheduler.SECOND);
        cluster.network.heal();
        scheduler.runFor(Scheduler.SECOND);

        assertThat(leader.findGroup(sender.sourceId).getTerm()).isEqualTo(term);
    }

    @Test
    void restartedFollowerCountsOnlyAfterTheThirdMemberConfirmsTheLeader() {
        logFollower.kill();
        servingFollower.kill();
        servingFollower.start();
        assertThat(sender.isSaving()).isFalse();
        assertThat(servingFollower.process.sourceNode.findStore(sender.sourceId))
                .isNull();

        logFollower.start();
        cluster.checkConvergence();
    }

    @Test
    void oldDiskAndAStaleMemberCannotElectALeader() {
        SimulatedDisk backup = servingFollower.disk.copy();
        cluster.network.partition(1, 3);
        assertThat(sender.isSaving()).isTrue();
        leader.process.pause();
        servingFollower.kill();
        servingFollower.disk = backup;
        servingFollower.start();
        cluster.network.heal();
        scheduler.runFor(3 * Scheduler.SECOND);
        assertThat(cluster.findLeader(sender.sourceId)).isEqualTo(leader);

        leader.process.resume();
        cluster.checkConvergence();
    }

    @Test
    void emptyDiskCatchesUpFromACheckpoint() {
        cluster.waitUntil(
                "the log is truncated",
                () -> leader.findGroup(sender.sourceId).getLog().getSnapshot().index() > 0);
        servingFollower.kill();
        servingFollower.wipeDisk();
        servingFollower.start();

        cluster.checkConvergence();
        assertThat(servingFollower.restoreCount).isPositive();
    }

    @Test
    void twoEmptyDisksNeedTheOperator() {
        cluster.nodes.forEach(SimulatedNode::cutPower);
        servingFollower.wipeDisk();
        logFollower.wipeDisk();
        cluster.nodes.forEach(SimulatedNode::start);
        assertThat(sender.isSaving()).isFalse();

        assertThat(new SimulatedOperator(cluster).recoverSources())
                .singleElement()
                .asString()
                .contains("from the log of node 1");
        cluster.checkConvergence();
    }

    @Test
    void membersWithLostEntriesRejoinAForcedLeader() {
        Collection<NodeDefinition> nodes = cluster.getCatalog().nodes().values();
        sender.generates = false;
        cluster.objectStore.failureProbability = 1;
        scheduler.runFor(Scheduler.SECOND / 2);
        servingFollower.kill();
        scheduler.runFor(Scheduler.SECOND / 2);
        leader.process.pause();
        logFollower.process.pause();
        servingFollower.start();
        cluster.objectStore.failureProbability = 0;

        assertThat(new SimulatedOperator(cluster).recoverSources(1, 3)).hasSize(1);
        cluster.updateCatalog(editor -> nodes.forEach(editor::putNode));
        cluster.moveSource(sender.sourceId, List.of(2, 1, 3));
        sender.generates = true;
        assertThat(sender.isSaving()).isTrue();
        leader.process.resume();
        logFollower.process.resume();
        cluster.checkConvergence();
    }

    @Test
    void sourceCanBeCreatedWhileANodeIsDown() {
        logFollower.kill();
        SimulatedSender created = cluster.addSender();

        cluster.waitUntil("the new source saves", () -> created.savedSequence > 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 70, 130, 290, 710})
    void diskCanBeLostAsSoonAsANewSourceIsReady(int startOffsetMillis) {
        scheduler.runFor(startOffsetMillis * Scheduler.MILLISECOND);
        logFollower.maximumWriteNanos = 2 * Scheduler.SECOND;
        SimulatedSender created = cluster.addSender();
        cluster.moveSource(created.sourceId, List.of(1, 2, 3));
        cluster.waitUntil("all nodes are ready", () -> created.savedSequence > 0 && cluster.isRecovered());
        cluster.nodes.forEach(SimulatedNode::cutPower);
        logFollower.maximumWriteNanos = SimulatedNode.HEALTHY_LATENCY_NANOS;
        servingFollower.wipeDisk();
        cluster.nodes.forEach(SimulatedNode::start);
        cluster.checkConvergence();
    }

    @Test
    void slowMemberThatMissesTheStartOfASourceBecomesReady() {
        logFollower.maximumWriteNanos = 2 * Scheduler.SECOND;
        cluster.network.partition(1, 3);
        cluster.network.partition(2, 3);
        // Otherwise a snapshot can be so recent that the member reaches the commit index by chance.
        leader.maximumReplayNanos = 300 * Scheduler.MILLISECOND;
        SimulatedSender created = cluster.addSender();
        cluster.moveSource(created.sourceId, List.of(1, 2, 3));
        cluster.waitUntil("the other members save", () -> created.savedSequence > 500);
        cluster.network.heal();

        cluster.waitUntil("the slow member is ready", logFollower::isReady);
    }

    private long measureMaximumLagMillis() {
        return measureMaximumLagMillis(logFollower);
    }

    private long measureMaximumLagMillis(SimulatedNode gateway) {
        long maximumMicros = 0;
        for (int sampleIndex = 0; sampleIndex < 600; sampleIndex++) {
            scheduler.runFor(5 * Scheduler.MILLISECOND);
            long snapshotMicros = cluster.snapshotChecker.chooseSnapshot(gateway);
            maximumMicros = Math.max(maximumMicros, scheduler.getWallMicros() - snapshotMicros);
        }
        return maximumMicros / 1_000;
    }
}
