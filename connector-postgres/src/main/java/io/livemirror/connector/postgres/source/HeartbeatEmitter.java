package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.session.ServerClock;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.time.Clock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Writes the source's clock into its WAL. When such a message arrives, so has every transaction that committed before it. */
public final class HeartbeatEmitter {
    private static final String MICROSECONDS = "(extract(epoch FROM now()) * 1000000)::int8::text";

    /** Below the log's limit, so that the error names the source's clock. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(4);

    /** The first round trips of a connection are slow, which would look like skew. */
    private static final int INITIAL_SAMPLE_COUNT = 4;

    /** The stream has applied the WAL up to {@code lsn}, and the DDL that {@code snapshotText} includes. */
    public record StreamState(long lsn, String snapshotText) {}

    private record Sample(long micros, boolean isWritten, boolean hasSameSnapshot) {}

    /** A stream that needs no written heartbeat while the server still has its state. No method blocks. */
    public interface IdleStream {
        /** Returns null if the next heartbeat must be written. */
        @Nullable
        StreamState findState();

        /** Records that the server's WAL still ended as in {@code state} at its time {@code micros}. Another snapshot can have DDL. */
        void recordIdleTime(StreamState state, long micros, boolean hasSameSnapshot);
    }

    private final SourceConnection connection;
    private final ServerClock clock;
    private final long intervalNanos;

    public HeartbeatEmitter(SourceConnection connection, ReplicationSlot slot, long intervalNanos, ServerClock clock)
            throws SQLException {
        this.clock = clock;
        this.connection = connection;
        this.intervalNanos = intervalNanos;
        // A WAL sender reads only flushed WAL. Before version 17 only a commit flushes, which costs a transaction id.
        boolean isTransactional = connection.getMajorVersion() < 17;
        String arguments = isTransactional ? "true, %s" : "false, %s, true";
        // Another source's heartbeat then changes the snapshot, and the two would keep answering each other.
        String snapshotCondition = isTransactional ? "false" : "pg_current_snapshot()::text <> $2";
        // The prefix is a secret, and other roles can see the text of a statement.
        connection.queryText("SELECT set_config('livemirror.prefix', ?, false)", slot.heartbeatPrefix());
        // With synchronized_standby_slots, a former primary sends no written heartbeat, which keeps it from looking
        // fresh.
        connection.execute("""
  PREPARE heartbeat (pg_lsn, text) AS SELECT %s,
      CASE WHEN pg_current_wal_insert_lsn() <> $1 OR %s OR current_setting('synchronized_standby_slots', true) <> ''
      THEN pg_logical_emit_message(%s) END,
      pg_current_snapshot()::text = $2""".formatted(
                        MICROSECONDS,
                        snapshotCondition,
                        arguments.formatted("current_setting('livemirror.prefix'), " + MICROSECONDS)));
        for (int count = 0; count < INITIAL_SAMPLE_COUNT; count++) {
            sampleClock("SELECT " + MICROSECONDS + ", NULL, false");
        }
    }

    /** Runs {@code sql}, whose values are the server's time, the position of a written heartbeat, and whether the snapshot is unchanged. */
    private Sample sampleClock(String sql) throws SQLException {
        long sentMicros = System.nanoTime() / 1000;
        Sample sample = connection
                .queryRows(
                        sql,
                        row -> new Sample(
                                Long.parseLong(row.getString(1)), row.getString(2) != null, row.getBoolean(3)))
                .getFirst();
        clock.addSample(sentMicros, sample.micros, System.nanoTime() / 1000);
        return sample;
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
    public void emitHeartbeats(long durationNanos, IdleStream stream) throws SQLException {
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < durationNanos; ) {
            StreamState state = stream.findState();
            Sample sample = sampleClock(
                    state == null
                            ? "EXECUTE heartbeat ('0/0', '')"
                            : "EXECUTE heartbeat ('" + ReplicationSlot.formatLsn(state.lsn) + "', '"
                                    + state.snapshotText + "')");
            if (!sample.isWritten && state != null) {
                stream.recordIdleTime(state, checkTimestamp(sample.micros), sample.hasSameSnapshot);
            }
            // The snapshot is the oldest heartbeat of all sources, so they all write theirs at the same times.
            LockSupport.parkNanos(intervalNanos - Clock.SYSTEM.getWallMicros() * 1000 % intervalNanos);
        }
    }
}
