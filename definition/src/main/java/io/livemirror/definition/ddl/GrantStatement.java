package io.livemirror.definition.ddl;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.Grant;
import io.livemirror.cluster.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.GrantTarget;
import io.livemirror.sql.ast.DefinitionStatement.Privilege;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.relation.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** GRANT and REVOKE. A column grant is stored as one {@link Grant} per column. */
final class GrantStatement {
    private final DefinitionStatement.Grant statement;
    private final SearchPath searchPath;

    GrantStatement(DefinitionStatement.Grant statement, SearchPath searchPath) {
        this.statement = statement;
        this.searchPath = searchPath;
    }

    CatalogChange compile() {
        statement.privileges().forEach(this::requireValidPrivilege);
        if (statement.roleNames().contains("public")) {
            throw LivemirrorException.createUnsupported("a privilege of PUBLIC");
        }
        if (statement.target() == GrantTarget.SCHEMA && statement.isRevoke()) {
            throw LivemirrorException.createUnsupported("revoking USAGE on a schema, which every role has,");
        }
        return new CatalogChange(statement.isRevoke() ? "REVOKE" : "GRANT", (editor, _) -> {
            Catalog catalog = editor.getCatalog();
            List<Grant> grants = new ArrayList<>();
            for (QualifiedName objectName : statement.objectNames()) {
                for (Privilege privilege : statement.privileges()) {
                    grants.addAll(resolveGrants(catalog, objectName, privilege.columnNames()));
                }
            }
            for (String roleName : statement.roleNames()) {
                editor.putRole(applyGrants(CatalogObjects.getRole(catalog, roleName), grants));
            }
        });
    }

    private void requireValidPrivilege(Privilege privilege) {
        String validName = switch (statement.target()) {
            case TABLE, ALL_TABLES_IN_SCHEMA -> "select";
            case SOURCE -> "ingest";
            case SCHEMA -> "usage";
        };
        if (!privilege.name().equals(validName) && !privilege.name().equals("all")) {
            throw new LivemirrorException(
                    SqlState.INVALID_GRANT_OPERATION,
                    "invalid privilege type %s: this kind of object has only %s"
                            .formatted(privilege.name().toUpperCase(Locale.ROOT), validName.toUpperCase(Locale.ROOT)));
        }
        if (!privilege.columnNames().isEmpty() && statement.target() != GrantTarget.TABLE) {
            throw new LivemirrorException(
                    SqlState.INVALID_GRANT_OPERATION, "column privileges are only valid for tables");
        }
    }

    private List<Grant> resolveGrants(Catalog catalog, QualifiedName name, List<String> columnNames) {
        return switch (statement.target()) {
            case TABLE -> resolveRelationGrants(catalog, name, columnNames);
            case SOURCE ->
                List.of(new Grant(
                        Grant.Privilege.INGEST,
                        CatalogObjects.getSource(catalog, name.name()).id(),
                        List.of()));
            case SCHEMA -> {
                CatalogObjects.requireSchema(catalog, name.name());
                yield List.of();
            }
            case ALL_TABLES_IN_SCHEMA -> {
                CatalogObjects.requireSchema(catalog, name.name());
                yield DropStatements.listRelationIds(catalog, name.name()).stream()
                        .map(id -> new Grant(Grant.Privilege.SELECT, id, List.of()))
                        .toList();
            }
        };
    }

    private List<Grant> resolveRelationGrants(Catalog catalog, QualifiedName name, List<String> columnNames) {
        Relation relation = searchPath.findRelation(catalog, name.schemaName(), name.name());
        if (relation == null) {
            throw CatalogObjects.createMissing(SqlState.UNDEFINED_TABLE, "relation", name);
        }
        if (relation instanceof Relation.VirtualTable) {
            throw LivemirrorException.createUnsupported("a privilege on system relation \"" + name + "\"");
        }
        if (columnNames.isEmpty()) {
            return List.of(new Grant(Grant.Privilege.SELECT, SearchPath.getRelationId(catalog, relation), List.of()));
        }
        if (!(relation instanceof Relation.MirroredTable mirrored)) {
            throw LivemirrorException.createUnsupported("a column privilege on view \"" + name + "\"");
        }
        TableSchema table = mirrored.schema();
        return columnNames.stream()
                .map(columnName -> table.columns().get(CatalogObjects.getColumnIndex(table, columnName)))
                .map(column -> new Grant(Grant.Privilege.SELECT, table.id(), List.of(column.id())))
                .toList();
    }

    private RoleDefinition applyGrants(RoleDefinition role, List<Grant> changedGrants) {
        List<Grant> grants = new ArrayList<>(role.grants());
        for (Grant changed : changedGrants) {
            if (statement.isRevoke()) {
                // As in PostgreSQL, revoking a table's privilege also revokes its column privileges.
                grants.removeIf(grant -> grant.objectId() == changed.objectId()
                        && (changed.columnIds().isEmpty() || grant.columnIds().equals(changed.columnIds())));
            } else if (!grants.contains(changed)) {
                grants.add(changed);
            }
        }
        return role.withGrants(grants);
    }
}
