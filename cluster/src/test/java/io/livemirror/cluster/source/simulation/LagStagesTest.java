package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.LagStage;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.cluster.source.watermark.SnapshotAges;
import io.livemirror.cluster.source.watermark.WatermarkTable;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every gateway attributes lag to the stage that a fault has slowed. */
class LagStagesTest {
    private static final long DELAY_NANOS = 100 * Scheduler.MILLISECOND;

    @ParameterizedTest
    @EnumSource(names = {"SENDER", "SYNC", "REPLAY"})
    void slowStageHasMostOfTheLateSnapshotsAge(LagStage slowStage) {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            cluster.sendIntervalNanos = 10 * Scheduler.MILLISECOND;
            // Transactions would fill the simulated send window, whose wait counts for the sender.
            cluster.addSender().generates = false;
            cluster.raiseFeatureLevel();
            cluster.waitUntil("the cluster has started", cluster::isSettled);
            runQueries(cluster, 20);
            slowDown(cluster, slowStage);
            runQueries(cluster, 200);

            for (SimulatedNode node : cluster.nodes) {
                WatermarkTable table = node.process.sourceNode.getWatermarks();
                SnapshotAges ages = table.getLagAnalyzer().getLateAges();
                assertThat(ages.getTotalSeconds(slowStage))
                        .isGreaterThan(0.7
                                * Arrays.stream(LagStage.values())
                                        .mapToDouble(ages::getTotalSeconds)
                                        .sum());
                assertThat(ages.getCountsBySourceId()).containsOnlyKeys(cluster.senders.getFirst().sourceId);
                SourceStatus status = table.getStatuses().getFirst();
                assertThat(status.lagMicrosByStage().values().stream().reduce(Long::sum))
                        .contains(status.lagMicros());
            }
        }
    }

    @Test
    void intervalBetweenBatchesCountsForTheSender() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            cluster.sendIntervalNanos = 40 * Scheduler.MILLISECOND;
            cluster.addSender().generates = false;
            cluster.raiseFeatureLevel();
            cluster.waitUntil("the cluster has started", cluster::isSettled);
            cluster.nodes.forEach(node -> node.addedWriteNanos = 8 * Scheduler.MILLISECOND);

            runQueries(cluster, 500);

            for (SimulatedNode node : cluster.nodes) {
                SnapshotAges ages =
                        node.process.sourceNode.getWatermarks().getLagAnalyzer().getAllAges();
                assertThat(ages.getTotalSeconds(LagStage.SYNC)
                                / ages.getCountsBySourceId().get(cluster.senders.getFirst().sourceId))
                        .isBetween(0.005, 0.012);
            }
        }
    }

    private static void slowDown(SimulatedCluster cluster, LagStage stage) {
        switch (stage) {
            case SYNC -> cluster.nodes.forEach(node -> node.addedWriteNanos = DELAY_NANOS);
            case REPLAY -> cluster.nodes.forEach(node -> node.maximumReplayNanos = 2 * DELAY_NANOS);
            default -> cluster.senders.getFirst().sendsHeartbeats = false;
        }
    }

    private static void runQueries(SimulatedCluster cluster, int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            cluster.nodes.forEach(
                    node -> node.process.sourceNode.getWatermarks().getView());
            cluster.scheduler.runFor(10 * Scheduler.MILLISECOND);
        }
    }
}
