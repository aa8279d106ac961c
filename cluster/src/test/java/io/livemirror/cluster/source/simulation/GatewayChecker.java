package io.livemirror.cluster.source.simulation;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.cluster.snapshot.SnapshotRules;
import io.livemirror.cluster.source.CatalogBarrier;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.host.SourceNode;
import io.livemirror.cluster.source.pin.PinResult;
import io.livemirror.cluster.source.pin.SnapshotLease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses snapshots and holds cursors with the gateways' production rules, and checks what a client would see. */
final class GatewayChecker {
    private static final int MAX_CURSOR_COUNT = 3;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Map<Integer, Gateway> gateways = new HashMap<>();
    private final List<CatalogBarrier> runningStatements = new ArrayList<>();
    private final List<Completion> completions = new ArrayList<>();
    private final List<Cursor> cursors = new ArrayList<>();

    /** A statement returned when no source had sent a timestamp after {@code sentMicros}. */
    private record Completion(long catalogVersion, long sentMicros) {}

    private static final class Gateway {
        final SimulatedProcess process;
        final SnapshotRules rules;
        long previousMicros = Long.MIN_VALUE;

        Gateway(SimulatedNode node) {
            process = node.process;
            rules = new SnapshotRules(node);
        }
    }

    private static final class Cursor {
        final SimulatedProcess process;
        final SnapshotLease lease;
        /** Whether all nodes had the lease before their horizons reached it. Only then must it survive every fault. */
        boolean isSpread;

        Cursor(SimulatedProcess process, SnapshotLease lease) {
            this.process = process;
            this.lease = lease;
        }
    }

    GatewayChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.scheduler;
        scheduler.repeat(50 * Scheduler.MILLISECOND, this::checkRandomNode);
    }

    /** Creates a source with a sender, either active or staged and activated later. */
    void addSource() {
        Catalog before = cluster.getCatalog();
        boolean isStaged = scheduler.drawChance(0.5);
        int sourceId = cluster.createSource(isStaged);
        cluster.senders.add(new SimulatedSender(cluster, sourceId));
        if (!isStaged) {
            runningStatements.add(new CatalogBarrier(before, cluster.getCatalog()));
            return;
        }
        scheduler.schedule(scheduler.random.nextLong(2 * Scheduler.SECOND), () -> {
            Catalog staged = cluster.getCatalog();
            cluster.updateCatalog(editor ->
                    editor.putSource(editor.getCatalog().sources().get(sourceId).withStaged(false)));
            runningStatements.add(new CatalogBarrier(staged, cluster.getCatalog()));
        });
    }

    private void checkRandomNode() {
        SimulatedNode node = scheduler.drawElement(cluster.nodes);
        if (node.process == null || !node.process.isResponsive() || cluster.senders.isEmpty()) {
            return;
        }
        completeStatements(node);
        chooseSnapshot(gateways.compute(
                node.id, (_, old) -> old != null && old.process.equals(node.process) ? old : new Gateway(node)));
        cursors.removeIf(cursor -> !cursor.process.equals(cursor.process.node.process));
        for (Cursor cursor : List.copyOf(cursors)) {
            cursor.isSpread = cursor.isSpread || isSpread(cursor.lease);
            checkCursor(cursor, node);
            if (cursor.process.equals(node.process) && scheduler.drawChance(0.02)) {
                node.process.sourceNode.getPins().removeLease(cursor.lease);
                cursors.remove(cursor);
            }
        }
    }

    private void completeStatements(SimulatedNode node) {
        for (CatalogBarrier barrier : List.copyOf(runningStatements)) {
            if (barrier.findPendingSource(node.process.sourceNode.getWatermarks()) == null) {
                runningStatements.remove(barrier);
                // No simulated clock is ahead, and a raised timestamp is ahead by microseconds.
                completions.add(new Completion(barrier.after().version(), scheduler.getWallMicros() + 1_000));
            }
        }
    }

    private void chooseSnapshot(Gateway gateway) {
        SourceNode node = gateway.process.sourceNode;
        Catalog catalog = gateway.process.catalogs.getCatalog();
        WatermarkView view = node.getWatermarks().getCurrentView();
        List<SourceDefinition> sources = SnapshotRules.selectSources(catalog, SnapshotOptions.DEFAULT);
        if (SnapshotRules.areFinished(sources, view)
                || !(gateway.rules.chooseSnapshot(catalog, sources, SnapshotOptions.DEFAULT, view)
                        instanceof SnapshotRules.Accepted(ReadTimestamps(long timestampMicros, var _)))) {
            return;
        }
        Invariant.SNAPSHOT_NEVER_DECREASES.check(
                timestampMicros >= gateway.previousMicros,
                () -> "timestamp=%d follows %d".formatted(timestampMicros, gateway.previousMicros));
        gateway.previousMicros = timestampMicros;
        for (Completion completion : completions) {
            Invariant.SNAPSHOT_HAS_ALL_SOURCES.check(
                    timestampMicros <= completion.sentMicros || catalog.version() >= completion.catalogVersion,
                    () -> "timestamp=%d has catalogVersion=%d after %s"
                            .formatted(timestampMicros, catalog.version(), completion));
        }
        if (cluster.holdsRandomPins && cursors.size() < MAX_CURSOR_COUNT && scheduler.drawChance(0.05)) {
            SnapshotLease lease = SnapshotLease.create(scheduler.random.nextLong(), timestampMicros, sources, true, 0);
            node.getPins().addLease(lease);
            node.getPins().requestConfirmation(lease, view);
            cursors.add(new Cursor(gateway.process, lease));
        }
    }

    private boolean isSpread(SnapshotLease lease) {
        return cluster.nodes.stream().allMatch(SimulatedNode::isReady)
                && cluster.isRecovered()
                && cluster.nodes.stream()
                        .map(node -> node.process.sourceNode)
                        .allMatch(node -> node.getPins().isLeased(lease.id())
                                && node.getWatermarks().getCurrentView().getHorizonMicros() <= lease.timestampMicros()
                                && node.getStores().values().stream()
                                        .allMatch(store -> store.getHorizon() <= lease.timestampMicros()));
    }

    private void checkCursor(Cursor cursor, SimulatedNode node) {
        SimulatedSender sender = scheduler.drawElement(cluster.senders);
        if (!cursor.lease.sourceIds().get(sender.sourceId)) {
            return;
        }
        PinResult result = node.process.sourceNode.getPins().pinSource(sender.sourceId, cursor.lease.timestampMicros());
        Invariant.LEASED_SNAPSHOT_STAYS_READABLE.check(
                !cursor.isSpread || !result.equals(PinResult.Refusal.DISCARDED),
                () -> "nodeId=%d has discarded sourceId=%d of %s".formatted(node.id, sender.sourceId, cursor.lease));
        if (result instanceof PinResult.Pinned pinned) {
            try {
                cluster.snapshotChecker.checkPin(node, pinned.pin(), sender);
            } finally {
                pinned.release().run();
            }
        }
    }
}
