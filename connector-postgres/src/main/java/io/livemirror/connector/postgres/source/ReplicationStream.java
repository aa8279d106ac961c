package io.livemirror.connector.postgres.source;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.postgresql.copy.CopyDual;

/**
 * The pgoutput messages of a slot (https://www.postgresql.org/docs/current/protocol-replication.html). It frames the
 * stream itself, so that the only position it ever confirms is the saved one; pgjdbc's own stream can advance the slot on a
 * keepalive.
 */
public final class ReplicationStream {
    private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int DATA_HEADER_BYTES = 1 + 3 * Long.BYTES;
    private static final int STATUS_BYTES = 2 + 4 * Long.BYTES;

    private final CopyDual copy;
    private final LongSupplier savedLsn;
    private long statusNanos = System.nanoTime();

    /** Starts with the first transaction that commits after {@code savedLsn}. */
    public ReplicationStream(
            SourceConnection replication, ReplicationSlot slot, String publicationName, LongSupplier savedLsn)
            throws SQLException {
        this.savedLsn = savedLsn;
        copy = replication
                .getCopyManager()
                .copyDual(
                        "START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names '%s', messages 'true')"
                                .formatted(
                                        slot.name(),
                                        ReplicationSlot.formatLsn(savedLsn.getAsLong()),
                                        SourceConnection.quoteName(publicationName)
                                                .replace("'", "''")));
    }

    /** Blocks for the next message. The buffer is positioned at its type, and belongs to the caller. */
    public ByteBuffer readMessage() throws SQLException {
        while (true) {
            byte[] frame = copy.readFromCopy(true);
            if (frame == null) {
                throw new LivemirrorException(SqlState.CONNECTION_FAILURE, "the source ended the replication stream");
            }
            boolean isData = frame[0] == 'w';
            boolean requestsReply = !isData && frame[frame.length - 1] != 0;
            if (requestsReply || System.nanoTime() - statusNanos > STATUS_INTERVAL_NANOS) {
                sendStatus();
            }
            if (isData) {
                return ByteBuffer.wrap(frame).position(DATA_HEADER_BYTES);
            }
        }
    }

    private void sendStatus() throws SQLException {
        long lsn = savedLsn.getAsLong();
        byte[] status = ByteBuffer.allocate(STATUS_BYTES)
                .put((byte) 'r')
                .putLong(lsn)
                .putLong(lsn)
                .putLong(lsn)
                .array();
        copy.writeToCopy(status, 0, status.length);
        copy.flushCopy();
        statusNanos = System.nanoTime();
    }
}
