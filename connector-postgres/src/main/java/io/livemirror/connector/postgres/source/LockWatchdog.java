package io.livemirror.connector.postgres.source;

import io.livemirror.connector.postgres.source.SourceServer.Purpose;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Ends the connections of a long read once another session has waited a second for their locks, since all writes to a table
 * queue behind DDL that waits. It is one query on the server, so it also works while this process is stalled or gone.
 * If the role cannot call pg_sleep, the query reads the locks once, and this process repeats it.
 * The guarded connections share the advisory lock (ownerKey, readKey), and the query ends with the last of them.
 */
public final class LockWatchdog implements AutoCloseable {
    private static final long START_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long CLIENT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final int ownerKey;
    private final int readKey = ThreadLocalRandom.current().nextInt(1 << 30) * 2;
    private final SourceConnection connection;
    private volatile @Nullable SQLException failure;

    private LockWatchdog(SourceConnection connection, int ownerKey) {
        this.connection = connection;
        this.ownerKey = ownerKey;
    }

    /** Returns once the server guards {@code reader}, which must be outside a transaction, and is closed with the watchdog. */
    public static LockWatchdog start(SessionConnections connections, SourceConnection reader, int ownerKey)
            throws SQLException {
        LockWatchdog watchdog = new LockWatchdog(connections.connect(Purpose.BULK), ownerKey);
        try {
            watchdog.guardConnection(reader);
            boolean pollsOnServer = canPollOnServer(reader);
            Thread.startVirtualThread(() -> watchdog.pollLocks(reader, pollsOnServer));
            while (pollsOnServer
                    && reader.queryText("SELECT pg_try_advisory_xact_lock(?, ?)::text", ownerKey, watchdog.readKey + 1)
                            .equals("true")) {
                LockSupport.parkNanos(START_POLL_NANOS);
            }
            return watchdog;
        } catch (SQLException exception) {
            SQLException cause = Objects.requireNonNullElse(watchdog.failure, exception);
            watchdog.close();
            throw cause;
        }
    }

    static boolean canPollOnServer(SourceConnection connection) throws SQLException {
        return connection
                .queryText("SELECT has_function_privilege('pg_sleep(float8)', 'EXECUTE')::text")
                .equals("true");
    }

    /** Ends the reads that an earlier leader has left, whose snapshots would hold back VACUUM. */
    public static void terminateReaders(SourceConnection connection, int ownerKey) throws SQLException {
        connection.execute("""
                SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_get_activity(NULL) USING (pid)
                WHERE locktype = 'advisory' AND classid = %d AND application_name = 'livemirror'
                  AND usesysid = to_regrole(quote_ident(session_user))""".formatted(ownerKey));
    }

    public void guardConnection(SourceConnection reader) throws SQLException {
        reader.queryText("SELECT pg_advisory_lock_shared(?, ?)", ownerKey, readKey);
    }

    @Override
    public void close() {
        connection.close();
    }

    private void pollLocks(SourceConnection reader, boolean pollsOnServer) {
        try {
            runQuery(pollsOnServer);
            while (!pollsOnServer && !connection.isClosed()) {
                LockSupport.parkNanos(CLIENT_POLL_NANOS);
                runQuery(false);
            }
        } catch (SQLException exception) {
            failure = exception;
            LoggerFactory.getLogger(LockWatchdog.class).debug("The watchdog's query has ended", exception);
        } finally {
            reader.close();
        }
    }

    /** The sleep depends on the previous row, so that each row reads the locks again. It is short at first, like most reads. The snapshot of this query can block a statement too. */
    private void runQuery(boolean pollsOnServer) throws SQLException {
        connection.execute("""
            WITH RECURSIVE poll(number, guarded_pids, own_pids, waiting_pids) AS (
                SELECT 0, '{}'::int[], '{}'::int[], '{}'::int[] FROM pg_advisory_xact_lock_shared(%1$d, %2$d + 1)
                UNION ALL
                SELECT number + 1, reading.* FROM poll, LATERAL (
                    SELECT array_agg((l).pid) FILTER (WHERE (l).locktype = 'advisory' AND (l).classid = %1$d AND (l).objid = %2$d),
                           array_agg((l).pid) FILTER (WHERE (l).locktype = 'advisory' AND (l).classid = %1$d AND (l).objid IN (%2$d, %2$d + 1)),
                           array_agg((l).pid) FILTER (WHERE (l).waitstart < clock_timestamp() - interval '1 s')
                    FROM (SELECT pg_lock_status() AS l %3$s OFFSET 0) locks) reading
                WHERE guarded_pids IS NOT NULL AND (%4$b OR number = 0))
            SELECT count((SELECT count(pg_terminate_backend(pid)) FROM unnest(guarded_pids) pid)) FROM poll
            WHERE EXISTS (SELECT FROM unnest(waiting_pids) pid WHERE pg_blocking_pids(pid) && own_pids)""".formatted(
                ownerKey, readKey, pollsOnServer ? "FROM pg_sleep(least(number * 0.005, 0.5))" : "", pollsOnServer));
    }
}
