package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.ObjectKind;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.relation.Relation;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Looks up the objects that DDL statements name, and reports missing and duplicate ones as PostgreSQL does. */
final class CatalogObjects {
    private CatalogObjects() {}

    static SourceDefinition getSource(Catalog catalog, String name) {
        SourceDefinition source = catalog.findSource(name);
        if (source == null) {
            throw createMissing(SqlState.UNDEFINED_OBJECT, "source", name);
        }
        return source;
    }

    static RoleDefinition getRole(Catalog catalog, String name) {
        RoleDefinition role = catalog.findRole(name);
        if (role == null) {
            throw createMissing(SqlState.UNDEFINED_OBJECT, "role", name);
        }
        return role;
    }

    /** Like {@link #getRole}, but also accepts CURRENT_USER. */
    static RoleDefinition resolveRole(Catalog catalog, String name, RoleDefinition currentRole) {
        return getRole(catalog, name.equals(DefinitionStatement.CURRENT_USER) ? currentRole.name() : name);
    }

    /** Like {@link #resolveRole}, but also accepts PUBLIC, whose entry it creates. */
    static RoleDefinition resolveGrantee(CatalogEditor editor, String name, RoleDefinition currentRole) {
        Catalog catalog = editor.getCatalog();
        if (!name.equals(RoleDefinition.EMPTY_PUBLIC.name())) {
            return resolveRole(catalog, name, currentRole);
        }
        RoleDefinition grantee = catalog.roles().getOrDefault(RoleDefinition.PUBLIC_ID, RoleDefinition.EMPTY_PUBLIC);
        editor.putRole(grantee);
        return grantee;
    }

    static Relation getRelation(Catalog catalog, SearchPath searchPath, QualifiedName name) {
        Relation relation = searchPath.findRelation(catalog, name.schemaName(), name.name());
        if (relation == null) {
            throw createMissing(SqlState.UNDEFINED_TABLE, "relation", name);
        }
        return relation;
    }

    static TableDefinition getTable(Catalog catalog, SearchPath searchPath, QualifiedName name) {
        TableDefinition table = findTable(catalog, searchPath, name);
        if (table == null) {
            throw createMissing(SqlState.UNDEFINED_TABLE, "relation", name);
        }
        return table;
    }

    /** Returns null if there is no such relation, and fails if the relation is not a mirrored table. */
    static @Nullable TableDefinition findTable(Catalog catalog, SearchPath searchPath, QualifiedName name) {
        return switch (searchPath.findRelation(catalog, name.schemaName(), name.name())) {
            case null -> null;
            case Relation.MirroredTable table
            when !table.isWritable() ->
                Objects.requireNonNull(catalog.tables().get(table.schema().id()));
            default ->
                throw new LivemirrorException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a mirrored table");
        };
    }

    /** Returns the id of a relation, and fails unless it is a user's relation of {@code kind}. */
    static int requireKind(Catalog catalog, Relation relation, ObjectKind kind) {
        int relationId = SearchPath.getRelationId(catalog, relation);
        WritableTable writable = catalog.getWorkspaces().tables().get(relationId);
        ObjectKind actualKind = relation instanceof Relation.View
                ? ObjectKind.VIEW
                : writable != null && writable.isMaterializedView() ? ObjectKind.MATERIALIZED_VIEW : ObjectKind.TABLE;
        if (relationId == 0 || actualKind != kind) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"%s\" is not a %s"
                            .formatted(relation.name(), kind.formatKeywords().toLowerCase(Locale.ROOT)));
        }
        return relationId;
    }

    /** The stored catalog must not refer to a temporary table. */
    static int requirePersistent(int relationId, String feature) {
        if (relationId >= WritableTable.FIRST_TEMPORARY_ID) {
            throw LivemirrorException.createUnsupported(feature + " a temporary table");
        }
        return relationId;
    }

    static int getColumnIndex(TableSchema table, String columnName) {
        int columnIndex = table.findColumnIndex(columnName);
        if (columnIndex < 0) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist".formatted(columnName, table.name()));
        }
        return columnIndex;
    }

    static boolean hasRelation(Catalog catalog, String schemaName, String name) {
        return catalog.findTable(schemaName, name) != null || catalog.hasLocalRelation(schemaName, name);
    }

    /** Returns the schema in which a new relation named {@code name} is created. */
    static String resolveCreationSchema(Catalog catalog, SearchPath searchPath, QualifiedName name) {
        String schemaName = name.schemaName();
        if (schemaName == null) {
            if (startsWithTemporarySchema(catalog, searchPath)) {
                throw LivemirrorException.createUnsupported(
                        "creating this object in pg_temp, which is first in search_path,");
            }
            schemaName = searchPath.listExistingSchemas(catalog).stream()
                    .findFirst()
                    .orElseThrow(() -> new LivemirrorException(
                            SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in"));
        }
        requireUserSchemaName(schemaName);
        requireSchema(catalog, schemaName);
        return schemaName;
    }

    /** Returns whether a new relation without a schema name is temporary. */
    static boolean startsWithTemporarySchema(Catalog catalog, SearchPath searchPath) {
        int index = searchPath.schemaNames().indexOf(WritableTable.TEMPORARY_SCHEMA_NAME);
        return index >= 0
                && new SearchPath(searchPath.schemaNames().subList(0, index))
                        .listExistingSchemas(catalog)
                        .isEmpty();
    }

    static void requireSchema(Catalog catalog, String schemaName) {
        if (!catalog.schemaNames().contains(schemaName)) {
            throw createMissing(SqlState.INVALID_SCHEMA_NAME, "schema", schemaName);
        }
    }

    static void requireUserSchemaName(String schemaName) {
        if (schemaName.startsWith("pg_") || SearchPath.BUILT_IN_SCHEMA_NAMES.contains(schemaName)) {
            throw new LivemirrorException(
                    SqlState.RESERVED_NAME, "schema name \"" + schemaName + "\" is reserved for the system");
        }
    }

    /** Fails, or only sends a notice if the statement has IF NOT EXISTS. */
    static void reportDuplicate(SqlState state, String kind, String name, boolean isSkipped, Consumer<String> notices) {
        report(new LivemirrorException(state, kind + " \"" + name + "\" already exists"), isSkipped, notices);
    }

    /** Fails, or only sends a notice if the statement has IF EXISTS. */
    static void reportMissing(SqlState state, String kind, Object name, boolean isSkipped, Consumer<String> notices) {
        report(createMissing(state, kind, name), isSkipped, notices);
    }

    static LivemirrorException createMissing(SqlState state, String kind, Object name) {
        return new LivemirrorException(state, kind + " \"" + name + "\" does not exist");
    }

    private static void report(LivemirrorException error, boolean isSkipped, Consumer<String> notices) {
        if (!isSkipped) {
            throw error;
        }
        notices.accept(error.getMessage() + ", skipping");
    }
}
