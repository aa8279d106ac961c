package io.livemirror.definition.relation;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.Namespace;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.sql.pgcatalog.PgCatalog;
import io.livemirror.sql.pgcatalog.VirtualRelation;
import io.livemirror.sql.relation.Relation;
import io.livemirror.system.SystemTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The schemas in which unqualified names are looked up, in order. They need not exist. */
public record SearchPath(List<String> schemaNames) {
    public static final List<String> BUILT_IN_SCHEMA_NAMES =
            List.of(PgCatalog.SCHEMA_NAME, PgCatalog.INFORMATION_SCHEMA_NAME, SystemTables.SCHEMA_NAME);

    /** Replaces {@code $user} in the names of {@code search_path}. */
    public static SearchPath fromSetting(List<String> names, String roleName) {
        List<String> schemaNames = new ArrayList<>(names);
        schemaNames.replaceAll(name -> name.equals("$user") ? roleName : name);
        return new SearchPath(schemaNames);
    }

    public SearchPath retainUsableSchemas(RoleRights rights) {
        return new SearchPath(schemaNames.stream()
                .filter(name -> rights.hasNamespacePrivilege(name, Namespace.Privilege.USAGE))
                .toList());
    }

    public List<String> listExistingSchemas(Catalog catalog) {
        return schemaNames.stream()
                .filter(name -> catalog.schemaNames().contains(name) || BUILT_IN_SCHEMA_NAMES.contains(name))
                .distinct()
                .toList();
    }

    /** Returns the relation or null. As in PostgreSQL, pg_temp and pg_catalog come first unless the path lists them. */
    public @Nullable Relation findRelation(Catalog catalog, @Nullable String schemaName, String name) {
        if (schemaName != null) {
            return findInSchema(catalog, schemaName, name);
        }
        Relation relation = null;
        for (String implicitName : List.of(WritableTable.TEMPORARY_SCHEMA_NAME, PgCatalog.SCHEMA_NAME)) {
            if (relation == null && !schemaNames.contains(implicitName)) {
                relation = findInSchema(catalog, implicitName, name);
            }
        }
        for (int index = 0; relation == null && index < schemaNames.size(); index++) {
            relation = findInSchema(catalog, schemaNames.get(index), name);
        }
        return relation;
    }

    /** Returns the catalog id of a table or a view, or 0 for a built-in relation. */
    public static int getRelationId(Catalog catalog, Relation relation) {
        return switch (relation) {
            case Relation.MirroredTable table -> table.schema().id();
            case Relation.View view ->
                Objects.requireNonNull(catalog.findView(view.schemaName(), view.name()))
                        .id();
            case Relation.VirtualTable _ -> 0;
        };
    }

    static @Nullable Relation findInSchema(Catalog catalog, String schemaName, String name) {
        if (BUILT_IN_SCHEMA_NAMES.contains(schemaName)) {
            String qualifiedName = schemaName + "." + name;
            VirtualRelation relation = schemaName.equals(SystemTables.SCHEMA_NAME)
                    ? SystemTables.RELATIONS.get(qualifiedName)
                    : PgCatalog.RELATIONS.get(qualifiedName);
            return relation == null ? null : relation.getTable();
        }
        TableDefinition table = catalog.findTable(schemaName, name);
        if (table != null) {
            return createRelation(table);
        }
        ViewDefinition view = catalog.findView(schemaName, name);
        if (view != null) {
            return ViewBindings.createRelation(catalog, view);
        }
        // In a named snapshot, a later writable table can have the name of one of the above.
        WritableTable writable = catalog.getWorkspaces().findTable(schemaName, name);
        return writable == null ? null : createRelation(writable);
    }

    static Relation.MirroredTable createRelation(TableDefinition table) {
        return new Relation.MirroredTable(
                HiddenColumns.removeFrom(table.schema()), table.shardKeyColumnIds(), table.referenceSourceName());
    }

    static Relation.MirroredTable createRelation(WritableTable table) {
        return new Relation.MirroredTable(table.getSchema(), List.of(), null, true);
    }
}
