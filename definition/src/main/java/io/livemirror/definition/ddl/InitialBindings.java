package io.livemirror.definition.ddl;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import java.util.List;
import java.util.Set;

/** Records the names that a new source publishes, so that DDL on the mirror need not wait for its connector's first reading. */
public final class InitialBindings {
    private InitialBindings() {}

    /** Gives the source a binding without columns to the namesake of {@code published}. {@code before} precedes the source. */
    static void recordNames(Catalog before, CatalogEditor editor, int sourceId, TableSchema published) {
        Catalog catalog = editor.getCatalog();
        String name = BindingRegistry.formatName(published);
        TableDefinition table = catalog.findTable(published.schemaName(), published.name());
        if (table == null || catalog.bindings().droppedTables().containsKey(name)) {
            return;
        }
        int tableId = table.schema().id();
        TableOrigin stored = catalog.bindings().getOrigin(tableId);
        boolean hasOrigin = catalog.bindings().origins().containsKey(tableId);
        // Other sources' bindings already record the names. A source of release 0.2.0 has none until it connects.
        if (!new TableOrigin.Builder(stored, catalog).bindings.isEmpty()
                || !catalog.bindings()
                        .findTableIds(name, catalog.sources().keySet())
                        .isEmpty()
                || (!stored.droppedSourceNames().isEmpty() && catalog.bindings().findDroppedSourceTableId(name) != 0)
                || (!hasOrigin && before.tables().containsKey(tableId) && hasUnboundSource(before))) {
            return;
        }
        TableOrigin.Builder origin = new TableOrigin.Builder(stored, catalog);
        List<String> columnNames =
                published.columns().stream().map(ColumnSchema::name).toList();
        if (!hasOrigin) {
            excludeFormerColumns(origin, table, columnNames);
        }
        for (ColumnSchema column : table.schema().columns()) {
            if (columnNames.contains(column.name()) && !origin.sourceColumnNames.containsValue(column.name())) {
                origin.sourceColumnNames.putIfAbsent(column.id(), column.name());
            }
        }
        origin.bindings.put(sourceId, new TableBinding(name, List.of(), Set.of(), Set.of(), null, true));
        editor.putOrigin(tableId, origin.build());
    }

    /** A table without an origin records its dropped columns only as former names. */
    public static void excludeFormerColumns(
            TableOrigin.Builder origin, TableDefinition table, List<String> publishedNames) {
        for (String name : publishedNames) {
            Integer formerId = table.formerColumnIds().get(name);
            if (formerId != null
                    && table.schema().findColumnIndex(formerId) < 0
                    && table.schema().columns().stream()
                            .noneMatch(column -> column.name().equals(name))) {
                origin.excludedColumnNames.add(name);
            }
        }
    }

    private static boolean hasUnboundSource(Catalog catalog) {
        return catalog.sources().values().stream()
                .anyMatch(source -> source.origin() != null
                        && !source.finished()
                        && catalog.bindings().origins().values().stream()
                                .allMatch(origin -> origin.findBinding(source.id()) == null));
    }
}
