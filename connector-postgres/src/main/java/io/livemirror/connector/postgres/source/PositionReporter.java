package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** Confirms the saved position to the server, also while the thread that reads the stream is waiting. */
public final class PositionReporter {
    /** An SQL condition: the server can count the mirror's confirmation as that of a synchronous standby. */
    static final String MATCHES_STANDBY_NAMES =
            "current_setting('synchronous_standby_names') ~* '(^|[ ,(\"])([*]|livemirror)($|[ ,)\"])'";

    private static final Duration INTERVAL = Duration.ofMillis(50);
    private static final int STALLED_INTERVAL_COUNT = 20;

    private PositionReporter() {}

    /** Runs until the stream's connection fails or is closed. {@code awaitedXid} is a commit that is not yet visible, or 0. */
    public static void reportPositions(
            SourceServer server, ReplicationStream stream, LongSupplier confirmableLsn, IntSupplier awaitedXid)
            throws SQLException, InterruptedException {
        long confirmedLsn = 0;
        int previousXid = 0;
        int intervalCount = 0;
        while (true) {
            int xid = awaitedXid.getAsInt();
            intervalCount = xid != 0 && xid == previousXid ? intervalCount + 1 : 1;
            previousXid = xid;
            if (intervalCount % STALLED_INTERVAL_COUNT == 0) {
                confirmedLsn = Math.max(confirmedLsn, findAwaitedLsn(server, xid));
            }
            confirmedLsn = Math.max(confirmedLsn, confirmableLsn.getAsLong());
            stream.confirmPosition(confirmedLsn);
            Thread.sleep(INTERVAL);
        }
    }

    /**
     * The connector reads the catalog only once transaction {@code xid} is visible. If that commit in turn waits for the
     * mirror, this returns a position that releases it, and otherwise 0. The position is not saved yet, so a failure
     * before it is saved requires a reload.
     */
    private static long findAwaitedLsn(SourceServer server, int xid) throws SQLException {
        try (SourceConnection connection = server.connect(SourceServer.Purpose.CONTROL)) {
            return connection
                    .queryRows(
                            "SELECT " + MATCHES_STANDBY_NAMES + ", pg_current_snapshot(), pg_current_wal_flush_lsn()",
                            row -> row.getBoolean(1)
                                            && !XidSnapshot.parse(row.getString(2))
                                                    .includesTransaction(xid)
                                    ? ReplicationSlot.parseLsn(row.getString(3))
                                    : 0L)
                    .getFirst();
        }
    }
}
