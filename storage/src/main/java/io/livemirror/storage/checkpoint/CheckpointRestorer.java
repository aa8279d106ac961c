package io.livemirror.storage.checkpoint;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.file.SequentialReader;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.objectstore.ObjectStore.Caching;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.maintenance.IndexLoader;
import io.livemirror.storage.maintenance.InlineReplay;
import io.livemirror.storage.memory.MetadataBudget;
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
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.slf4j.LoggerFactory;

/** Loads a checkpoint into an empty store. It reads the keys only of the rows that no index run covers. */
final class CheckpointRestorer {
    /** A source that has had more rows is restored by many threads. */
    private static final long LARGE_ROW_COUNT = 1 << 24;

    private final SourceContext context;
    private final SourceTables tables;
    private final CheckpointState state;
    private final Manifest manifest;
    private final boolean isLarge;
    /** Whether the source's previous store has found a damaged index run. Otherwise each page is verified when it is read. */
    private final boolean verifiesRuns;

    CheckpointRestorer(SourceContext context, SourceTables tables, CheckpointState state) {
        this.state = state;
        this.context = context;
        this.tables = tables;
        manifest = state.getManifest();
        isLarge = state.getTables().stream()
                        .mapToLong(table -> table.entry.nextRowId())
                        .sum()
                > LARGE_ROW_COUNT;
        verifiesRuns = context.objects().hasDamagedRun();
    }

    /** Without its index, the store can be read but not replayed into. */
    void restoreState(boolean withIndex) throws IOException {
        context.snapshots().advanceWatermark(manifest.watermark());
        context.snapshots().advanceHorizon(manifest.horizon());
        tables.restoreCounters(manifest.anomalyCount(), manifest.lastCommitTimestamp());
        manifest.droppedTableIds().forEach(tables::removeTable);

        // A reader of one snapshot does not wait for deferred changes, and finds their tables unreadable.
        Set<Integer> deferredTableIds = withIndex ? manifest.listDeferredTableIds() : Set.of();
        IntPredicate isRestored = id -> !deferredTableIds.contains(id)
                && context.snapshots().getRestoredTables().containsTable(id);
        for (CheckpointState.Table table : state.getTables()) {
            if (!isRestored.test(table.entry.id())) {
                continue;
            }
            if (table.entry.nextRowId() == 0 && table.entry.epochs().equals(List.of(TableEpoch.INITIAL))) {
                tables.defineTable(table.getSchema());
            } else {
                openTable(table.createCompleteEntry(), withIndex);
            }
        }
        new DeletionObjectReader(context, tables, isRestored, manifest.horizon())
                .applyObjects(manifest.deletionObjects(), isLarge);
        if (!withIndex) {
            context.snapshots().retainCorruptions();
            manifest.listDeferredTableIds()
                    .forEach(id -> context.snapshots().getCorruptions().put(id, TableCorruption.DEFERRED));
            return;
        }
        for (TableStore table : tables.getTables()) {
            table.runUnlessCorrupt(() -> IndexLoader.indexUncoveredRows(context, table));
        }
        for (Deferral deferral : manifest.deferrals()) {
            restoreDeferral(deferral);
        }
        state.getTables().stream()
                .filter(table -> deferredTableIds.contains(table.entry.id()))
                .forEach(this::finishDeferredTable);
    }

    private TableStore openTable(Listing.Entry stored, boolean withIndex) throws IOException {
        TableSchema schema = Objects.requireNonNull(stored.schema());
        tables.defineTable(schema);
        TableStore table = Objects.requireNonNull(tables.openTable(stored.id()));
        if (schema.version() > 1) {
            tables.retainDefinitions(table);
        }
        table.runUnlessCorrupt(() -> openObjects(table, stored, withIndex));
        return table;
    }

    /** Restores the earlier state of the tables, and replays the changes of those that are readable. */
    private void restoreDeferral(Deferral deferral) throws IOException {
        Map<Integer, TableStore> tablesById = new HashMap<>();
        for (Listing.Entry stored : deferral.tables()) {
            tablesById.put(stored.id(), openTable(stored, true));
        }
        IntPredicate isReadable = id -> tablesById.containsKey(id) && !isRepairable(id);
        try {
            DeletionObjectReader reader = new DeletionObjectReader(context, tables, isReadable, manifest.horizon());
            readWhileReadable(
                    deferral.deletionObjects(), tablesById.keySet(), name -> reader.applyObjects(List.of(name), false));
            for (TableStore table : tablesById.values()) {
                table.runUnlessCorrupt(() -> IndexLoader.indexUncoveredRows(context, table));
            }
            InlineReplay replay = new InlineReplay(context, tables);
            readWhileReadable(
                    deferral.changeObjects(),
                    tablesById.keySet(),
                    name -> readObject(
                            name,
                            input -> new ChangeObjectReader(input)
                                    .readRecords(id -> isReadable.test(id) ? tables.findSchema(id) : null, replay)));
        } catch (UnreadableFileException e) {
            tablesById.values().stream()
                    .filter(table -> isReadable.test(table.getId()))
                    .forEach(table -> table.markUnreadableOrThrow(e));
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
    }

    private void readWhileReadable(List<ObjectName> names, Set<Integer> tableIds, ObjectConsumer consumer)
            throws IOException {
        for (int index = 0; index < names.size() && !tableIds.stream().allMatch(this::isRepairable); index++) {
            Manifest.openRequired(context.objects(), state.getName(), names.get(index), name -> {
                consumer.acceptObject(name);
                return name;
            });
        }
    }

    private void finishDeferredTable(CheckpointState.Table listed) {
        tables.defineTable(listed.getSchema());
        TableStore table = Objects.requireNonNull(tables.findTable(listed.entry.id()));
        if (isRepairable(table.getId())) {
            table.getTimeline().setNextRowId(listed.entry.nextRowId());
            table.skipRows(0, listed.entry.epochs().getLast().loading());
        } else if (table.getNextRowId() != listed.entry.nextRowId()) {
            throw new IllegalStateException(
                    "the deferred changes of tableId=%d end at rowId=%d, but %s has nextRowId=%d"
                            .formatted(table.getId(), table.getNextRowId(), state.getName(), listed.entry.nextRowId()));
        }
    }

    private boolean isRepairable(int tableId) {
        TableCorruption corruption = context.snapshots().getCorruptions().get(tableId);
        return corruption != null && corruption.isRepairable();
    }

    /**
     * Returns the state that the checkpoint has of the unreadable tables. It first adds those of {@code knownCorruptions}, whose
     * damage replay would find only after it had applied some of their changes.
     */
    List<Deferral> deferUnreadableTables(Map<Integer, TableCorruption> knownCorruptions) {
        knownCorruptions.forEach((tableId, corruption) -> {
            TableStore table = tables.findTable(tableId);
            if (table != null
                    && !table.getCurrentEpoch().isUnreadable()
                    && corruption.isRepairable()
                    && state.getReferencedNames().contains(corruption.object())) {
                table.markUnreadable(corruption);
            }
        });
        Set<Integer> deferredTableIds = manifest.listDeferredTableIds();
        if (deferredTableIds.stream().anyMatch(this::isRepairable)) {
            // The next restore replays the same changes.
            tables.restoreCounters(manifest.anomalyCount(), manifest.lastCommitTimestamp());
        }
        List<Deferral> deferrals = new ArrayList<>(manifest.deferrals());
        deferrals.add(new Deferral(
                state.getTables().stream()
                        .filter(table -> isRepairable(table.entry.id()) && !deferredTableIds.contains(table.entry.id()))
                        .map(CheckpointState.Table::createCompleteEntry)
                        .toList(),
                manifest.deletionObjects(),
                List.of()));
        return Deferral.selectTables(deferrals, this::isRepairable);
    }

    private void openObjects(TableStore table, Listing.Entry stored, boolean withIndex) throws IOException {
        table.getTimeline().setNextRowId(stored.nextRowId());
        table.setEpochs(stored.epochs());
        if (table.getCurrentEpoch().isUnreadable()) {
            table.markUnreadable(TableCorruption.createDiscarded(context.objects(), stored.corruptObject()));
            return;
        }
        List<RowGroup> groups = new ArrayList<>();
        MetadataBudget metadata = context.budget().getMetadataBudget();
        try {
            context.objects().openObjects(stored.files(), isLarge, this::openRowGroup, group -> {
                groups.add(group);
                metadata.addBytes(group.estimateMetadataBytes());
            });
        } finally {
            // From here on the table counts them.
            groups.forEach(group -> metadata.addBytes(-group.estimateMetadataBytes()));
            // After a failure, closing the store closes them.
            table.replaceGroups(List.of(), groups);
        }
        if (withIndex) {
            context.objects().openObjects(stored.runs(), isLarge, this::openRun, run -> run.ifPresent(table::addRun));
        }
    }

    /** A corrupt run is left out, and then rebuilt from the keys in the data files. */
    private Optional<IndexRun> openRun(RangeObject object) throws IOException {
        try {
            IndexRun run = openRequired(
                    object, _ -> IndexRun.openObject(context.objects(), object, Caching.BACKGROUND, verifiesRuns));
            context.objects().getDamageByName().remove(object.name());
            return Optional.of(run);
        } catch (UnreadableFileException e) {
            LoggerFactory.getLogger(CheckpointRestorer.class).warn("Rebuilding an index run: {}", e.getMessage());
            return Optional.empty();
        }
    }

    private RowGroup openRowGroup(RangeObject object) throws IOException {
        context.budget().getMetadataBudget().checkRoomForRestore();
        FileData file = openRequired(object, _ -> FileData.openFile(context.objects(), object, Caching.BACKGROUND));
        return RowGroup.createForFile(file, object.firstRowId(), object.endRowId(), object);
    }

    private <T> T openRequired(RangeObject object, SourceObjects.Opener<ObjectName, T> opener) throws IOException {
        return Manifest.openRequired(context.objects(), state.getName(), object.name(), opener);
    }

    private interface ObjectConsumer {
        void acceptObject(ObjectName name) throws IOException;
    }

    private interface PayloadConsumer {
        void acceptPayload(VarintReader payload) throws IOException;
    }

    private void readObject(ObjectName name, PayloadConsumer consumer) throws IOException {
        var opened = context.objects()
                .openObject(
                        name,
                        Caching.IMMEDIATE,
                        (file, pool) -> Map.entry(file, ObjectEnvelope.openPayload(file, pool)));
        try (var _ = opened.getKey();
                SequentialReader payload = new SequentialReader(opened.getValue())) {
            consumer.acceptPayload(new VarintReader(payload));
        }
    }
}
