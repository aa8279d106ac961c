package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.AccessControl;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.Namespace;
import io.livemirror.catalog.RemovedTable.Restrictions;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.core.schema.ColumnSchema;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A mirrored table follows a name, and a grant in PostgreSQL follows the object. So when a rename moves data under
 * an existing name, the roles that could not read that data lose their grants on the name. If a staged source has moved the
 * data, they keep them for the other sources until it is activated.
 */
final class GrantRevoker {
    private GrantRevoker() {}

    /** Handles rows that move from the mirrored table {@code fromId} to {@code toId}. {@code base} precedes all moves of the edit. */
    static void restrictTable(CatalogEditor editor, Catalog base, int sourceId, int fromId, int toId) {
        restrictRelations(editor, base, findStagedId(base, sourceId), fromId, toId, Set.of(toId), _ -> true);
    }

    /** Handles rows with {@code restrictions} that return to the publication, and fill {@code toId}. */
    static void restrictTable(CatalogEditor editor, int sourceId, Restrictions restrictions, int toId) {
        restrictRoles(editor, sourceId, toId, role -> !restrictions.readerIds().contains(role.id()));
    }

    /** Like the other overload, for a member with {@code restrictions} that returns to the publication. */
    static void restrictParent(CatalogEditor editor, int sourceId, Restrictions restrictions, int parentId) {
        if (!editor.getCatalog().getAccess().getRowSecurity(parentId).isEnabled()) {
            restrictRoles(
                    editor,
                    sourceId,
                    parentId,
                    role -> restrictions.hasRowSecurity()
                            || (restrictions.revokedRoleIds().contains(role.id()) && hasTableGrant(role, parentId)));
        }
    }

    private static void restrictRoles(
            CatalogEditor editor, int sourceId, int tableId, Predicate<RoleDefinition> isAffected) {
        Catalog catalog = editor.getCatalog();
        restrictRelations(editor, catalog, findStagedId(catalog, sourceId), 0, tableId, Set.of(tableId), isAffected);
    }

    private static int findStagedId(Catalog catalog, int sourceId) {
        return Objects.requireNonNull(catalog.sources().get(sourceId)).staged() ? sourceId : 0;
    }

    /**
     * Handles a table that joins an existing parent. As in PostgreSQL, the parent's grants and policies cover a new partition, which is
     * often mirrored alone for a moment. So only the roles from which an operator has hidden its rows lose their grants.
     */
    static void restrictParent(CatalogEditor editor, Catalog base, int memberId, int parentId) {
        AccessControl access = base.getAccess();
        String schemaName = getSchemaName(base, memberId);
        if (!access.getRowSecurity(parentId).isEnabled()) {
            restrictRelations(
                    editor,
                    base,
                    0,
                    memberId,
                    parentId,
                    Set.of(parentId),
                    role -> access.getRowSecurity(memberId).isEnabled()
                            || (access.hasDefaultSelect(role.id(), schemaName)
                                    && hasTableGrant(role, parentId)
                                    && !hasTableGrant(role, memberId)));
        }
    }

    /** Handles views that read the mirrored table {@code tableId} instead of another from now on. */
    static void restrictViews(CatalogEditor editor, int tableId, Set<Integer> viewIds) {
        restrictRelations(editor, editor.getCatalog(), 0, tableId, 0, viewIds, _ -> true);
    }

    /** Returns a mutable set of {@code relationIds} and the views that read them. A policy is a view too. */
    static Set<Integer> addDependentViews(Catalog catalog, Set<Integer> relationIds) {
        Set<Integer> ids = new HashSet<>(relationIds);
        for (int count = 0; count != ids.size(); ) {
            count = ids.size();
            catalog.views().forEach((viewId, view) -> {
                if (!Collections.disjoint(view.referencedRelationIds(), ids)) {
                    ids.add(viewId);
                }
            });
        }
        return ids;
    }

    private static boolean hasTableGrant(RoleDefinition role, int tableId) {
        return role.grants().stream()
                .anyMatch(grant ->
                        grant.objectId() == tableId && grant.columnIds().isEmpty());
    }

    /** {@code stagedSourceId} is 0 if an active source has moved the rows. */
    private static void restrictRelations(
            CatalogEditor editor,
            Catalog base,
            int stagedSourceId,
            int fromId,
            int toId,
            Set<Integer> relationIds,
            Predicate<RoleDefinition> isAffected) {
        Set<Integer> exposingIds = addDependentViews(base, relationIds);
        for (RoleDefinition role : editor.getCatalog().roles().values()) {
            RoleDefinition former = Objects.requireNonNull(base.roles().get(role.id()));
            if (!isAffected.test(former)) {
                continue;
            }
            List<Grant> formerGrants = former.grants().stream()
                    .filter(grant -> grant.objectId() == fromId
                            && (grant.privilege() == Grant.Privilege.SELECT
                                    || (stagedSourceId == 0 && grant.excludesStagedSource())))
                    .filter(_ -> fromId == toId
                            || !base.getAccess().getRowSecurity(fromId).isEnabled())
                    .filter(_ -> !gainsSchemaUsage(editor, base, former, fromId, toId))
                    .toList();
            if (formerGrants.stream().noneMatch(grant -> grant.columnIds().isEmpty())) {
                Set<String> readableNames = formerGrants.stream()
                        .flatMap(grant -> listColumnNames(base, grant).stream())
                        .collect(Collectors.toSet());
                editor.putRole(role.withGrants(role.grants().stream()
                        .flatMap(grant -> !exposingIds.contains(grant.objectId())
                                        || (grant.objectId() == toId
                                                && !grant.columnIds().isEmpty()
                                                && !readableNames.isEmpty()
                                                && readableNames.containsAll(listColumnNames(base, grant)))
                                ? Stream.of(grant)
                                : excludeSource(base, grant, stagedSourceId))
                        .distinct()
                        .toList()));
            }
        }
    }

    /** Returns what remains of {@code grant} for the other sources, which is nothing if {@code stagedSourceId} is 0. */
    private static Stream<Grant> excludeSource(Catalog base, Grant grant, int stagedSourceId) {
        if (stagedSourceId == 0) {
            return Stream.empty();
        }
        if (grant.columnIds().isEmpty()) {
            Grant pending = new Grant(Grant.Privilege.PENDING_SELECT, grant.objectId(), List.of(), stagedSourceId);
            return grant.privilege() == Grant.Privilege.SELECT
                    ? Stream.of(pending)
                    : grant.excludesStagedSource() ? Stream.of(grant, pending) : Stream.of(grant);
        }
        return base.sources().keySet().stream()
                .filter(id -> id != stagedSourceId && (grant.sourceId() == null || id.equals(grant.sourceId())))
                .flatMap(id -> grant.columnIds().stream()
                        .map(columnId ->
                                new Grant(Grant.Privilege.PENDING_SELECT, grant.objectId(), List.of(columnId), id)));
    }

    /** A schema that the edit adds inherits the USAGE of the former one instead. */
    private static boolean gainsSchemaUsage(
            CatalogEditor editor, Catalog base, RoleDefinition role, int fromId, int toId) {
        if (toId == 0 || base.tables().containsKey(toId)) {
            return false;
        }
        RoleRights rights = new RoleRights(base, role);
        String schemaName = getSchemaName(editor.getCatalog(), toId);
        return base.schemaNames().contains(schemaName)
                && rights.hasNamespacePrivilege(schemaName, Namespace.Privilege.USAGE)
                && !rights.hasNamespacePrivilege(getSchemaName(base, fromId), Namespace.Privilege.USAGE);
    }

    private static String getSchemaName(Catalog catalog, int tableId) {
        return Objects.requireNonNull(catalog.tables().get(tableId)).schema().schemaName();
    }

    private static List<String> listColumnNames(Catalog catalog, Grant grant) {
        return Objects.requireNonNull(catalog.tables().get(grant.objectId())).schema().columns().stream()
                .filter(column -> grant.columnIds().contains(column.id()))
                .map(ColumnSchema::name)
                .toList();
    }
}
