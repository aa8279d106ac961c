package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.concurrent.locks.LockSupport;

/** Writes the source's clock into its WAL. When such a message arrives, so has every transaction that committed before it. */
public final class HeartbeatEmitter {
    private static final String MICROSECONDS = "(extract(epoch FROM clock_timestamp()) * 1000000)::int8::text";

    private HeartbeatEmitter() {}

    public static long readClockMicros(SourceConnection connection) throws SQLException {
        return Long.parseLong(connection.queryText("SELECT " + MICROSECONDS));
    }

    /** Runs until the connection fails or is closed. */
    public static void emitHeartbeats(SourceConnection connection, ReplicationSlot slot, long intervalNanos)
            throws SQLException {
        // A WAL sender reads only flushed WAL. Before version 17 only a commit flushes, which costs a transaction id.
        String sql = connection.getMajorVersion() >= 17
                ? "SELECT pg_logical_emit_message(false, ?, " + MICROSECONDS + ", true)"
                : "SELECT pg_logical_emit_message(true, ?, " + MICROSECONDS + ")";
        String prefix = slot.heartbeatPrefix();
        while (true) {
            long startNanos = System.nanoTime();
            connection.queryText(sql, prefix);
            LockSupport.parkNanos(startNanos + intervalNanos - System.nanoTime());
        }
    }
}
