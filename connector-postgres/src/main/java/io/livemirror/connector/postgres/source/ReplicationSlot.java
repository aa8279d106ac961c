package io.livemirror.connector.postgres.source;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.replication.LogSequenceNumber;

/** A source's logical replication slot. Its name is also the prefix of the source's heartbeats. */
public record ReplicationSlot(String name) {
    private static final String RECOVERY_ADVICE = ", so changes are missing; drop the source and create it again";
    private static final int MAX_DROP_ATTEMPT_COUNT = 20;

    private record Status(boolean isLost, long confirmedLsn) {}

    public static ReplicationSlot forSource(String clusterId, int sourceId) {
        return new ReplicationSlot("livemirror_" + clusterId.replace("-", "").substring(0, 12) + "_" + sourceId);
    }

    public static String formatLsn(long lsn) {
        return LogSequenceNumber.valueOf(lsn).asString();
    }

    public static long parseLsn(String text) {
        return LogSequenceNumber.valueOf(text).asLong();
    }

    /**
     * Replaces any slot of this name, and returns the new slot's first position. It waits for the source's running
     * transactions. From version 17 on, standbys that synchronize slots keep a copy.
     */
    public long createSlot(SourceConnection connection) throws SQLException {
        dropSlot(connection);
        String failover = connection.getMajorVersion() >= 17 ? ", failover => true" : "";
        return parseLsn(connection.queryText(
                "SELECT lsn FROM pg_create_logical_replication_slot(?, 'pgoutput'" + failover + ")", name));
    }

    /** Fails unless the slot can send every transaction that commits after {@code savedLsn}. */
    public void requireChangesAfter(SourceConnection connection, long savedLsn) throws SQLException {
        List<Status> statuses = connection.queryRows(
                "SELECT wal_status = 'lost', coalesce(confirmed_flush_lsn, '0/0') FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()",
                row -> new Status(row.getBoolean(1), parseLsn(row.getString(2))),
                name);
        if (statuses.isEmpty() || statuses.getFirst().isLost) {
            throw createLoss(statuses.isEmpty() ? "does not exist" : "was invalidated");
        }
        if (statuses.getFirst().confirmedLsn > savedLsn) {
            throw createLoss("is at %s, after the saved position %s"
                    .formatted(formatLsn(statuses.getFirst().confirmedLsn), formatLsn(savedLsn)));
        }
    }

    /** Ends the WAL sender of a previous leader, which the server may not know to be dead. */
    public void terminateSender(SourceConnection connection) throws SQLException {
        connection.queryRows(
                "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE slot_name = ? AND active",
                _ -> true,
                name);
    }

    public long measureRetainedBytes(SourceConnection connection) throws SQLException {
        return Long.parseLong(connection.queryText(
                "SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0)::int8 FROM pg_replication_slots WHERE slot_name = ?",
                name));
    }

    /** Drops the slot if it exists. A leader that has not yet seen the source's removal can reconnect, so it retries. */
    public void dropSlot(SourceConnection connection) throws SQLException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                terminateSender(connection);
                connection.queryRows(
                        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
                        _ -> true,
                        name);
                return;
            } catch (SQLException exception) {
                SqlState state = SqlState.fromCode(String.valueOf(exception.getSQLState()));
                if (attemptCount == MAX_DROP_ATTEMPT_COUNT
                        || (state != SqlState.OBJECT_IN_USE && state != SqlState.UNDEFINED_OBJECT)) {
                    throw exception;
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            }
        }
    }

    private LivemirrorException createLoss(String cause) {
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "replication slot " + name + " " + cause + RECOVERY_ADVICE);
    }
}
