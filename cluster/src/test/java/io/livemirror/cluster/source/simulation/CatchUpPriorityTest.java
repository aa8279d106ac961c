package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpPriorityTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatStarvesAtALowPriorityContinuesAtTheNormalOne(boolean restoresAgain) {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            SimulatedSender sender = cluster.addSender();
            cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            SimulatedNode follower = cluster.getNode(2);
            follower.kill();
            cluster.scheduler.runFor(3 * Scheduler.SECOND);
            follower.lowPriorityDelayNanos = 5 * Scheduler.SECOND;
            follower.start();

            cluster.scheduler.runFor(15 * Scheduler.SECOND);
            assertThat(follower.isReady()).isFalse();
            int restoreCount = follower.restoreCount;
            if (restoresAgain) {
                follower.process.pause();
            }
            cluster.scheduler.runFor(8 * Scheduler.SECOND);
            follower.process.resume();
            cluster.scheduler.runFor(7 * Scheduler.SECOND);
            assertThat(follower.isReady()).isTrue();
            if (restoresAgain) {
                assertThat(follower.restoreCount).isGreaterThan(restoreCount);
            }
            assertThat(follower.process.sourceNode.findStore(sender.sourceId).getWatermark())
                    .isGreaterThan(sender.savedWatermarkMicros - 1_000_000);

            cluster.checkConvergence();
        }
    }
}
