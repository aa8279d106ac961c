package io.livemirror.definition.relation;

import io.livemirror.catalog.AccessControl;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.sql.pgcatalog.AccessList;
import io.livemirror.sql.pgcatalog.DatabaseMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes the owners and grants of a catalog for pg_catalog. */
final class AccessLists {
    private final Catalog catalog;
    private final Map<Integer, List<AccessList.Item>> itemsByObjectId = new HashMap<>();

    AccessLists(Catalog catalog) {
        this.catalog = catalog;
        for (RoleDefinition role : catalog.roles().values()) {
            role.grants().stream()
                    .filter(grant -> grant.privilege() != Grant.Privilege.PENDING_SELECT)
                    .forEach(grant -> addGrant(role.id(), grant));
        }
    }

    AccessList describeRelation(int relationId) {
        return new AccessList(
                getOwnerOid(catalog.getAccess().getOwnerId(relationId)),
                itemsByObjectId.getOrDefault(relationId, List.of()));
    }

    Map<String, AccessList> describeSchemas() {
        Map<String, AccessList> lists = new HashMap<>();
        catalog.getAccess()
                .schemas()
                .forEach((name, schema) -> lists.put(
                        name,
                        new AccessList(
                                getOwnerOid(schema.ownerId()),
                                schema.entries().stream()
                                        .map(entry -> createItem(entry.granteeId(), entry.privilege(), null))
                                        .toList())));
        return lists;
    }

    List<DatabaseMetadata.DefaultAccess> describeDefaults() {
        record Scope(int creatorId, @Nullable String schemaName) {}
        Map<Scope, List<AccessList.Item>> itemsByScope = new LinkedHashMap<>();
        for (AccessControl.DefaultPrivilege entry : catalog.getAccess().defaultPrivileges()) {
            itemsByScope
                    .computeIfAbsent(new Scope(entry.creatorId(), entry.schemaName()), _ -> new ArrayList<>())
                    .add(createItem(entry.granteeId(), entry.privilege(), null));
        }
        List<DatabaseMetadata.DefaultAccess> defaults = new ArrayList<>();
        itemsByScope.forEach((scope, items) -> defaults.add(new DatabaseMetadata.DefaultAccess(
                scope.schemaName(), new AccessList(getOwnerOid(scope.creatorId()), items))));
        return defaults;
    }

    private void addGrant(int roleId, Grant grant) {
        List<AccessList.Item> items = itemsByObjectId.computeIfAbsent(grant.objectId(), _ -> new ArrayList<>());
        TableSchema table = catalog.findTableSchema(grant.objectId());
        if (grant.columnIds().isEmpty()) {
            items.add(createItem(roleId, grant.privilege(), null));
        } else if (table != null) {
            table.columns().stream()
                    .filter(column -> grant.columnIds().contains(column.id()))
                    .forEach(column -> items.add(createItem(roleId, grant.privilege(), column.name())));
        }
    }

    private AccessList.Item createItem(int roleId, Enum<?> privilege, @Nullable String columnName) {
        return new AccessList.Item(
                roleId == RoleDefinition.PUBLIC_ID
                        ? ""
                        : Objects.requireNonNull(catalog.roles().get(roleId)).name(),
                privilege.name(),
                columnName);
    }

    private static long getOwnerOid(int ownerId) {
        return ownerId == AccessControl.SUPERUSERS_ID ? 0 : MetadataCache.getOid(ownerId);
    }
}
