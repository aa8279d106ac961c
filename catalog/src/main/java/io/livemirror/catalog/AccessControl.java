package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memberships, the owners and the rights that are not on a relation or a source.
 *
 * @param ownerIds the owning role by relation id; the superusers own every other relation
 * @param schemas by name; every other schema is {@link Namespace#SHARED_SCHEMA}
 * @param rowSecurity by table id
 */
public record AccessControl(
        List<Membership> memberships,
        Map<Integer, Integer> ownerIds,
        Map<String, Namespace> schemas,
        Namespace database,
        List<DefaultPrivilege> defaultPrivileges,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, RowSecurity> rowSecurity) {
    /** As an owner or a creator, stands for all superusers and sources. */
    public static final int SUPERUSERS_ID = -1;

    static final AccessControl INITIAL =
            new AccessControl(List.of(), Map.of(), Map.of(), Namespace.INITIAL_DATABASE, List.of(), Map.of());

    /** Gives {@code memberId} the rights of {@code groupId}. */
    public record Membership(int groupId, int memberId) {}

    /** A grant on each relation that {@code creatorId} creates in {@code schemaName}, or in any schema if that is null. */
    public record DefaultPrivilege(
            int creatorId, @Nullable String schemaName, int granteeId, Grant.Privilege privilege) {
        public boolean appliesTo(int relationCreatorId, String relationSchemaName) {
            return creatorId == relationCreatorId && (schemaName == null || schemaName.equals(relationSchemaName));
        }
    }

    public AccessControl {
        memberships = List.copyOf(memberships);
        ownerIds = Map.copyOf(ownerIds);
        schemas = Map.copyOf(schemas);
        defaultPrivileges = List.copyOf(defaultPrivileges);
        rowSecurity = rowSecurity == null ? Map.of() : Map.copyOf(rowSecurity);
    }

    /** Returns the owner of what {@code role} creates. */
    public static int getCreatorId(RoleDefinition role) {
        return role.administrator() ? SUPERUSERS_ID : role.id();
    }

    public int getOwnerId(int relationId) {
        return ownerIds.getOrDefault(relationId, SUPERUSERS_ID);
    }

    /** Returns a schema, or the database if {@code schemaName} is null. */
    public Namespace getNamespace(@Nullable String schemaName) {
        return schemaName == null ? database : schemas.getOrDefault(schemaName, Namespace.SHARED_SCHEMA);
    }

    /** Returns whether every new mirrored table in {@code schemaName} is granted to {@code roleId}. */
    public boolean hasDefaultSelect(int roleId, String schemaName) {
        return defaultPrivileges.stream()
                .anyMatch(entry -> entry.granteeId == roleId
                        && entry.privilege == Grant.Privilege.SELECT
                        && entry.appliesTo(SUPERUSERS_ID, schemaName));
    }

    public boolean ownsAnyObject(int roleId) {
        return ownerIds.containsValue(roleId)
                || schemas.values().stream().anyMatch(schema -> schema.ownerId() == roleId);
    }

    public RowSecurity getRowSecurity(int tableId) {
        return rowSecurity.getOrDefault(tableId, RowSecurity.NONE);
    }

    public Stream<RowSecurity.Policy> streamPolicies() {
        return rowSecurity.values().stream().flatMap(security -> security.policies().stream());
    }

    public AccessControl withRowSecurity(int tableId, RowSecurity security) {
        Map<Integer, RowSecurity> newRowSecurity = new HashMap<>(rowSecurity);
        newRowSecurity.put(tableId, security);
        newRowSecurity.remove(tableId, RowSecurity.NONE);
        return new AccessControl(memberships, ownerIds, schemas, database, defaultPrivileges, newRowSecurity);
    }

    public AccessControl withMembership(Membership membership, boolean isPresent) {
        return new AccessControl(
                setElement(memberships, membership, isPresent),
                ownerIds,
                schemas,
                database,
                defaultPrivileges,
                rowSecurity);
    }

    public AccessControl withDefaultPrivilege(DefaultPrivilege privilege, boolean isPresent) {
        return new AccessControl(
                memberships,
                ownerIds,
                schemas,
                database,
                setElement(defaultPrivileges, privilege, isPresent),
                rowSecurity);
    }

    public AccessControl withOwner(int relationId, int ownerId) {
        Map<Integer, Integer> newOwnerIds = new HashMap<>(ownerIds);
        newOwnerIds.put(relationId, ownerId);
        newOwnerIds.remove(relationId, SUPERUSERS_ID);
        return new AccessControl(memberships, newOwnerIds, schemas, database, defaultPrivileges, rowSecurity);
    }

    /** Replaces a schema, or the database if {@code schemaName} is null. */
    public AccessControl withNamespace(@Nullable String schemaName, Namespace namespace) {
        if (schemaName == null) {
            return new AccessControl(memberships, ownerIds, schemas, namespace, defaultPrivileges, rowSecurity);
        }
        Map<String, Namespace> newSchemas = new HashMap<>(schemas);
        newSchemas.put(schemaName, namespace);
        newSchemas.remove(schemaName, Namespace.SHARED_SCHEMA);
        return new AccessControl(memberships, ownerIds, newSchemas, database, defaultPrivileges, rowSecurity);
    }

    AccessControl withoutSchema(String schemaName) {
        return new AccessControl(
                        memberships,
                        ownerIds,
                        schemas,
                        database,
                        defaultPrivileges.stream()
                                .filter(entry -> !schemaName.equals(entry.schemaName))
                                .toList(),
                        rowSecurity)
                .withNamespace(schemaName, Namespace.SHARED_SCHEMA);
    }

    /** Removes the entries of a dropped relation, or of a dropped role that owns nothing. */
    AccessControl withoutObject(int id) {
        Map<String, Namespace> newSchemas = new HashMap<>(schemas);
        newSchemas.replaceAll((_, schema) -> schema.withoutGrantee(id));
        Map<Integer, RowSecurity> newRowSecurity = new HashMap<>(rowSecurity);
        newRowSecurity.replaceAll((tableId, security) -> tableId == id ? RowSecurity.NONE : security.withoutView(id));
        newRowSecurity.values().removeIf(RowSecurity.NONE::equals);
        return new AccessControl(
                        memberships.stream()
                                .filter(entry -> entry.groupId != id && entry.memberId != id)
                                .toList(),
                        ownerIds,
                        newSchemas,
                        database.withoutGrantee(id),
                        defaultPrivileges.stream()
                                .filter(entry -> entry.creatorId != id && entry.granteeId != id)
                                .toList(),
                        newRowSecurity)
                .withOwner(id, SUPERUSERS_ID);
    }

    /** Returns whether {@code next} lacks a right that {@code previous} gives. The owner of a view decides what it can read. */
    static boolean hasRevocation(Catalog previous, Catalog next) {
        if (previous.roles().values().stream()
                .anyMatch(role -> !role.isCoveredBy(next.roles().get(role.id())))) {
            return true;
        }
        AccessControl before = previous.getAccess();
        AccessControl after = next.getAccess();
        return !Set.copyOf(after.memberships).containsAll(before.memberships)
                || !after.rowSecurity.equals(before.rowSecurity)
                || (!after.memberships.equals(before.memberships)
                        && !after.streamPolicies().allMatch(RowSecurity.Policy::isPermissive))
                || !before.database.isCoveredBy(after.database)
                || previous.schemaNames().stream()
                        .anyMatch(name -> !before.getNamespace(name).isCoveredBy(after.getNamespace(name)))
                || !after.ownerIds.entrySet().containsAll(before.ownerIds.entrySet())
                || after.ownerIds.keySet().stream()
                        .anyMatch(id -> id < previous.nextId() && !before.ownerIds.containsKey(id));
    }

    static <T> List<T> setElement(List<T> elements, T element, boolean isPresent) {
        Set<T> result = new LinkedHashSet<>(elements);
        if (isPresent) {
            result.add(element);
        } else {
            result.remove(element);
        }
        return List.copyOf(result);
    }
}
