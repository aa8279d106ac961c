package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.table.PublishedTable;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the application's DDL from being the victim of a deadlock with a read. The server cancels a session that is in a cycle when its
 * wait reaches deadlock_timeout, so a read waits long only for its first lock (journal/bugs/load-deadlocks-with-ddl.md).
 */
public final class TableLocks {
    private static final String LOCK_NOT_AVAILABLE = "55P03";
    private static final long FIRST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private TableLocks() {}

    /** Returns a statement that sets lock_timeout to {@code maxMillis}, or to a quarter of deadlock_timeout if that is less. */
    public static String formatTimeout(int maxMillis, boolean isLocal) {
        return "SELECT set_config('lock_timeout', ceil(least(%d, 250 * extract(epoch FROM current_setting('deadlock_timeout')::interval)))::text, %b)"
                .formatted(maxMillis, isLocal);
    }

    public static boolean isLockTimeout(SQLException exception) {
        return LOCK_NOT_AVAILABLE.equals(exception.getSQLState());
    }

    /** Begins a read-only transaction, runs {@code setup} in it, and locks {@code table} and its members before it takes a snapshot. */
    public static void beginRead(SourceConnection connection, PublishedTable table, String setup) throws SQLException {
        // The timeout is for the indexes and TOAST tables, which LOCK omits.
        String script =
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; %s; LOCK ONLY %s IN ACCESS SHARE MODE; LOCK %s IN ACCESS SHARE MODE NOWAIT; %s"
                        .formatted(
                                setup,
                                table.formatName(),
                                TableQueries.formatRelation(table),
                                formatTimeout(10_000, true));
        for (long delayNanos = FIRST_RETRY_NANOS; ; delayNanos = Math.min(2 * delayNanos, MAX_RETRY_NANOS)) {
            try {
                connection.execute(script);
                return;
            } catch (SQLException exception) {
                if (!isLockTimeout(exception)) {
                    throw exception;
                }
                connection.execute("ROLLBACK");
                LockSupport.parkNanos(delayNanos);
            }
        }
    }
}
