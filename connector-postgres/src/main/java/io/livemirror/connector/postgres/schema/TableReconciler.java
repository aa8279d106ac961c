package io.livemirror.connector.postgres.schema;

import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.connector.postgres.schema.TableMapping.Layout;
import io.livemirror.connector.postgres.source.PublishedColumn;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.ddl.SourceStatements;
import io.livemirror.definition.ddl.TableEditor;
import io.livemirror.definition.ddl.TypeWidening;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Compares a published table with its previous description and with the mirrored table, alters the mirrored table to
 * follow, and decides whether this source's rows are still right. The first shard that migrates changes the mirrored table;
 * the others find the change already made. Whatever it cannot prove to keep the rows right causes a reload.
 */
public final class TableReconciler {
    private static final int MAX_LAYOUT_COUNT = 16;

    /** The new mapping, and why the rows must be loaded again, or null if they need not be. */
    public record Result(TableMapping mapping, @Nullable String reloadCause) {}

    private final PublishedTable table;
    private final TableEditor editor;
    private final Map<Integer, PublishedColumn> previousColumns = new HashMap<>();
    private final Map<Integer, Integer> columnIds = new HashMap<>();
    private @Nullable String reloadCause;

    private TableReconciler(PublishedTable table, TableDefinition mirrored) {
        this.table = table;
        this.editor = TableEditor.alterTable(mirrored);
    }

    /**
     * Returns null if the user has dropped the mirrored table, which stops its mirroring.
     *
     * @param reloadCounts gives the number of RELOAD TABLE statements so far for a mirrored table's id
     * @param emptyPartitionOids the new partitions that have no rows
     */
    public static @Nullable Result reconcileTable(
            @Nullable TableMapping previous,
            PublishedTable table,
            CatalogEditor catalog,
            IntUnaryOperator reloadCounts,
            Set<Long> emptyPartitionOids) {
        TableDefinition mirrored =
                previous == null ? null : catalog.getCatalog().tables().get(previous.tableId());
        if (mirrored == null) {
            mirrored = catalog.getCatalog().findTable(table.schemaName(), table.name());
            if (mirrored == null && previous != null && previous.tableId() != 0) {
                return null;
            }
        }
        try {
            if (table.keyProblem() != null) {
                throw new LivemirrorException(SqlState.INVALID_TABLE_DEFINITION, "it " + table.keyProblem());
            }
            if (mirrored == null) {
                mirrored = SourceStatements.createPublishedTable(catalog, table.createSchema());
            }
            int reloadCount = reloadCounts.applyAsInt(mirrored.schema().id());
            boolean isContinued = previous != null
                    && previous.tableId() == mirrored.schema().id()
                    && previous.reloadCount() == reloadCount
                    && previous.source().oid() == table.oid();
            TableReconciler reconciler = new TableReconciler(table, mirrored);
            Result result = reconciler.mapTable(isContinued ? previous : null, reloadCount, emptyPartitionOids);
            catalog.putTable(reconciler.editor.build());
            return result;
        } catch (LivemirrorException exception) {
            int tableId = mirrored == null ? 0 : mirrored.schema().id();
            // The previous columns are kept, so that a rename or a drop is still recognized once the problem is fixed.
            boolean keepsColumns = previous != null
                    && previous.tableId() == tableId
                    && previous.reloadCount() == reloadCounts.applyAsInt(tableId);
            TableMapping base = keepsColumns && previous != null
                    ? previous
                    : new TableMapping(
                            table,
                            tableId,
                            Map.of(),
                            List.of(Layout.fromTable(table)),
                            reloadCounts.applyAsInt(tableId),
                            false,
                            null);
            return new Result(base.withProblem(exception.getMessage()), exception.getMessage());
        }
    }

    private Result mapTable(@Nullable TableMapping previous, int reloadCount, Set<Long> emptyPartitionOids) {
        List<Layout> layouts = new ArrayList<>();
        if (previous == null) {
            reloadCause = "it is new, was replaced, or RELOAD TABLE was run";
        } else {
            previous.source().columns().forEach(column -> previousColumns.put(column.number(), column));
            compareSources(previous.source(), emptyPartitionOids);
            followDrops(previous);
            layouts.addAll(previous.layouts());
        }
        for (PublishedColumn column : table.columns()) {
            mapColumn(column, previous == null ? null : previous.columnIds().get(column.number()));
        }
        TableSchema schema = getSchema();
        validateMapping(schema);
        addLayout(layouts);
        boolean isLoaded = previous != null && previous.isLoaded() && reloadCause == null;
        TableMapping mapping = new TableMapping(table, schema.id(), columnIds, layouts, reloadCount, true, null);
        return new Result(mapping.withLoaded(isLoaded), reloadCause);
    }

    /** Looks for the DDL that changes rows without sending them. */
    private void compareSources(PublishedTable previous, Set<Long> emptyPartitionOids) {
        if (!previous.membership().equals(table.membership())) {
            reloadCause = "its publication changed";
        }
        table.versions().forEach((name, version) -> {
            if (!previous.versions().getOrDefault(name, version).equals(version)) {
                reloadCause = "DDL replaced its " + name + ", so the stream may have omitted changes";
            }
        });
        boolean hasAlteredColumn = false;
        for (PublishedColumn column : table.columns()) {
            PublishedColumn old = previousColumns.get(column.number());
            hasAlteredColumn |= old == null || !old.rowVersion().equals(column.rowVersion());
            if (old != null && !new HashSet<>(column.enumLabels()).containsAll(old.enumLabels())) {
                reloadCause = "an enum value of column \"" + column.name() + "\" was renamed";
            } else if (old != null && !TypeWidening.isWidening(old.type(), column.type())) {
                reloadCause = "the type of column \"" + column.name() + "\" changed";
            }
        }
        Map<Long, Long> fileNodes = new HashMap<>(table.fileNodes());
        fileNodes.keySet().removeAll(emptyPartitionOids);
        // Otherwise a plain table's new file comes from TRUNCATE, which is sent, or VACUUM FULL.
        if (!fileNodes.equals(previous.fileNodes())
                && (hasAlteredColumn || table.isPartitioned() || table.hasUnexplainedFile())) {
            reloadCause = table.isPartitioned() ? "its partitions changed" : "it was rewritten";
        }
    }

    private void followDrops(TableMapping previous) {
        previous.columnIds().forEach((number, columnId) -> {
            ColumnSchema mirrored = findColumn(columnId);
            if (mirrored != null && table.columns().stream().noneMatch(column -> column.number() == number)) {
                editor.dropColumn(mirrored.name());
            }
        });
    }

    private void mapColumn(PublishedColumn column, @Nullable Integer previousId) {
        PublishedColumn old = previousColumns.get(column.number());
        ColumnSchema mirrored = previousId == null ? null : findColumn(previousId);
        ColumnSchema namesake = findColumn(column.name());
        boolean isRenamed = old != null && !old.name().equals(column.name());
        if (mirrored != null && isRenamed && namesake == null) {
            editor.renameColumn(mirrored.name(), column.name());
        } else if (namesake != null && !namesake.equals(mirrored) && (mirrored == null || isRenamed)) {
            // Stored rows show the mirrored column's default, which is right only if the source's rows have that value.
            if (old != null || !Objects.equals(namesake.defaultText(), formatMissingValue(column, namesake.type()))) {
                reloadCause = "its rows have other values than the mirrored column \"" + column.name() + "\"";
            }
            mirrored = namesake;
        } else if (previousId == null) {
            editor.addColumn(
                    new ColumnSchema(0, column.name(), column.type(), true, formatMissingValue(column, column.type())));
            mirrored = findColumn(column.name());
        }
        int columnId = mirrored == null ? Objects.requireNonNull(previousId) : mirrored.id();
        columnIds.put(column.number(), columnId);
        mirrored = findColumn(columnId);
        if (mirrored != null && !TypeWidening.isWidening(column.type(), mirrored.type())) {
            editor.widenColumn(mirrored.name(), column.type());
        }
        mirrored = findColumn(columnId);
        if (mirrored != null) {
            boolean isChanged = old == null || !old.type().equals(column.type());
            editor.widenColumn(
                    mirrored.name(),
                    ColumnTypeMerger.mergeTypes(
                            mirrored.type(),
                            isChanged
                                    ? List.of(column.type())
                                    : mirrored.type().kind() == TypeKind.OPAQUE
                                            ? List.of()
                                            : List.of(mirrored.type(), column.type())));
        }
    }

    private void validateMapping(TableSchema schema) {
        if (Set.copyOf(columnIds.values()).size() < columnIds.size()) {
            throw new LivemirrorException(
                    SqlState.DUPLICATE_COLUMN,
                    "two of its columns correspond to one mirrored column; run RELOAD TABLE");
        }
        List<Integer> keyIds = table.columns().stream()
                .filter(column -> table.keyNames().contains(column.name()))
                .map(column -> Objects.requireNonNull(columnIds.get(column.number())))
                .toList();
        if (!Set.copyOf(keyIds).equals(Set.copyOf(schema.keyColumnIds()))) {
            throw new LivemirrorException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "its key " + table.keyNames() + " is not the primary key of the mirrored table");
        }
        // The source enforces NOT NULL. Here it would reject the whole source's batches during a migration.
        for (ColumnSchema column : schema.columns()) {
            if (!column.nullable() && !keyIds.contains(column.id())) {
                editor.dropNotNull(column.name());
            }
        }
    }

    private void addLayout(List<Layout> layouts) {
        Layout current = Layout.fromTable(table);
        layouts.remove(current);
        if (layouts.stream().anyMatch(layout -> layout.shape().equals(current.shape()))) {
            reloadCause = "a column was replaced by one of the same name, so the stream does not tell them apart";
        }
        layouts.add(current);
        if (layouts.size() > MAX_LAYOUT_COUNT) {
            layouts.removeFirst();
        }
    }

    /** Returns the value in the text that a mirrored column of {@code type} stores as its default. */
    private static @Nullable String formatMissingValue(PublishedColumn column, DataType type) {
        if (column.missingValue() == null
                || type.getStoredType().kind() == TypeKind.TEXT
                || !TypeWidening.isWidening(column.type(), type)) {
            return column.missingValue();
        }
        DataType inputType = column.type().equals(DataType.REAL) ? DataType.REAL : type;
        return TextFormat.formatObject(
                type, TextFormat.parseObject(inputType, column.missingValue(), ZoneOffset.UTC), ZoneOffset.UTC);
    }

    private TableSchema getSchema() {
        return editor.build().schema();
    }

    private @Nullable ColumnSchema findColumn(int columnId) {
        return editor.getColumns().stream()
                .filter(column -> column.id() == columnId)
                .findFirst()
                .orElse(null);
    }

    private @Nullable ColumnSchema findColumn(String name) {
        return editor.getColumns().stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElse(null);
    }
}
