package io.livemirror.server.security;

import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.security.ScramVerifier;
import org.jspecify.annotations.Nullable;

/** Checks the credentials of ingest and HTTP clients, which send their password inside TLS. */
public final class Authenticator {
    private final CatalogService catalogs;
    private final boolean requiresPassword;

    /** Creates an authenticator that, unless {@code requiresPassword}, also admits roles that have no password. */
    public Authenticator(CatalogService catalogs, boolean requiresPassword) {
        this.catalogs = catalogs;
        this.requiresPassword = requiresPassword;
    }

    /** Returns the role, or throws an error that does not reveal whether it exists. */
    public RoleDefinition authenticate(String user, @Nullable String password) {
        RoleDefinition role = catalogs.getCatalog().findRole(user);
        boolean isAdmitted = role != null && role.scramVerifier() == null && !requiresPassword;
        if (!isAdmitted && password != null && !password.isEmpty()) {
            isAdmitted = ScramVerifier.forRole(user, role).matchesPassword(password);
        }
        if (role == null || !role.canLogin() || !isAdmitted) {
            throw new LivemirrorException(
                    SqlState.INVALID_PASSWORD, "password authentication failed for user \"%s\"".formatted(user));
        }
        return role;
    }
}
