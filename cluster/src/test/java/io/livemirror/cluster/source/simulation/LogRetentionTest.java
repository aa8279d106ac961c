package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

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
    void objectStoreOutageCausesBackpressureAtTheBudgetAndNoLoss() {
        cluster.sendIntervalNanos = 10 * Scheduler.MILLISECOND;
        SimulatedSender sender = cluster.addSender();
        cluster.objectStore.failureProbability = 1;
        cluster.scheduler.runFor(2 * Scheduler.SECOND);
        assertThat(sender.savedSequence).isGreaterThan(100);

        cluster.scheduler.runFor(20 * Scheduler.SECOND);
        long savedSequence = sender.savedSequence;
        cluster.scheduler.runFor(3 * Scheduler.SECOND);
        assertThat(sender.savedSequence).isEqualTo(savedSequence);

        cluster.objectStore.failureProbability = 0;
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
