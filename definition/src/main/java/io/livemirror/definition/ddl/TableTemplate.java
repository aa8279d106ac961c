package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.Namespace;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.relation.CatalogLookup;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.definition.security.Privileges;
import io.livemirror.sql.ast.DefinitionStatement.LikeClause;
import io.livemirror.sql.relation.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What LIKE copies from a relation to a new writable table.
 *
 * @param defaultExpressions by column number, which counts from 1
 */
record TableTemplate(
        List<ColumnSchema> columns,
        Map<Integer, String> defaultExpressions,
        List<String> primaryKey,
        List<Index> indexes) {
    static final TableTemplate EMPTY = new TableTemplate(List.of(), Map.of(), List.of(), List.of());

    record Index(List<String> columnNames, boolean isUnique) {}

    static TableTemplate resolveLike(LikeClause like, Catalog catalog, SearchPath searchPath, RoleDefinition role) {
        Relation relation = CatalogObjects.getRelation(catalog, searchPath, like.source());
        if (relation instanceof Relation.VirtualTable virtual) {
            return copyColumns(virtual.columns());
        }
        int relationId = SearchPath.getRelationId(catalog, relation);
        RoleRights rights = new RoleRights(catalog, role);
        Privileges.requireNamespacePrivilege(rights, relation.schemaName(), Namespace.Privilege.USAGE);
        if (!rights.hasPrivilege(relationId, Grant.Privilege.SELECT)) {
            throw Privileges.createDenial("table " + relation.name());
        }
        return relation instanceof Relation.MirroredTable table
                ? copyTable(like, catalog, HiddenColumns.removeFrom(table.schema()))
                : copyColumns(CatalogLookup.bindViewColumns(
                        catalog, Objects.requireNonNull(catalog.views().get(relationId))));
    }

    private static TableTemplate copyColumns(List<Relation.Column> columns) {
        return new TableTemplate(
                columns.stream()
                        .map(column -> new ColumnSchema(0, column.name(), column.type(), true, null))
                        .toList(),
                Map.of(),
                List.of(),
                List.of());
    }

    private static TableTemplate copyTable(LikeClause like, Catalog catalog, TableSchema table) {
        WritableTable writable = catalog.getWorkspaces().tables().get(table.id());
        // The mirror lacks the defaults that a source computes, and a mirrored key is unique only within a source.
        if (writable == null && (like.includesDefaults() || like.includesIndexes())) {
            throw LivemirrorException.createUnsupported("LIKE a mirrored table, including its defaults or indexes,");
        }
        List<ColumnSchema> columns = new ArrayList<>();
        Map<Integer, String> defaultExpressions = new HashMap<>();
        for (ColumnSchema column : table.columns()) {
            columns.add(new ColumnSchema(0, column.name(), column.type(), column.nullable(), null));
            if (writable != null && like.includesDefaults()) {
                defaultExpressions.compute(
                        columns.size(), (_, _) -> writable.defaultExpressions().get(column.id()));
            }
        }
        if (!like.includesIndexes()) {
            return new TableTemplate(columns, defaultExpressions, List.of(), List.of());
        }
        return new TableTemplate(
                columns,
                defaultExpressions,
                listColumnNames(table, table.keyColumnIds()),
                catalog.listIndexes(table.id()).stream()
                        .map(index -> new Index(listColumnNames(table, index.columnIds()), index.isUnique()))
                        .toList());
    }

    private static List<String> listColumnNames(TableSchema table, List<Integer> columnIds) {
        return columnIds.stream()
                .map(id -> table.columns().get(table.findColumnIndex(id)).name())
                .toList();
    }
}
