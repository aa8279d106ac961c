package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.RetainedColumns;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.core.schema.ColumnSchema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes one edit of the {@link RetainedColumns} that one source has in one table. */
public final class RetainedColumnEditor {
    private static final int MAX_NAME_BYTES = 63;

    private final CatalogEditor catalog;
    private final int tableId;
    private final int sourceId;
    private final TableEditor table;
    private final TableOrigin.Builder origin;

    public RetainedColumnEditor(CatalogEditor catalog, int tableId, int sourceId) {
        this.catalog = catalog;
        this.tableId = tableId;
        this.sourceId = sourceId;
        Catalog current = catalog.getCatalog();
        table = TableEditor.alterTable(Objects.requireNonNull(current.tables().get(tableId)));
        origin = new TableOrigin.Builder(current.bindings().getOrigin(tableId), current);
    }

    /** Reinserts, as hidden columns, those that the source filled in {@code before} and that the edit has dropped since. */
    public void retainColumns(Catalog before, long untilOffset) {
        TableDefinition former = Objects.requireNonNull(before.tables().get(tableId));
        TableOrigin formerOrigin = before.bindings().getOrigin(tableId);
        RetainedColumns stored = origin.retainedColumns.get(sourceId);
        RetainedColumns previous = stored == null || stored.columnIds().isEmpty() ? null : stored;
        Map<Integer, String> names = previous != null
                ? previous.formerNames()
                : HiddenColumns.removeFrom(former.schema()).columns().stream()
                        .collect(Collectors.toMap(ColumnSchema::id, ColumnSchema::name));
        TableBinding binding = previous != null ? previous.formerBinding() : formerOrigin.findBinding(sourceId);
        Set<Integer> columnIds = new HashSet<>();
        for (ColumnSchema column : former.schema().columns()) {
            TableBinding.Column bound = binding == null ? null : binding.findColumn(column.id());
            if (bound != null
                    && bound.problem() == null
                    && names.containsKey(column.id())
                    && findColumn(column.id()) == null
                    && table.getColumns().size() < TableEditor.MAX_COLUMN_COUNT) {
                table.reinsertColumn(former, column, HiddenColumns.formatName(column.id()));
                origin.unknownDefaults.compute(
                        column.id(), (id, _) -> formerOrigin.unknownDefaults().get(id));
                columnIds.add(column.id());
            }
        }
        if (binding != null && !columnIds.isEmpty()) {
            columnIds.addAll(previous == null ? Set.of() : previous.columnIds());
            origin.retainedColumns.put(
                    sourceId,
                    new RetainedColumns(
                            columnIds,
                            untilOffset,
                            names,
                            binding,
                            stored == null ? Map.of() : stored.outdatedNames()));
            storeTable();
        }
    }

    /** Records that the columns can lack a saved change, and that the log has their drop once it passes {@code untilOffset}. */
    public void markOutdated(long untilOffset) {
        RetainedColumns retained = origin.retainedColumns.get(sourceId);
        if (retained != null) {
            Map<Integer, String> names = new HashMap<>(retained.formerNames());
            names.keySet().retainAll(retained.columnIds());
            names.putAll(retained.outdatedNames());
            origin.retainedColumns.put(
                    sourceId, new RetainedColumns(Set.of(), untilOffset, Map.of(), TableBinding.NONE, names));
            catalog.putOrigin(tableId, origin.build());
        }
    }

    /** Drops the retained columns, and their entry. */
    public void dropColumns() {
        RetainedColumns retained = origin.retainedColumns.remove(sourceId);
        if (retained != null) {
            listUnboundColumns(retained).forEach(this::dropColumn);
            storeTable();
        }
    }

    /**
     * Gives the retained columns their former names, and removes their entry. Returns the new names of those that are outdated or
     * cannot have their former ones. The table then awaits RELOAD TABLE.
     */
    List<String> restoreColumns() {
        RetainedColumns retained = origin.retainedColumns.remove(sourceId);
        List<String> newNames = new ArrayList<>();
        if (retained != null) {
            for (ColumnSchema column : listUnboundColumns(retained)) {
                String outdatedName = retained.outdatedNames().get(column.id());
                if (outdatedName != null || !tryRestoreName(column, retained)) {
                    String name = (outdatedName != null
                                    ? outdatedName
                                    : retained.formerNames().get(column.id())) + "_retained";
                    name = table.hasColumn(name) || name.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES
                            ? "retained_" + column.id()
                            : name;
                    table.renameColumn(column.name(), name);
                    origin.awaitedSourceIds.add(sourceId);
                    newNames.add(name);
                }
            }
            storeTable();
        }
        return newNames;
    }

    /**
     * A column that has taken the name gets its own former name. If it is new, it has no saved value and is dropped. Returns false
     * if another source fills such a column.
     */
    private boolean tryRestoreName(ColumnSchema column, RetainedColumns retained) {
        String name = retained.formerNames().get(column.id());
        if (name == null) {
            dropColumn(column);
            return true;
        }
        if (table.hasColumn(name)) {
            ColumnSchema namesake = table.getColumn(name);
            boolean isShared = origin.bindings.entrySet().stream()
                    .anyMatch(entry ->
                            entry.getKey() != sourceId && entry.getValue().findColumn(namesake.id()) != null);
            boolean isNewKey = !retained.formerNames().containsKey(namesake.id())
                    && table.build().schema().keyColumnIds().contains(namesake.id());
            if (isShared || isNewKey || !tryRestoreName(namesake, retained)) {
                return false;
            }
        }
        table.renameColumn(column.name(), name);
        TableBinding.Column bound = retained.formerBinding().findColumn(column.id());
        if (bound != null) {
            origin.sourceColumnNames.put(column.id(), bound.name());
            origin.columnAliases.remove(bound.name());
            origin.formerColumnIds.remove(bound.name());
            replaceBoundColumn(column.id(), bound);
        }
        return true;
    }

    /** A source can fill a retained column again, after a promotion that has lost its drop. */
    private List<ColumnSchema> listUnboundColumns(RetainedColumns retained) {
        return table.getColumns().stream()
                .filter(column -> retained.hasColumn(column.id())
                        && HiddenColumns.isHidden(column)
                        && origin.bindings.values().stream()
                                .allMatch(binding -> binding.findColumn(column.id()) == null))
                .toList();
    }

    private void dropColumn(ColumnSchema column) {
        table.dropColumn(column.name());
        origin.sourceColumnNames.remove(column.id());
        origin.unknownDefaults.remove(column.id());
        origin.formerColumnIds.values().removeIf(columnId -> columnId == column.id());
        replaceBoundColumn(column.id(), null);
    }

    private void replaceBoundColumn(int columnId, TableBinding.@Nullable Column replacement) {
        origin.bindings.computeIfPresent(sourceId, (_, binding) -> {
            List<TableBinding.Column> columns = new ArrayList<>(binding.columns());
            columns.removeIf(column -> column.columnId() == columnId);
            if (replacement != null) {
                columns.removeIf(column -> column.name().equals(replacement.name()));
                columns.add(replacement);
                columns.sort(Comparator.comparing(TableBinding.Column::name));
            }
            Set<Integer> releasedIds = new HashSet<>(binding.releasedColumnIds());
            releasedIds.remove(columnId);
            return new TableBinding(
                    binding.name(),
                    columns,
                    binding.keyColumnIds(),
                    releasedIds,
                    binding.problem(),
                    binding.published());
        });
    }

    private @Nullable ColumnSchema findColumn(int columnId) {
        return table.getColumns().stream()
                .filter(column -> column.id() == columnId)
                .findFirst()
                .orElse(null);
    }

    private void storeTable() {
        catalog.putTable(table.build());
        catalog.putOrigin(tableId, origin.build());
    }
}
