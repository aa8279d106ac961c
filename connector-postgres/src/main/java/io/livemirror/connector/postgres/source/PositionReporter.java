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
            SessionConnections connections,
            ReplicationStream stream,
            LongSupplier confirmableLsn,
            IntSupplier awaitedXid)
            throws SQLException, InterruptedException {

        int previousXid = 0;
        int intervalCount = 0;
        while (true) {
            int xid = awaitedXid.getAsInt();
            intervalCount = xid != 0 && xid == previousXid ? intervalCount + 1 : 1;
            previousXid = xid;
            if (intervalCount % STALLED_INTERVAL_COUNT == 0) {
                releaseCommit(connections, xid);
            }
            stream.confirmPosition(confirmableLsn.getAsLong());
            Thread.sleep(INTERVAL);
        }
    }

    /**
     * The connector reads the catalog only once transaction {@code xid} is visible. If that commit in turn waits for the
     * mirror, this confirms it on a physical stream. That has no slot, so the source's slot stays behind the saved position.
     */
    private static void releaseCommit(SessionConnections connections, int xid)
            throws SQLException, InterruptedException {
        try (SourceConnection connection = connections.connect(SourceServer.Purpose.REPLICATION)) {
            if (!connection.queryText("SELECT " + MATCHES_STANDBY_NAMES).equals("t")
                    || XidSnapshot.read(connection).includesTransaction(xid)) {
                return;
            }
            String lsn = connection.queryText("SELECT pg_current_wal_flush_lsn()");
            CopyStream physical = connection.startCopy("START_REPLICATION PHYSICAL " + lsn);
            // The server counts a confirmation only once its WAL sender has caught up.
            Thread.sleep(INTERVAL);
            ReplicationStream.confirmPosition(physical, ReplicationSlot.parseLsn(lsn));
            Thread.sleep(INTERVAL);
        }
    }
}
