package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.schema.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table that SQL statements write. No source's log knows it.
 *
 * @param storageId identifies the table from its creation, whereas its id can change until that commits
 * @param defaultExpressions by column id, the SQL of the defaults. A column's {@code defaultText} is only for rows that precede it.
 * @param viewId the hidden view that has the query of a materialized view, or 0
 * @param snapshotMicros the oldest snapshot that a materialized view's last refresh has read, or {@link #NO_SNAPSHOT}; null if
 *     it is unknown, as below feature level 5
 */
public record WritableTable(
        String storageId,
        TableDefinition definition,
        Map<Integer, String> defaultExpressions,
        List<Index> indexes,
        int viewId,
        List<TableFile> files,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long snapshotMicros) {
    public static final String TEMPORARY_SCHEMA_NAME = "pg_temp";

    /** The schema of the hidden views. */
    public static final String QUERY_SCHEMA_NAME = "pg_matview";

    /** Each session numbers its temporary tables from here. */
    public static final int FIRST_TEMPORARY_ID = 200_000_000;

    /** The {@code snapshotMicros} of a refresh that has read no mirrored rows, and so never becomes stale. */
    public static final long NO_SNAPSHOT = Long.MAX_VALUE;

    /** An index stores nothing. A unique one is a constraint. */
    public record Index(String name, List<Integer> columnIds, boolean isUnique) {}

    public WritableTable {
        defaultExpressions = Map.copyOf(defaultExpressions);
        indexes = List.copyOf(indexes);
        files = List.copyOf(files);
    }

    public WritableTable(
            String storageId,
            TableDefinition definition,
            Map<Integer, String> defaultExpressions,
            List<Index> indexes,
            int viewId,
            List<TableFile> files) {
        this(storageId, definition, defaultExpressions, indexes, viewId, files, null);
    }

    public TableSchema getSchema() {
        return definition.schema();
    }

    public boolean isTemporary() {
        return getSchema().id() >= FIRST_TEMPORARY_ID;
    }

    /** Returns the text that identifies the table in its files' keys, also after they are replaced. Two tables can share it. */
    public String formatFileTag() {
        return isTemporary()
                ? TableFile.TEMPORARY_TAG
                : Integer.toHexString(getOriginalStorageId().hashCode());
    }

    /** Returns the storage id of table {@code tableId}, which starts with this table's files and therefore has the same tag. */
    public String deriveStorageId(int tableId) {
        return getOriginalStorageId() + '/' + tableId;
    }

    private String getOriginalStorageId() {
        int separatorIndex = storageId.indexOf('/');
        return separatorIndex < 0 ? storageId : storageId.substring(0, separatorIndex);
    }

    public boolean isMaterializedView() {
        return viewId != 0;
    }

    public long countRows() {
        return TableFile.sumRows(files);
    }

    /** Returns the primary key and the unique indexes. */
    public List<Index> listUniqueKeys() {
        return Stream.concat(
                        Stream.of(new Index(
                                getSchema().name() + "_pkey", getSchema().keyColumnIds(), true)),
                        indexes.stream())
                .filter(index -> index.isUnique && !index.columnIds.isEmpty())
                .toList();
    }

    /** Returns whether files that were written and checked for {@code other} suit this definition. */
    public boolean hasSameStructure(WritableTable other) {
        return getSchema().columns().equals(other.getSchema().columns())
                && listUniqueKeys().stream()
                        .map(Index::columnIds)
                        .toList()
                        .equals(other.listUniqueKeys().stream()
                                .map(Index::columnIds)
                                .toList());
    }

    /** Also removes the defaults and indexes of dropped columns. */
    public WritableTable withDefinition(TableDefinition newDefinition) {
        Map<Integer, String> retainedDefaults = new HashMap<>(defaultExpressions);
        retainedDefaults.keySet().removeIf(id -> newDefinition.schema().findColumnIndex(id) < 0);
        return new WritableTable(
                storageId,
                newDefinition,
                retainedDefaults,
                indexes.stream()
                        .filter(index -> index.columnIds.stream()
                                .allMatch(id -> newDefinition.schema().findColumnIndex(id) >= 0))
                        .toList(),
                viewId,
                files,
                snapshotMicros);
    }

    public WritableTable withDefaultExpressions(Map<Integer, String> newDefaults) {
        return new WritableTable(storageId, definition, newDefaults, indexes, viewId, files, snapshotMicros);
    }

    public WritableTable withIndexes(List<Index> newIndexes) {
        return new WritableTable(storageId, definition, defaultExpressions, newIndexes, viewId, files, snapshotMicros);
    }

    public WritableTable withFiles(List<TableFile> newFiles) {
        return new WritableTable(storageId, definition, defaultExpressions, indexes, viewId, newFiles, snapshotMicros);
    }

    public WritableTable withSnapshot(@Nullable Long micros) {
        return new WritableTable(storageId, definition, defaultExpressions, indexes, viewId, files, micros);
    }
}
