package io.livemirror.definition.ddl;

import io.livemirror.catalog.AccessControl;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.definition.security.Authorization;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.ActivateSource;
import io.livemirror.sql.ast.DefinitionStatement.AlterDefaultPrivileges;
import io.livemirror.sql.ast.DefinitionStatement.AlterOwner;
import io.livemirror.sql.ast.DefinitionStatement.AlterRole;
import io.livemirror.sql.ast.DefinitionStatement.AlterRoleSetting;
import io.livemirror.sql.ast.DefinitionStatement.AlterTable;
import io.livemirror.sql.ast.DefinitionStatement.CreateIndex;
import io.livemirror.sql.ast.DefinitionStatement.CreateResultTable;
import io.livemirror.sql.ast.DefinitionStatement.CreateRole;
import io.livemirror.sql.ast.DefinitionStatement.CreateSchema;
import io.livemirror.sql.ast.DefinitionStatement.CreateSource;
import io.livemirror.sql.ast.DefinitionStatement.CreateTable;
import io.livemirror.sql.ast.DefinitionStatement.CreateView;
import io.livemirror.sql.ast.DefinitionStatement.Drop;
import io.livemirror.sql.ast.DefinitionStatement.FinishSource;
import io.livemirror.sql.ast.DefinitionStatement.Grant;
import io.livemirror.sql.ast.DefinitionStatement.GrantMembership;
import io.livemirror.sql.ast.DefinitionStatement.ObjectKind;
import io.livemirror.sql.ast.DefinitionStatement.ReassignOwned;
import io.livemirror.sql.ast.DefinitionStatement.ReloadSource;
import io.livemirror.sql.ast.DefinitionStatement.ReloadSourceTable;
import io.livemirror.sql.ast.DefinitionStatement.RenameTable;
import io.livemirror.sql.ast.DefinitionStatement.RenameView;
import io.livemirror.sql.ast.DefinitionStatement.ResumeSource;
import io.livemirror.sql.ast.DefinitionStatement.SetComment;
import io.livemirror.sql.ast.DefinitionStatement.SetQuota;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceConnection;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceOptions;
import io.livemirror.sql.ast.DefinitionStatement.TableAction;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.relation.Relation;
import java.util.List;

/** Checks the right to run a DDL statement, and translates it to a {@link CatalogChange}. */
public final class DefinitionCompiler {
    private final SourceStatements sources;

    private final boolean requiresPassword;

    public DefinitionCompiler(SourceStatements sources, boolean requiresPassword) {
        this.sources = sources;
        this.requiresPassword = requiresPassword;
    }

    public CatalogChange compileStatement(
            DefinitionStatement statement,
            Catalog catalog,
            Authorization authorization,
            SearchPath searchPath,
            EvaluationContext context) {
        RoleDefinition role = authorization.currentRole();
        new DefinitionPermissions(catalog, searchPath, role).requirePermission(statement);
        CatalogChange change = translateStatement(statement, catalog, role, searchPath, context);
        CatalogChange.Edit edit = (editor, notices) -> {
            // Either role can lose its rights, or be dropped, between the statement and the commit.
            Catalog current = editor.getCatalog();
            if (authorization.hasDroppedRole(current)) {
                throw new LivemirrorException(
                        SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: the statement's role was dropped");
            }
            RoleDefinition currentRole = authorization.reloadRoles(current).currentRole();
            // The statement was compiled for a superuser, so what it creates would belong to the superusers.
            if (role.administrator() && !currentRole.administrator()) {
                throw DefinitionPermissions.createSuperuserDenial();
            }
            new DefinitionPermissions(current, searchPath, currentRole).requirePermission(statement);
            change.edit().apply(editor, notices);
            Catalog edited = editor.getCatalog();
            if (!currentRole.administrator() && !edited.tables().equals(current.tables())) {
                throw new LivemirrorException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "permission denied: only a superuser can change or drop a mirrored table");
            }
            RequiredFeatures.checkChange(current, edited);
            if (requiresPassword && !RoleStatements.hasAdministratorWithPassword(edited)) {
                throw new LivemirrorException(
                        SqlState.OBJECT_IN_USE,
                        "the cluster must keep at least one superuser that can log in and has a password");
            }
        };
        return new CatalogChange(
                change.commandTag(),
                edit,
                (base, before, after) ->
                        new StatementTargets(searchPath, base, before, after).resolveTargets(statement),
                change.commitCheck());
    }

    private CatalogChange translateStatement(
            DefinitionStatement statement,
            Catalog catalog,
            RoleDefinition role,
            SearchPath searchPath,
            EvaluationContext context) {
        TableStatements tables = new TableStatements(searchPath, context);
        OwnerStatements owners = new OwnerStatements(searchPath, role);
        WritableTableStatements writableTables = new WritableTableStatements(searchPath, context, role);
        return switch (statement) {
            case CreateTable create
            when writableTables.isWritable(create, catalog) -> writableTables.compileCreate(create, catalog);
            case CreateResultTable create -> writableTables.compileCreate(create);
            case AlterTable alter
            when WritableTableStatements.findTable(catalog, searchPath, alter.name()) != null ->
                writableTables.compileAlter(alter);
            case AlterTable(QualifiedName name, boolean ifExists, List<TableAction> actions)
            when actions.size() == 1
                    && actions.getFirst() instanceof RenameTable rename
                    && searchPath.findRelation(catalog, name.schemaName(), name.name()) instanceof Relation.View ->
                ViewStatements.compileRename(
                        new RenameView(ObjectKind.VIEW, name, ifExists, rename.newName()), "ALTER TABLE", searchPath);
            case RenameView rename ->
                ViewStatements.compileRename(rename, "ALTER " + rename.kind().formatKeywords(), searchPath);
            case DefinitionStatement.SetViewOptions alter -> ViewStatements.compileOptions(alter, searchPath);
            case CreateIndex create -> IndexStatements.compileCreate(create, searchPath);
            case SetComment comment -> CommentStatement.compileComment(comment, searchPath);
            case DefinitionStatement.CreateSnapshot create -> SnapshotStatements.compileCreate(create, context);
            case DefinitionStatement.PolicyStatement policy ->
                new PolicyStatements(searchPath, context, role).compilePolicy(policy);
            case SetQuota quota -> WritableTableStatements.compileQuota(quota);
            case CreateTable create -> tables.compileCreate(create);
            case AlterTable alter -> tables.compileAlter(alter);
            case CreateView create ->
                ViewStatements.compileCreate(create, searchPath, context, AccessControl.getCreatorId(role));
            case CreateSchema create -> owners.compileCreateSchema(create);
            case AlterOwner alter -> owners.compileAlter(alter);
            case ReassignOwned reassignment -> owners.compileReassignment(reassignment);
            case GrantMembership grant -> RoleStatements.compileMembership(grant, role);
            case AlterDefaultPrivileges alter ->
                new GrantStatement(alter.grant(), searchPath, role).compileDefaults(alter.creatorNames());
            case Drop drop -> DropStatements.compileDrop(drop, searchPath, role.name());
            case CreateSource create -> sources.compileCreate(create, catalog);
            case ActivateSource activate -> sources.compileActivate(activate, catalog);
            case ReloadSource reload -> SourceStatements.compileSourceReload(reload);
            case SetSourceOptions change -> ExcludedTables.compileChange(change);
            case ResumeSource resume -> sources.compileResume(resume);
            case FinishSource finish -> sources.compileFinish(finish, catalog);
            case SetSourceConnection change -> sources.compileConnectionChange(change, catalog);
            case DefinitionStatement.ConfirmSourceTables confirm ->
                SourceStatements.compileConfirm(confirm, searchPath);
            case ReloadSourceTable reload -> sources.compileReload(reload, searchPath);
            case CreateRole create -> RoleStatements.compileCreate(create, role);
            case DefinitionStatement.CreateResourceGroup create -> ResourceGroupStatements.compileCreate(create);
            case DefinitionStatement.AlterResourceGroup alter -> ResourceGroupStatements.compileAlter(alter);
            case DefinitionStatement.AssignResourceGroup assignment ->
                ResourceGroupStatements.compileAssignment(assignment);
            case AlterRole alter -> RoleStatements.compileAlter(alter);
            case AlterRoleSetting alter -> RoleStatements.compileSetting(alter, context.getTimeZone());
            case Grant grant -> new GrantStatement(grant, searchPath, role).compile();
        };
    }
}
