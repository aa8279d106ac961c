package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.cluster.snapshot.SnapshotRules;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.SqlState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lag, the horizon, and the traffic that spreads them. */
class WatermarkTest {
    private static final long LIMIT_MICROS = 50_000;

    @Test
    void silentSourceIsNamedAndHoldsTheHorizon() {
        try (SimulatedCluster cluster = startCluster()) {
            SimulatedSender silent = cluster.senders.getLast();
            silent.generates = false;
            silent.sendsHeartbeats = false;
            cluster.scheduler.runFor(3 * Scheduler.SECOND);

            WatermarkView view =
                    cluster.getNode(3).process.sourceNode.getWatermarks().getCurrentView();
            int[] sourceIds = {cluster.senders.getFirst().sourceId, silent.sourceId};
            WatermarkView.Lag lag = view.computeLag(sourceIds, silent.savedWatermarkMicros);
            assertThat(lag.slowestSourceId()).isEqualTo(silent.sourceId);
            assertThat(lag.lagMicros()).isBetween(3_000_000L, 3_000_000 + LIMIT_MICROS);
            assertThat(view.getHorizonMicros()).isEqualTo(silent.savedWatermarkMicros);
        }
    }

    @Test
    void correctedClockStopsCountingWhileAnotherSourceIsSilent() {
        try (SimulatedCluster cluster = startCluster()) {
            cluster.senders.getLast().generates = false;
            cluster.senders.getLast().sendsHeartbeats = false;
            SimulatedSender live = cluster.senders.getFirst();
            int[] sourceIds = {live.sourceId};
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            long startMicros = live.savedWatermarkMicros;
            live.wallOffsetMicros = 1_000_000;
            var watermarks = cluster.getNode(3).process.sourceNode.getWatermarks();
            for (int count = 0; count < 50; count++) {
                cluster.scheduler.runFor(100 * Scheduler.MILLISECOND);
                live.wallOffsetMicros = 0;
                WatermarkView view = watermarks.getCurrentView();
                for (long micros = view.findSource(live.sourceId).watermarkMicros();
                        micros > startMicros;
                        micros -= 37_000) {
                    long sequence = live.history.findSequenceAt(micros);
                    if (sequence < live.savedSequence) {
                        long ageMicros =
                                (cluster.scheduler.getNowNanos() - live.savedNanos.get((int) sequence)) / 1_000;
                        assertThat(view.computeLag(sourceIds, micros).lagMicros())
                                .isGreaterThanOrEqualTo(ageMicros - ageMicros / 1_000);
                    }
                }
            }

            WatermarkView view = watermarks.getCurrentView();
            WatermarkView.Lag lag =
                    view.computeLag(sourceIds, view.findSource(live.sourceId).watermarkMicros());
            assertThat(lag.lagMicros()).isLessThan(LIMIT_MICROS);
            assertThat(lag.clockSkewMicros()).isLessThan(LIMIT_MICROS / 2);

            live.wallOffsetMicros = 1_000_000;
            cluster.scheduler.runFor(5 * Scheduler.SECOND);
            view = watermarks.getCurrentView();
            assertThat(view.computeLag(sourceIds, view.findSource(live.sourceId).watermarkMicros())
                            .clockSkewMicros())
                    .isGreaterThan(900_000);
        }
    }

    @Test
    void backwardJumpOfAllClocksIsReportedAsLagUntilTheyCatchUp() {
        try (SimulatedCluster cluster = startCluster()) {
            // This source's watermark stops below the other's, whose later transactions the snapshot then excludes.
            cluster.senders.getLast().generates = false;
            cluster.senders.getLast().wallOffsetMicros = -3_000_000;
            cluster.scheduler.runFor(20 * Scheduler.MILLISECOND);
            setClockOffset(cluster, -3_000_000);
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            assertThat(cluster.snapshotChecker.computeLagMicros(cluster.getNode(3)))
                    .isGreaterThan(1_900_000);

            cluster.scheduler.runFor(4 * Scheduler.SECOND);
            assertThat(cluster.snapshotChecker.computeLagMicros(cluster.getNode(3)))
                    .isLessThan(LIMIT_MICROS);
        }
    }

    @Test
    void lagCountsTheAgeOfABatchWhoseTimestampLooksCurrent() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            int sourceId = cluster.createSource();
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            ScriptedStream stream = new ScriptedStream(cluster, sourceId, 0);
            stream.ageMicros = 2_000_000;
            long timestampMicros = cluster.scheduler.getWallMicros();
            stream.addHeartbeat(timestampMicros).send();
            cluster.scheduler.runFor(200 * Scheduler.MILLISECOND);

            WatermarkView view =
                    cluster.getNode(1).process.sourceNode.getWatermarks().getCurrentView();
            assertThat(view.computeLag(new int[] {sourceId}, timestampMicros).lagMicros())
                    .isBetween(2_300_000L, 2_500_000L);
        }
    }

    @Test
    void lagCountsTheTimeThatABatchWaitedInItsSender() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            int sourceId = cluster.createSource();
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            SimulatedClient client = new SimulatedClient(cluster, sourceId);
            cluster.waitUntil("the sender has an epoch", () -> client.opened != null);
            client.isPaused = true;
            long timestampMicros = cluster.scheduler.getWallMicros() + 2_000_000;
            client.createBuilder(0, 0).heartbeat(timestampMicros);
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            client.isPaused = false;
            cluster.waitUntil("the heartbeat is saved", () -> client.watermarkMicros == timestampMicros);
            cluster.scheduler.runFor(200 * Scheduler.MILLISECOND);

            WatermarkView view =
                    cluster.getNode(1).process.sourceNode.getWatermarks().getCurrentView();
            assertThat(view.computeLag(new int[] {sourceId}, timestampMicros).lagMicros())
                    .isBetween(2_200_000L, 2_700_000L);
        }
    }

    @Test
    void lagCountsTheLastContactEvenIfTheWatermarkIsInTheFuture() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            int sourceId = cluster.createSource();
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            long futureMicros = cluster.scheduler.getWallMicros() + 4_000_000;
            new ScriptedStream(cluster, sourceId, 0).addHeartbeat(futureMicros).send();
            cluster.scheduler.runFor(Scheduler.SECOND);

            WatermarkView.Lag lag = cluster.getNode(1)
                    .process
                    .sourceNode
                    .getWatermarks()
                    .getCurrentView()
                    .computeLag(new int[] {sourceId}, futureMicros);
            assertThat(lag.lagMicros()).isGreaterThan(1_000_000);
            assertThat(lag.clockSkewMicros()).isBetween(3_900_000L, 4_000_000L);
        }
    }

    @Test
    void lagCountsTheLastContactAfterABackwardJump() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 1)) {
            int sourceId = cluster.createSource();
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            ScriptedStream stream = new ScriptedStream(cluster, sourceId, 0);
            stream.addHeartbeat(cluster.scheduler.getWallMicros()).send();
            setClockOffset(cluster, -60_000_000);
            for (int heartbeatCount = 0; heartbeatCount < 20; heartbeatCount++) {
                stream.addHeartbeat(cluster.getNode(1).getWallMicros()).send();
            }
            cluster.scheduler.runFor(Scheduler.SECOND);

            assertThat(cluster.getNode(1)
                            .process
                            .sourceNode
                            .getWatermarks()
                            .getLocalStatuses(1)
                            .getFirst()
                            .lagMicros())
                    .isGreaterThan(1_000_000);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 120", "3, 120", "3, 35"})
    void formerLeaderWithASlowClockRefusesAStoppedSource(int nodeCount, long behindSeconds) {
        try (SimulatedCluster cluster = new SimulatedCluster(1, nodeCount)) {
            int sourceId = cluster.createSource();
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            new ScriptedStream(cluster, sourceId, 0)
                    .addHeartbeat(cluster.scheduler.getWallMicros())
                    .send();
            cluster.scheduler.runFor(33 * Scheduler.SECOND);
            SimulatedNode leader = cluster.findLeader(sourceId);
            leader.kill();
            leader.wallOffsetMicros = -behindSeconds * 1_000_000;
            leader.start();

            SnapshotRules rules = new SnapshotRules(leader);
            SnapshotOptions options =
                    new SnapshotOptions(500_000, 0, SnapshotOptions.NO_MIN_TIMESTAMP, List.of(), List.of());
            SnapshotRules.Decision decision = null;
            for (int step = 0; step < 100; step++) {
                leader.process.sourceNode.getWatermarks().noteDemand();
                cluster.scheduler.runFor(50 * Scheduler.MILLISECOND);
                decision = rules.chooseSnapshot(
                        cluster.getCatalog(),
                        SnapshotRules.selectSources(cluster.getCatalog(), options),
                        options,
                        leader.process.sourceNode.getWatermarks().getCurrentView());
                assertThat(decision).isInstanceOf(SnapshotRules.Refused.class);
            }
            assertThat(((SnapshotRules.Refused) decision).state()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
        }
    }

    @Test
    void lagComesFromTheReachableReplica() {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 3)) {
            cluster.moveSource(cluster.addSender().sourceId, List.of(2, 3, 1));
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            cluster.getNode(3).maximumReplayNanos = 1_000 * Scheduler.SECOND;
            // The log thread applies heartbeats until a task of the store is stuck.
            SimulatedReplayThreads replayThreads = cluster.getNode(3).process.replayThreads;
            replayThreads.taskCount = 0;
            while (replayThreads.taskCount == 0) {
                cluster.scheduler.runFor(Scheduler.MILLISECOND);
            }
            cluster.scheduler.runFor(Scheduler.SECOND);
            setClockOffset(cluster, -4_000_000);
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            cluster.getNode(2).kill();
            cluster.scheduler.runFor(10 * Scheduler.MILLISECOND);

            assertThat(cluster.snapshotChecker.computeLagMicros(cluster.getNode(1)))
                    .isGreaterThan(3_000_000);
        }
    }

    @Test
    void reportedLagIsTightOnASlowNetworkAndNamesAFastGatewayClock() {
        try (SimulatedCluster cluster = startCluster()) {
            cluster.network.maximumDelayNanos = 8 * Scheduler.MILLISECOND;
            SimulatedNode gateway = cluster.getNode(3);
            for (int sampleIndex = 0; sampleIndex < 100; sampleIndex++) {
                cluster.scheduler.runFor(100 * Scheduler.MILLISECOND);
                long trueLagMicros =
                        cluster.scheduler.getWallMicros() - cluster.snapshotChecker.chooseSnapshot(gateway);
                assertThat(cluster.snapshotChecker.computeLagMicros(gateway))
                        .isBetween(trueLagMicros, trueLagMicros + 6_000);
            }

            gateway.wallOffsetMicros = 30_000;

            WatermarkView view = gateway.process.sourceNode.getWatermarks().getCurrentView();
            int[] sourceIds = {cluster.senders.getFirst().sourceId};
            assertThat(view.computeLag(sourceIds, cluster.snapshotChecker.chooseSnapshot(gateway))
                            .clockSkewMicros())
                    .isBetween(-36_000L, -24_000L);
        }
    }

    @Test
    void horizonAdvancesWithoutOneNode() {
        try (SimulatedCluster cluster = startCluster()) {
            cluster.getNode(1).kill();
            cluster.scheduler.runFor(3 * Scheduler.SECOND);

            WatermarkView view =
                    cluster.getNode(3).process.sourceNode.getWatermarks().getCurrentView();
            assertThat(cluster.scheduler.getWallMicros() - view.getHorizonMicros())
                    .isBetween(500_000L, 1_000_000L);
        }
    }

    @Test
    void restartedNodeLearnsTheLeasesOfAPausedNodeFromAnother() {
        try (SimulatedCluster cluster = startCluster()) {
            cluster.getNode(1).process.pause();
            cluster.getNode(3).kill();
            cluster.getNode(3).start();
            cluster.scheduler.runFor(Scheduler.SECOND);
            assertThat(cluster.getNode(3).process.sourceNode.getPins().findDurableTimestamps())
                    .isEmpty();
        }
    }

    @Test
    void idleMemberExchangesOnlyWithItsAggregators() {
        int nodeCount = 30;
        try (SimulatedCluster cluster = new SimulatedCluster(1, nodeCount)) {
            IntStream.range(0, nodeCount).forEach(_ -> cluster.createSource());
            cluster.scheduler.runFor(3 * Scheduler.SECOND);
            cluster.network.controlMessageCounts.clear();
            cluster.scheduler.runFor(Scheduler.SECOND);
            assertThat(cluster.network.controlMessageCounts.get(nodeCount)).isBetween(36, 44);
            assertThat(cluster.network.controlMessageCounts.values()).allMatch(count -> count <= 200);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 36})
    void trafficIsBoundedAndNoNodeIsOnEveryPath(int nodeCount) {
        try (SimulatedCluster cluster = new SimulatedCluster(1, nodeCount)) {
            cluster.sendIntervalNanos = 4 * Scheduler.MILLISECOND;
            for (int firstId = 3; firstId + 2 < nodeCount; firstId += 3) {
                cluster.moveSource(cluster.addSender().sourceId, List.of(firstId, firstId + 1, firstId + 2));
            }
            cluster.waitUntil("the sources have leaders", cluster::isSettled);
            cluster.nodes.forEach(
                    node -> node.process.sourceNode.getWatermarks().noteDemand());
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            cluster.network.controlMessageCounts.clear();

            // Nodes 1 and 2 are the aggregators of the first source's replicas.
            cluster.getNode(1).process.pause();
            for (int sampleIndex = 0; sampleIndex < 100; sampleIndex++) {
                cluster.scheduler.runFor(10 * Scheduler.MILLISECOND);
                assertThat(cluster.snapshotChecker.computeLagMicros(cluster.getNode(nodeCount)))
                        .isLessThan(LIMIT_MICROS);
            }
            assertThat(cluster.network.controlMessageCounts.values()).allMatch(count -> count <= 4_000);
            assertThat(cluster.network.controlMessageCounts.get(nodeCount)).isLessThan(1_000);

            cluster.getNode(2).process.pause();
            cluster.scheduler.runFor(Scheduler.SECOND);
            assertThat(cluster.snapshotChecker.computeLagMicros(cluster.getNode(nodeCount)))
                    .isLessThan(LIMIT_MICROS);
        }
    }

    private static SimulatedCluster startCluster() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        cluster.sendIntervalNanos = 4 * Scheduler.MILLISECOND;
        cluster.addSender();
        cluster.addSender();
        cluster.waitUntil("the sources have leaders", cluster::isSettled);
        cluster.scheduler.runFor(2 * Scheduler.SECOND);
        assertThat(cluster.snapshotChecker.computeLagMicros(cluster.getNode(3))).isLessThan(LIMIT_MICROS);
        return cluster;
    }

    private static void setClockOffset(SimulatedCluster cluster, long offsetMicros) {
        cluster.nodes.forEach(node -> node.wallOffsetMicros = offsetMicros);
        cluster.senders.forEach(sender -> sender.wallOffsetMicros = offsetMicros);
    }
}
