package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.Set;

/** Tells DDL from plain writes among the transactions that have committed but are not visible, which keep their locks. */
public final class DdlLocks {
    private static final String QUERY = """
            SELECT unnest(array_agg(transactionid::text::int8) FILTER (WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'))
            FROM pg_locks GROUP BY virtualtransaction
            HAVING bool_or(locktype = 'object' OR (locktype = 'relation'
                           AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')))""";

    private DdlLocks() {}

    /** Returns the transactions with a lock that reading and writing rows does not take. */
    public static Set<Integer> readLockingXids(SourceConnection connection) throws SQLException {
        return Set.copyOf(connection.queryRows(QUERY, row -> (int) row.getLong(1)));
    }
}
