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
