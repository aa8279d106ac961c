package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.NodeDefinition;
import io.livemirror.protocol.transport.FeatureRange;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reports in clusters that have aggregators, zones or gateway-only nodes. Times are simulated. */
class LargeClusterTest {
    private static final long LIMIT_MICROS = 50_000;

    /** With 16 nodes in one zone, the groups are 1 to 4, 5 to 8 and so on. */
    private static final List<Integer> FIRST_AGGREGATOR_IDS = List.of(1, 3);

    private static final List<Integer> SECOND_AGGREGATOR_IDS = List.of(5, 7);

    /** Aggregators start at 13 nodes, or at 7 at feature level 4. */
    private int featureLevel = 5;

    @Test
    void gatewayLearnsAWatermarkInOneHopWhileAThirdOfTheNodesIsPaused() {
        try (SimulatedCluster cluster = startCluster(12, 1, _ -> 0, _ -> false)) {
            cluster.network.minimumDelayNanos = 1_500_000;
            cluster.network.maximumDelayNanos = 100_000;
            cluster.moveSource(cluster.senders.getFirst().sourceId, List.of(2, 3, 5));
            cluster.waitUntil("the source has moved", cluster::isSettled);
            subscribeAllNodes(cluster);
            cluster.nodes.stream().filter(node -> node.id % 3 == 1).forEach(node -> node.process.pause());

            assertThat(measureReportDelays(cluster, 12).getAverage()).isBetween(1_000.0, 3_000.0);
            assertThat(cluster.network.controlMessageCounts.values()).allMatch(count -> count < 4_000);
        }
    }

    @Test
    void reportsContinueWhileTheFeatureLevelRises() {
        featureLevel = 4;
        try (SimulatedCluster cluster = startCluster(12, 5, _ -> 0, _ -> false)) {
            cluster.raiseFeatureLevel();

            assertThat(measureLags(cluster, 1_500).getMax()).isLessThan(LIMIT_MICROS);
        }
    }

    @ParameterizedTest
    @CsvSource({"5, 1, 0", "5, 1, 1", "5, 5, 0", "5, 5, 1", "5, 5, 2", "4, 1, 0"})
    void lossOfAZoneStopsNoSource(int level, int consecutiveIdCount, int lostZone) {
        featureLevel = level;
        IntFunction<Integer> zones = nodeId -> (nodeId - 1) / consecutiveIdCount % 3;
        try (SimulatedCluster cluster = startCluster(15, 5, zones, _ -> false)) {
            cluster.nodes.stream()
                    .filter(node -> zones.apply(node.id) == lostZone)
                    .forEach(SimulatedNode::cutPower);
            assertThat(measureLags(cluster, 1_500).getMax()).isLessThan(LIMIT_MICROS);
        }
    }

    @Test
    void reportWaitsForNoTickAtAnAggregator() {
        try (SimulatedCluster cluster = startCluster(36, 1, _ -> 0, _ -> false)) {
            cluster.network.maximumDelayNanos = Scheduler.MILLISECOND / 10;
            cluster.moveSource(cluster.senders.getFirst().sourceId, List.of(2, 3, 1));
            cluster.waitUntil("the source has moved", cluster::isSettled);
            subscribeAllNodes(cluster);
            long tickMicros = 5_500;
            assertThat(measureReportDelays(cluster, 36).getAverage()).isBetween(0.0, tickMicros / 2.0);
        }
    }

    @Test
    void reportsFlowWhileTheClocksDisagreeAndJump() {
        try (SimulatedCluster cluster = startCluster(16, 5, _ -> 0, _ -> false)) {
            for (long maxOffsetMicros : new long[] {3_000, 1_000_000, 10_000}) {
                cluster.nodes.forEach(
                        node -> node.wallOffsetMicros = cluster.scheduler.random.nextLong(maxOffsetMicros));
                assertThat(measureLags(cluster, 500).getMax()).isLessThan(LIMIT_MICROS);
            }
        }
    }

    @Test
    void membersWithoutAggregatorsUseThoseOfTheNextGroup() {
        try (SimulatedCluster cluster = startCluster(16, 0, _ -> 0, _ -> false)) {
            cluster.moveSource(cluster.addSender().sourceId, List.of(2, 4, 6));
            cluster.moveSource(cluster.addSender().sourceId, List.of(14, 16, 12));
            cluster.waitUntil("the sources have moved", cluster::isSettled);
            FIRST_AGGREGATOR_IDS.forEach(nodeId -> cluster.getNode(nodeId).cutPower());
            subscribeAllNodes(cluster);
            assertThat(measureLags(cluster, 1_000).getMax()).isLessThan(LIMIT_MICROS);
            assertThat(cluster.network.controlMessageCounts.get(16))
                    .as("a member of another group")
                    .isLessThan(1_300);

            SECOND_AGGREGATOR_IDS.forEach(nodeId -> cluster.getNode(nodeId).cutPower());
            subscribeAllNodes(cluster);
            assertThat(measureLags(cluster, 1_000).getMax()).isLessThan(LIMIT_MICROS);
        }
    }

    @Test
    void trafficReturnsToNormalAfterAPause() {
        try (SimulatedCluster cluster = startCluster(16, 5, _ -> 0, _ -> false)) {
            cluster.scheduler.runFor(Scheduler.SECOND);
            int expectedCount = cluster.network.controlMessageCounts.get(2);
            cluster.getNode(2).process.pause();
            cluster.scheduler.runFor(Scheduler.SECOND);
            cluster.getNode(2).process.resume();
            cluster.scheduler.runFor(Scheduler.SECOND);
            subscribeAllNodes(cluster);
            cluster.scheduler.runFor(Scheduler.SECOND);
            assertThat(cluster.network.controlMessageCounts.get(2)).isLessThan(expectedCount * 11 / 10);
        }
    }

    @ParameterizedTest
    @CsvSource({"5, 3, 3", "5, 13, 2", "4, 12, 2"})
    void gatewayOnlyNodesOnlySubscribe(int level, int hostCount, int expectedNeighborCount) {
        featureLevel = level;
        int subscriberCount = 12;
        try (SimulatedCluster cluster =
                startCluster(subscriberCount + hostCount, 1, _ -> 0, nodeId -> nodeId <= subscriberCount)) {
            assertThat(measureLags(cluster, 1_000).getMax()).isLessThan(LIMIT_MICROS);
            // The checker subscribes random nodes while it knows of a sender.
            cluster.senders.clear();
            cluster.scheduler.runFor(11 * Scheduler.SECOND);
            cluster.nodes.getLast().process.sourceNode.getWatermarks().noteDemand();
            cluster.network.controlMessageCounts.clear();
            cluster.scheduler.runFor(Scheduler.SECOND);
            for (int nodeId = 1; nodeId <= subscriberCount; nodeId++) {
                assertThat(cluster.network.controlMessageCounts.get(nodeId))
                        .isBetween(18 * expectedNeighborCount, 26 * expectedNeighborCount);
            }
        }
    }

    /** Samples how far the snapshot of {@code gatewayId} is behind that of the source's replicas, on nodes 2 and 3. */
    private static LongSummaryStatistics measureReportDelays(SimulatedCluster cluster, int gatewayId) {
        LongSummaryStatistics delays = new LongSummaryStatistics();
        while (delays.getCount() < 1_000) {
            cluster.scheduler.runFor(Scheduler.MILLISECOND * 7 / 10);
            delays.accept(Math.max(
                            cluster.snapshotChecker.chooseSnapshot(cluster.getNode(2)),
                            cluster.snapshotChecker.chooseSnapshot(cluster.getNode(3)))
                    - cluster.snapshotChecker.chooseSnapshot(cluster.getNode(gatewayId)));
        }
        return delays;
    }

    private SimulatedCluster startCluster(
            int nodeCount, int sourceCount, IntFunction<Integer> zones, IntPredicate isGatewayOnly) {
        SimulatedCluster cluster = new SimulatedCluster(1, nodeCount);
        cluster.sendIntervalNanos = 4 * Scheduler.MILLISECOND;
        cluster.updateCatalog(editor -> cluster.nodes.forEach(node -> editor.putNode(new NodeDefinition(
                node.id,
                "simulated",
                0,
                0,
                0,
                0,
                "zone-" + zones.apply(node.id),
                false,
                isGatewayOnly.test(node.id)))));
        cluster.updateCatalog(editor ->
                cluster.nodes.forEach(node -> editor.registerFeatures(node.id, new FeatureRange(4, featureLevel))));
        while (cluster.senders.size() < sourceCount) {
            cluster.addSender();
        }
        cluster.waitUntil("the sources have leaders", cluster::isRecovered);
        subscribeAllNodes(cluster);
        return cluster;
    }

    private static void subscribeAllNodes(SimulatedCluster cluster) {
        listRunningNodes(cluster)
                .forEach(node -> node.process.sourceNode.getWatermarks().noteDemand());
        cluster.scheduler.runFor(Scheduler.SECOND);
        cluster.network.controlMessageCounts.clear();
    }

    /** Samples the snapshot's age on every running node. */
    private static LongSummaryStatistics measureLags(SimulatedCluster cluster, int durationMillis) {
        LongSummaryStatistics lags = new LongSummaryStatistics();
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
            cluster.scheduler.runFor(5 * Scheduler.MILLISECOND);
            listRunningNodes(cluster)
                    .forEach(node -> lags.accept(
                            cluster.scheduler.getWallMicros() - cluster.snapshotChecker.chooseSnapshot(node)));
        }
        return lags;
    }

    private static List<SimulatedNode> listRunningNodes(SimulatedCluster cluster) {
        return cluster.nodes.stream().filter(node -> node.process != null).toList();
    }
}
