package io.livemirror.storage.checkpoint;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.file.SequentialReader;
import io.livemirror.objectstore.ObjectStore.Caching;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.maintenance.IndexLoader;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.TableCorruption;
import io.livemirror.storage.snapshot.TableEpoch;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** Loads a checkpoint into an empty store. It reads the keys only of the rows that no index run covers. */
final class CheckpointRestorer {
    private final SourceContext context;
    private final SourceTables tables;
    private final CheckpointState state;
    private final Manifest manifest;

    CheckpointRestorer(SourceContext context, SourceTables tables, CheckpointState state) {
        this.state = state;
        this.context = context;
        this.tables = tables;
        manifest = state.getManifest();
    }

    /** Without its index, the store can be read but not replayed into. */
    void restoreState(boolean withIndex) throws IOException {
        context.snapshots().advanceWatermark(manifest.watermark());
        context.snapshots().advanceHorizon(manifest.horizon());
        tables.restoreCounters(manifest.anomalyCount(), manifest.lastCommitTimestamp());
        manifest.droppedTableIds().forEach(tables::removeTable);

        for (CheckpointState.Table table : state.getTables()) {
            tables.defineTable(table.getSchema());
            if (table.entry.nextRowId() == 0 && table.entry.epochs().equals(List.of(TableEpoch.INITIAL))) {
                continue;
            }
            TableStore defined = Objects.requireNonNull(tables.openTable(table.entry.id()));
            if (table.getSchema().version() > 1) {
                tables.retainDefinitions(defined);
            }
            restoreUnlessCorrupt(defined, () -> openObjects(defined, table, withIndex));
        }
        applyDeletions();
        if (!withIndex) {
            return;
        }
        for (TableStore table : tables.getTables()) {
            restoreUnlessCorrupt(table, () -> IndexLoader.indexUncoveredRows(context, table));
        }
    }

    private interface Step {
        void runStep() throws IOException;
    }

    private static void restoreUnlessCorrupt(TableStore table, Step step) throws IOException {
        try {
            step.runStep();
        } catch (UnreadableFileException e) {
            table.markUnreadableOrThrow(e);
        }
    }

    private void openObjects(TableStore table, CheckpointState.Table stored, boolean withIndex) throws IOException {
        table.getTimeline().setNextRowId(stored.entry.nextRowId());
        table.setEpochs(stored.entry.epochs());
        if (table.getCurrentEpoch().isUnreadable()) {
            table.markUnreadable(TableCorruption.createDiscarded(context.objects(), stored.entry.corruptObject()));
            return;
        }
        List<RowGroup> groups = new ArrayList<>();
        try {
            context.objects()
                    .openObjects(List.copyOf(stored.filesByFirstRowId.values()), this::openRowGroup, groups::add);
        } finally {
            // After a failure, closing the store closes them.
            table.replaceGroups(List.of(), groups);
        }
        if (withIndex) {
            context.objects().openObjects(List.copyOf(stored.runs), this::openRun, run -> run.ifPresent(table::addRun));
        }
    }

    /** A corrupt run is left out, and then rebuilt from the keys in the data files. */
    private Optional<IndexRun> openRun(RangeObject object) throws IOException {
        try {
            return Optional.of(openRequired(object, _ -> IndexRun.openObject(context.objects(), object)));
        } catch (UnreadableFileException e) {
            LoggerFactory.getLogger(CheckpointRestorer.class).warn("Rebuilding an index run: {}", e.getMessage());
            return Optional.empty();
        }
    }

    private RowGroup openRowGroup(RangeObject object) throws IOException {
        FileData file = openRequired(object, _ -> FileData.openFile(context.objects(), object, Caching.BACKGROUND));
        return RowGroup.createForFile(file, object.firstRowId(), object.endRowId(), object);
    }

    private <T> T openRequired(RangeObject object, SourceObjects.Opener<ObjectName, T> opener) throws IOException {
        return Manifest.openRequired(context.objects(), state.getName(), object.name(), opener);
    }

    private void applyDeletions() throws IOException {
        DeletionObjectReader reader = new DeletionObjectReader(context, tables, manifest.horizon());
        for (ObjectName name : manifest.deletionObjects()) {
            var opened = context.objects()
                    .openObject(
                            name,
                            Caching.IMMEDIATE,
                            (file, pool) -> Map.entry(file, ObjectEnvelope.openPayload(file, pool)));
            try (var _ = opened.getKey();
                    SequentialReader payload = new SequentialReader(opened.getValue())) {
                reader.applyObject(payload);
            }
        }
    }
}
