package io.livemirror.catalog;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a role may do in one catalog version, by itself, through its groups and through PUBLIC. SUPERUSER is not inherited. */
public final class RoleRights {
    private final Catalog catalog;
    private final RoleDefinition role;
    private final Set<Integer> roleIds;
    private final boolean readsOnlyActiveSources;

    public RoleRights(Catalog catalog, RoleDefinition role) {
        this(catalog, role, true);
    }

    /** Pending grants count only if {@code readsOnlyActiveSources}. */
    public RoleRights(Catalog catalog, RoleDefinition role, boolean readsOnlyActiveSources) {
        this.readsOnlyActiveSources = readsOnlyActiveSources;
        this.catalog = catalog;
        this.role = role;
        roleIds = MembershipClosures.findRoleIds(catalog.getAccess().memberships(), role.id());
    }

    /** Returns whether the role is {@code groupId}, or a direct or indirect member of it. */
    public boolean isMemberOf(int groupId) {
        return roleIds.contains(groupId);
    }

    public boolean hasRightsOf(int roleId) {
        return role.administrator() || isMemberOf(roleId);
    }

    /** A temporary table belongs to its session. */
    public boolean ownsRelation(int relationId) {
        return relationId >= WritableTable.FIRST_TEMPORARY_ID
                || hasRightsOf(catalog.getAccess().getOwnerId(relationId));
    }

    public boolean ownsSchema(String schemaName) {
        return hasRightsOf(catalog.getAccess().getNamespace(schemaName).ownerId());
    }

    /** Checks a privilege on a schema, or on the database if {@code schemaName} is null. */
    public boolean hasNamespacePrivilege(@Nullable String schemaName, Namespace.Privilege privilege) {
        Namespace namespace = catalog.getAccess().getNamespace(schemaName);
        return hasRightsOf(namespace.ownerId())
                || namespace.entries().stream()
                        .anyMatch(entry -> entry.privilege() == privilege && isMemberOf(entry.granteeId()));
    }

    /** Checks a privilege on a source or on a whole relation. */
    public boolean hasPrivilege(int objectId, Grant.Privilege privilege) {
        return hasGrant(objectId, privilege, List::isEmpty);
    }

    public boolean canSelectAnyColumn(int relationId) {
        return hasGrant(relationId, Grant.Privilege.SELECT, _ -> true);
    }

    public boolean canSelectColumn(int relationId, int columnId) {
        return hasGrant(
                relationId, Grant.Privilege.SELECT, columnIds -> columnIds.isEmpty() || columnIds.contains(columnId));
    }

    /** Returns the policies that filter a table for the role, or null if it is exempt. Without a permissive one it reads no row. */
    public @Nullable List<RowSecurity.Policy> findPolicies(int tableId) {
        RowSecurity security = catalog.getAccess().getRowSecurity(tableId);
        return !security.isEnabled() || role.administrator() || (ownsRelation(tableId) && !security.isForced())
                ? null
                : security.policies().stream()
                        .filter(policy -> policy.roleIds().stream().anyMatch(this::isMemberOf))
                        .toList();
    }

    public boolean isSubjectToPolicies(int tableId) {
        return findPolicies(tableId) != null;
    }

    private boolean hasGrant(int objectId, Grant.Privilege privilege, Predicate<List<Integer>> coversColumns) {
        if (ownsRelation(objectId)) {
            return true;
        }
        for (int roleId : roleIds) {
            RoleDefinition grantee = catalog.roles().get(roleId);
            if (grantee != null
                    && grantee.grants().stream()
                            .anyMatch(grant -> grant.objectId() == objectId
                                    && getEffectivePrivilege(grantee, grant) == privilege
                                    && coversColumns.test(grant.columnIds()))) {
                return true;
            }
        }
        return false;
    }

    private Grant.Privilege getEffectivePrivilege(RoleDefinition grantee, Grant grant) {
        return grant.privilege() == Grant.Privilege.PENDING_SELECT
                        && readsOnlyActiveSources
                        && (grant.excludesStagedSource() || coversActiveSources(grantee, grant))
                ? Grant.Privilege.SELECT
                : grant.privilege();
    }

    /** Returns whether {@code grantee} has the column grant {@code pending} for each active source that can have values in its column. */
    private boolean coversActiveSources(RoleDefinition grantee, Grant pending) {
        int columnId = pending.columnIds().getFirst();
        TableOrigin origin = catalog.bindings().getOrigin(pending.objectId());
        return catalog.sources().values().stream().allMatch(source -> {
            TableBinding binding = source.staged() ? null : origin.findBinding(source.id());
            return binding == null
                    || (binding.findColumn(columnId) == null
                            && !binding.releasedColumnIds().contains(columnId))
                    || grantee.grants()
                            .contains(new Grant(
                                    pending.privilege(), pending.objectId(), pending.columnIds(), source.id()));
        });
    }
}
