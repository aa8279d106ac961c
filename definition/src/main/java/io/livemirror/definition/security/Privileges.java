package io.livemirror.definition.security;

import io.livemirror.catalog.AccessControl;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.Namespace;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.RowSecurity;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Decides whether a role may run a query. What a view reads is checked against the view's owner. */
public final class Privileges {
    /** A read, with the id and the owner of its enclosing view when it was planned. {@code viewId} is 0 outside a view. */
    private record Requirement(RelationRead read, int relationId, int viewId, int viewOwnerId) {}

    private final List<Requirement> requirements = new ArrayList<>();

    /** The owners through which the reader has its rights on the relations that its transaction has created. */
    private final Set<Integer> requiredOwnerIds = new HashSet<>();

    private final int firstUncommittedId;
    private final boolean isPlannedBySuperuser;

    /** Describes {@code reads}, which were planned in {@code planned}. It retains no catalog. */
    private Privileges(RoleDefinition reader, Catalog planned, int firstUncommittedId, List<RelationRead> reads) {
        this.firstUncommittedId = firstUncommittedId;
        isPlannedBySuperuser = reader.administrator();
        for (RelationRead read : reads) {
            Relation.View view = read.enclosingView();
            int viewId = view == null ? 0 : SearchPath.getRelationId(planned, view);
            int relationId = SearchPath.getRelationId(planned, read.relation());
            requirements.add(new Requirement(
                    read, relationId, viewId, planned.getAccess().getOwnerId(viewId)));
            int ownerId = planned.getAccess().getOwnerId(relationId);
            if (relationId >= firstUncommittedId
                    && relationId < WritableTable.FIRST_TEMPORARY_ID
                    && new RoleRights(planned, reader).hasRightsOf(ownerId)) {
                requiredOwnerIds.add(ownerId);
            }
        }
    }

    /**
     * Fails unless {@code reader} may start a query, and returns the check for continuing its result.
     *
     * @param planned {@code committed} with the transaction's DDL, which has the rights on the objects that only it has
     * @param newest has the rights on all other objects
     */
    public static Privileges requireSelect(
            RoleDefinition reader, List<RelationRead> reads, Catalog planned, Catalog committed, Catalog newest) {
        Privileges privileges = new Privileges(reader, planned, committed.nextId(), reads);
        for (Requirement requirement : privileges.requirements) {
            privileges.checkRequirement(
                    requirement, reader, requirement.relationId < committed.nextId() ? newest : planned, _ -> true);
        }
        return privileges;
    }

    /** Dropping a relation or a column removes its grants, but revokes nothing. System tables have shown a superuser what others cannot see. */
    public void recheckRights(RoleDefinition reader, Catalog newest) {
        for (int ownerId : requiredOwnerIds) {
            if (!new RoleRights(newest, reader).hasRightsOf(ownerId)) {
                throw createDenial("a relation that the cursor's transaction has created");
            }
        }
        for (Requirement requirement : requirements) {
            if (requirement.read.relation() instanceof Relation.VirtualTable table) {
                if (isPlannedBySuperuser && !reader.administrator()) {
                    throw createDenial("a superuser's rows of table " + table.name());
                }
            } else if (requirement.relationId < firstUncommittedId) {
                TableSchema table = newest.findTableSchema(requirement.relationId);
                if (table != null || newest.views().containsKey(requirement.relationId)) {
                    checkRequirement(
                            requirement, reader, newest, id -> table != null && table.findColumnIndex(id) >= 0);
                }
            }
        }
    }

    /** Returns whether {@code reader} may read every value of a table directly, so that estimates about it reveal nothing. */
    public static boolean canReadWholeTable(RoleDefinition reader, Catalog catalog, TableSchema table) {
        RoleRights rights = new RoleRights(catalog, reader);
        return rights.hasPrivilege(table.id(), Grant.Privilege.SELECT)
                && rights.findPolicies(table.id()) == null
                && rights.hasNamespacePrivilege(table.schemaName(), Namespace.Privilege.USAGE);
    }

    /** Returns whether a query scans rows that a policy or a view can hide from {@code reader}. Its counters would reveal them. */
    public static boolean scansHiddenRows(RoleDefinition reader, Catalog catalog, List<RelationRead> reads) {
        for (RelationRead read : reads) {
            if (read.relation() instanceof Relation.MirroredTable table
                    && (read.isThroughView()
                            ? !canReadWholeTable(reader, catalog, table.schema())
                            : table.policies() != null)) {
                return true;
            }
        }
        return false;
    }

    /** Checks a privilege on a schema, or on the database if {@code schemaName} is null. */
    public static void requireNamespacePrivilege(
            RoleRights rights, @Nullable String schemaName, Namespace.Privilege privilege) {
        if (!rights.hasNamespacePrivilege(schemaName, privilege)) {
            throw createDenial(schemaName == null ? "database " + Catalog.DEFAULT_NAME : "schema " + schemaName);
        }
    }

    public static LivemirrorException createDenial(String object) {
        return new LivemirrorException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for " + object);
    }

    private void checkRequirement(
            Requirement requirement, RoleDefinition reader, Catalog catalog, IntPredicate columnExists) {
        RelationRead read = requirement.read;
        RoleRights rights;
        if (read.isThroughView()) {
            int ownerId =
                    requirement.viewId < firstUncommittedId && catalog.views().containsKey(requirement.viewId)
                            ? catalog.getAccess().getOwnerId(requirement.viewId)
                            : requirement.viewOwnerId;
            if (ownerId == AccessControl.SUPERUSERS_ID) {
                return;
            }
            rights = new RoleRights(catalog, catalog.roles().getOrDefault(ownerId, RoleDefinition.EMPTY_PUBLIC));
        } else {
            rights = new RoleRights(catalog, reader);
            if (!read.isInPolicy()) {
                requireNamespacePrivilege(rights, read.relation().schemaName(), Namespace.Privilege.USAGE);
            }
        }
        switch (read.relation()) {
            case Relation.MirroredTable table -> {
                requireColumns(rights, table.schema(), read, columnExists);
                requirePlannedPolicies(rights, table);
            }
            case Relation.View view -> {
                if (!rights.hasPrivilege(requirement.relationId, Grant.Privilege.SELECT)) {
                    throw createDenial("view " + view.name());
                }
            }
            case Relation.VirtualTable _ -> {}
        }
    }

    private static void requirePlannedPolicies(RoleRights rights, Relation.MirroredTable table) {
        List<RowSecurity.Policy> current = rights.findPolicies(table.schema().id());
        List<Relation.Policy> planned = table.policies();
        if (current != null
                && (planned == null
                        || !current.stream()
                                .map(RowSecurity.Policy::viewId)
                                .sorted()
                                .toList()
                                .equals(planned.stream()
                                        .map(Relation.Policy::viewId)
                                        .sorted()
                                        .toList()))) {
            throw createDenial("table " + table.name() + ", whose row policies have changed since the query began");
        }
    }

    private static void requireColumns(
            RoleRights rights, TableSchema table, RelationRead read, IntPredicate columnExists) {
        if (rights.hasPrivilege(table.id(), Grant.Privilege.SELECT)) {
            return;
        }
        if (!rights.canSelectAnyColumn(table.id())) {
            throw createDenial("table " + table.name());
        }
        for (String columnName : read.columnNames()) {
            // Only a hidden column such as _source has no index, and any grant on the table covers it.
            int columnIndex = table.findColumnIndex(columnName);
            if (columnIndex >= 0) {
                int columnId = table.columns().get(columnIndex).id();
                if (columnExists.test(columnId) && !rights.canSelectColumn(table.id(), columnId)) {
                    throw createDenial("column " + columnName + " of table " + table.name());
                }
            }
        }
    }
}
