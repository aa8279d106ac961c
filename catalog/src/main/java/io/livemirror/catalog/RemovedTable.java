package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Relations of one of a source's tables that have left its publication, and still exist in its database.
 *
 * @param oids the table itself, its members, or both
 * @param name the table's quoted, qualified name on the source at that time
 * @param columnNames the table's at that time, by column number
 * @param tableId the mirrored table that they filled, or 0 if there was none or if another of the source's tables has filled it since
 * @param restrictions those of that mirrored table, as long as it existed and stood for these rows; null if there was none
 * @param failedColumnNames the columns for which that mirrored table had failed at that time, because a member excludes them
 */
public record RemovedTable(
        Set<Integer> oids,
        int tableOid,
        String name,
        Map<Integer, String> columnNames,
        int tableId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Restrictions restrictions,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> failedColumnNames) {
    public RemovedTable {
        failedColumnNames = Set.copyOf(Objects.requireNonNullElse(failedColumnNames, Set.of()));
        oids = Set.copyOf(oids);
        columnNames = Map.copyOf(columnNames);
    }

    /**
     * @param readerIds the roles whose own grants let them read every row and column
     * @param revokedRoleIds the roles whose default privilege on the table was revoked
     * @param mirroredColumnNames each name on the sources that a mirrored column has had
     */
    public record Restrictions(
            Set<Integer> readerIds,
            Set<Integer> revokedRoleIds,
            boolean hasRowSecurity,
            Set<String> excludedColumnNames,
            Set<String> mirroredColumnNames) {
        /** Those of a table that was dropped before they were recorded. */
        public static final Restrictions UNKNOWN = new Restrictions(Set.of(), Set.of(), false, Set.of(), Set.of());

        public static Restrictions derive(Catalog catalog, int tableId, Set<String> formerColumnNames) {
            AccessControl access = catalog.getAccess();
            String schemaName = Objects.requireNonNull(catalog.tables().get(tableId))
                    .schema()
                    .schemaName();
            boolean hasRowSecurity = access.getRowSecurity(tableId).isEnabled();
            Set<Integer> readerIds = new HashSet<>();
            Set<Integer> revokedRoleIds = new HashSet<>();
            for (RoleDefinition role : catalog.roles().values()) {
                if (role.grants().stream()
                        .noneMatch(grant ->
                                grant.objectId() == tableId && grant.columnIds().isEmpty())) {
                    if (access.hasDefaultSelect(role.id(), schemaName)) {
                        revokedRoleIds.add(role.id());
                    }
                } else if (!hasRowSecurity
                        && new RoleRights(catalog, role).hasNamespacePrivilege(schemaName, Namespace.Privilege.USAGE)) {
                    readerIds.add(role.id());
                }
            }
            TableOrigin origin = catalog.bindings().getOrigin(tableId);
            Set<String> columnNames = new HashSet<>(formerColumnNames);
            columnNames.addAll(origin.sourceColumnNames().values());
            columnNames.removeAll(origin.excludedColumnNames());
            return new Restrictions(
                    Set.copyOf(readerIds),
                    Set.copyOf(revokedRoleIds),
                    hasRowSecurity,
                    origin.excludedColumnNames(),
                    Set.copyOf(columnNames));
        }
    }

    public RemovedTable withOids(Set<Integer> newOids) {
        return new RemovedTable(newOids, tableOid, name, columnNames, tableId, restrictions, failedColumnNames);
    }

    public RemovedTable withoutTableId() {
        return new RemovedTable(oids, tableOid, name, columnNames, 0, restrictions, failedColumnNames);
    }

    /** Takes the id and the restrictions that the mirrored table has in {@code catalog}, if it still exists. */
    public RemovedTable withCurrentRestrictions(Catalog catalog) {
        int currentId = catalog.tables().containsKey(tableId)
                ? tableId
                : catalog.bindings().findSuccessorId(tableId);
        return currentId == 0 || restrictions == null
                ? withoutTableId()
                : new RemovedTable(
                        oids,
                        tableOid,
                        name,
                        columnNames,
                        currentId,
                        Restrictions.derive(catalog, currentId, restrictions.mirroredColumnNames),
                        failedColumnNames);
    }
}
