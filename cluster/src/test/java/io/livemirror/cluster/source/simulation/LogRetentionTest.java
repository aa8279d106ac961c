package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.livemirror.core.libc.SystemErrors;
import io.livemirror.log.raft.RaftGroup;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What bounds the write-ahead log, and what keeps it. */
class LogRetentionTest {
    private final SimulatedCluster cluster = new SimulatedCluster(2, 3);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void idleSourceDoesNotKeepOldSegments() {
        cluster.finishSource(cluster.createSource());
        cluster.addSender();
        cluster.scheduler.runFor(60 * Scheduler.SECOND);

        assertThat(cluster.nodes)
                .allMatch(node -> node.disk.countBytes(cluster.options.logDirectory())
                        < cluster.options.log().budgetBytes() / 2);
        cluster.nodes.forEach(SimulatedNode::cutPower);
        cluster.nodes.forEach(SimulatedNode::start);
        cluster.checkConvergence();
    }

    @Test
    void sourceWithoutAQuorumDoesNotKeepTheSegmentsOfOthers() {
        try (SimulatedCluster large = new SimulatedCluster(2, 5)) {
            SimulatedSender stalled = large.addSender();
            SimulatedSender active = large.addSender();
            large.moveSource(stalled.sourceId, List.of(1, 4, 5));
            large.moveSource(active.sourceId, List.of(1, 2, 3));
            large.waitUntil("the sources have moved", large::isSettled);
            large.getNode(4).kill();
            large.getNode(5).kill();
            SimulatedNode survivor = large.getNode(1);
            long lastIndex = survivor.findGroup(stalled.sourceId).getLog().getLastIndex();
            for (int restartCount = 0; restartCount < 8; restartCount++) {
                large.scheduler.runFor(8 * Scheduler.SECOND);
                assertThat(survivor.process.sourceNode.getLog().getLiveBytes())
                        .isLessThan(large.options.log().budgetBytes() / 2);
                survivor.cutPower();
                survivor.start();
                assertThat(survivor.findGroup(stalled.sourceId).getLog().getLastIndex())
                        .isGreaterThanOrEqualTo(lastIndex);
            }
            large.nodes.forEach(SimulatedNode::start);
            large.checkConvergence();
        }
    }

    @Test
    void heartbeatsAreTruncatedWithoutTheObjectStore() {
        cluster.sendIntervalNanos = 10 * Scheduler.MILLISECOND;
        SimulatedSender sender = cluster.addSender();
        assertThat(sender.isSaving()).isTrue();
        sender.generates = false;
        cluster.scheduler.runFor(10 * Scheduler.SECOND);
        cluster.objectStore.failureProbability = 1;
        cluster.scheduler.runFor(30 * Scheduler.SECOND);
        assertThat(cluster.scheduler.getWallMicros() - sender.savedWatermarkMicros)
                .isLessThan(200_000);

        cluster.objectStore.failureProbability = 0;
        cluster.nodes.forEach(SimulatedNode::cutPower);
        cluster.nodes.forEach(SimulatedNode::start);
        cluster.checkConvergence();
    }

    @Test
    void objectStoreOutageCausesBackpressureAtTheBudgetAndNoLoss() {
        cluster.sendIntervalNanos = 10 * Scheduler.MILLISECOND;
        SimulatedSender sender = cluster.addSender();
        cluster.objectStore.failureProbability = 1;
        cluster.scheduler.runFor(2 * Scheduler.SECOND);
        assertThat(sender.savedSequence).isGreaterThan(100);

        // Depending on the frames' padding, the log reaches its limit on bytes, or after about 25 s that on entries.
        cluster.scheduler.runFor(25 * Scheduler.SECOND);
        long savedSequence = sender.savedSequence;
        List<Double> retentions = listRetentions(sender.sourceId);
        cluster.scheduler.runFor(10 * Scheduler.SECOND);
        assertThat(sender.savedSequence).isEqualTo(savedSequence);
        RaftGroup leader = cluster.findLeader(sender.sourceId).findGroup(sender.sourceId);
        assertThat(leader.isLogFull()).isTrue();
        // The log is full once a majority is, so the member with the most padding can exceed its budget.
        assertThat(retentions.get(1)).isBetween(0.95, 1.05);
        assertThat(retentions.getLast()).isLessThan(2);
        assertThat(listRetentions(sender.sourceId))
                .zipSatisfy(retentions, (later, earlier) -> assertThat(later).isCloseTo(earlier, within(0.01)));
        assertThat(cluster.nodes)
                .extracting(node -> node.findGroup(sender.sourceId).getLog().getLastIndex())
                .containsOnly(leader.getLog().getLastIndex());

        cluster.objectStore.failureProbability = 0;
        cluster.checkConvergence();
    }

    /** Returns, in ascending order, the share of its limit that each member's log has. */
    private List<Double> listRetentions(int sourceId) {
        return cluster.nodes.stream()
                .map(node -> node.findGroup(sourceId).computeRetention())
                .sorted()
                .toList();
    }

    @Test
    void recoveredRecordsAreSyncedBeforeTheyCount() {
        try (SimulatedCluster single = new SimulatedCluster(1, 1)) {
            SimulatedSender sender = single.addSender();
            SimulatedNode node = single.getNode(1);
            assertThat(sender.isSaving()).isTrue();
            node.expectsFatalError = true;
            node.disk.failNextSync();
            single.waitUntil("the node stops", () -> node.process == null);
            node.start();
            single.scheduler.runFor(100 * Scheduler.MILLISECOND);

            node.cutPower();
            node.start();
            single.checkConvergence();
        }
    }

    @Test
    void writeThatAFullDiskHasTornIsRepeated() {
        SimulatedSender sender = cluster.addSender();
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        SimulatedNode leader = cluster.findLeader(sender.sourceId);
        leader.disk.failNextWrite(SystemErrors.listOutOfSpaceMessages().getFirst());

        cluster.waitUntil("the source saves", () -> sender.savedSequence > 200);
        assertThat(leader.process).isNotNull();
        cluster.checkConvergence();
    }

    @Test
    void failedWriteStopsOnlyThatNode() {
        SimulatedSender sender = cluster.addSender();
        cluster.waitUntil("the source has a leader", cluster::isSettled);
        SimulatedNode leader = cluster.findLeader(sender.sourceId);
        leader.expectsFatalError = true;
        leader.disk.failNextWrite();

        cluster.waitUntil("the node stops", () -> leader.process == null);
        cluster.waitUntil("the others save", () -> sender.savedSequence > 200);
        leader.start();
        cluster.checkConvergence();
    }
}
