package io.livemirror.storage;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Batch;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one snapshot of all tables of one source readable until it is closed. It does not delay flushes, rewrites or
 * checkpoints. Its holder enforces any lease. Thread-safe.
 */
public interface SnapshotPin extends AutoCloseable {
    long getTimestamp();

    /** Returns the state at the snapshot. A table that the source has never written is ready and empty. */
    TableState getTableState(int tableId);

    /** Returns the error that names the corrupt object, if one is why this replica is missing the table's data. */
    default @Nullable String findCorruption(int tableId) {
        return null;
    }

    /** Returns whether a table is unreadable because of an object that can still be repaired. */
    default boolean hasRepairableTable() {
        return false;
    }

    /** Returns the row groups, files and write buffers alike, that can hold rows of the snapshot, oldest first. */
    List<RowGroupView> getRowGroups(int tableId);

    /**
     * Like {@link #getRowGroups}, but omits the rows that the primary index proves to have none of {@code keys}.
     * The caller still filters the rows.
     *
     * @param keys the key columns in key order and in their stored representation, without nulls
     */
    List<RowGroupView> findRowGroups(int tableId, Batch keys);

    /**
     * Like {@link #findRowGroups}, by a secondary index. Returns null if none leaves few rows.
     *
     * @param conditions by column id
     */
    default @Nullable List<RowGroupView> findIndexedRows(TableSchema table, Map<Integer, ColumnCondition> conditions) {
        return null;
    }

    /** Returns a table by row id, or null if the source has never written it. */
    @Nullable
    TableHistory findHistory(int tableId);

    /**
     * For a pin of a {@linkplain StorageEngine#pinCheckpoint checkpoint}, pins another of its snapshots, which shares this one's
     * memory. Returns null if the checkpoint does not hold {@code timestamp}.
     */
    default @Nullable SnapshotPin pinSameCheckpoint(long timestamp) {
        return null;
    }

    default TableSet getTables() {
        return TableSet.ALL;
    }

    /** Releases all other tables, which nobody may be reading. Does nothing unless the pin has all of {@code tables}. */
    default void retainTables(TableSet tables) {}

    /** Puts the size of each replaced file, write buffer and index run that this pin keeps. Pins that share one use the same key. */
    default void collectRetainedParts(Map<Object, Long> bytesByPart) {}

    /** Returns a value that is equal for pins that keep the same parts. */
    default Object getRetentionKey() {
        return this;
    }

    default long getRetainedBytes() {
        return sumRetainedBytes(List.of(this));
    }

    /** Returns the bytes that closing all of {@code pins} would free. */
    static long sumRetainedBytes(List<SnapshotPin> pins) {
        IdentityHashMap<Object, Long> bytesByPart = new IdentityHashMap<>();
        Set<Object> retentionKeys = new HashSet<>();
        for (SnapshotPin pin : pins) {
            if (retentionKeys.add(pin.getRetentionKey())) {
                pin.collectRetainedParts(bytesByPart);
            }
        }
        return bytesByPart.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Releases the snapshot. Open {@link RowGroupReader}s stay valid. Idempotent. */
    @Override
    void close();
}
