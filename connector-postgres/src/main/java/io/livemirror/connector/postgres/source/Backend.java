package io.livemirror.connector.postgres.source;

import java.sql.SQLException;

/**
 * A connection, and the server process that it has reached.
 *
 * @param host an entry of the URL's list
 * @param timeline 0 on a standby
 * @param startTime that of the postmaster, which tells servers with one address apart
 */
record Backend(SourceConnection connection, String host, int pid, long timeline, String startTime) {
    static Backend read(SourceConnection connection, String host) throws SQLException {
        return connection
                .queryRows(
                        """
                        SELECT pg_backend_pid(), CASE WHEN pg_is_in_recovery() THEN '0' ELSE left(pg_walfile_name(pg_current_wal_lsn()), 8) END,
                               pg_postmaster_start_time()::text""",
                        row -> new Backend(
                                connection,
                                host,
                                row.getInt(1),
                                Long.parseLong(row.getString(2), 16),
                                row.getString(3)))
                .getFirst();
    }

    boolean hasSameServer(Backend other) {
        return timeline == other.timeline && startTime.equals(other.startTime);
    }
}
