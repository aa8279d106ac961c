package io.livemirror.connector.postgres.source;

import io.livemirror.core.time.Clock;
import java.sql.SQLException;
import java.util.concurrent.locks.LockSupport;

/** Writes the source's clock into its WAL. When such a message arrives, so has every transaction that committed before it. */
public final class HeartbeatEmitter {
    private static final String MICROSECONDS = "(extract(epoch FROM now()) * 1000000)::int8::text";

    private HeartbeatEmitter() {}

    public static long readClockMicros(SourceConnection connection) throws SQLException {
        return Long.parseLong(connection.queryText("SELECT " + MICROSECONDS));
    }

    /** Runs until the connection fails or is closed. */
    public static void emitHeartbeats(SourceConnection connection, ReplicationSlot slot, long intervalNanos)
            throws SQLException {
        // A WAL sender reads only flushed WAL. Before version 17 only a commit flushes, which costs a transaction id.
        String arguments = connection.getMajorVersion() >= 17 ? "false, %s, true" : "true, %s";
        // The prefix is a secret, and other roles can see the text of a statement.
        connection.queryText("SELECT set_config('livemirror.prefix', ?, false)", slot.heartbeatPrefix());
        connection.execute("PREPARE heartbeat AS SELECT pg_logical_emit_message("
                + arguments.formatted("current_setting('livemirror.prefix'), " + MICROSECONDS) + ")");
        while (true) {
            connection.execute("EXECUTE heartbeat");
            // The snapshot is the oldest heartbeat of all sources, so they all write theirs at the same times.
            LockSupport.parkNanos(intervalNanos - Clock.SYSTEM.getWallMicros() * 1000 % intervalNanos);
        }
    }
}
