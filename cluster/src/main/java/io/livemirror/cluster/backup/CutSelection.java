package io.livemirror.cluster.backup;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.cluster.source.CheckpointReport;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.storage.CheckpointContents;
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
 * Chooses and holds one checkpoint of each source. Each has everything that was saved when the backup began, and
 * before any DDL in the backup's catalog that changed or dropped a definition. A checkpoint
 * answers queries between its horizon and its watermark, and the chosen ones have such a timestamp in common.
 */
final class CutSelection {
    interface CheckpointReader {
        CheckpointContents describeCheckpoint(int sourceId, String checkpointName) throws IOException;
    }

    /** Asks a source's leader again. */
    interface LeaderQuery {
        @Nullable
        CheckpointReport queryLeader(int sourceId) throws IOException;
    }

    private record HeldCheckpoint(SourceSnapshot snapshot, CheckpointContents contents) {}

    private static final CheckpointContents NO_CONTENTS = new CheckpointContents(Long.MIN_VALUE, List.of());
    private static final int MAX_HOLD_ATTEMPT_COUNT = 4;

    private final UUID backupId;
    private final CheckpointReader storage;
    private final CheckpointHolds holds;
    private final Map<Integer, CheckpointReport> firstReports = new HashMap<>();
    private final SortedMap<Integer, HeldCheckpoint> heldCheckpoints = new TreeMap<>();
    private Catalog previousCatalog;
    /** Each checkpoint must follow this version in its log. Later versions have only added definitions. */
    private long requiredCatalogVersion;

    private boolean acceptsRefusedSnapshots;

    /** {@code initialCatalog} precedes all reports, so what was saved before its DDL was saved before the backup. */
    CutSelection(UUID backupId, Catalog initialCatalog, CheckpointReader storage, CheckpointHolds holds) {
        previousCatalog = initialCatalog;
        this.backupId = backupId;
        this.storage = storage;
        this.holds = holds;
    }

    /**
     * Adds the leaders' reports, by source id, which were made before {@code catalog} was read. Returns what the cut still
     * waits for, or null if it is complete.
     */
    @Nullable
    String addReports(Catalog catalog, Map<Integer, CheckpointReport> reports, LeaderQuery leaders) throws IOException {
        heldCheckpoints.keySet().retainAll(catalog.sources().keySet());
        String obstacle = null;
        if (!keepsDefinitions(previousCatalog, catalog)) {
            requiredCatalogVersion = catalog.definitionVersion();
            obstacle = "the definitions keep changing";
        }
        previousCatalog = catalog;
        long horizonMicros = computeHorizonMicros(catalog);
        for (SourceDefinition source : catalog.sources().values()) {
            CheckpointReport report = reports.get(source.id());
            if (report == null) {
                return "source \"%s\" has no leader with a quorum".formatted(source.name());
            }
            firstReports.putIfAbsent(source.id(), report);
            advanceSource(catalog, source, report, horizonMicros, leaders);
        }
        horizonMicros = computeHorizonMicros(catalog);
        for (SourceDefinition source : catalog.sources().values()) {
            CheckpointReport report = Objects.requireNonNull(reports.get(source.id()));
            HeldCheckpoint held = heldCheckpoints.get(source.id());
            if (held == null || !isUsable(held.snapshot().state(), catalog, source, report, horizonMicros)) {
                SourceState newest =
                        SourceEntryCodec.decodeSnapshot(report.snapshot()).state();
                return "source \"%s\" has not written a checkpoint%s"
                        .formatted(source.name(), hasDefinitions(newest, catalog, report) ? "" : " since the last DDL");
            }
        }
        return obstacle;
    }

    /**
     * Stops waiting for checkpoints that follow a rise of a table's oldest valid snapshot, which plain updates can cause without
     * a pause. Such a table can then refuse the cut, as it does in the running cluster.
     */
    void acceptRefusedSnapshots() {
        acceptsRefusedSnapshots = true;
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
        return catalog.sources().values().stream()
                .filter(source -> !source.staged() && !source.finished())
                .flatMap(source -> Stream.ofNullable(heldCheckpoints.get(source.id())))
                .mapToLong(held -> held.snapshot().state().progress().watermarkMicros())
                .min()
                .orElse(Long.MIN_VALUE);
    }

    private long computeHorizonMicros(Catalog catalog) {
        return listVisibleCheckpoints(catalog)
                .mapToLong(held -> held.contents().horizon())
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** Holds the source's newest checkpoint, if that is usable and the held one is not. */
    private void advanceSource(
            Catalog catalog, SourceDefinition source, CheckpointReport report, long horizonMicros, LeaderQuery leaders)
            throws IOException {
        SourceSnapshot newest = SourceEntryCodec.decodeSnapshot(report.snapshot());
        HeldCheckpoint held = heldCheckpoints.get(source.id());
        if (held != null && Objects.equals(held.snapshot().checkpointName(), newest.checkpointName())) {
            // Heartbeats advance a checkpoint's state.
            heldCheckpoints.put(source.id(), new HeldCheckpoint(newest, held.contents()));
            return;
        }
        if (held != null && isUsable(held.snapshot().state(), catalog, source, report, horizonMicros)) {
            return;
        }
        for (int attempt = 0;
                attempt < MAX_HOLD_ATTEMPT_COUNT && isUsable(newest.state(), catalog, source, report, horizonMicros);
                attempt++) {
            heldCheckpoints.remove(source.id());
            CheckpointContents contents = writeHold(source.id(), newest.checkpointName());
            CheckpointReport later = leaders.queryLeader(source.id());
            if (later == null) {
                return;
            }
            // If the checkpoint is still the newest after its hold was written, no deletion has missed the hold.
            SourceSnapshot confirmed = SourceEntryCodec.decodeSnapshot(later.snapshot());
            if (contents != null && Objects.equals(confirmed.checkpointName(), newest.checkpointName())) {
                heldCheckpoints.put(source.id(), new HeldCheckpoint(newest, contents));
                return;
            }
            newest = confirmed;
        }
    }

    private boolean isUsable(
            SourceState cut, Catalog catalog, SourceDefinition source, CheckpointReport report, long horizonMicros) {
        return hasDefinitions(cut, catalog, report) && isRecentEnough(cut, source, report, horizonMicros);
    }

    /** Returns whether {@code catalog} means the same for the rows of {@code cut}, and for the transactions that follow it. */
    private boolean hasDefinitions(SourceState cut, Catalog catalog, CheckpointReport report) {
        if (cut.catalogVersion() > catalog.version()) {
            return false;
        }
        boolean isEmpty = report.savedSequence() == 0 && report.savedWatermarkMicros() == SourceWatermark.NO_WATERMARK;
        // An open transaction prevents another checkpoint. The restored source applies the earlier DDL, as after a
        // crash.
        boolean hasAllTransactions = cut.progress().sequence() >= report.savedSequence();
        return isEmpty
                || (cut.catalogVersion() >= requiredCatalogVersion
                        && cut.tableVersions().entrySet().stream().allMatch(entry -> {
                            TableDefinition table = catalog.tables().get(entry.getKey());
                            if (table == null) {
                                return hasAllTransactions && entry.getKey() < catalog.nextId();
                            }
                            int version = table.schema().version();
                            return version == entry.getValue() || (hasAllTransactions && version > entry.getValue());
                        }));
    }

    /** Returns whether {@code newer} has every table, view and source of {@code older} unchanged. */
    private boolean keepsDefinitions(Catalog older, Catalog newer) {
        return newer.tables().entrySet().containsAll(older.tables().entrySet())
                && newer.views().entrySet().containsAll(older.views().entrySet())
                && older.tables().keySet().stream()
                        .allMatch(
                                tableId -> getComparedOrigin(older, tableId).equals(getComparedOrigin(newer, tableId)))
                && older.sources().values().stream().allMatch(source -> {
                    SourceDefinition current = newer.sources().get(source.id());
                    return current != null && source.equals(current.withPlacement(source.placement()));
                });
    }

    private TableOrigin getComparedOrigin(Catalog catalog, int tableId) {
        TableOrigin origin = catalog.bindings().getOrigin(tableId);
        if (!acceptsRefusedSnapshots) {
            return origin;
        }
        TableOrigin.Builder builder = new TableOrigin.Builder(origin, catalog);
        builder.validFromMicros.values().removeIf(micros -> micros != TableOrigin.UNSEEN);
        return builder.build();
    }

    private boolean isRecentEnough(
            SourceState cut, SourceDefinition source, CheckpointReport report, long horizonMicros) {
        CheckpointReport first = Objects.requireNonNull(firstReports.get(source.id()));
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

    /** Returns null if a later checkpoint has replaced {@code checkpointName}. */
    private @Nullable CheckpointContents writeHold(int sourceId, @Nullable String checkpointName) throws IOException {
        try {
            CheckpointContents contents =
                    checkpointName == null ? NO_CONTENTS : storage.describeCheckpoint(sourceId, checkpointName);
            holds.writeHold(backupId, sourceId, contents.keys());
            return contents;
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    private Stream<HeldCheckpoint> listVisibleCheckpoints(Catalog catalog) {
        return catalog.sources().values().stream()
                .filter(source -> !source.staged())
                .flatMap(source -> Stream.ofNullable(heldCheckpoints.get(source.id())));
    }
}
