package io.livemirror.connector.postgres.source;

import java.sql.SQLException;

/**
 * A connection, and the server process that it has reached.
 *
 * @param host an entry of the URL's list
 * @param startTime that of the postmaster, which tells servers with one address apart
 */
record Backend(SourceConnection connection, String host, int pid, boolean isStandby, String startTime) {
    static Backend read(SourceConnection connection, String host) throws SQLException {
        return connection
                .queryRows(
                        "SELECT pg_backend_pid(), pg_is_in_recovery(), pg_postmaster_start_time()::text",
                        row -> new Backend(connection, host, row.getInt(1), row.getBoolean(2), row.getString(3)))
                .getFirst();
    }

    boolean hasSameServer(Backend other) {
        return isStandby == other.isStandby && startTime.equals(other.startTime);
    }

    String describeServer() {
        return (isStandby ? "a standby" : "a primary") + " started at " + startTime;
    }
}
