package io.livemirror.cluster.backup;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.source.CheckpointReport;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.storage.CheckpointContents;
import io.livemirror.storage.StorageEngine;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses and holds one checkpoint of each source. Each has everything that was saved when the backup began. A checkpoint
 * answers queries between its horizon and its watermark, and the chosen ones have such a timestamp in common.
 */
final class CutSelection {
    /** A hold is confirmed if its checkpoint was still the newest after it was written, so no deletion has missed it. */
    private record HeldCheckpoint(SourceSnapshot snapshot, CheckpointContents contents, boolean confirmed) {}

    private static final CheckpointContents NO_CONTENTS = new CheckpointContents(Long.MIN_VALUE, List.of());

    private final UUID backupId;
    private final StorageEngine storage;
    private final CheckpointHolds holds;
    private final Map<Integer, CheckpointReport> firstReports = new HashMap<>();
    private final SortedMap<Integer, HeldCheckpoint> heldCheckpoints = new TreeMap<>();

    CutSelection(UUID backupId, StorageEngine storage, CheckpointHolds holds) {
        this.backupId = backupId;
        this.storage = storage;
        this.holds = holds;
    }

    /** Adds the leaders' reports, by source id. Returns what the cut still waits for, or null if it is complete. */
    @Nullable
    String addReports(Catalog catalog, Map<Integer, CheckpointReport> reports) throws IOException {
        heldCheckpoints.keySet().retainAll(catalog.sources().keySet());
        long horizonMicros = listVisibleCheckpoints(catalog)
                .mapToLong(held -> held.contents().horizon())
                .max()
                .orElse(Long.MIN_VALUE);
        String obstacle = null;
        for (SourceDefinition source : catalog.sources().values()) {
            CheckpointReport report = reports.get(source.id());
            if (report == null) {
                return "source \"%s\" has no leader with a quorum".formatted(source.name());
            }
            if (!advanceSource(source, report, horizonMicros)) {
                obstacle = "source \"%s\" has not written a checkpoint".formatted(source.name());
            }
        }
        return obstacle;
    }

    List<BackupManifest.SourceCut> listSourceCuts() {
        return heldCheckpoints.entrySet().stream()
                .map(entry -> new BackupManifest.SourceCut(
                        entry.getKey(),
                        SourceEntryCodec.encodeSnapshot(entry.getValue().snapshot()),
                        entry.getValue().contents().keys()))
                .toList();
    }

    long computeCutMicros(Catalog catalog) {
        return listVisibleCheckpoints(catalog)
                .map(held -> held.snapshot().state())
                .filter(state -> !state.finished())
                .mapToLong(state -> state.progress().watermarkMicros())
                .min()
                .orElse(Long.MIN_VALUE);
    }

    /** Returns whether the source has a confirmed hold of a checkpoint that is recent enough. */
    private boolean advanceSource(SourceDefinition source, CheckpointReport report, long horizonMicros)
            throws IOException {
        SourceSnapshot newest = SourceEntryCodec.decodeSnapshot(report.snapshot());
        HeldCheckpoint held = heldCheckpoints.get(source.id());
        if (held != null && Objects.equals(held.snapshot().checkpointName(), newest.checkpointName())) {
            held = new HeldCheckpoint(newest, held.contents(), true);
            heldCheckpoints.put(source.id(), held);
        }
        if (held != null
                && held.confirmed()
                && isRecentEnough(held.snapshot().state(), source, report, horizonMicros)) {
            return true;
        }
        if (isRecentEnough(newest.state(), source, report, horizonMicros)) {
            holdCheckpoint(source.id(), newest);
        }
        return false;
    }

    private boolean isRecentEnough(
            SourceState cut, SourceDefinition source, CheckpointReport report, long horizonMicros) {
        CheckpointReport first = firstReports.computeIfAbsent(source.id(), _ -> report);
        if (source.finished()) {
            return report.finished()
                    && cut.progress().sequence() == report.savedSequence()
                    && (cut.finished() || report.savedWatermarkMicros() == SourceWatermark.NO_WATERMARK);
        }
        // A source that is behind the horizon is not part of the running cluster's snapshots either.
        boolean isInSnapshots = !source.staged() && report.savedWatermarkMicros() >= horizonMicros;
        return cut.progress().sequence() >= first.savedSequence()
                && cut.progress().watermarkMicros()
                        >= Math.max(first.savedWatermarkMicros(), isInSnapshots ? horizonMicros : Long.MIN_VALUE);
    }

    private void holdCheckpoint(int sourceId, SourceSnapshot snapshot) throws IOException {
        String name = snapshot.checkpointName();
        try {
            CheckpointContents contents = name == null ? NO_CONTENTS : storage.describeCheckpoint(sourceId, name);
            holds.writeHold(backupId, sourceId, contents.keys());
            heldCheckpoints.put(sourceId, new HeldCheckpoint(snapshot, contents, false));
        } catch (NoSuchFileException e) {
            // A later checkpoint has replaced it, and the next report names that.
            heldCheckpoints.remove(sourceId);
        }
    }

    private Stream<HeldCheckpoint> listVisibleCheckpoints(Catalog catalog) {
        return catalog.sources().values().stream()
                .filter(source -> !source.staged())
                .flatMap(source -> Stream.ofNullable(heldCheckpoints.get(source.id())));
    }
}
