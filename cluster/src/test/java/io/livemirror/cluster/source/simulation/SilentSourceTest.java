package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.snapshot.EarlierReads;
import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.cluster.snapshot.SilentSourceMonitor;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.cluster.snapshot.SnapshotRules;
import io.livemirror.cluster.source.pin.PinResult;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The other sources discard their history while one is silent, and the snapshot that all share stays readable. */
class SilentSourceTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seedOffset", 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void horizonPassesASilentSourceWhoseSnapshotStaysReadable(boolean cutsPower) {
        try (SimulatedCluster cluster = new SimulatedCluster(FIRST_SEED, 3)) {
            cluster.raiseFeatureLevel();
            SimulatedSender live = cluster.addSender();
            SimulatedSender silent = cluster.addSender();
            runBalancers(cluster);
            cluster.waitUntil("the sources have leaders", cluster::isSettled);
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            setSending(silent, false);
            cluster.scheduler.runFor(40 * Scheduler.SECOND);
            long heldMicros = silent.savedWatermarkMicros;
            if (cutsPower) {
                cluster.nodes.forEach(SimulatedNode::cutPower);
                cluster.nodes.forEach(SimulatedNode::start);
                cluster.waitUntil("the sources have leaders", cluster::isSettled);
                cluster.scheduler.runFor(20 * Scheduler.SECOND);
            }

            for (int nodeId : cluster.getPlacement(live.sourceId).servingNodeIds()) {
                SimulatedNode node = cluster.getNode(nodeId);
                assertThat(node.process.sourceNode.findStore(live.sourceId).getHorizon())
                        .isGreaterThan(cluster.scheduler.getWallMicros() - 2_000_000);
                assertThat(chooseTimestamps(node, 0)).isEqualTo(new ReadTimestamps(heldMicros));
                cluster.waitUntil("the held snapshot is read", () -> checkSnapshot(cluster, node, live, heldMicros));
                ReadTimestamps late = chooseTimestamps(node, 1);
                assertThat(late.lateMicrosBySourceId()).isEqualTo(Map.of(silent.sourceId, heldMicros));
                assertThat(late.snapshotMicros()).isGreaterThan(cluster.scheduler.getWallMicros() - 500_000);
            }

            setSending(silent, true);
            cluster.waitUntil(
                    "the snapshot is released",
                    () -> cluster.catalogs.refresh().silentSources().isEmpty());
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            for (SimulatedNode node : cluster.nodes) {
                assertThat(node.process.sourceNode.getPins().findDurableTimestamps())
                        .isEmpty();
                assertThat(chooseTimestamps(node, 0).snapshotMicros())
                        .isGreaterThan(cluster.scheduler.getWallMicros() - 500_000);
            }
            cluster.checkConvergence();
        }
    }

    private static void setSending(SimulatedSender sender, boolean isSending) {
        sender.generates = isSending;
        sender.sendsHeartbeats = isSending;
    }

    private static void runBalancers(SimulatedCluster cluster) {
        Set<SimulatedProcess> monitoredProcesses = new HashSet<>();
        cluster.scheduler.repeat(
                Scheduler.SECOND,
                () -> cluster.nodes.forEach(node -> {
                    SimulatedProcess process = node.process;
                    if (monitoredProcesses.add(process)) {
                        process.balancer.setSilentSourceMonitor(
                                new SilentSourceMonitor(process.sourceNode.getWatermarks(), 10));
                    }
                    process.refreshCatalog();
                    process.balancer.scheduleRound();
                }));
    }

    private static ReadTimestamps chooseTimestamps(SimulatedNode node, int maxLateCount) {
        SnapshotOptions options = maxLateCount == 0
                ? SnapshotOptions.DEFAULT
                : new SnapshotOptions(500_000, 0, SnapshotOptions.NO_MIN_TIMESTAMP, List.of(), List.of())
                        .withLateSources(maxLateCount, EarlierReads.NONE);
        Catalog catalog = node.process.catalogs.getCatalog();
        SnapshotRules.Decision decision = new SnapshotRules(node)
                .chooseSnapshot(
                        catalog,
                        SnapshotRules.selectSources(catalog, options),
                        options,
                        node.process.sourceNode.getWatermarks().getCurrentView());
        assertThat(decision).isInstanceOf(SnapshotRules.Accepted.class);
        return ((SnapshotRules.Accepted) decision).timestamps();
    }

    private static boolean checkSnapshot(
            SimulatedCluster cluster, SimulatedNode node, SimulatedSender sender, long timestampMicros) {
        if (!(node.process.sourceNode.getPins().pinSource(sender.sourceId, timestampMicros)
                instanceof PinResult.Pinned pinned)) {
            return false;
        }
        try {
            return cluster.snapshotChecker.checkPin(node, pinned.pin(), sender);
        } finally {
            pinned.release().run();
        }
    }
}
