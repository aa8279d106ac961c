package io.livemirror.cluster.source.simulation;

import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** Acts as gateways and queries do, and compares what they would see with the senders' histories. */
final class SnapshotChecker {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private int checkedSnapshotCount;

    SnapshotChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.scheduler;
    }

    int getCheckedSnapshotCount() {
        return checkedSnapshotCount;
    }

    void checkRandomNode() {
        SimulatedNode node = scheduler.drawElement(cluster.nodes);
        if (node.process == null || !node.process.isResponsive() || cluster.senders.isEmpty()) {
            return;
        }
        SimulatedSender sender = scheduler.drawElement(cluster.senders);
        checkReplica(node.process, sender);
        node.process.sourceNode.getWatermarks().noteDemand();
        if (cluster.checksLag) {
            checkLag(node);
        }
    }

    /** Returns the gateway's snapshot timestamp on {@code node}, or {@link SourceWatermark#NO_WATERMARK}. */
    long chooseSnapshot(SimulatedNode node) {
        WatermarkView view = node.process.sourceNode.getWatermarks().getCurrentView();
        long snapshotMicros = Long.MAX_VALUE;
        for (SimulatedSender sender : cluster.senders) {
            SourceWatermark source = view.findSource(sender.sourceId);
            snapshotMicros =
                    Math.min(snapshotMicros, source == null ? SourceWatermark.NO_WATERMARK : source.watermarkMicros());
        }
        return snapshotMicros;
    }

    /** Returns the lag that {@code node} would report for its snapshot. */
    long computeLagMicros(SimulatedNode node) {
        int[] sourceIds =
                cluster.senders.stream().mapToInt(sender -> sender.sourceId).toArray();
        return node.process
                .sourceNode
                .getWatermarks()
                .getCurrentView()
                .computeLag(sourceIds, chooseSnapshot(node))
                .lagMicros();
    }

    /** Returns false if an injected fault has kept the replica from reading. */
    boolean checkReplica(SimulatedProcess process, SimulatedSender sender) {
        SourceStore store = process.sourceNode.findStore(sender.sourceId);
        if (store == null || store.getWatermark() == SourceStore.NO_TIMESTAMP) {
            return true;
        }
        Invariant.ONLY_AN_OPERATOR_DISCARDS_ROWS.check(
                cluster.hasDiscardedRows
                        || store.findCorruption() == null
                        || !store.listDamagedObjects().isEmpty(),
                store::findCorruption);
        Invariant.NOTHING_IS_APPLIED_TWICE.check(store.getAnomalyCount() == 0, () -> "sourceId=" + sender.sourceId);
        Invariant.SAVED_DATA_SURVIVES.check(
                store.getWatermark() >= process.savedWatermarksAtStart.getOrDefault(sender.sourceId, Long.MIN_VALUE),
                () -> "sourceId=%d serves watermark=%d after a restart"
                        .formatted(sender.sourceId, store.getWatermark()));
        long newestMicros = Math.min(store.getWatermark(), scheduler.getWallMicros() + 10_000_000);
        long timestampMicros = Math.max(
                store.getHorizon(),
                newestMicros - (scheduler.drawChance(0.5) ? 0 : scheduler.random.nextLong(500_000)));
        SnapshotPin pin = store.pinSnapshot(timestampMicros);
        if (pin == null) {
            return true;
        }
        boolean isRead = checkPin(process.node, pin, sender);
        if (scheduler.drawChance(0.9) || !cluster.holdsRandomPins) {
            pin.close();
            return isRead;
        }
        process.openPins.add(pin);
        scheduler.schedule(
                scheduler.random.nextLong((scheduler.drawChance(0.1) ? 100 : 4) * Scheduler.SECOND),
                () -> process.runTask(() -> {
                    checkPin(process.node, pin, sender);
                    pin.close();
                }));
        return isRead;
    }

    boolean checkPin(SimulatedNode node, SnapshotPin pin, SimulatedSender sender) {
        String corruption = pin.findCorruption(cluster.getSchema().id());
        if (corruption != null) {
            Invariant.REFERENCED_OBJECTS_ARE_READABLE.check(node.mayFindDamage(), () -> corruption);
            return false;
        }
        try {
            compareRows(pin, sender);
            return true;
        } catch (LivemirrorException e) {
            Invariant.REFERENCED_OBJECTS_ARE_READABLE.check(node.isInjectedReadFailure(e), e::toString);
            return false;
        }
    }

    private void compareRows(SnapshotPin pin, SimulatedSender sender) {
        long sequence = sender.history.findSequenceAt(pin.getTimestamp());
        Map<Long, Long> expectedRows = sender.history.getRowsAfter(sequence);
        List<Map.Entry<Long, Long>> rows = readRows(pin);
        Invariant.SNAPSHOT_IS_EXACT_PREFIX.check(
                rows.size() == expectedRows.size() && new HashSet<>(rows).equals(expectedRows.entrySet()),
                () -> "sourceId=%d timestamp=%d expected=%s actual=%s"
                        .formatted(sender.sourceId, pin.getTimestamp(), expectedRows, rows));
        checkedSnapshotCount++;
    }

    List<Map.Entry<Long, Long>> readRows(SnapshotPin pin) {
        List<Map.Entry<Long, Long>> rows = new ArrayList<>();
        TableSchema schema = cluster.getSchema();
        for (RowGroupView rowGroup : pin.getRowGroups(schema.id())) {
            long[] visibility = new long[Math.ceilDiv(rowGroup.getRowCount(), Long.SIZE)];
            rowGroup.copyVisibility(0, visibility.length, visibility);
            try (RowGroupReader reader = rowGroup.openReader()) {
                EncodedColumn keys = reader.findColumn(schema.columns().get(0).id());
                EncodedColumn values = reader.findColumn(schema.columns().get(1).id());
                BitSet.valueOf(visibility).stream()
                        .forEach(rowIndex -> rows.add(Map.entry(keys.getLong(rowIndex), values.getLong(rowIndex))));
            }
        }
        return rows;
    }

    private void checkLag(SimulatedNode node) {
        long snapshotMicros = chooseSnapshot(node);
        if (snapshotMicros == SourceWatermark.NO_WATERMARK || snapshotMicros == SourceWatermark.FINISHED_WATERMARK) {
            return;
        }
        // A gateway refuses a snapshot that another source's horizon has passed, whatever its lag.
        WatermarkView view = node.process.sourceNode.getWatermarks().getCurrentView();
        if (snapshotMicros < view.getHorizonMicros()
                && cluster.senders.stream()
                        .anyMatch(sender -> view.findSource(sender.sourceId).watermarkMicros() > snapshotMicros)) {
            return;
        }
        long lagMicros = computeLagMicros(node);
        for (SimulatedSender sender : cluster.senders) {
            long includedSequence = sender.history.findSequenceAt(snapshotMicros);
            if (includedSequence < sender.savedSequence && cluster.isActive(sender.sourceId)) {
                long ageMicros = (scheduler.getNowNanos() - sender.savedNanos.get((int) includedSequence)) / 1_000;
                Invariant.LAG_IS_AN_UPPER_BOUND.check(
                        lagMicros >= ageMicros * 0.999,
                        () -> "nodeId=%d lagMicros=%d, but sourceId=%d saved an excluded transaction ageMicros=%d ago"
                                .formatted(node.id, lagMicros, sender.sourceId, ageMicros));
            }
        }
    }
}
