package io.livemirror.definition.security;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;

/**
 * The roles on which a statement's rights depend. Whatever outlasts its statement, as a cursor or uncommitted DDL does, keeps
 * this and calls {@link #reloadRoles} before it uses a right again.
 *
 * @param sessionRole the role that logged in
 * @param currentRole the role whose rights apply, which can be another only while {@code sessionRole} is a superuser or a member of it
 */
public record Authorization(RoleDefinition sessionRole, RoleDefinition currentRole) {
    /** Fails unless {@code catalog} lets {@code sessionRole} act as {@code currentRole}. */
    public static Authorization authorizeRole(Catalog catalog, RoleDefinition sessionRole, RoleDefinition currentRole) {
        if (currentRole.id() != sessionRole.id()
                && !new RoleRights(catalog, sessionRole).hasRightsOf(currentRole.id())) {
            throw new LivemirrorException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + currentRole.name() + "\"");
        }
        return new Authorization(sessionRole, currentRole);
    }

    /** Returns both roles as {@code catalog} defines them. Fails if one was dropped, or SET ROLE is no longer permitted. */
    public Authorization reloadRoles(Catalog catalog) {
        return authorizeRole(catalog, reloadRole(catalog, sessionRole), reloadRole(catalog, currentRole));
    }

    public boolean hasDroppedRole(Catalog catalog) {
        return !catalog.roles().containsKey(sessionRole.id())
                || !catalog.roles().containsKey(currentRole.id());
    }

    private static RoleDefinition reloadRole(Catalog catalog, RoleDefinition earlier) {
        RoleDefinition role = catalog.roles().get(earlier.id());
        if (role == null) {
            throw new LivemirrorException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "role \"" + earlier.name() + "\" was dropped");
        }
        return role;
    }
}
