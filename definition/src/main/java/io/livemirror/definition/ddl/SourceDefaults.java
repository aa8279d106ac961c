package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.core.schema.ColumnSchema;
import java.util.List;

/** Remembers the column defaults that came from a dropped source, because they are not the values of the remaining ones. */
final class SourceDefaults {
    private SourceDefaults() {}

    /** {@code before} is the catalog from which {@code editor} has removed objects. */
    static void recordDrops(Catalog before, CatalogEditor editor) {
        Catalog after = editor.getCatalog();
        if (after.sources().size() == before.sources().size()) {
            return;
        }
        after.tables().forEach((tableId, table) -> {
            TableOrigin origin = before.bindings().getOrigin(tableId);
            List<Integer> columnIds = table.schema().columns().stream()
                    .filter(column ->
                            origin.hasSourceDefault(column, before) && !origin.hasSourceDefault(column, after))
                    .map(ColumnSchema::id)
                    .toList();
            if (!columnIds.isEmpty()) {
                TableOrigin.Builder builder =
                        new TableOrigin.Builder(after.bindings().getOrigin(tableId), after);
                builder.droppedSourceColumnIds.addAll(columnIds);
                editor.putOrigin(tableId, builder.build());
            }
        });
    }
}
