package io.livemirror.connector.postgres.schema;

import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.connector.postgres.source.PublishedColumn;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.OpaqueType;
import io.livemirror.definition.ddl.TableEditor;

/**
 * Releases before 0.3.0 gave the type text to every column whose own type they lacked. A source's first connection corrects
 * that. Until then such columns are opaque, so that a source that is down does not leave them with the semantics of text.
 */
public final class TextColumnMigration {
    private static final DataType PENDING_TYPE = OpaqueType.createUnnamed("unknown until its source connects");

    private TextColumnMigration() {}

    public static void markColumns(MappingState state, CatalogEditor catalog) {
        for (TableMapping mapping : state.tables().values()) {
            TableDefinition table = catalog.getCatalog().tables().get(mapping.tableId());
            if (table == null || catalog.getCatalog().bindings().origins().containsKey(mapping.tableId())) {
                continue;
            }
            TableEditor editor = TableEditor.alterTable(table);
            for (PublishedColumn published : mapping.source().columns()) {
                int index = table.schema().findColumnIndex(mapping.columnIds().getOrDefault(published.number(), 0));
                ColumnSchema column =
                        index < 0 ? null : table.schema().columns().get(index);
                if (column != null
                        && column.type().equals(DataType.TEXT)
                        && published.type().equals(DataType.TEXT)
                        && published.typeOid() != DataType.TEXT.getOid()) {
                    editor.widenColumn(column.name(), PENDING_TYPE);
                    catalog.putTable(editor.build());
                }
            }
        }
    }
}
