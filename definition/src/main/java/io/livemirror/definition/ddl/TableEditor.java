package io.livemirror.definition.ddl;

import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds a table's next definition, and refuses the changes that stored rows cannot follow without a reload. */
public final class TableEditor {
    public static final int MAX_COLUMN_COUNT = 1600;
    /** A file's block repeats a default for each older row, and no limit of row or segment sizes counts those copies. */
    private static final int MAX_DEFAULT_BYTES = 16 << 10;

    public static final int MAX_KEY_COLUMN_COUNT = 32;

    static final String SOURCE_COLUMN_NAME = "_source";

    private final @Nullable TableSchema previousSchema;
    private final List<ColumnSchema> columns = new ArrayList<>();
    private final Map<String, Integer> formerColumnIds = new HashMap<>();
    private final Map<Integer, String> unroundedDefaults = new HashMap<>();
    private final Set<Integer> computedDefaultColumnIds = new HashSet<>();
    private boolean hasNewComputedDefault;
    private boolean isWritable;
    private int tableId;
    private String schemaName;
    private String name;
    private List<Integer> keyColumnIds = List.of();
    private List<Integer> shardKeyColumnIds = List.of();
    private @Nullable String referenceSourceName;
    private boolean isSharded;
    private int nextColumnId = 1;

    private TableEditor(int tableId, String schemaName, String name, @Nullable TableSchema previousSchema) {
        this.tableId = tableId;
        this.schemaName = schemaName;
        this.name = name;
        this.previousSchema = previousSchema;
    }

    /** Starts version 1 of a table. The ids of {@code columns} are ignored. */
    public static TableEditor createTable(
            int tableId, String schemaName, String name, List<ColumnSchema> columns, List<String> keyColumnNames) {
        return createTable(tableId, schemaName, name, columns, keyColumnNames, false);
    }

    /** A writable table needs no key, and has no system column. */
    static TableEditor createTable(
            int tableId,
            String schemaName,
            String name,
            List<ColumnSchema> columns,
            List<String> keyColumnNames,
            boolean isWritable) {
        TableEditor editor = new TableEditor(tableId, schemaName, name, null);
        editor.isWritable = isWritable;
        for (ColumnSchema column : columns) {
            boolean nullable = column.nullable() && !keyColumnNames.contains(column.name());
            editor.addColumn(new ColumnSchema(0, column.name(), column.type(), nullable, column.defaultText()));
        }
        editor.setPrimaryKey(keyColumnNames);
        return editor;
    }

    public static TableEditor alterTable(TableDefinition table) {
        TableSchema schema = table.schema();
        TableEditor editor = new TableEditor(schema.id(), schema.schemaName(), schema.name(), schema);
        editor.columns.addAll(schema.columns());
        editor.keyColumnIds = schema.keyColumnIds();
        editor.shardKeyColumnIds = table.shardKeyColumnIds();
        editor.formerColumnIds.putAll(table.formerColumnIds());
        editor.unroundedDefaults.putAll(table.unroundedDefaults());
        editor.computedDefaultColumnIds.addAll(table.computedDefaultColumnIds());
        editor.referenceSourceName = table.referenceSourceName();
        editor.isSharded = table.sharded();
        editor.nextColumnId = table.nextColumnId();
        return editor;
    }

    static TableEditor alterTable(WritableTable table) {
        TableEditor editor = alterTable(table.definition());
        editor.isWritable = true;
        return editor;
    }

    public List<ColumnSchema> getColumns() {
        return List.copyOf(columns);
    }

    public boolean hasColumn(String columnName) {
        return columns.stream().anyMatch(column -> column.name().equals(columnName));
    }

    public static boolean isDefaultTooLong(@Nullable String defaultText) {
        return defaultText != null && defaultText.getBytes(StandardCharsets.UTF_8).length > MAX_DEFAULT_BYTES;
    }

    /** Appends a column with a new id. */
    public void addColumn(ColumnSchema column) {
        requireUnusedName(column.name());
        if (columns.size() == MAX_COLUMN_COUNT) {
            throw new LivemirrorException(
                    SqlState.TOO_MANY_COLUMNS, "tables can have at most " + MAX_COLUMN_COUNT + " columns");
        }
        if (!column.type().getScalarKind().isColumnKind()
                && !(isWritable
                        && Set.of(TypeKind.OID, TypeKind.NAME, TypeKind.INTERNAL_CHAR)
                                .contains(column.type().kind()))) {
            throw LivemirrorException.createUnsupported(
                    "type %s of column \"%s\"".formatted(column.type().formatName(), column.name()));
        }
        if (isDefaultTooLong(column.defaultText())) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the default of column \"%s\" exceeds %d bytes".formatted(column.name(), MAX_DEFAULT_BYTES));
        }
        // The session checks that a writable table has no rows.
        if (previousSchema != null && !isWritable && !column.nullable() && column.defaultText() == null) {
            throw new LivemirrorException(
                    SqlState.NOT_NULL_VIOLATION,
                    "new column \"%s\" of relation \"%s\" is NOT NULL, so it needs a DEFAULT for the existing rows"
                            .formatted(column.name(), name));
        }
        columns.add(new ColumnSchema(
                nextColumnId++, column.name(), column.type(), column.nullable(), column.defaultText()));
    }

    /** Inserts the dropped {@code column} of {@code former} again, with its id and its position. */
    void reinsertColumn(TableDefinition former, ColumnSchema column, String columnName) {
        requireUnusedName(columnName);
        columns.add(
                Math.min(former.schema().findColumnIndex(column.id()), columns.size()),
                new ColumnSchema(
                        column.id(), columnName, column.type(), true, column.defaultText(), column.formerScale()));
        unroundedDefaults.compute(
                column.id(), (id, _) -> former.unroundedDefaults().get(id));
        if (former.computedDefaultColumnIds().contains(column.id())) {
            computedDefaultColumnIds.add(column.id());
        }
    }

    void setUnroundedDefault(String columnName, String text) {
        unroundedDefaults.put(getColumn(columnName).id(), text);
    }

    /** Keeps the present default for new rows, because a numeric type with a larger scale pads that of the stored rows. */
    void retainDefaultScale(String columnName) {
        ColumnSchema column = getColumn(columnName);
        if (column.defaultText() != null
                && (column.type().kind().isInteger() || column.type().kind() == TypeKind.NUMERIC)) {
            unroundedDefaults.putIfAbsent(column.id(), column.defaultText());
        }
    }

    public void setComputedDefault(String columnName) {
        hasNewComputedDefault |=
                computedDefaultColumnIds.add(getColumn(columnName).id());
    }

    public void dropColumn(String columnName) {
        ColumnSchema column = getColumn(columnName);
        if (keyColumnIds.contains(column.id())) {
            throw LivemirrorException.createUnsupported("dropping primary key column \"" + columnName + "\"");
        }
        if (shardKeyColumnIds.contains(column.id())) {
            shardKeyColumnIds = List.of();
        }
        columns.remove(column);
        computedDefaultColumnIds.remove(column.id());
        unroundedDefaults.remove(column.id());
        formerColumnIds.put(columnName, column.id());
    }

    public void renameColumn(String columnName, String newName) {
        ColumnSchema column = getColumn(columnName);
        requireUnusedName(newName);
        formerColumnIds.put(columnName, column.id());
        replaceColumn(column, newName, column.type(), column.nullable());
    }

    /** Widens a column for ALTER TABLE, where no source guarantees that the stored text is valid for {@code type}. */
    void alterColumnType(String columnName, DataType type) {
        DataType previousType = getColumn(columnName).type();
        if (!TypeWidening.keepsText(previousType, type)) {
            throw LivemirrorException.createUnsupported("changing column \"%s\" from type %s to %s"
                    .formatted(columnName, previousType.formatName(), type.formatName()));
        }
        widenColumn(columnName, type);
    }

    public boolean canWidenColumn(String columnName, DataType type) {
        ColumnSchema column = getColumn(columnName);
        return !changesKeyEncoding(column, type) && TypeWidening.isWidening(column.type(), type);
    }

    public void widenColumn(String columnName, DataType type) {
        ColumnSchema column = getColumn(columnName);
        boolean changesKeyEncoding = changesKeyEncoding(column, type);
        if (changesKeyEncoding || !TypeWidening.isWidening(column.type(), type)) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "changing %scolumn \"%s\" from type %s to %s is not supported: %s"
                            .formatted(
                                    changesKeyEncoding ? "primary key " : "",
                                    columnName,
                                    column.type().formatName(),
                                    type.formatName(),
                                    changesKeyEncoding ? "stored keys would change" : "the new type must be wider"));
        }
        replaceColumn(column, columnName, type, column.nullable());
    }

    public void dropNotNull(String columnName) {
        ColumnSchema column = getColumn(columnName);
        if (keyColumnIds.contains(column.id())) {
            throw new LivemirrorException(
                    SqlState.INVALID_TABLE_DEFINITION, "column \"" + columnName + "\" is in a primary key");
        }
        replaceColumn(column, columnName, column.type(), true);
    }

    /** The caller checks the existing rows. */
    void setNotNull(String columnName) {
        ColumnSchema column = getColumn(columnName);
        replaceColumn(column, columnName, column.type(), false);
    }

    /** The caller checks the existing rows. */
    void addPrimaryKey(List<String> columnNames) {
        if (!keyColumnIds.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"%s\" are not allowed".formatted(name));
        }
        redefineKey(resolveKey(columnNames));
    }

    /** Gives the columns {@code columnIds} that order, within the positions that they have. */
    public void reorderColumns(List<Integer> columnIds) {
        TableSchema schema = buildSchema(0);
        Iterator<Integer> nextIds = columnIds.iterator();
        columns.replaceAll(column -> columnIds.contains(column.id())
                ? schema.columns().get(schema.findColumnIndex(nextIds.next()))
                : column);
    }

    public void renameTable(String newName) {
        name = newName;
    }

    public void moveTable(String newSchemaName, String newName) {
        CatalogObjects.requireUserSchemaName(newSchemaName);
        schemaName = newSchemaName;
        name = newName;
    }

    /** Makes this the definition of another table, which has no rows. The other redefinitions are valid only with it. */
    public void redefineId(int newTableId) {
        tableId = newTableId;
    }

    public void redefineKey(List<Integer> columnIds) {
        keyColumnIds = List.copyOf(columnIds);
        getColumns().stream()
                .filter(column -> columnIds.contains(column.id()))
                .forEach(column -> replaceColumn(column, column.name(), column.type(), false));
    }

    public void redefineType(String columnName, DataType type) {
        ColumnSchema column = getColumn(columnName);
        columns.set(columns.indexOf(column), new ColumnSchema(column.id(), columnName, type, column.nullable(), null));
        unroundedDefaults.remove(column.id());
    }

    /** Gives an enum column another definition of its enum, in which its default is {@code defaultText}. */
    void redefineEnum(String columnName, DataType type, @Nullable String defaultText) {
        ColumnSchema column = getColumn(columnName);
        columns.set(
                columns.indexOf(column),
                new ColumnSchema(column.id(), columnName, type, column.nullable(), defaultText));
    }

    public void setShardKey(List<String> columnNames) {
        shardKeyColumnIds = resolveKey(columnNames);
    }

    void setReferenceSource(@Nullable String sourceName) {
        referenceSourceName = sourceName;
        isSharded = false;
    }

    void setSharded() {
        referenceSourceName = null;
        isSharded = true;
    }

    /** Returns the definition. Its version increases only if the schema, or that for senders, differs from the previous one. */
    public TableDefinition build() {
        TableSchema schema = buildSchema(previousSchema == null ? 1 : previousSchema.version());
        if (previousSchema != null && (hasNewComputedDefault || !schema.equals(previousSchema))) {
            schema = buildSchema(previousSchema.version() + 1);
        }
        return new TableDefinition(
                schema,
                shardKeyColumnIds,
                nextColumnId,
                formerColumnIds,
                referenceSourceName,
                unroundedDefaults,
                computedDefaultColumnIds,
                isSharded);
    }

    private boolean changesKeyEncoding(ColumnSchema column, DataType type) {
        return keyColumnIds.contains(column.id())
                && (type.getPhysicalType() != column.type().getPhysicalType()
                        || (column.type().kind() == TypeKind.REAL && type.kind() == TypeKind.DOUBLE)
                        || type.getStoredType().scale()
                                != column.type().getStoredType().scale());
    }

    private TableSchema buildSchema(int version) {
        return new TableSchema(tableId, version, schemaName, name, columns, keyColumnIds);
    }

    private void setPrimaryKey(List<String> columnNames) {
        if (columnNames.isEmpty() && !isWritable) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "table \"" + name + "\" has no PRIMARY KEY, which a mirrored table needs for updates and deletes");
        }
        keyColumnIds = resolveKey(columnNames);
    }

    List<Integer> resolveKey(List<String> columnNames) {
        if (columnNames.size() > MAX_KEY_COLUMN_COUNT) {
            throw new LivemirrorException(
                    SqlState.TOO_MANY_COLUMNS, "a key can have at most " + MAX_KEY_COLUMN_COUNT + " columns");
        }
        List<Integer> columnIds = new ArrayList<>();
        for (String columnName : columnNames) {
            ColumnSchema column = getColumn(columnName);
            if (columnIds.contains(column.id())) {
                throw new LivemirrorException(
                        SqlState.DUPLICATE_COLUMN, "column \"" + columnName + "\" appears twice in a key");
            }
            if (column.type().kind() == TypeKind.JSON) {
                throw new LivemirrorException(
                        SqlState.UNDEFINED_OBJECT,
                        "key column \"" + columnName + "\" has type json, which has no equality");
            }
            columnIds.add(column.id());
        }
        return columnIds;
    }

    ColumnSchema getColumn(String columnName) {
        return columns.get(CatalogObjects.getColumnIndex(buildSchema(0), columnName));
    }

    private void replaceColumn(ColumnSchema column, String columnName, DataType type, boolean nullable) {
        String defaultText = column.defaultText();
        boolean isNumeric = column.type().kind() == TypeKind.NUMERIC;
        if (defaultText != null && (isNumeric || column.type().kind() == TypeKind.REAL)) {
            // The text depends on the old type: a real 0.1 is another value as a double, and a numeric keeps its scale.
            defaultText = TextFormat.formatObject(
                    type, TextFormat.parseObject(column.type(), defaultText, ZoneOffset.UTC), ZoneOffset.UTC);
        }
        boolean losesScale = isNumeric && !type.equals(column.type()) && type.precision() == DataType.UNSPECIFIED;
        int formerScale = losesScale ? column.type().scale() : column.formerScale();
        columns.set(
                columns.indexOf(column),
                new ColumnSchema(column.id(), columnName, type, nullable, defaultText, formerScale));
    }

    private void requireUnusedName(String columnName) {
        if (columnName.equals(SOURCE_COLUMN_NAME) && !isWritable) {
            throw new LivemirrorException(
                    SqlState.DUPLICATE_COLUMN,
                    "column name \"" + columnName + "\" conflicts with a system column name");
        }
        if (hasColumn(columnName)) {
            throw new LivemirrorException(
                    SqlState.DUPLICATE_COLUMN,
                    "column \"%s\" of relation \"%s\" already exists".formatted(columnName, name));
        }
    }
}
