package io.livemirror.cluster.recovery;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.RowSecurity;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableFile;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.EnumType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives all writable tables the rows that they have in {@code copy}, the catalog of an object store that was put back, if that store lacks a
 * later file. A transaction can write several tables, so they go back together. Definitions and rights stay the current ones,
 * but each value of the copy stays readable as it was: a type or a constraint that may not suit it is undone, and a value without a current
 * column goes to a new table.
 *
 * @param storedKeys the table files that the store has
 * @param report receives a line for each table that changes
 */
record TableRollback(CatalogEditor editor, Catalog copy, Set<String> storedKeys, Consumer<String> report) {
    void rollBackTables() {
        Catalog current = editor.getCatalog();
        Set<String> copiedKeys = Set.copyOf(copy.getWorkspaces().listFileKeys());
        if (current.getWorkspaces().listFileKeys().stream()
                .allMatch(key -> storedKeys.contains(key) || copiedKeys.contains(key))) {
            return;
        }
        Map<String, TableSchema> schemasByCopiedId = new HashMap<>();
        for (WritableTable table : current.getWorkspaces().tables().values()) {
            WritableTable copied = copy.getWorkspaces().findTable(other -> isPredecessor(other, table, current));
            if (copied != null) {
                schemasByCopiedId.put(copied.storageId(), table.getSchema());
            }
            if (copied == null && !table.files().isEmpty()) {
                editor.putWritableTable(table.withFiles(List.of()).withSnapshot(null));
                reportTable(table, "followed the copy, and is now empty");
            } else if (copied != null
                    && !listKeys(copied).equals(listKeys(table))
                    // A copy that was made while the cluster ran can have the later files instead of its catalog's.
                    && (isComplete(copied) || !isComplete(table))) {
                restoreTable(table, copied);
            }
        }
        for (WritableTable copied : copy.getWorkspaces().tables().values()) {
            if (!copied.files().isEmpty() && isComplete(copied)) {
                recoverDroppedValues(copied, schemasByCopiedId.get(copied.storageId()));
            }
        }
    }

    /** Returns whether {@code copied} is {@code table}, or a dropped table that its owner has created again. */
    private boolean isPredecessor(WritableTable copied, WritableTable table, Catalog current) {
        TableSchema schema = table.getSchema();
        boolean hasSameColumns = copied.getSchema().columns().equals(schema.columns());
        if (copied.storageId().equals(table.storageId())) {
            // An earlier put-back can have given the storage id to another table, which has numbered its later columns
            // independently.
            return copied.getSchema().id() == schema.id() || hasSameColumns;
        }
        return hasSameColumns
                && copied.getSchema().name().equals(schema.name())
                && copied.getSchema().schemaName().equals(schema.schemaName())
                && copied.isMaterializedView() == table.isMaterializedView()
                && copy.getAccess().getOwnerId(copied.getSchema().id())
                        == current.getAccess().getOwnerId(schema.id())
                && copy.getAccess().getRowSecurity(copied.getSchema().id()).equals(RowSecurity.NONE)
                && current.getWorkspaces().findVersion(copied) == null
                && copy.getWorkspaces().findVersion(table) == null;
    }

    private void restoreTable(WritableTable table, WritableTable copied) {
        WritableTable restored = restoreFiles(removeLaterConstraints(table, copied), copied);
        editor.putWritableTable(new WritableTable(
                // The files' keys have the tag of the copy's storage id, by which VACUUM FULL finds them.
                copied.storageId(),
                replaceSchema(
                        restored.definition(),
                        restored.getSchema(),
                        // The files can have columns that were dropped before the copy.
                        Math.max(
                                table.definition().nextColumnId(),
                                copied.definition().nextColumnId())),
                restored.defaultExpressions(),
                restored.indexes(),
                restored.viewId(),
                restored.files(),
                copied.snapshotMicros()));
        reportTable(table, "has the rows of the copy. Its later changes are lost");
        String laterNames = formatMissingColumns(table.getSchema(), copied.getSchema());
        if (!laterNames.isEmpty() && !copied.files().isEmpty()) {
            reportTable(table, "has only the default in the columns that followed the copy: " + laterNames);
        }
    }

    /** Returns the names of the columns of {@code schema} whose ids {@code other} lacks, or an empty text. */
    private static String formatMissingColumns(TableSchema schema, TableSchema other) {
        return schema.columns().stream()
                .filter(column -> other.findColumnIndex(column.id()) < 0)
                .map(column -> '"' + column.name() + '"')
                .collect(Collectors.joining(", "));
    }

    private boolean isComplete(WritableTable table) {
        return storedKeys.containsAll(listKeys(table));
    }

    private static List<String> listKeys(WritableTable table) {
        return table.files().stream().map(TableFile::key).toList();
    }

    /** Only a file's current entry has the enum renames that followed the copy. If one is gone, the copy's labels need the copy's types. */
    private WritableTable restoreFiles(WritableTable table, WritableTable copied) {
        Set<String> copiedKeys = Set.copyOf(listKeys(copied));
        List<TableFile> retainedFiles = table.files().stream()
                .filter(file -> copiedKeys.contains(file.key()))
                .toList();
        return retainedFiles.size() == copied.files().size()
                ? table.withFiles(retainedFiles)
                : restoreTypes(table, copied).withFiles(copied.files());
    }

    /** ALTER TABLE only widens a type, which keeps the stored values. A source can give an enum any labels, and REFRESH a column any type. */
    private WritableTable restoreTypes(WritableTable table, WritableTable copied) {
        TableSchema schema = table.getSchema();
        List<ColumnSchema> columns = new ArrayList<>(schema.columns());
        Map<Integer, String> defaultExpressions = new HashMap<>(table.defaultExpressions());
        for (ColumnSchema copiedColumn : copied.getSchema().columns()) {
            int index = schema.findColumnIndex(copiedColumn.id());
            if (index < 0) {
                continue;
            }
            ColumnSchema column = columns.get(index);
            if ((table.isMaterializedView() || column.type().details() instanceof EnumType)
                    && !column.type().equals(copiedColumn.type())) {
                columns.set(
                        index,
                        new ColumnSchema(
                                column.id(),
                                column.name(),
                                copiedColumn.type(),
                                column.nullable(),
                                copiedColumn.defaultText()));
                defaultExpressions.compute(
                        column.id(), (id, _) -> copied.defaultExpressions().get(id));
                reportTable(
                        table,
                        "has the %s of the copy in column \"%s\""
                                .formatted(
                                        table.isMaterializedView() ? "type" : "enum labels and the default",
                                        column.name()));
            }
        }
        return table.withDefaultExpressions(defaultExpressions)
                .withDefinition(replaceSchema(
                        table.definition(),
                        new TableSchema(
                                schema.id(),
                                schema.version(),
                                schema.schemaName(),
                                schema.name(),
                                columns,
                                schema.keyColumnIds(),
                                schema.comparesKeysByValue())));
    }

    /** Nothing has checked the copy's rows against these constraints, and the planner relies on them. */
    private WritableTable removeLaterConstraints(WritableTable table, WritableTable copied) {
        if (copied.files().isEmpty()) {
            return table;
        }
        TableSchema schema = table.getSchema();
        List<ColumnSchema> columns = schema.columns().stream()
                .map(column -> mayBeNull(column, copied.getSchema()) ? allowNulls(column) : column)
                .toList();
        boolean keepsPrimaryKey = isUnique(schema.keyColumnIds(), copied)
                && schema.keyColumnIds().stream()
                        .noneMatch(id -> columns.get(schema.findColumnIndex(id)).nullable());
        WritableTable relaxed = table.withDefinition(replaceSchema(
                        table.definition(),
                        new TableSchema(
                                schema.id(),
                                schema.version(),
                                schema.schemaName(),
                                schema.name(),
                                columns,
                                keepsPrimaryKey ? schema.keyColumnIds() : List.of())))
                .withIndexes(table.indexes().stream()
                        .filter(index -> !index.isUnique() || isUnique(index.columnIds(), copied))
                        .toList());
        if (relaxed.hasSameStructure(table)) {
            return table;
        }
        reportTable(table, "has lost the NOT NULL, unique and primary key constraints that followed the copy");
        return relaxed;
    }

    private static boolean mayBeNull(ColumnSchema column, TableSchema copied) {
        int index = copied.findColumnIndex(column.id());
        return index < 0
                ? column.defaultText() == null
                : copied.columns().get(index).nullable();
    }

    private static ColumnSchema allowNulls(ColumnSchema column) {
        return new ColumnSchema(
                column.id(), column.name(), column.type(), true, column.defaultText(), column.formerScale());
    }

    private static boolean isUnique(List<Integer> columnIds, WritableTable copied) {
        return copied.listUniqueKeys().stream().anyMatch(key -> columnIds.containsAll(key.columnIds()));
    }

    /**
     * The values of a dropped table or column may have moved to one that has lost them. No current grant or policy covers them, so the
     * superusers own the new table.
     *
     * @param successor the schema of the table that has the rows of {@code copied}, or null
     */
    private void recoverDroppedValues(WritableTable copied, @Nullable TableSchema successor) {
        TableSchema schema = copied.getSchema();
        String droppedNames = successor == null ? null : formatMissingColumns(schema, successor);
        if (droppedNames != null && droppedNames.isEmpty()) {
            return;
        }
        int tableId = editor.allocateId();
        String name = "recovered_" + tableId;
        editor.addSchema(schema.schemaName());
        WritableTable table = new WritableTable(
                editor.getCatalog().getWorkspaces().findVersion(copied) == null
                        ? copied.storageId()
                        : copied.deriveStorageId(tableId),
                replaceSchema(
                        copied.definition(),
                        new TableSchema(
                                tableId, schema.version(), schema.schemaName(), name, schema.columns(), List.of())),
                copied.defaultExpressions(),
                List.of(),
                0,
                copied.files());
        editor.putWritableTable(table);
        reportTable(
                copied,
                "%s after the copy. Superusers find the copy's rows in \"%s\""
                        .formatted(
                                droppedNames == null ? "was dropped" : "has dropped the columns " + droppedNames,
                                table.getSchema().formatName()));
    }

    private static TableDefinition replaceSchema(TableDefinition definition, TableSchema schema) {
        return replaceSchema(definition, schema, definition.nextColumnId());
    }

    private static TableDefinition replaceSchema(TableDefinition definition, TableSchema schema, int nextColumnId) {
        return new TableDefinition(
                schema,
                definition.shardKeyColumnIds(),
                nextColumnId,
                definition.formerColumnIds(),
                definition.referenceSourceName(),
                definition.unroundedDefaults(),
                definition.computedDefaultColumnIds(),
                definition.sharded());
    }

    private void reportTable(WritableTable table, String outcome) {
        report.accept("table \"%s\" %s.".formatted(table.getSchema().formatName(), outcome));
    }
}
