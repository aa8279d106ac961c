package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpPriorityTest {
    @Test
    void replicaThatStarvesAtALowPriorityContinuesAtTheNormalOne() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            SimulatedSender sender = cluster.addSender();
            cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            SimulatedNode follower = cluster.getNode(2);
            follower.kill();
            cluster.scheduler.runFor(3 * Scheduler.SECOND);
            follower.maximumLowPriorityDelayNanos = 5 * Scheduler.SECOND;
            follower.start();

            cluster.scheduler.runFor(15 * Scheduler.SECOND);
            assertThat(follower.isReady()).isFalse();
            cluster.scheduler.runFor(15 * Scheduler.SECOND);
            assertThat(follower.isReady()).isTrue();

            cluster.checkConvergence();
        }
    }
}
