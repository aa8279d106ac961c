package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HeartbeatCostTest {
    @Test
    void heartbeatsAdvanceTheWatermarkWithoutReplayTasks() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            cluster.sendIntervalNanos = 2 * Scheduler.MILLISECOND;
            cluster.raiseFeatureLevel();
            SimulatedSender sender = cluster.addSender();
            cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            sender.generates = false;
            cluster.scheduler.runFor(5 * Scheduler.SECOND);

            SimulatedProcess process = cluster.getNode(1).process;
            process.replayThreads.taskCount = 0;
            for (int sampleIndex = 0; sampleIndex < 100; sampleIndex++) {
                cluster.scheduler.runFor(10 * Scheduler.MILLISECOND);
                assertThat(process.sourceNode.findStore(sender.sourceId).getWatermark())
                        .isGreaterThan(cluster.scheduler.getWallMicros() - 20_000);
            }

            assertThat(process.replayThreads.taskCount)
                    .as("only the store's timer, and the heartbeats that meet it")
                    .isLessThan(50);
        }
    }
}
