package io.livemirror.server.security;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.security.ScramExchange;
import io.livemirror.definition.security.ScramVerifier;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the credentials of ingest and HTTP clients, and logs each failure. */
public final class Authenticator {
    private static final Logger LOGGER = LoggerFactory.getLogger(Authenticator.class);

    private final Supplier<Catalog> catalogs;
    private final boolean requiresPassword;
    private final BiConsumer<@Nullable RoleDefinition, String> refusalListener;

    /** Creates an authenticator that, unless {@code requiresPassword}, also admits roles that have no password. */
    public Authenticator(CatalogService catalogs, boolean requiresPassword) {
        this(catalogs::getCatalog, requiresPassword);
    }

    public Authenticator(Supplier<Catalog> catalogs, boolean requiresPassword) {
        this(catalogs, requiresPassword, (_, _) -> {});
    }

    /** {@code refusalListener} receives the role, if it exists, and the client of each failed login. */
    public Authenticator(
            Supplier<Catalog> catalogs,
            boolean requiresPassword,
            BiConsumer<@Nullable RoleDefinition, String> refusalListener) {
        this.refusalListener = refusalListener;
        this.catalogs = catalogs;
        this.requiresPassword = requiresPassword;
    }

    /** Starts the login of a client that has no TLS, and so does not send its password. */
    public ScramExchange startExchange(String user, String clientFirstMessage) {
        return new ScramExchange(
                ScramVerifier.forRole(catalogs.get(), user),
                null,
                ScramExchange.listMechanisms(false).getFirst(),
                clientFirstMessage);
    }

    /** Completes the {@code exchange} that was started for {@code user}, unless the password has changed since. */
    public RoleDefinition authenticateProof(
            String user, ScramExchange exchange, String clientFinalMessage, String client) {
        return admitRole(
                user,
                client,
                verifier -> exchange.verifyProof(clientFinalMessage) != null && exchange.usesVerifier(verifier));
    }

    /**
     * Returns the role, or throws an error that does not reveal whether it exists.
     *
     * @param client names the connection in the log, or is null if a failure is no attempt to log in
     */
    public RoleDefinition authenticate(String user, @Nullable String password, @Nullable String client) {
        return admitRole(user, client, verifier -> password != null && verifier.matchesPassword(password));
    }

    private RoleDefinition admitRole(String user, @Nullable String client, Predicate<ScramVerifier> passwordCheck) {
        Catalog catalog = catalogs.get();
        RoleDefinition role = catalog.findRole(user);
        boolean isAdmitted = (role != null && role.scramVerifier() == null && !requiresPassword)
                || passwordCheck.test(ScramVerifier.forRole(catalog, user));
        if (role == null || !role.canLogin() || !isAdmitted) {
            if (client != null) {
                refusalListener.accept(role, client);
                // An unknown name is not logged, because it can be a mistyped password.
                LOGGER.info(
                        "Refused {}: password authentication failed for {}",
                        client,
                        role == null ? "an unknown role" : "role " + role.name());
            }
            throw new LivemirrorException(
                    SqlState.INVALID_PASSWORD, "password authentication failed for user \"%s\"".formatted(user));
        }
        return role;
    }
}
