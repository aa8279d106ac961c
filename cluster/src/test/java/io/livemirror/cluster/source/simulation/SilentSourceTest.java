package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.EarlierReads;
import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.cluster.snapshot.SilentSourceMonitor;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.cluster.snapshot.SnapshotRules;
import io.livemirror.cluster.source.pin.PinResult;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
                assertThat(node.process.sourceNode.getPins().revokeOldestPin(Duration.ZERO))
                        .isEmpty();
                cluster.scheduler.runFor(6 * Scheduler.SECOND);
                cluster.waitUntil(
                        "the held snapshot is restored", () -> checkSnapshot(cluster, node, live, heldMicros));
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

    @Test
    void snapshotStaysReadableWhenALaterSilentSourceCatchesUpFirst() {
        try (SimulatedCluster cluster = startCluster(FIRST_SEED, 3)) {
            SimulatedSender first = cluster.senders.get(1);
            SimulatedSender second = cluster.senders.get(2);
            setSending(first, false);
            cluster.scheduler.runFor(2 * Scheduler.SECOND);
            setSending(second, false);
            cluster.scheduler.runFor(25 * Scheduler.SECOND);
            assertThat(cluster.catalogs.refresh().silentSources()).hasSize(2);

            resumeWithBacklog(first, 15_000_000);
            cluster.scheduler.runFor(Scheduler.SECOND);
            setSending(second, true);
            waitUntilNoSourceIsSilent(cluster);
        }
    }

    @Test
    void snapshotStaysReadableWithMoreSilentSourcesThanHeldSnapshots() {
        try (SimulatedCluster cluster = startCluster(FIRST_SEED, 10)) {
            for (SimulatedSender sender : cluster.senders.subList(1, 10)) {
                setSending(sender, false);
                cluster.scheduler.runFor(100 * Scheduler.MILLISECOND);
            }
            cluster.scheduler.runFor(17 * Scheduler.SECOND);
            assertThat(cluster.catalogs.refresh().streamHeldSnapshots()).hasSize(8);

            cluster.senders.subList(1, 9).forEach(sender -> setSending(sender, true));
            cluster.scheduler.runFor(4 * Scheduler.SECOND);
            setSending(cluster.senders.get(9), true);
            waitUntilNoSourceIsSilent(cluster);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400, 600, 1000})
    void horizonDoesNotPassASourceThatResumesJustAfterItIsListed(int delayMillis) {
        try (SimulatedCluster cluster = startCluster(FIRST_SEED, 2)) {
            SimulatedSender silent = cluster.senders.getLast();
            setSending(silent, false);
            cluster.waitUntil(
                    "the source is listed",
                    () -> !cluster.catalogs.refresh().silentSources().isEmpty());
            cluster.nodes.forEach(node -> node.process.refreshCatalog());
            cluster.scheduler.runFor(delayMillis * Scheduler.MILLISECOND);

            resumeWithBacklog(silent, 5_000_000);
            waitUntilNoSourceIsSilent(cluster);
        }
    }

    @Test
    void randomSilencesAndBacklogsCauseNoRefusal() {
        for (int seed = 0; seed < Integer.getInteger("simulation.silenceSeedCount", 1); seed++) {
            try (SimulatedCluster cluster = startCluster(FIRST_SEED + seed, 4)) {
                for (int step = 0; step < 20; step++) {
                    SimulatedSender sender = cluster.scheduler.drawElement(cluster.senders.subList(1, 4));
                    if (sender.generates) {
                        setSending(sender, false);
                    } else {
                        resumeWithBacklog(sender, cluster.scheduler.random.nextLong(20_000_000));
                    }
                    cluster.scheduler.runFor(cluster.scheduler.random.nextLong(9 * Scheduler.SECOND));
                }
                cluster.senders.forEach(sender -> resumeWithBacklog(sender, 0));
                waitUntilNoSourceIsSilent(cluster);
            }
        }
    }

    /** Each node then chooses snapshots without a freshness limit: of all sources, and of all but the last. None may time out or decrease. */
    private static SimulatedCluster startCluster(long seed, int sourceCount) {
        SimulatedCluster cluster = new SimulatedCluster(seed, 3);
        cluster.raiseFeatureLevel();
        cluster.checksLag = false;
        cluster.sendIntervalNanos = 20 * Scheduler.MILLISECOND;
        IntStream.range(0, sourceCount).forEach(_ -> cluster.addSender());
        runBalancers(cluster);
        cluster.waitUntil("the sources have leaders", cluster::isSettled);
        cluster.scheduler.runFor(2 * Scheduler.SECOND);
        for (SimulatedNode node : cluster.nodes) {
            SnapshotRules rules = new SnapshotRules(node);
            for (int readCount : List.of(sourceCount, sourceCount - 1)) {
                AtomicLong previousMicros = new AtomicLong(Long.MIN_VALUE);
                AtomicLong acceptanceNanos = new AtomicLong(cluster.scheduler.getNowNanos());
                cluster.scheduler.repeat(20 * Scheduler.MILLISECOND, () -> {
                    Catalog catalog = node.process.catalogs.getCatalog();
                    List<SourceDefinition> sources = SnapshotRules.selectSources(catalog, SnapshotOptions.DEFAULT);
                    node.process.sourceNode.getWatermarks().noteDemand();
                    SnapshotRules.Decision decision = rules.chooseSnapshot(
                            catalog,
                            sources,
                            sources.subList(0, readCount),
                            SnapshotOptions.DEFAULT,
                            node.process.sourceNode.getWatermarks().getCurrentView());
                    long nowNanos = cluster.scheduler.getNowNanos();
                    if (decision instanceof SnapshotRules.Refused refusal
                            && nowNanos - acceptanceNanos.get() < refusal.timeoutNanos()) {
                        return;
                    }
                    acceptanceNanos.set(nowNanos);
                    long micros = requireAccepted(decision).snapshotMicros();
                    assertThat(micros).isGreaterThanOrEqualTo(previousMicros.getAndSet(micros));
                });
            }
        }
        return cluster;
    }

    private static void resumeWithBacklog(SimulatedSender sender, long backlogMicros) {
        sender.wallOffsetMicros = -backlogMicros;
        setSending(sender, true);
    }

    private static void waitUntilNoSourceIsSilent(SimulatedCluster cluster) {
        cluster.waitUntil(
                "the snapshots are released",
                () -> cluster.catalogs.refresh().silentSources().isEmpty());
        cluster.scheduler.runFor(2 * Scheduler.SECOND);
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
        return requireAccepted(new SnapshotRules(node)
                .chooseSnapshot(
                        catalog,
                        SnapshotRules.selectSources(catalog, options),
                        options,
                        node.process.sourceNode.getWatermarks().getCurrentView()));
    }

    private static ReadTimestamps requireAccepted(SnapshotRules.Decision decision) {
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
