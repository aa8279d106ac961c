package io.livemirror.storage.table;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.BatchReplay;
import io.livemirror.storage.LeasedRange;
import io.livemirror.storage.SourceStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tables of one source, and the state that replay derives from its log. For the replay thread. */
public final class SourceTables {

    private final SourceContext context;
    private final DefinitionRetention retention;
    private final ChangeListener changeListener;
    private final Map<Integer, TableStore> tablesById = new ConcurrentHashMap<>();
    /** The tables that have had no change. A store takes kilobytes, and most sources write few of many tables. */
    private final Map<Integer, TableSchema> emptySchemasById = new ConcurrentHashMap<>();

    /** Those of the empty tables that remain only for snapshots from before their drop. */
    private final Set<Integer> droppedEmptyTableIds = ConcurrentHashMap.newKeySet();

    private final AtomicLong anomalyCount = new AtomicLong();
    private final AtomicLong fileBytes = new AtomicLong();
    private final List<TableStore> changedTables = new ArrayList<>();
    /** Includes every table that has a write buffer. */
    private final Set<TableStore> bufferedTables = new LinkedHashSet<>();

    /** Null after a change, so that adding or removing many tables copies the list once. */
    private volatile @Nullable List<TableStore> tables;

    private @Nullable Executor forkExecutor;
    private long lastCommitTimestamp = SourceStore.NO_TIMESTAMP;

    @SuppressWarnings("UnusedVariable") // See CacheLines.
    private long touchedBits;

    public SourceTables(SourceContext context, ChangeListener changeListener) {
        this.changeListener = changeListener;
        this.context = context;
        retention = new DefinitionRetention(context.clock());
    }

    /** Returns the tables that have had no change, and so have no store. Thread-safe. */
    public List<TableSchema> listEmptyTables() {
        return List.copyOf(emptySchemasById.values());
    }

    /** Returns null for a table that is undefined or dropped. Thread-safe. */
    public @Nullable TableSchema findSchema(int tableId) {
        if (droppedEmptyTableIds.contains(tableId)) {
            return null;
        }
        // Read first: a table gets its store before it leaves this map.
        TableSchema emptySchema = emptySchemasById.get(tableId);
        TableStore table = tablesById.get(tableId);
        return table == null ? emptySchema : table.isDropped() ? null : table.getSchema();
    }

    /** Thread-safe. */
    public List<TableStore> getTables() {
        List<TableStore> current = tables;
        return current != null ? current : copyTableList();
    }

    private synchronized List<TableStore> copyTableList() {
        List<TableStore> copy = List.copyOf(tablesById.values());
        tables = copy;
        return copy;
    }

    private synchronized void invalidateTableList() {
        tables = null;
    }

    /** Thread-safe. */
    public @Nullable TableStore findTable(int tableId) {
        return tablesById.get(tableId);
    }

    /** Thread-safe. */
    public long getAnomalyCount() {
        return anomalyCount.get();
    }

    /** Thread-safe. */
    public long getFileBytes() {
        return fileBytes.get();
    }

    /** Passes each table that has been created, altered, changed or dropped since the last call to {@code consumer}. */
    public void drainChangedTables(Consumer<TableStore> consumer) {
        for (TableStore table : changedTables) {
            table.exchangeChanged(false);
            consumer.accept(table);
        }
        changedTables.clear();
    }

    /** Returns the tables that have a write buffer, whose number the memory budget bounds. */
    public Collection<TableStore> getBufferedTables() {
        return bufferedTables;
    }

    /** The threads of a step of {@link PendingChanges} call this and {@link #markChanged} concurrently. */
    private synchronized void updateBufferedTables(TableStore table) {
        if (table.hasWriteBuffer()) {
            bufferedTables.add(table);
        } else {
            bufferedTables.remove(table);
        }
    }

    private void markChanged(TableStore table) {
        if (!table.exchangeChanged(true)) {
            synchronized (this) {
                changedTables.add(table);
            }
        }
    }

    public long getLastCommitTimestamp() {
        return lastCommitTimestamp;
    }

    public void restoreCounters(long restoredAnomalyCount, long restoredCommitTimestamp) {
        anomalyCount.set(restoredAnomalyCount);
        lastCommitTimestamp = restoredCommitTimestamp;
    }

    public void defineTable(TableSchema schema) {
        TableStore table = tablesById.get(schema.id());
        TableSchema previous = table == null ? emptySchemasById.get(schema.id()) : table.getSchema();
        if (previous != null && !replacesSchema(schema, previous)) {
            return;
        }
        if (table == null) {
            context.snapshots().registerTable(schema.id());
            emptySchemasById.put(schema.id(), SchemaInterner.internSchema(schema));
            return;
        }
        changeListener.onDefinition(schema);
        if (losesStoredValues(table.getSchema(), schema)) {
            retainDefinitions(table);
        }
        table.alterSchema(SchemaInterner.internSchema(schema));
        markChanged(table);
    }

    private static boolean replacesSchema(TableSchema next, TableSchema previous) {
        return next.version() > previous.version()
                || (next.version() == previous.version()
                        && next.comparesKeysByValue()
                        && !previous.comparesKeysByValue());
    }

    /** Returns the store of a defined table, which it creates for an empty one, or else null. */
    public @Nullable TableStore openTable(int tableId) {
        TableStore table = tablesById.get(tableId);
        TableSchema schema = table == null ? emptySchemasById.get(tableId) : null;
        if (schema != null) {
            table = new TableStore(context, schema, fileBytes, this::updateBufferedTables);
            markChanged(table);
            tablesById.put(tableId, table);
            invalidateTableList();
            emptySchemasById.remove(tableId);
        }
        return table;
    }

    private static boolean losesStoredValues(TableSchema previous, TableSchema next) {
        return previous.columns().stream().anyMatch(column -> {
            int index = next.findColumnIndex(column.id());
            return index < 0 || !next.columns().get(index).type().equals(column.type());
        });
    }

    /** Makes new files keep the schemas of their rows, for as long as a lease from before this call may need them. */
    public void retainDefinitions(TableStore table) {
        table.setRetainsDefinitions(true);
        retention.addTable(table.getId());
    }

    /** Thread-safe. */
    public void setLeasedRange(@Nullable LeasedRange range) {
        retention.setLeasedRange(range);
    }

    /** Marks a table as dropped. {@link #expireDefinitions} removes it. */
    public void dropTable(int tableId) {
        TableStore table = tablesById.get(tableId);
        if (emptySchemasById.containsKey(tableId)) {
            droppedEmptyTableIds.add(tableId);
            retention.addTable(tableId);
        } else if (table == null || context.snapshots().getCorruptions().containsKey(tableId)) {
            removeTable(tableId);
        } else {
            table.markDropped();
            retainDefinitions(table);
        }
    }

    /** Ends the retention of definitions that no lease needs, and returns whether it has removed a dropped table. */
    public boolean expireDefinitions() {
        boolean hasRemovedTable = false;
        for (Integer tableId = retention.pollExpiredTable(); tableId != null; tableId = retention.pollExpiredTable()) {
            TableStore table = tablesById.get(tableId);
            if (table != null) {
                table.setRetainsDefinitions(false);
                markChanged(table);
            }
            hasRemovedTable |= removeIfDropped(tableId);
        }
        // An unreadable table stops the checkpoints of the whole source.
        if (context.snapshots().hasRepairableTable()) {
            for (int tableId : context.snapshots().getCorruptions().keySet()) {
                hasRemovedTable |= removeIfDropped(tableId);
            }
        }
        return hasRemovedTable;
    }

    private boolean removeIfDropped(int tableId) {
        TableStore table = tablesById.get(tableId);
        if (table == null ? !droppedEmptyTableIds.contains(tableId) : !table.isDropped()) {
            return false;
        }
        removeTable(tableId);
        return true;
    }

    /** Removes a table from later pins and checkpoints. */
    public void removeTable(int tableId) {
        TableStore table = tablesById.remove(tableId);
        invalidateTableList();
        emptySchemasById.remove(tableId);
        droppedEmptyTableIds.remove(tableId);
        retention.removeTable(tableId);
        long endVersionNumber = context.snapshots().publishDrop(tableId);
        if (table != null) {
            bufferedTables.remove(table);
            table.close(endVersionNumber);
            markChanged(table);
        }
    }

    public BatchReplay startBatch(ChangeBatch batch) {
        checkTimestamps(batch.header().commitTimestamps());
        return continueBatch(batch);
    }

    public BatchReplay continueBatch(ChangeBatch batch) {
        for (TableChanges changes : batch.tables()) {
            changeListener.onChanges(changes, batch.header().commitTimestamps());
        }
        return startChanges(batch.tables(), batch.header().commitTimestamps());
    }

    public BatchReplay startChanges(List<TableChanges> changes, long[] timestamps) {
        TableStore[] batchTables = loadTables(changes);
        List<ChangeReplayer.Progress> pending = new ArrayList<>(batchTables.length);
        for (int index = 0; index < batchTables.length; index++) {
            pending.add(new ChangeReplayer.Progress(batchTables[index], changes.get(index)));
        }
        PendingChanges pendingChanges = new PendingChanges(pending, forkExecutor, (replayer, progress, maxBytes) -> {
            markChanged(progress.table);
            return replayer.applyChanges(context, progress, timestamps, maxBytes, anomalyCount);
        });
        return pendingChanges::applyStep;
    }

    /** See {@link SourceStore#setForkExecutor}. */
    public void setForkExecutor(Executor executor) {
        forkExecutor = executor;
    }

    /** A table's objects have left the cache since its last batch, so those of all tables are loaded together. */
    private TableStore[] loadTables(List<TableChanges> changes) {
        TableStore[] batchTables = new TableStore[changes.size()];
        for (int index = 0; index < batchTables.length; index++) {
            batchTables[index] = getTable(changes.get(index).schema());
        }
        long bits = 0;
        for (TableStore table : batchTables) {
            bits += table.touchObjects();
        }
        for (TableStore table : batchTables) {
            bits += table.touchArrays();
        }
        for (int index = 0; index < batchTables.length; index++) {
            bits += batchTables[index]
                    .getVersion()
                    .groups()
                    .touchGroups(changes.get(index).getChangeCount() / 2);
        }
        for (int index = 0; index < batchTables.length; index++) {
            bits += batchTables[index]
                    .getVersion()
                    .groups()
                    .touchGroupParts(changes.get(index).getChangeCount() / 2);
        }
        touchedBits = bits;
        return batchTables;
    }

    private void checkTimestamps(long[] timestamps) {
        long watermark = context.snapshots().getWatermark();
        for (long timestamp : timestamps) {
            if (timestamp <= watermark || timestamp < lastCommitTimestamp) {
                throw new IllegalStateException(
                        "commitTimestamp=%d is out of order after watermark=%d and lastCommitTimestamp=%d for sourceId=%d"
                                .formatted(timestamp, watermark, lastCommitTimestamp, context.sourceId()));
            }
            lastCommitTimestamp = timestamp;
        }
    }

    private TableStore getTable(TableSchema schema) {
        TableStore table = openTable(schema.id());
        if (table == null || table.getSchema().version() != schema.version()) {
            throw new IllegalStateException(
                    "changes have version=%d of tableId=%d, which is not defined for sourceId=%d"
                            .formatted(schema.version(), schema.id(), context.sourceId()));
        }
        return table;
    }

    public void closeTables() {
        context.snapshots().refusePins();
        getTables().forEach(table -> table.close(Long.MAX_VALUE));
        tablesById.clear();
        bufferedTables.clear();
        emptySchemasById.clear();
        invalidateTableList();
        context.snapshots().releaseUnpinnedParts();
    }
}
