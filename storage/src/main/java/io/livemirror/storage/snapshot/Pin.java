package io.livemirror.storage.snapshot;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Batch;
import io.livemirror.storage.ColumnCondition;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.TableSet;
import io.livemirror.storage.TableState;
import io.livemirror.storage.memory.ReferenceCounted;
import io.livemirror.storage.secondary.LocalIndex;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A timestamp and the version of the source that was current when it was pinned. A call that reads files holds a
 * reference, so that a concurrent {@link #close} cannot close them.
 */
public final class Pin extends ReferenceCounted implements SnapshotPin {

    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final SnapshotRegistry registry;
    private final long timestamp;
    /** The registered pin that keeps the files open, if this one is not registered itself. */
    private final @Nullable Pin parent;

    private volatile @Nullable SourceVersion version;
    private volatile TableSet tables;
    volatile boolean isForJob;

    Pin(SnapshotRegistry registry, long timestamp) {
        this(registry, timestamp, null);
    }

    private Pin(SnapshotRegistry registry, long timestamp, @Nullable Pin parent) {
        this.registry = registry;
        this.timestamp = timestamp;
        this.parent = parent;
        tables = registry.getRestoredTables();
    }

    void setVersion(SourceVersion pinnedVersion) {
        version = pinnedVersion;
    }

    long getVersionNumber() {
        SourceVersion pinned = version;
        return pinned == null ? PinSet.UNKNOWN_VERSION : pinned.number;
    }

    @Override
    public long getTimestamp() {
        return timestamp;
    }

    @Override
    public TableSet getTables() {
        return tables;
    }

    @Override
    public void retainTables(TableSet retained) {
        if (tables.containsTables(retained)) {
            tables = retained;
            registry.pins.recordChange(this);
        }
    }

    @Override
    public TableState getTableState(int tableId) {
        TableVersion table = findTable(tableId);
        if (table == null) {
            return TableState.READY;
        }
        TableState state = table.findEpoch(timestamp).getState();
        return state == TableState.READY
                        && table.keyCoder().mayFindDuplicates()
                        && readFiles(() -> registry.getKeyCheck(tableId, table).hasDuplicate(table, timestamp))
                ? TableState.DUPLICATE_KEYS
                : state;
    }

    @Override
    public @Nullable String findCorruption(int tableId) {
        TableVersion table = findTable(tableId);
        return table != null && table.findEpoch(timestamp).isUnreadable() ? registry.describeCorruption(tableId) : null;
    }

    @Override
    public boolean hasRepairableTable() {
        return registry.hasRepairableTable();
    }

    @Override
    public List<RowGroupView> getRowGroups(int tableId) {
        TableVersion table = findTable(tableId);
        return table == null ? List.of() : readFiles(() -> new RowFinder(this, table, List.of()).listAllRows());
    }

    @Override
    public List<RowGroupView> findRowGroups(int tableId, Batch keys) {
        TableVersion table = findTable(tableId);
        registry.getIndexes().recordKeyLookup(tableId);
        return table == null
                ? List.of()
                : readFiles(
                        () -> new RowFinder(this, table, registry.getIndexes().listIndexes(tableId)).findKeys(keys));
    }

    @Override
    public @Nullable List<RowGroupView> findIndexedRows(TableSchema schema, Map<Integer, ColumnCondition> conditions) {
        List<LocalIndex> indexes = registry.getIndexes().listIndexes(schema.id());
        TableVersion table = indexes.isEmpty() ? null : findTable(schema.id());
        return table == null
                ? null
                : readFiles(() -> Optional.ofNullable(new RowFinder(this, table, indexes).findRows(schema, conditions)))
                        .orElse(null);
    }

    @Override
    public @Nullable TableHistory findHistory(int tableId) {
        TableVersion table = findTable(tableId);
        return table == null
                ? null
                : new PinnedHistory(
                        this,
                        Math.min(timestamp, registry.getHorizon()),
                        table,
                        () -> registry.findCurrentTable(tableId));
    }

    @Override
    public @Nullable SnapshotPin pinSameCheckpoint(long otherTimestamp) {
        Pin registered = Objects.requireNonNullElse(parent, this);
        if (!registry.hasFinalSnapshot(getVersionNumber(), otherTimestamp) || !registered.tryAddReference()) {
            return null;
        }
        Pin pin = new Pin(registry, otherTimestamp, registered);
        pin.version = version;
        return pin;
    }

    <T> T readFiles(Supplier<T> reader) {
        if (!tryAddReference()) {
            throw createClosedError();
        }
        try {
            return reader.get();
        } finally {
            releaseReference();
        }
    }

    /** Returns the table's structure at the time of the pin, whose files stay open until it is closed. */
    public @Nullable TableVersion findTable(int tableId) {
        if (!tables.containsTable(tableId)) {
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the snapshot at timestamp=%d is no longer available for tableId=%d".formatted(timestamp, tableId));
        }
        SourceVersion pinned = Objects.requireNonNull(version);
        TableVersion table = registry.findTable(pinned, tableId);
        if (table == null && registry.isDropped(pinned, tableId)) {
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE, "the table with id %d has been dropped".formatted(tableId));
        }
        return table;
    }

    @Override
    public void collectRetainedParts(Map<Object, Long> bytesByPart) {
        registry.getRetiredParts().collectRetainedParts(getVersionNumber(), tables, bytesByPart);
    }

    @Override
    public Object getRetentionKey() {
        return List.of(registry, getVersionNumber(), tables);
    }

    void checkOpen() {
        // Orders the check after the reads that it validates.
        VarHandle.acquireFence();
        if (isClosed.get()) {
            throw createClosedError();
        }
    }

    LivemirrorException createClosedError() {
        return new LivemirrorException(
                SqlState.QUERY_CANCELED, "the snapshot at timestamp=%d has been released".formatted(timestamp));
    }

    @Override
    public void close() {
        if (isClosed.compareAndSet(false, true)) {
            releaseReference();
        }
    }

    @Override
    protected void freeResources() {
        if (parent == null) {
            registry.removePin(this);
        } else {
            parent.releaseReference();
        }
    }
}
