package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.session.ServerClock;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.time.Clock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Writes the source's clock into its WAL. When such a message arrives, so has every transaction that committed before it. */
public final class HeartbeatEmitter {
    private static final String MICROSECONDS = "(extract(epoch FROM now()) * 1000000)::int8::text";

    /** Below the log's limit, so that the error names the source's clock. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(4);

    /** The first round trips of a connection are slow, which would look like skew. */
    private static final int INITIAL_SAMPLE_COUNT = 4;

    private final SourceConnection connection;
    private final ServerClock clock;
    private final long intervalNanos;

    public HeartbeatEmitter(SourceConnection connection, ReplicationSlot slot, long intervalNanos, ServerClock clock)
            throws SQLException {
        this.clock = clock;
        this.connection = connection;
        this.intervalNanos = intervalNanos;
        // A WAL sender reads only flushed WAL. Before version 17 only a commit flushes, which costs a transaction id.
        String arguments = connection.getMajorVersion() >= 17 ? "false, %s, true" : "true, %s";
        // The prefix is a secret, and other roles can see the text of a statement.
        connection.queryText("SELECT set_config('livemirror.prefix', ?, false)", slot.heartbeatPrefix());
        connection.execute("PREPARE heartbeat AS SELECT " + MICROSECONDS + ", pg_logical_emit_message("
                + arguments.formatted("current_setting('livemirror.prefix'), " + MICROSECONDS) + ")");
        for (int count = 0; count < INITIAL_SAMPLE_COUNT; count++) {
            sampleClock("SELECT " + MICROSECONDS);
        }
    }

    /** Runs {@code sql}, whose first value is the server's time. */
    private void sampleClock(String sql) throws SQLException {
        long sentMicros = System.nanoTime() / 1000;
        long serverMicros = Long.parseLong(connection.queryText(sql));
        clock.addSample(sentMicros, serverMicros, System.nanoTime() / 1000);
    }

    public static long readClockMicros(SourceConnection connection) throws SQLException {
        return checkTimestamp(Long.parseLong(connection.queryText("SELECT " + MICROSECONDS)));
    }

    /** Returns {@code micros}, a time of the source's clock, unless it is too far in the future. */
    public static long checkTimestamp(long micros) {
        long skewMillis = micros / 1000 - System.currentTimeMillis();
        if (skewMillis > MAX_CLOCK_SKEW.toMillis()) {
            throw new LivemirrorException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "the source's clock is " + skewMillis + " ms ahead of this node's; synchronize the clocks");
        }
        return micros;
    }

    /** Runs for at least {@code durationNanos}, and returns when the next heartbeat is due. */
    public void emitHeartbeats(long durationNanos) throws SQLException {
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < durationNanos; ) {
            sampleClock("EXECUTE heartbeat");
            // The snapshot is the oldest heartbeat of all sources, so they all write theirs at the same times.
            LockSupport.parkNanos(intervalNanos - Clock.SYSTEM.getWallMicros() * 1000 % intervalNanos);
        }
    }
}
