package io.livemirror.definition.ddl;

import io.livemirror.catalog.AccessControl;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.Namespace;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.GrantTarget;
import io.livemirror.sql.ast.DefinitionStatement.Privilege;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.relation.Relation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** GRANT and REVOKE of privileges, and ALTER DEFAULT PRIVILEGES. A column grant is stored as one {@link Grant} per column. */
final class GrantStatement {
    private final DefinitionStatement.Grant statement;
    private final SearchPath searchPath;
    private final RoleDefinition currentRole;
    private final List<String> validNames;

    GrantStatement(DefinitionStatement.Grant statement, SearchPath searchPath, RoleDefinition currentRole) {
        this.statement = statement;
        this.searchPath = searchPath;
        this.currentRole = currentRole;
        validNames = switch (statement.target()) {
            case TABLE, ALL_TABLES_IN_SCHEMA -> List.of("select", "insert", "update", "delete", "truncate", "maintain");
            case SOURCE -> List.of("ingest");
            case SCHEMA -> List.of("usage", "create");
            case DATABASE -> List.of("create", "temporary", "temp", "connect");
        };
        statement.privileges().forEach(this::requireValidPrivilege);
    }

    CatalogChange compile() {
        return new CatalogChange(statement.isRevoke() ? "REVOKE" : "GRANT", (editor, notices) -> {
            for (QualifiedName objectName : statement.objectNames()) {
                if (statement.isRevoke() && statement.target() == GrantTarget.ALL_TABLES_IN_SCHEMA) {
                    reportOwners(editor, objectName.name(), notices);
                }
                for (Privilege privilege : statement.privileges()) {
                    applyPrivilege(editor, objectName, privilege);
                }
            }
        });
    }

    CatalogChange compileDefaults(List<String> creatorNames) {
        return new CatalogChange("ALTER DEFAULT PRIVILEGES", (editor, _) -> {
            Catalog catalog = editor.getCatalog();
            for (String creatorName : creatorNames.isEmpty() ? List.of(currentRole.name()) : creatorNames) {
                int creatorId =
                        AccessControl.getCreatorId(CatalogObjects.resolveRole(catalog, creatorName, currentRole));
                if (statement.objectNames().isEmpty()) {
                    applyDefaults(editor, creatorId, null);
                }
                for (QualifiedName schema : statement.objectNames()) {
                    CatalogObjects.requireSchema(catalog, schema.name());
                    applyDefaults(editor, creatorId, schema.name());
                }
            }
        });
    }

    private void applyDefaults(CatalogEditor editor, int creatorId, @Nullable String schemaName) {
        for (String roleName : statement.roleNames()) {
            RoleDefinition grantee = CatalogObjects.resolveGrantee(editor, roleName, currentRole);
            int granteeId = grantee.id();
            requireRevocable(grantee, creatorId);
            statement.privileges().stream()
                    .flatMap(privilege -> expandNames(privilege).stream())
                    .map(name -> new AccessControl.DefaultPrivilege(
                            creatorId, schemaName, granteeId, Grant.Privilege.valueOf(name)))
                    .forEach(entry ->
                            editor.updateAccess(access -> access.withDefaultPrivilege(entry, !statement.isRevoke())));
        }
    }

    private void requireValidPrivilege(Privilege privilege) {
        if (!validNames.contains(privilege.name()) && !privilege.name().equals("all")) {
            throw createInvalidPrivilege(privilege, String.join(", ", validNames));
        }
        if (!privilege.columnNames().isEmpty() && statement.target() != GrantTarget.TABLE) {
            throw new LivemirrorException(
                    SqlState.INVALID_GRANT_OPERATION, "column privileges are only valid for tables");
        }
    }

    private static LivemirrorException createInvalidPrivilege(Privilege privilege, String expectedNames) {
        return new LivemirrorException(
                SqlState.INVALID_GRANT_OPERATION,
                "invalid privilege type %s: this kind of object has only %s"
                        .formatted(privilege.name().toUpperCase(Locale.ROOT), expectedNames.toUpperCase(Locale.ROOT)));
    }

    /** Returns the upper-case names that {@code privilege} stands for. */
    private List<String> expandNames(Privilege privilege) {
        return (privilege.name().equals("all") ? validNames : List.of(privilege.name()))
                .stream()
                        .map(name -> name.equals("temp") ? "TEMPORARY" : name.toUpperCase(Locale.ROOT))
                        .toList();
    }

    private void applyPrivilege(CatalogEditor editor, QualifiedName name, Privilege privilege) {
        Catalog catalog = editor.getCatalog();
        switch (statement.target()) {
            case TABLE -> applyGrants(editor, resolveRelationGrants(catalog, name, privilege));
            case SOURCE ->
                applyGrants(
                        editor,
                        List.of(new Grant(
                                Grant.Privilege.INGEST,
                                CatalogObjects.getSource(catalog, name.name()).id(),
                                List.of())));
            case ALL_TABLES_IN_SCHEMA -> {
                CatalogObjects.requireSchema(catalog, name.name());
                applyGrants(
                        editor,
                        DropStatements.listRelationIds(catalog, name.name()).stream()
                                .flatMap(id -> listRelationGrants(catalog, id, privilege).stream())
                                .toList());
            }
            case SCHEMA -> {
                CatalogObjects.requireSchema(catalog, name.name());
                applyNamespacePrivilege(editor, name.name(), privilege);
            }
            case DATABASE -> {
                if (!name.name().equals(Catalog.DEFAULT_NAME)) {
                    throw CatalogObjects.createMissing(SqlState.INVALID_CATALOG_NAME, "database", name);
                }
                applyNamespacePrivilege(editor, null, privilege);
            }
        }
    }

    private void applyNamespacePrivilege(CatalogEditor editor, @Nullable String schemaName, Privilege privilege) {
        for (String roleName : statement.roleNames()) {
            RoleDefinition grantee = CatalogObjects.resolveGrantee(editor, roleName, currentRole);
            int granteeId = grantee.id();
            requireRevocable(
                    grantee,
                    editor.getCatalog().getAccess().getNamespace(schemaName).ownerId());
            for (String name : expandNames(privilege)) {
                if (!name.equals("CONNECT")) {
                    Namespace.Entry entry = new Namespace.Entry(granteeId, Namespace.Privilege.valueOf(name));
                    editor.updateAccess(access -> access.withNamespace(
                            schemaName, access.getNamespace(schemaName).withEntry(entry, !statement.isRevoke())));
                } else if (statement.isRevoke() && granteeId == RoleDefinition.PUBLIC_ID) {
                    throw LivemirrorException.createUnsupported(
                            "revoking CONNECT from PUBLIC (use ALTER ROLE ... NOLOGIN)");
                }
            }
        }
    }

    /** A mirrored table or a view has only SELECT. */
    private List<Grant> listRelationGrants(Catalog catalog, int relationId, Privilege privilege) {
        boolean isReadOnly =
                catalog.tables().containsKey(relationId) || catalog.views().containsKey(relationId);
        return expandNames(privilege).stream()
                .map(Grant.Privilege::valueOf)
                .filter(kind -> !isReadOnly || kind == Grant.Privilege.SELECT)
                .map(kind -> new Grant(kind, relationId, List.of()))
                .toList();
    }

    private List<Grant> resolveRelationGrants(Catalog catalog, QualifiedName name, Privilege privilege) {
        Relation relation = CatalogObjects.getRelation(catalog, searchPath, name);
        if (relation instanceof Relation.VirtualTable) {
            throw LivemirrorException.createUnsupported("a privilege on system relation \"" + name + "\"");
        }
        List<Grant> grants = listRelationGrants(
                catalog,
                CatalogObjects.requirePersistent(SearchPath.getRelationId(catalog, relation), "a privilege on"),
                privilege);
        if (grants.isEmpty()) {
            throw createInvalidPrivilege(privilege, "select");
        }
        if (privilege.columnNames().isEmpty()) {
            return grants;
        }
        if (!(relation instanceof Relation.MirroredTable mirrored)) {
            throw LivemirrorException.createUnsupported("a column privilege on view \"" + name + "\"");
        }
        if (grants.stream().anyMatch(grant -> grant.privilege() != Grant.Privilege.SELECT)) {
            throw LivemirrorException.createUnsupported("a column privilege other than SELECT");
        }
        TableSchema table = mirrored.schema();
        return privilege.columnNames().stream()
                .map(columnName -> table.columns().get(CatalogObjects.getColumnIndex(table, columnName)))
                .map(column -> new Grant(Grant.Privilege.SELECT, table.id(), List.of(column.id())))
                .toList();
    }

    private void applyGrants(CatalogEditor editor, List<Grant> changedGrants) {
        for (String roleName : statement.roleNames()) {
            RoleDefinition role = CatalogObjects.resolveGrantee(editor, roleName, currentRole);
            Set<Grant> grants = new LinkedHashSet<>(role.grants());
            if (statement.isRevoke()) {
                AccessControl access = editor.getCatalog().getAccess();
                if (statement.target() != GrantTarget.ALL_TABLES_IN_SCHEMA) {
                    changedGrants.forEach(revoked -> requireRevocable(role, access.getOwnerId(revoked.objectId())));
                }
                changedGrants.forEach(revoked -> grants.removeIf(grant -> isRevokedBy(grant, revoked)));
            } else {
                grants.addAll(changedGrants);
            }
            editor.putRole(role.withGrants(List.copyOf(grants)));
        }
    }

    /** A role's own table must not keep its other grants in the schema from being revoked. */
    private void reportOwners(CatalogEditor editor, String schemaName, Consumer<String> notices) {
        Catalog catalog = editor.getCatalog();
        List<Integer> relationIds = DropStatements.listRelationIds(catalog, schemaName);
        for (String roleName : statement.roleNames()) {
            int granteeId =
                    CatalogObjects.resolveGrantee(editor, roleName, currentRole).id();
            long ownedCount = relationIds.stream()
                    .filter(id -> catalog.getAccess().getOwnerId(id) == granteeId)
                    .count();
            if (ownedCount > 0) {
                notices.accept(
                        "role \"%s\" keeps every privilege on the %d relations that it owns in schema %s; use REASSIGN OWNED"
                                .formatted(roleName, ownedCount, schemaName));
            }
        }
    }

    /** An owner always has every privilege, so its REVOKE would succeed without an effect. */
    private void requireRevocable(RoleDefinition grantee, int ownerId) {
        if (statement.isRevoke() && grantee.id() == ownerId && !grantee.administrator()) {
            throw LivemirrorException.createUnsupported(
                    "revoking a privilege from the object's owner \"%s\" (use ALTER ... OWNER TO or REASSIGN OWNED)"
                            .formatted(grantee.name()));
        }
    }

    /** As in PostgreSQL, revoking a table's privilege also revokes its column privileges. */
    private static boolean isRevokedBy(Grant grant, Grant revoked) {
        Grant.Privilege privilege =
                grant.privilege() == Grant.Privilege.PENDING_SELECT ? Grant.Privilege.SELECT : grant.privilege();
        return grant.objectId() == revoked.objectId()
                && privilege == revoked.privilege()
                && (revoked.columnIds().isEmpty() || grant.columnIds().equals(revoked.columnIds()));
    }
}
