package io.livemirror.definition.ddl;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import java.util.Objects;
import java.util.Set;

/** Records the published tables and columns that an operator drops, so that no source creates them again. */
final class Exclusions {
    private Exclusions() {}

    /** Follows a statement that removed the objects {@code objectIds} of {@code before}. */
    static void recordDrops(Catalog before, CatalogEditor editor, Set<Integer> objectIds) {
        Catalog after = editor.getCatalog();
        before.bindings()
                .publicationHistories()
                .forEach((sourceId, history) -> editor.setBindings(editor.getBindings()
                        .withPublicationHistory(
                                sourceId,
                                after.sources().containsKey(sourceId)
                                        ? history.withCurrentRestrictions(before)
                                        : null)));
        before.bindings().origins().forEach((tableId, stored) -> {
            TableOrigin.Builder origin = new TableOrigin.Builder(stored, after);
            if (!objectIds.contains(tableId)) {
                origin.createdStaged &=
                        !origin.bindings.isEmpty() || stored.groups().isEmpty();
                editor.putOrigin(tableId, origin.build());
                return;
            }
            editor.putOrigin(tableId, TableOrigin.EMPTY);
            for (TableBinding binding : origin.bindings.values()) {
                if (binding.published()) {
                    editor.setBindings(
                            editor.getBindings().withDroppedTable(binding.name(), stored.excludedColumnNames()));
                }
            }
        });
    }

    static void recordColumnDrops(CatalogEditor editor, TableSchema before, TableSchema after) {
        TableOrigin stored = editor.getBindings().origins().get(before.id());
        if (stored == null) {
            return;
        }
        TableOrigin.Builder origin = new TableOrigin.Builder(stored, editor.getCatalog());
        for (ColumnSchema column : before.columns()) {
            if (after.findColumnIndex(column.id()) < 0) {
                origin.excludedColumnNames.add(origin.sourceColumnNames.getOrDefault(column.id(), column.name()));
                origin.bindings.values().stream()
                        .map(binding -> binding.findColumn(column.id()))
                        .filter(Objects::nonNull)
                        .forEach(published -> origin.excludedColumnNames.add(published.name()));
            }
        }
        editor.putOrigin(before.id(), origin.build());
        if (!origin.excludedColumnNames.equals(stored.excludedColumnNames())) {
            dropPendingColumns(editor, before.id(), stored);
        }
    }

    /** A column that queries have never seen, as that of a staged source, can be a copy of an excluded one. */
    private static void dropPendingColumns(CatalogEditor editor, int tableId, TableOrigin origin) {
        TableDefinition table =
                Objects.requireNonNull(editor.getCatalog().tables().get(tableId));
        TableEditor tableEditor = TableEditor.alterTable(table);
        for (ColumnSchema column : table.schema().columns()) {
            if (HiddenColumns.isHidden(column)
                    && !origin.sourceColumnNames().containsKey(column.id())
                    && !table.schema().keyColumnIds().contains(column.id())) {
                tableEditor.dropColumn(column.name());
            }
        }
        editor.putTable(tableEditor.build());
    }

    /** Resumes the mirroring of a dropped table if {@code table}, which is new or renamed, has its name. */
    static void resumeTable(CatalogEditor editor, TableSchema table) {
        String name = BindingRegistry.formatName(table);
        Set<String> excludedColumnNames = editor.getBindings().droppedTables().get(name);
        if (excludedColumnNames != null && !editor.getBindings().origins().containsKey(table.id())) {
            Catalog catalog = editor.getCatalog();
            TableOrigin.Builder origin = new TableOrigin.Builder(TableOrigin.EMPTY, catalog);
            origin.excludedColumnNames.addAll(excludedColumnNames);
            origin.markUnseen(catalog);
            editor.setBindings(editor.getBindings().withDroppedTable(name, null));
            editor.putOrigin(table.id(), origin.build());
        }
    }
}
