package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Namespace;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.definition.relation.CatalogLookup;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.definition.security.Authorization;
import io.livemirror.definition.security.Privileges;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.AlterDefaultPrivileges;
import io.livemirror.sql.ast.DefinitionStatement.AlterOwner;
import io.livemirror.sql.ast.DefinitionStatement.AlterRole;
import io.livemirror.sql.ast.DefinitionStatement.AlterRoleSetting;
import io.livemirror.sql.ast.DefinitionStatement.AlterTable;
import io.livemirror.sql.ast.DefinitionStatement.CreateIndex;
import io.livemirror.sql.ast.DefinitionStatement.CreateResultTable;
import io.livemirror.sql.ast.DefinitionStatement.CreateSchema;
import io.livemirror.sql.ast.DefinitionStatement.CreateTable;
import io.livemirror.sql.ast.DefinitionStatement.CreateView;
import io.livemirror.sql.ast.DefinitionStatement.Drop;
import io.livemirror.sql.ast.DefinitionStatement.GrantTarget;
import io.livemirror.sql.ast.DefinitionStatement.ObjectKind;
import io.livemirror.sql.ast.DefinitionStatement.ReassignOwned;
import io.livemirror.sql.ast.DefinitionStatement.RenameView;
import io.livemirror.sql.ast.DefinitionStatement.SetComment;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.relation.Relation;
import java.util.Objects;

/** Decides whether a role may run a DDL statement on one catalog version. The statement itself reports a missing object. */
final class DefinitionPermissions {
    private final Catalog catalog;
    private final SearchPath searchPath;
    private final RoleDefinition role;
    private final RoleRights rights;

    DefinitionPermissions(Catalog catalog, SearchPath searchPath, RoleDefinition role) {
        this.catalog = catalog;
        this.searchPath = searchPath;
        this.role = role;
        rights = new RoleRights(catalog, role);
    }

    void requirePermission(DefinitionStatement statement) {
        if (role.administrator()) {
            return;
        }
        switch (statement) {
            case AlterRoleSetting alter when alter.name().equals(role.name()) -> {}
            case AlterRole alter
            when alter.name().equals(role.name())
                    && alter.options().login() == null
                    && alter.options().superuser() == null -> {}
            case CreateSchema create -> {
                Privileges.requireNamespacePrivilege(rights, null, Namespace.Privilege.CREATE);
                requireMembership(Objects.requireNonNullElse(create.ownerName(), role.name()));
            }
            case CreateTable create -> requireCreation(create.name(), create.isTemporary());
            case CreateResultTable table ->
                requireCreation(table.create().query().name(), table.create().isTemporary());
            case AlterTable alter -> requireOwnership(alter.name(), false);
            case DefinitionStatement.SetViewOptions alter -> requireOwnership(alter.name(), false);
            case RenameView rename -> requireOwnership(rename.name(), false);
            case CreateIndex create -> requireOwnership(create.table(), false);
            case DefinitionStatement.PolicyStatement policy -> {
                requireOwnership(policy.table(), false);
                Relation table = searchPath.findRelation(
                        catalog, policy.table().schemaName(), policy.table().name());
                String conditionText = policy.conditionText();
                if (table instanceof Relation.MirroredTable && conditionText != null) {
                    PolicyStatements.bindCondition(table, conditionText, (_, select) -> requireSchemaUsage(select));
                }
            }
            case SetComment comment -> requireOwnership(comment.name(), false);
            case Drop drop when drop.kind() == ObjectKind.INDEX -> drop.names().forEach(this::requireIndexOwnership);
            case CreateView create -> {
                String schemaName = requireCreation(create.name(), false);
                if (create.orReplace()) {
                    requireOwnership(new QualifiedName(schemaName, create.name().name(), 0), false);
                }
                requireSchemaUsage(create.select());
            }
            case Drop drop when drop.kind() == ObjectKind.SCHEMA -> drop.names().forEach(this::requireSchemaOwnership);
            case Drop drop when drop.kind().hasSchema() -> drop.names().forEach(name -> requireOwnership(name, true));
            case DefinitionStatement.Grant grant ->
                grant.objectNames().forEach(name -> requireGrantPermission(grant.target(), name));
            case AlterDefaultPrivileges alter -> alter.creatorNames().forEach(this::requireMembership);
            case AlterOwner alter -> requireOwnerChange(alter);
            case ReassignOwned reassignment -> {
                reassignment.roleNames().forEach(this::requireMembership);
                requireMembership(reassignment.ownerName());
            }
            default -> throw createSuperuserDenial();
        }
    }

    static LivemirrorException createSuperuserDenial() {
        return new LivemirrorException(
                SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: only a superuser can run this statement");
    }

    private void requireGrantPermission(GrantTarget target, QualifiedName name) {
        switch (target) {
            case TABLE -> requireOwnership(name, false);
            case SCHEMA -> requireSchemaOwnership(name);
            case ALL_TABLES_IN_SCHEMA -> {
                if (!DropStatements.listRelationIds(catalog, name.name()).stream()
                        .allMatch(rights::ownsRelation)) {
                    throw createOwnerDenial("every relation in schema " + name);
                }
            }
            case SOURCE, DATABASE -> throw createSuperuserDenial();
        }
    }

    private void requireOwnerChange(AlterOwner alter) {
        requireMembership(alter.ownerName());
        if (alter.kind() == ObjectKind.SCHEMA) {
            requireSchemaOwnership(alter.name());
            Privileges.requireNamespacePrivilege(rights, null, Namespace.Privilege.CREATE);
        } else {
            requireOwnership(alter.name(), false);
            Privileges.requireNamespacePrivilege(
                    new RoleRights(catalog, CatalogObjects.resolveRole(catalog, alter.ownerName(), role)),
                    CatalogObjects.getRelation(catalog, searchPath, alter.name())
                            .schemaName(),
                    Namespace.Privilege.CREATE);
        }
    }

    /** Returns the schema of the new relation. */
    private String requireCreation(QualifiedName name, boolean isTemporary) {
        String schemaName = WritableTableStatements.resolveSchema(catalog, searchPath, name, isTemporary);
        if (schemaName.equals(WritableTable.TEMPORARY_SCHEMA_NAME)) {
            Privileges.requireNamespacePrivilege(rights, null, Namespace.Privilege.TEMPORARY);
        } else {
            Privileges.requireNamespacePrivilege(rights, schemaName, Namespace.Privilege.CREATE);
        }
        return schemaName;
    }

    private void requireIndexOwnership(QualifiedName name) {
        TableSchema table = IndexStatements.findIndexedTable(catalog, searchPath, name);
        if (table != null && !rights.ownsRelation(table.id())) {
            throw createOwnerDenial("index " + name.name());
        }
    }

    /** As in PostgreSQL, the schemas that a view names are checked only when it is created. */
    private void requireSchemaUsage(Statement.Select select) {
        for (ViewBinding.Reference reference :
                CatalogLookup.bindViewBody(catalog, searchPath, select).references()) {
            Relation relation = CatalogObjects.getRelation(
                    catalog, searchPath, new QualifiedName(reference.schemaName(), reference.name(), 0));
            Privileges.requireNamespacePrivilege(rights, relation.schemaName(), Namespace.Privilege.USAGE);
        }
    }

    private void requireOwnership(QualifiedName name, boolean acceptsSchemaOwner) {
        Relation relation = searchPath.findRelation(catalog, name.schemaName(), name.name());
        if (relation == null) {
            return;
        }
        Privileges.requireNamespacePrivilege(rights, relation.schemaName(), Namespace.Privilege.USAGE);
        int relationId = SearchPath.getRelationId(catalog, relation);
        if (!rights.ownsRelation(relationId) && !(acceptsSchemaOwner && rights.ownsSchema(relation.schemaName()))) {
            throw createOwnerDenial((relation instanceof Relation.View ? "view " : "table ") + relation.name());
        }
    }

    private void requireSchemaOwnership(QualifiedName name) {
        if (catalog.schemaNames().contains(name.name()) && !rights.ownsSchema(name.name())) {
            throw createOwnerDenial("schema " + name);
        }
    }

    private void requireMembership(String roleName) {
        Authorization.authorizeRole(catalog, role, CatalogObjects.resolveRole(catalog, roleName, role));
    }

    private static LivemirrorException createOwnerDenial(String object) {
        return new LivemirrorException(SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of " + object);
    }
}
