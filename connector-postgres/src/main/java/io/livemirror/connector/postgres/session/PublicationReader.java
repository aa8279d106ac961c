package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.core.error.LivemirrorException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a session's publication: the one with the source's configured name, or, while none has that name, the one that had
 * it before a rename. One thread at a time uses it.
 */
final class PublicationReader {
    private static final String NAME_QUERY =
            "SELECT pubname FROM pg_publication WHERE pubname = ? OR oid::int8 = ? ORDER BY pubname <> ? LIMIT 1";

    private final SourceConnection connection;
    private final String configuredName;
    private final long followedOid;
    private final String name;
    private final BooleanSupplier hasLevel5;
    private @Nullable Publication latest;

    /** {@code mappings} are the saved ones, or none if they come from another server. */
    PublicationReader(
            SourceConnection connection,
            String configuredName,
            Collection<TableMapping> mappings,
            BooleanSupplier hasLevel5)
            throws SQLException {
        this.hasLevel5 = hasLevel5;
        this.connection = connection;
        this.configuredName = configuredName;
        // A table with a problem can be left from an earlier publication.
        followedOid = mappings.stream()
                .filter(mapping -> mapping.problem() == null)
                .mapToLong(
                        mapping -> Long.parseLong(mapping.source().membership().split(":", 2)[0]))
                .findFirst()
                .orElse(0);
        name = resolveName();
    }

    String getName() {
        return name;
    }

    /** Throws {@link CancellationException} if the source must follow another name, which takes a new stream. */
    Publication readPublication() throws SQLException {
        Publication previous = latest;
        try {
            latest = Publication.readAgain(connection, name, previous, hasLevel5.getAsBoolean());
        } catch (LivemirrorException exception) {
            requireSameName();
            throw exception;
        }
        if (!name.equals(configuredName)) {
            requireSameName();
        }
        return latest;
    }

    private void requireSameName() throws SQLException {
        String currentName = resolveName();
        if (!currentName.equals(name)) {
            throw new CancellationException(
                    "the source continues with publication " + SourceConnection.quoteName(currentName));
        }
    }

    private String resolveName() throws SQLException {
        List<String> names =
                connection.queryRows(NAME_QUERY, row -> row.getString(1), configuredName, followedOid, configuredName);
        return names.isEmpty() ? configuredName : names.getFirst();
    }
}
