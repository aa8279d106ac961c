package io.livemirror.definition.security;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;

/**
 * The roles on which a statement's rights depend. Whatever outlasts its statement, as a cursor or uncommitted DDL does, keeps
 * this and calls {@link #reloadRoles} before it uses a right again.
 *
 * @param sessionRole the role that logged in
 * @param currentRole the role whose rights apply, which can be another only while {@code sessionRole} is a superuser
 */
public record Authorization(RoleDefinition sessionRole, RoleDefinition currentRole) {
    public Authorization {
        if (currentRole.id() != sessionRole.id() && !sessionRole.administrator()) {
            throw new LivemirrorException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + currentRole.name() + "\"");
        }
    }

    /** Returns both roles as {@code catalog} defines them. Fails if one was dropped, or SET ROLE is no longer permitted. */
    public Authorization reloadRoles(Catalog catalog) {
        return new Authorization(reloadRole(catalog, sessionRole), reloadRole(catalog, currentRole));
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
