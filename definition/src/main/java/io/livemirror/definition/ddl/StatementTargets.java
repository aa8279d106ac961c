package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.ResourceGroup;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RowSecurity;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.ActivateSource;
import io.livemirror.sql.ast.DefinitionStatement.AddColumn;
import io.livemirror.sql.ast.DefinitionStatement.AlterColumnType;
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
import io.livemirror.sql.ast.DefinitionStatement.DropColumn;
import io.livemirror.sql.ast.DefinitionStatement.DropNotNull;
import io.livemirror.sql.ast.DefinitionStatement.FinishSource;
import io.livemirror.sql.ast.DefinitionStatement.Grant;
import io.livemirror.sql.ast.DefinitionStatement.GrantMembership;
import io.livemirror.sql.ast.DefinitionStatement.ObjectKind;
import io.livemirror.sql.ast.DefinitionStatement.ReassignOwned;
import io.livemirror.sql.ast.DefinitionStatement.ReloadSource;
import io.livemirror.sql.ast.DefinitionStatement.ReloadSourceTable;
import io.livemirror.sql.ast.DefinitionStatement.RenameColumn;
import io.livemirror.sql.ast.DefinitionStatement.RenameTable;
import io.livemirror.sql.ast.DefinitionStatement.RenameView;
import io.livemirror.sql.ast.DefinitionStatement.ResumeSource;
import io.livemirror.sql.ast.DefinitionStatement.SetComment;
import io.livemirror.sql.ast.DefinitionStatement.SetDefault;
import io.livemirror.sql.ast.DefinitionStatement.SetQuota;
import io.livemirror.sql.ast.DefinitionStatement.SetReferenceSource;
import io.livemirror.sql.ast.DefinitionStatement.SetShardKey;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceConnection;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceMigration;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceOptions;
import io.livemirror.sql.ast.DefinitionStatement.TableAction;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.relation.Relation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Resolves the names in one DDL statement to ids, so that a commit can verify that they still mean the same objects. */
public final class StatementTargets {
    /** Stands for the id of an object or column that the transaction created, which the commit allocates again. */
    private static final int UNCOMMITTED_ID = -1;

    private static final int NO_COLUMN_ID = 0;

    private final SearchPath searchPath;
    private final Catalog base;
    private final Catalog before;
    private final Catalog after;
    private final Set<Target> targets = new LinkedHashSet<>();

    /** An object, or a column of a table, and the name that the statement reached it by. */
    public record Target(String description, int objectId, int columnId) {
        /** Returns whether the target was committed before, and {@code catalog} no longer has it. */
        boolean isDroppedIn(Catalog catalog) {
            TableSchema table = catalog.findTableSchema(objectId);
            if (table != null) {
                return columnId > NO_COLUMN_ID && table.findColumnIndex(columnId) < 0;
            }
            return objectId != UNCOMMITTED_ID
                    && !catalog.views().containsKey(objectId)
                    && !catalog.sources().containsKey(objectId)
                    && !catalog.roles().containsKey(objectId)
                    && catalog.listResourceGroups().stream().noneMatch(group -> group.id() == objectId);
        }
    }

    StatementTargets(SearchPath searchPath, Catalog base, Catalog before, Catalog after) {
        this.searchPath = searchPath;
        this.base = base;
        this.before = before;
        this.after = after;
    }

    /** Fails unless a statement has, on {@code base}, its {@code expected} targets. One that has been dropped may be absent. */
    public static void requireSameTargets(String commandTag, Set<Target> expected, Set<Target> actual, Catalog base) {
        Stream.concat(
                        actual.stream().filter(target -> !expected.contains(target)),
                        expected.stream().filter(target -> !actual.contains(target) && !target.isDroppedIn(base)))
                .findFirst()
                .ifPresent(target -> {
                    throw new LivemirrorException(
                            SqlState.SERIALIZATION_FAILURE,
                            "%s conflicts with another session's DDL, which has created, renamed or replaced %s; repeat the transaction"
                                    .formatted(commandTag, target.description));
                });
    }

    Set<Target> resolveTargets(DefinitionStatement statement) {
        switch (statement) {
            case CreateTable _, CreateResultTable _, CreateSource _, DefinitionStatement.CreateResourceGroup _ -> {}
            case DefinitionStatement.PolicyStatement policy -> {
                addRelation(policy.table(), List.of());
                policy.roleNames().forEach(this::addRole);
                addPolicy(policy.table(), policy.name());
            }
            case CreateIndex create -> addRelation(create.table(), create.columnNames());
            case DefinitionStatement.SetViewOptions alter -> addRelation(alter.name(), List.of());
            case RenameView rename -> addRelation(rename.name(), List.of());
            case SetComment comment ->
                addRelation(comment.name(), comment.columnName() == null ? List.of() : List.of(comment.columnName()));
            case SetQuota _, DefinitionStatement.CreateSnapshot _ -> {}
            case CreateSchema create -> Stream.ofNullable(create.ownerName()).forEach(this::addRole);
            case CreateRole create -> create.groupNames().forEach(this::addRole);
            case GrantMembership grant ->
                Stream.concat(grant.groupNames().stream(), grant.memberNames().stream())
                        .forEach(this::addRole);
            case AlterDefaultPrivileges alter ->
                Stream.concat(alter.creatorNames().stream(), alter.grant().roleNames().stream())
                        .forEach(this::addRole);
            case ReassignOwned reassignment -> {
                reassignment.roleNames().forEach(this::addRole);
                addRole(reassignment.ownerName());
            }
            case AlterOwner alter -> {
                addRole(alter.ownerName());
                if (alter.kind() != ObjectKind.SCHEMA) {
                    addRelation(alter.name(), List.of());
                }
            }
            case AlterTable alter -> alter.actions().forEach(action -> addActionTargets(alter.name(), action));
            case CreateView create -> addViewTargets(create);
            case Drop _ -> addDroppedObjects();
            case ActivateSource activate -> addSource(activate.name());
            case ReloadSource reload -> addSource(reload.name());
            case SetSourceOptions change -> addSource(change.name());
            case ResumeSource resume -> addSource(resume.name());
            case DefinitionStatement.ConfirmSourceTables confirm -> {
                addSource(confirm.name());
                if (confirm.tableName() != null) {
                    addRelation(confirm.tableName(), List.of());
                }
            }
            case FinishSource finish -> addSource(finish.name());
            case SetSourceConnection change -> addSource(change.name());
            case ReloadSourceTable reload -> {
                addSource(reload.name());
                addRelation(reload.tableName(), List.of());
            }
            case DefinitionStatement.AlterResourceGroup alter -> addResourceGroup(alter.name());
            case DefinitionStatement.AssignResourceGroup assignment -> {
                addRole(assignment.roleName());
                addResourceGroup(assignment.groupName());
            }
            case AlterRole alter -> addRole(alter.name());
            case AlterRoleSetting alter -> addRole(alter.name());
            case Grant grant -> addGrantTargets(grant);
        }
        // These include the hidden views of policies and materialized views.
        after.views().tailMap(before.nextId()).values().forEach(this::addViewReferences);
        return targets;
    }

    private void addActionTargets(QualifiedName tableName, TableAction action) {
        addRelation(
                tableName,
                switch (action) {
                    case DropColumn drop -> List.of(drop.columnName());
                    case RenameColumn rename -> List.of(rename.columnName());
                    case AlterColumnType change -> List.of(change.columnName());
                    case DropNotNull drop -> List.of(drop.columnName());
                    case SetDefault set -> List.of(set.columnName());
                    case DefinitionStatement.SetNotNull set -> List.of(set.columnName());
                    case DefinitionStatement.AddKey key -> key.columnNames();
                    case SetShardKey set -> set.columnNames();
                    case AddColumn _,
                            RenameTable _,
                            SetReferenceSource _,
                            DefinitionStatement.SetSharded _,
                            SetSourceMigration _,
                            DefinitionStatement.SetRowSecurity _ -> List.of();
                });
        if (action instanceof SetReferenceSource set && set.sourceName() != null) {
            addSource(set.sourceName());
        } else if (action instanceof SetSourceMigration migration) {
            addSource(migration.sourceName());
        }
    }

    private void addViewTargets(CreateView create) {
        ViewDefinition view = Objects.requireNonNull(after.findView(
                CatalogObjects.resolveCreationSchema(before, searchPath, create.name()),
                create.name().name()));
        if (before.views().containsKey(view.id())) {
            addRelation(view.id());
            addViewReferences(view);
        }
    }

    private void addPolicy(QualifiedName tableName, String policyName) {
        Relation table = searchPath.findRelation(before, tableName.schemaName(), tableName.name());
        RowSecurity.Policy policy = table == null
                ? null
                : before.getAccess()
                        .getRowSecurity(SearchPath.getRelationId(before, table))
                        .findPolicy(policyName);
        if (policy != null) {
            addObject("policy", policyName, policy.viewId());
        }
    }

    private void addViewReferences(ViewDefinition view) {
        view.referencedRelationIds().forEach(this::addRelation);
        view.columnNames().forEach(name -> addObject("column", name, UNCOMMITTED_ID));
        ViewBinding binding = view.binding();
        for (ViewBinding.Reference reference :
                binding == null ? List.<ViewBinding.Reference>of() : binding.references()) {
            reference
                    .columns()
                    .forEach(column -> addColumn(
                            view.referencedRelationIds().get(reference.relationIndex()), column.id(), column.name()));
        }
    }

    /** These include what CASCADE has dropped. */
    private void addDroppedObjects() {
        before.snapshots().stream()
                .filter(snapshot -> !after.snapshots().contains(snapshot))
                .forEach(snapshot -> targets.add(new Target(
                        "snapshot \"%s\" with id %d".formatted(snapshot.name(), snapshot.id()),
                        UNCOMMITTED_ID,
                        NO_COLUMN_ID)));
        before.resourceGroups().stream()
                .filter(group -> ResourceGroup.findByName(after, group.name()) == null)
                .forEach(group -> addResourceGroup(group.name()));
        listRemovedIds(Catalog::tables).forEach(this::addRelation);
        listRemovedIds(catalog -> catalog.getWorkspaces().tables()).forEach(this::addRelation);
        listRemovedIds(Catalog::views).forEach(this::addRelation);
        listRemovedIds(Catalog::sources)
                .forEach(id -> addSource(
                        Objects.requireNonNull(before.sources().get(id)).name()));
        listRemovedIds(Catalog::roles)
                .forEach(id ->
                        addRole(Objects.requireNonNull(before.roles().get(id)).name()));
    }

    private List<Integer> listRemovedIds(Function<Catalog, Map<Integer, ?>> objects) {
        return objects.apply(before).keySet().stream()
                .filter(id -> !objects.apply(after).containsKey(id))
                .toList();
    }

    private void addGrantTargets(Grant grant) {
        grant.roleNames().forEach(this::addRole);
        for (QualifiedName name : grant.objectNames()) {
            switch (grant.target()) {
                case TABLE -> grant.privileges().forEach(privilege -> addRelation(name, privilege.columnNames()));
                case SOURCE -> addSource(name.name());
                case ALL_TABLES_IN_SCHEMA ->
                    DropStatements.listRelationIds(before, name.name()).forEach(this::addRelation);
                case SCHEMA, DATABASE -> {}
            }
        }
    }

    private void addRelation(QualifiedName name, List<String> columnNames) {
        Relation relation = searchPath.findRelation(before, name.schemaName(), name.name());
        if (relation == null) {
            return;
        }
        addObject("relation", name.toString(), SearchPath.getRelationId(before, relation));
        if (relation instanceof Relation.MirroredTable table) {
            table.schema().columns().stream()
                    .filter(column -> columnNames.contains(column.name()))
                    .forEach(column -> addColumn(table.schema().id(), column.id(), column.name()));
        }
    }

    private void addRelation(int relationId) {
        TableSchema table = before.findTableSchema(relationId);
        addObject(
                "relation",
                table != null
                        ? table.name()
                        : Objects.requireNonNull(before.views().get(relationId)).name(),
                relationId);
    }

    private void addColumn(int tableId, int columnId, String columnName) {
        WritableTable writable = base.getWorkspaces().getPersistentTables().get(tableId);
        TableDefinition committed =
                writable != null ? writable.definition() : base.tables().get(tableId);
        if (committed != null) {
            targets.add(new Target(
                    "column \"" + columnName + "\"",
                    tableId,
                    columnId < committed.nextColumnId() ? columnId : UNCOMMITTED_ID));
        }
    }

    private void addSource(String name) {
        addObject("source", name, CatalogObjects.getSource(before, name).id());
    }

    private void addResourceGroup(String name) {
        addObject(
                "resource group",
                name,
                Objects.requireNonNull(ResourceGroup.findByName(before, name)).id());
    }

    private void addRole(String name) {
        // PUBLIC and CURRENT_USER cannot change their meaning.
        RoleDefinition role = before.findRole(name);
        if (role != null) {
            addObject("role", name, role.id());
        }
    }

    private void addObject(String kind, String name, int id) {
        targets.add(new Target(kind + " \"" + name + "\"", id < base.nextId() ? id : UNCOMMITTED_ID, NO_COLUMN_ID));
    }
}
