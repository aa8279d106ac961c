package io.livemirror.cluster.source.simulation;

import static io.livemirror.cluster.source.simulation.Scheduler.MILLISECOND;
import static io.livemirror.cluster.source.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All nodes restart while a sender has more input than replay can take, so both replicas keep a backlog. Node 1 leads. */
class SenderBacklogReadinessTest {
    private static final int WINDOW_TRANSACTION_COUNT = 40;

    @ParameterizedTest
    @CsvSource({"200, true", "400, false"})
    void followerIsReadyIfItKeepsUpWithTheLeader(int followerMillisPerChange, boolean isReadyExpected) {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            cluster.holdsRandomPins = false;
            cluster.nodes.forEach(node -> node.replayNanosPerChange = 200 * MILLISECOND);
            BulkSender sender = new BulkSender(cluster, true);
            cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
            AtomicLong queuedCount = new AtomicLong();
            cluster.scheduler.repeat(10 * MILLISECOND, () -> {
                while (queuedCount.get() < sender.savedSequence + WINDOW_TRANSACTION_COUNT) {
                    sender.addTransaction(BulkSender.ROW_BYTES);
                    queuedCount.incrementAndGet();
                }
            });
            cluster.scheduler.runFor(10 * SECOND);
            SimulatedNode follower = cluster.getNode(2);
            follower.replayNanosPerChange = followerMillisPerChange * MILLISECOND;

            cluster.nodes.forEach(SimulatedNode::kill);
            cluster.nodes.forEach(SimulatedNode::start);
            boolean isReady = cluster.scheduler.runUntil(follower::isReady, 40 * SECOND);

            assertThat(cluster.findLeader(sender.sourceId).id).isEqualTo(1);
            assertThat(sender.isSaved()).isFalse();
            assertThat(isReady).isEqualTo(isReadyExpected);
        }
    }
}
