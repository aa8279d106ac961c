package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 2 and 3 lose their disks, which may have the only copies of transactions. Only a recovery may continue the source. */
class EmptyDisksTest {
    private final SimulatedCluster cluster = new SimulatedCluster(4, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private final SimulatedSender sender = cluster.addSender();
    private final SimulatedOperator operator = new SimulatedOperator(cluster);
    private final SimulatedNode survivor = cluster.getNode(1);
    private final List<SimulatedNode> otherNodes = List.of(cluster.getNode(2), cluster.getNode(3));

    @BeforeEach
    void startSource() {
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        scheduler.runFor(7 * Scheduler.SECOND);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    /** A PreVote ballot keeps each member's first response, so the result can depend on who campaigns first, and on a restart. */
    @ParameterizedTest
    @CsvSource({"true, 1", "true, 2", "false, 1", "false, 2"})
    void recoveredSourceWaitsForAnotherRecovery(boolean isFromCheckpoint, int preferredLeaderId) {
        recoverFromLostDisks(isFromCheckpoint ? cluster.nodes : otherNodes);
        cluster.moveSource(sender.sourceId, List.of(preferredLeaderId, 3 - preferredLeaderId, 3));
        cluster.waitUntil("the preferred node leads", cluster::isSettled);
        survivor.kill();
        saveAndLoseOtherDisks();

        otherNodes.forEach(SimulatedNode::start);
        survivor.start();
        assertNoQuorum("after the first start");
        survivor.kill();
        survivor.start();
        assertNoQuorum("after a restart of node 1");
        assertRecoveryReportsLoss();
    }

    @Test
    void diskOfAnEarlierEpochCountsAsEmpty() {
        SimulatedDisk oldDisk = cluster.getNode(2).disk.copy();
        recoverFromLostDisks(cluster.nodes);
        survivor.kill();
        saveAndLoseOtherDisks();
        cluster.getNode(2).disk = oldDisk;

        cluster.nodes.forEach(SimulatedNode::start);
        assertNoQuorum("after the first start");
        assertRecoveryReportsLoss();
    }

    @Test
    void voteInAFailedElectionLeavesADiskEmpty() {
        survivor.process.pause();
        saveAndLoseOtherDisks();
        otherNodes.forEach(SimulatedNode::start);
        scheduler.runFor(Scheduler.SECOND);

        survivor.process.resume();
        survivor.findGroup(sender.sourceId).sealTerm();
        assertNoQuorum("after the seal");
        assertRecoveryReportsLoss();
    }

    /** A leader cannot tell this from a suspension of its machine, during which the others had another leader. */
    @Test
    void leaderConfirmsNoMajorityOfEmptyDisks() {
        sender.stop();
        scheduler.runFor(5 * Scheduler.SECOND);
        survivor.findGroup(sender.sourceId).sealTerm();
        scheduler.runFor(Scheduler.SECOND);
        otherNodes.forEach(SimulatedNode::kill);
        otherNodes.forEach(SimulatedNode::wipeDisk);
        otherNodes.forEach(SimulatedNode::start);

        assertNoQuorum("by the running leader");
        assertThat(survivor.findGroup(sender.sourceId).isLeader()).isTrue();
        survivor.kill();
        survivor.start();
        assertNoQuorum("after it has stored the log of node 1");
        assertThat(operator.recoverSources()).hasSize(1);
        sender.reconnect();
        assertThat(sender.isSaving()).isTrue();
        cluster.checkConvergence();
    }

    private void recoverFromLostDisks(List<SimulatedNode> lostNodes) {
        cluster.nodes.forEach(SimulatedNode::kill);
        lostNodes.forEach(SimulatedNode::wipeDisk);
        cluster.nodes.forEach(SimulatedNode::start);
        scheduler.runFor(3 * Scheduler.SECOND);
        assertThat(operator.recoverSources()).hasSize(1);
        cluster.waitUntil("the recovered source has three voters", cluster::isSettled);
    }

    private void saveAndLoseOtherDisks() {
        // A later checkpoint would also show that the log of node 1 is incomplete.
        cluster.objectStore.failureProbability = 1;
        scheduler.runFor(2 * Scheduler.SECOND);
        assertThat(sender.isSaving()).isTrue();
        sender.stop();
        otherNodes.forEach(SimulatedNode::kill);
        otherNodes.forEach(SimulatedNode::wipeDisk);
        cluster.objectStore.failureProbability = 0;
    }

    private void assertNoQuorum(String description) {
        assertThat(scheduler.runUntil(
                        () -> otherNodes.stream()
                                .map(node -> node.findGroup(sender.sourceId))
                                .anyMatch(group -> group != null && group.isConfirmed()),
                        5 * Scheduler.SECOND))
                .as("an empty disk is confirmed " + description)
                .isFalse();
    }

    private void assertRecoveryReportsLoss() {
        assertThat(operator.recoverSources()).singleElement().asString().contains("after that is lost");
        assertThat(sender.isSaving()).isTrue();
        cluster.checkConvergence();
    }
}
