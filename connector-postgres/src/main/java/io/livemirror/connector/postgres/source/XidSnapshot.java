package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/** A source's {@code pg_snapshot}, reduced to the 32-bit transaction ids that the replication stream carries. */
public record XidSnapshot(int nextXid, Set<Integer> runningXids) {
    public static XidSnapshot read(SourceConnection connection) throws SQLException {
        return parse(connection.queryText("SELECT pg_current_snapshot()"));
    }

    /** Returns those of the past transactions {@code xids} that the server knows to have aborted. */
    public static Set<Integer> readAbortedXids(SourceConnection connection, Set<Integer> xids) throws SQLException {
        return Set.copyOf(connection.queryRows("""
                SELECT xid FROM unnest(?::int4[]) xid, CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS int8) next_xid
                WHERE pg_xact_status(greatest(next_xid - 1 - ((next_xid - 1 - xid) & 4294967295), 2)::text::xid8) = 'aborted'""", row -> row.getInt(1), (Object)
                xids.stream().mapToInt(Integer::intValue).toArray()));
    }

    /** Parses {@code xmin:xmax:xip,...}. */
    static XidSnapshot parse(String text) {
        String[] parts = text.split(":", -1);
        return new XidSnapshot(
                (int) Long.parseLong(parts[1]),
                Arrays.stream(parts[2].split(",", -1))
                        .filter(xid -> !xid.isEmpty())
                        .map(xid -> (int) Long.parseLong(xid))
                        .collect(Collectors.toUnmodifiableSet()));
    }

    /** Returns whether the snapshot sees the committed transaction {@code xid}. Ids are compared modulo 2^32. */
    public boolean includesTransaction(int xid) {
        return xid - nextXid < 0 && !runningXids.contains(xid);
    }
}
