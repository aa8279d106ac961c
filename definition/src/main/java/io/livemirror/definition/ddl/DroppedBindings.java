package io.livemirror.definition.ddl;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import java.util.Objects;

/** Records the names and types that a dropped source has given to tables, for the connectors of the remaining and later ones. */
final class DroppedBindings {
    private DroppedBindings() {}

    /** {@code before} is the catalog from which {@code editor} has removed objects. */
    static void recordDrops(Catalog before, CatalogEditor editor) {
        Catalog after = editor.getCatalog();
        for (SourceDefinition source : before.sources().values()) {
            if (source.origin() != null && !after.sources().containsKey(source.id())) {
                after.tables().forEach((tableId, table) -> {
                    TableOrigin origin = before.bindings().getOrigin(tableId);
                    TableBinding binding = origin.findBinding(source.id());
                    if (binding != null && (!source.staged() || origin.createdStaged())) {
                        recordBinding(editor, after, table.schema(), binding);
                    }
                });
            }
        }
    }

    private static void recordBinding(CatalogEditor editor, Catalog catalog, TableSchema table, TableBinding binding) {
        TableOrigin.Builder origin =
                new TableOrigin.Builder(editor.getBindings().getOrigin(table.id()), catalog);
        if (binding.published()
                && origin.bindings.values().stream()
                        .noneMatch(other -> other.name().equals(binding.name()))) {
            origin.droppedSourceNames.add(binding.name());
        }
        if (origin.bindings.isEmpty()) {
            // The operator can rename the empty table in order to get a new one.
            origin.droppedSourceNames.remove(BindingRegistry.formatName(table));
        }
        for (ColumnSchema column : table.columns()) {
            if (binding.hasType(column)
                    && origin.bindings.entrySet().stream()
                            .noneMatch(other ->
                                    !Objects.requireNonNull(catalog.sources().get(other.getKey()))
                                                    .staged()
                                            && other.getValue().hasType(column))) {
                origin.outdatedTypeColumnIds.add(column.id());
            }
        }
        editor.putOrigin(table.id(), origin.build());
    }
}
