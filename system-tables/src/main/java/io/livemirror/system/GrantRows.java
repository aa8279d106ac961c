package io.livemirror.system;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.sql.pgcatalog.VirtualRow;
import java.util.ArrayList;
import java.util.List;

/** The rows of {@code system.grants}. */
final class GrantRows {
    private GrantRows() {}

    static List<VirtualRow> listGrants(Catalog catalog) {
        List<VirtualRow> rows = new ArrayList<>();
        for (RoleDefinition role : catalog.roles().values()) {
            for (Grant grant : role.grants()) {
                for (VirtualRow row : describeObjects(catalog, grant)) {
                    rows.add(row.setValue("role_name", role.name())
                            .setValue("privilege", grant.privilege().name()));
                }
            }
        }
        return rows;
    }

    /** Returns no row for a column that has been dropped. */
    private static List<VirtualRow> describeObjects(Catalog catalog, Grant grant) {
        SourceDefinition source = catalog.sources().get(grant.objectId());
        ViewDefinition view = catalog.views().get(grant.objectId());
        TableSchema table = catalog.findTableSchema(grant.objectId());
        if (source != null) {
            return List.of(new VirtualRow().setValue("object_name", source.name()));
        } else if (view != null) {
            return List.of(describeRelation(view.schemaName(), view.name()));
        } else if (table == null) {
            return List.of();
        }

        if (grant.columnIds().isEmpty()) {
            return List.of(describeRelation(table.schemaName(), table.name()));
        }
        return table.columns().stream()
                .filter(column -> grant.columnIds().contains(column.id()))
                .map(column ->
                        describeRelation(table.schemaName(), table.name()).setValue("column_name", column.name()))
                .toList();
    }

    private static VirtualRow describeRelation(String schemaName, String name) {
        return new VirtualRow().setValue("schema_name", schemaName).setValue("object_name", name);
    }
}
