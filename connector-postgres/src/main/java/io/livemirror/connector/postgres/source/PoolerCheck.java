package io.livemirror.connector.postgres.source;

import io.livemirror.core.error.SqlState;
import java.sql.SQLException;

/** Detects a pooler, through which a connection's settings and locks would pass to other clients, and be lost to itself. */
public final class PoolerCheck {
    /** A pooler logs in by itself, and applies a client's startup parameters with SET. */
    private static final String STARTUP_PARAMETERS_QUERY = """
            SELECT bool_and(source = 'client')::text FROM pg_settings WHERE name IN ('application_name', 'client_encoding', 'DateStyle', 'TimeZone')""";

    private PoolerCheck() {}

    /**
     * Fails unless the server started its session for this connection, and changes nothing in that session. A proxy that only
     * routes connections can have its own cancel keys, but passes the startup parameters on.
     */
    public static void requireDedicatedSession(SourceConnection connection) throws SQLException {
        if (Integer.parseInt(queryValue(connection, "SELECT pg_backend_pid()")) != connection.getCancelProcessId()
                && !Boolean.parseBoolean(queryValue(connection, STARTUP_PARAMETERS_QUERY))) {
            throw new SQLException(
                    "the URL leads to a connection pooler, such as PgBouncer, which shares sessions with other clients; use the host and port of the server itself",
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.getCode());
        }
    }

    /** The session still has the role's isolation level and search path. */
    private static String queryValue(SourceConnection connection, String query) throws SQLException {
        return connection.queryScript(
                "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL search_path = pg_catalog; " + query + "; COMMIT");
    }
}
