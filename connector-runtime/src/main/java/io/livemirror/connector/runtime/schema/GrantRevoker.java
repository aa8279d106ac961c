package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.schema.ColumnSchema;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A mirrored table follows a name, and a grant in PostgreSQL follows the object. So when a rename moves data under
 * an existing name, the roles that could not read that data lose their grants on the name.
 */
final class GrantRevoker {
    private GrantRevoker() {}

    /** Handles rows that move from the mirrored table {@code fromId} to {@code toId}. {@code base} precedes all moves of the edit. */
    static void restrictTable(CatalogEditor editor, Catalog base, int fromId, int toId) {
        restrictRelations(editor, base, fromId, toId, Set.of(toId));
    }

    /** Handles views that read the mirrored table {@code tableId} instead of another from now on. */
    static void restrictViews(CatalogEditor editor, int tableId, Set<Integer> viewIds) {
        restrictRelations(editor, editor.getCatalog(), tableId, 0, viewIds);
    }

    private static void restrictRelations(
            CatalogEditor editor, Catalog base, int fromId, int toId, Set<Integer> relationIds) {
        Set<Integer> exposingIds = new HashSet<>(relationIds);
        for (int count = 0; count != exposingIds.size(); ) {
            count = exposingIds.size();
            base.views().forEach((viewId, view) -> {
                if (!Collections.disjoint(view.referencedRelationIds(), exposingIds)) {
                    exposingIds.add(viewId);
                }
            });
        }
        for (RoleDefinition role : editor.getCatalog().roles().values()) {
            List<Grant> formerGrants = Objects.requireNonNull(base.roles().get(role.id())).grants().stream()
                    .filter(grant -> grant.objectId() == fromId && grant.privilege() == Grant.Privilege.SELECT)
                    .filter(_ -> fromId == toId
                            || !base.getAccess().getRowSecurity(fromId).isEnabled())
                    .toList();
            if (formerGrants.stream().noneMatch(grant -> grant.columnIds().isEmpty())) {
                Set<String> readableNames = formerGrants.stream()
                        .flatMap(grant -> listColumnNames(base, grant).stream())
                        .collect(Collectors.toSet());
                editor.putRole(role.withGrants(role.grants().stream()
                        .filter(grant -> !exposingIds.contains(grant.objectId())
                                || (grant.objectId() == toId
                                        && !grant.columnIds().isEmpty()
                                        && !readableNames.isEmpty()
                                        && readableNames.containsAll(listColumnNames(base, grant))))
                        .toList()));
            }
        }
    }

    private static List<String> listColumnNames(Catalog catalog, Grant grant) {
        return Objects.requireNonNull(catalog.tables().get(grant.objectId())).schema().columns().stream()
                .filter(column -> grant.columnIds().contains(column.id()))
                .map(ColumnSchema::name)
                .toList();
    }
}
