package io.livemirror.definition.security;

import io.livemirror.catalog.AccessControl;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.ColumnIdentities;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.Namespace;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.RowSecurity;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.binder.ViewExpansion;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decides whether a role may run a query. What a view reads is checked against the view's owner. */
public final class Privileges {
    /** A read, with the owners of its relation and of its enclosing view when it was planned. {@code viewId} is 0 outside a view. */
    private record Requirement(
            RelationRead read,
            int relationId,
            int ownerId,
            int viewId,
            int viewOwnerId,
            ColumnIdentities identities,
            TableOrigin origin) {}

    private final List<Requirement> requirements = new ArrayList<>();

    /** The owners through which the reader has its rights on the relations that its transaction has created. */
    private final Set<Integer> requiredOwnerIds = new HashSet<>();

    private final int firstUncommittedId;
    private final boolean isPlannedBySuperuser;
    private final List<Integer> readSourceIds;

    /** Describes {@code reads}, which were planned in {@code planned}. It retains no catalog. */
    private Privileges(
            RoleDefinition reader,
            Catalog planned,
            int firstUncommittedId,
            List<RelationRead> reads,
            List<String> sourceNames) {
        this.firstUncommittedId = firstUncommittedId;
        readSourceIds = planned.sources().values().stream()
                .filter(source -> sourceNames.isEmpty() ? !source.staged() : sourceNames.contains(source.name()))
                .map(SourceDefinition::id)
                .toList();
        isPlannedBySuperuser = reader.administrator();
        for (RelationRead read : reads) {
            Relation.View view = read.enclosingView();
            int viewId = view == null ? 0 : SearchPath.getRelationId(planned, view);
            int relationId = SearchPath.getRelationId(planned, read.relation());
            int ownerId = planned.getAccess().getOwnerId(relationId);
            requirements.add(new Requirement(
                    read,
                    relationId,
                    ownerId,
                    viewId,
                    planned.getAccess().getOwnerId(viewId),
                    planned.bindings().getColumnIdentities(relationId),
                    planned.bindings().getOrigin(relationId)));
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
     * @param sourceNames the value of {@code snapshot_sources}
     * @param planned {@code transaction}, or that with the definitions of a named snapshot
     * @param transaction {@code committed} with the transaction's DDL, which has the rights on the objects that only it has
     * @param newest has the rights on all other objects
     */
    public static Privileges requireSelect(
            RoleDefinition reader,
            List<RelationRead> reads,
            List<String> sourceNames,
            Catalog planned,
            Catalog transaction,
            Catalog committed,
            Catalog newest) {
        Privileges privileges = new Privileges(reader, planned, committed.nextId(), reads, sourceNames);
        for (Requirement requirement : privileges.requirements) {
            Catalog rights = requirement.relationId < committed.nextId() ? newest : planned;
            int relationId = findCurrentId(rights, requirement.relationId);
            try {
                privileges.checkRequirement(requirement, relationId, reader, rights);
            } catch (LivemirrorException denial) {
                boolean isDroppedSinceSnapshot = findSchemaName(rights, relationId) == null
                        && findSchemaName(transaction, requirement.relationId) != null;
                throw isDroppedSinceSnapshot
                        ? createConflict(
                                "relation " + requirement.read.relation().name())
                        : denial;
            }
            UnconfirmedTables.checkRead(reader, requirement.read, relationId, privileges.readSourceIds, rights);
            // An earlier snapshot can have the rows of a table that the source has replaced again since.
            UnconfirmedTables.checkRead(
                    reader, requirement.read, requirement.relationId, privileges.readSourceIds, planned);
        }
        if (reader.administrator()) {
            return privileges;
        }
        String replaced = ReplacedObjects.findObject(reads, planned, transaction, Integer.MAX_VALUE);
        if (replaced != null) {
            throw createDenial(replaced + ", which has been dropped or replaced since the snapshot");
        }
        replaced = ReplacedObjects.findObject(reads, transaction, newest, committed.nextId());
        if (replaced != null && !privileges.hasRights(transaction.roles().get(reader.id()), transaction)) {
            throw createConflict(replaced);
        }
        return privileges;
    }

    private static LivemirrorException createConflict(String object) {
        return new LivemirrorException(
                SqlState.SERIALIZATION_FAILURE,
                "%s has been dropped or replaced since the transaction's snapshot, and the role's rights are newer; repeat the transaction"
                        .formatted(object));
    }

    /** A source's change of a key gives a table another id, with the same grants. */
    private static int findCurrentId(Catalog catalog, int relationId) {
        return relationId == 0 || findSchemaName(catalog, relationId) != null
                ? relationId
                : catalog.bindings().findSuccessorId(relationId);
    }

    private RoleRights createRights(Catalog catalog, RoleDefinition role) {
        return new RoleRights(
                catalog,
                role,
                readSourceIds.stream()
                        .map(id -> catalog.sources().get(id))
                        .allMatch(source -> source != null && !source.staged()));
    }

    private boolean hasRights(@Nullable RoleDefinition reader, Catalog catalog) {
        if (reader == null) {
            return false;
        }
        try {
            requirements.forEach(requirement -> checkRequirement(requirement, requirement.relationId, reader, catalog));
            return true;
        } catch (LivemirrorException _) {
            return false;
        }
    }

    /** Dropping a column removes its grants, and so any sign of an earlier REVOKE. System tables have shown a superuser what others cannot see. */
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
                checkRequirement(requirement, findCurrentId(newest, requirement.relationId), reader, newest);
            }
        }
    }

    /** Returns whether {@code reader} may read every value of a table directly, so that estimates about it reveal nothing. */
    public static boolean canReadWholeTable(RoleDefinition reader, Catalog catalog, TableSchema table) {
        RoleRights rights = new RoleRights(catalog, reader, false);
        return rights.hasPrivilege(table.id(), Grant.Privilege.SELECT)
                && rights.findPolicies(table.id()) == null
                && rights.hasNamespacePrivilege(
                        Objects.requireNonNullElse(findSchemaName(catalog, table.id()), table.schemaName()),
                        Namespace.Privilege.USAGE);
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

    /** {@code relationId} is the id that the requirement's relation has in {@code catalog}. */
    private void checkRequirement(Requirement requirement, int relationId, RoleDefinition reader, Catalog catalog) {
        RelationRead read = requirement.read;
        String schemaName = read.relation() instanceof Relation.VirtualTable
                ? read.relation().schemaName()
                : findSchemaName(catalog, relationId);
        RoleRights rights;
        if (read.isThroughView()) {
            int ownerId =
                    requirement.viewId < firstUncommittedId && catalog.views().containsKey(requirement.viewId)
                            ? catalog.getAccess().getOwnerId(requirement.viewId)
                            : requirement.viewOwnerId;
            if (ownerId == AccessControl.SUPERUSERS_ID) {
                return;
            }
            rights = createRights(catalog, catalog.roles().getOrDefault(ownerId, RoleDefinition.EMPTY_PUBLIC));
        } else {
            rights = createRights(catalog, reader);
            if (schemaName != null && !read.isInPolicy()) {
                requireNamespacePrivilege(rights, schemaName, Namespace.Privilege.USAGE);
            }
        }
        if (schemaName == null) {
            // The drop has removed the grants, and so any sign of an earlier REVOKE.
            if (!rights.hasRightsOf(requirement.ownerId)) {
                throw createDenial("relation " + read.relation().name() + ", which has been dropped or replaced");
            }
            return;
        }
        switch (read.relation()) {
            case Relation.MirroredTable table -> {
                requireColumns(
                        rights,
                        Objects.requireNonNull(catalog.findTableSchema(relationId)),
                        table.schema(),
                        read,
                        columnId -> listCurrentIds(requirement, columnId, catalog));
                requirePlannedPolicies(rights, relationId, table);
            }
            case Relation.View view -> {
                if (!rights.hasPrivilege(relationId, Grant.Privilege.SELECT)) {
                    throw createDenial("view " + view.name());
                }
            }
            case Relation.VirtualTable _ -> {}
        }
    }

    /** Returns the columns of {@code catalog} that have the values which the requirement reads in {@code columnId}. */
    private Set<Integer> listCurrentIds(Requirement requirement, int columnId, Catalog catalog) {
        ColumnIdentities current = catalog.bindings().getColumnIdentities(requirement.relationId);
        if (current.equals(requirement.identities) || !catalog.tables().containsKey(requirement.relationId)) {
            return Set.of(columnId);
        }
        List<Integer> sourceIds = readSourceIds.stream()
                .filter(id -> requirement.origin.findBinding(id) != null)
                .toList();
        return requirement.identities.listLaterIds(sourceIds, columnId, current);
    }

    /** Returns null if {@code catalog} lacks the relation. */
    private static @Nullable String findSchemaName(Catalog catalog, int relationId) {
        TableSchema table = catalog.findTableSchema(relationId);
        ViewDefinition view = catalog.views().get(relationId);
        return table != null ? table.schemaName() : view != null ? view.schemaName() : null;
    }

    private static void requirePlannedPolicies(RoleRights rights, int tableId, Relation.MirroredTable table) {
        List<RowSecurity.Policy> current = rights.findPolicies(tableId);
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
            RoleRights rights,
            TableSchema current,
            TableSchema table,
            RelationRead read,
            IntFunction<Set<Integer>> currentIds) {
        int tableId = current.id();
        if (rights.hasPrivilege(tableId, Grant.Privilege.SELECT)) {
            return;
        }
        if (!rights.canSelectAnyColumn(tableId)) {
            throw createDenial("table " + table.name());
        }
        for (String columnName : read.columnNames()) {
            // Only a hidden column such as _source has no index, and any grant on the table covers it.
            int columnIndex = table.findColumnIndex(columnName);
            if (columnIndex < 0) {
                continue;
            }
            for (int columnId :
                    currentIds.apply(table.columns().get(columnIndex).id())) {
                // A source's drop leaves the column's grants, which no REVOKE can name any more.
                boolean isDropped = current.findColumnIndex(columnId) < 0
                        && !columnName.startsWith(ViewExpansion.DROPPED_COLUMN_PREFIX);
                if (isDropped || !rights.canSelectColumn(tableId, columnId)) {
                    throw createDenial("column " + columnName + " of table " + table.name());
                }
            }
        }
    }
}
