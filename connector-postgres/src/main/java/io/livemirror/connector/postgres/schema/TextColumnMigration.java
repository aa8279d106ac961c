package io.livemirror.connector.postgres.schema;

import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.OpaqueType;
import io.livemirror.definition.ddl.InitialBindings;
import io.livemirror.definition.ddl.TableEditor;
import java.util.List;

/**
 * Releases before 0.3.0 gave the type text to every column whose own type they lacked. A source's first connection corrects
 * that. Until then such columns are opaque, so that a source that is down does not leave them with the semantics of text.
 */
public final class TextColumnMigration {
    public static final DataType LOST_TYPE = OpaqueType.createUnknown("since its source finished");

    private static final DataType PENDING_TYPE = OpaqueType.createUnknown("until its source connects");

    private TextColumnMigration() {}

    /** Keeps what {@code state} tells of the types, before it is deleted because its source has finished. */
    public static void markFinishedColumns(MappingState state, CatalogEditor catalog) {
        markColumns(state, catalog);
        for (TableMapping mapping : state.tables().values()) {
            TableDefinition table = catalog.getCatalog().tables().get(mapping.tableId());
            if (table != null && !catalog.getBindings().origins().containsKey(mapping.tableId())) {
                recordMigration(catalog, table);
            }
        }
    }

    /** Gives {@code table} an origin, which tells that its text columns are text on the sources too. */
    public static void recordMigration(CatalogEditor catalog, TableDefinition table) {
        TableOrigin.Builder origin = new TableOrigin.Builder(TableOrigin.EMPTY, catalog.getCatalog());
        table.schema().columns().forEach(column -> origin.sourceColumnNames.put(column.id(), column.name()));
        InitialBindings.excludeFormerColumns(
                origin, table, List.copyOf(table.formerColumnIds().keySet()));
        catalog.putOrigin(table.schema().id(), origin.build());
    }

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
