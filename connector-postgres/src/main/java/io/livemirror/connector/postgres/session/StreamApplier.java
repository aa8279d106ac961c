package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.MessageFields;
import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.HeartbeatFingerprint;
import io.livemirror.connector.postgres.source.ReplicationStream;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;

/**
 * Turns the replication stream into the source's log. It holds the tables' lock from the first message after a heartbeat
 * through the next heartbeat, so loads run between batches and cost no hand-off per transaction.
 */
final class StreamApplier {
    private static final long NO_HEARTBEAT = Long.MIN_VALUE;
    final IdleWatermark idleWatermark;

    private final String heartbeatPrefix;
    private final FollowedTables tables;
    private final SchemaWatcher watcher;
    private final SessionScope scope;
    private final ReplicationStream stream;
    private final MessageQueue messages;
    private final ChangeRouter router;
    private int xid;
    private long pendingHeartbeatMicros = NO_HEARTBEAT;

    /** The last boundary that rows or definitions of the mirror can depend on, and the log's sequence and the tables' revision there. */
    private long effectLsn;

    private long effectSequence = -1;
    private long effectRevision;

    StreamApplier(
            PostgresContext context,
            FollowedTables tables,
            SchemaWatcher watcher,
            SessionScope scope,
            ReplicationStream stream) {
        this.heartbeatPrefix = context.slot().heartbeatPrefix();
        this.tables = tables;
        idleWatermark = new IdleWatermark(tables, watcher, stream);
        this.watcher = watcher;
        this.scope = scope;
        this.stream = stream;
        messages = new MessageQueue(stream);
        router = new ChangeRouter(context, tables, watcher, scope, messages);
    }

    /** Runs until the session ends. */
    void applyStream() throws SQLException, IOException, InterruptedException {
        while (true) {
            ByteBuffer message = messages.readMessage();
            tables.lock.lock();
            try {
                scope.requireActive();
                while (!applyMessage(message)) {
                    message = messages.readMessage();
                }
            } catch (Exception | Error failure) {
                // The transaction is incomplete, so no other thread may write once the lock is free.
                scope.endScope(failure);
                throw failure;
            } finally {
                tables.lock.unlock();
            }
        }
    }

    /** Returns what the position at the boundary {@code lsn} saves, which the stream is committing. */
    int getFingerprint(long lsn) {
        int checksum = stream.getFingerprint(lsn);
        boolean isHeartbeat = pendingHeartbeatMicros != NO_HEARTBEAT;
        if (!isHeartbeat
                || effectSequence != tables.log.getSequence()
                || effectRevision != tables.getRevision()
                || effectLsn < watcher.getChangeLsn()) {
            effectLsn = lsn;
            effectSequence = tables.log.getSequence();
            effectRevision = tables.getRevision();
        }
        return effectLsn < lsn ? HeartbeatFingerprint.encode(checksum, lsn - effectLsn) : checksum;
    }

    /** Returns whether the message completed a heartbeat. */
    private boolean applyMessage(ByteBuffer message) throws SQLException, IOException, InterruptedException {
        byte type = message.get();
        switch (type) {
            case 'I', 'U', 'D' -> router.applyChange(xid, type, message);
            case 'B' -> {
                long lsn = message.getLong();
                long commitMicros = message.getLong() + ReplicationStream.EPOCH_MICROS;
                // A transaction with a replication origin has the time of another server.
                long micros = messages.peekType() == 'O' ? tables.log.getTimestamp() : checkTimestamp(commitMicros);
                xid = message.getInt();
                watcher.recordTransaction(xid, lsn, micros);
                tables.advanceTo(lsn, micros);
                router.beginTransaction();
            }
            case 'C' -> {
                message.get();
                message.getLong();
                return finishTransaction(message.getLong());
            }
            case 'M' -> {
                return applyLogicalMessage(message);
            }
            case 'R' -> router.readRelation(message);
            case 'T' -> router.applyTruncation(xid, message);
            case ReplicationStream.UNREADABLE_CHANGE -> router.rejectChange(xid, message);
            case 'O', 'Y' -> {}
            default ->
                throw new LivemirrorException(SqlState.PROTOCOL_VIOLATION, "unknown pgoutput message type " + type);
        }
        return false;
    }

    private boolean applyLogicalMessage(ByteBuffer message) throws IOException, SQLException, InterruptedException {
        boolean isTransactional = message.get() != 0;
        long lsn = message.getLong();
        if (!MessageFields.readString(message).equals(heartbeatPrefix)) {
            return false;
        }
        message.getInt();
        // Release 0.3.0 wrote a second field.
        String[] fields = StandardCharsets.US_ASCII.decode(message).toString().split(" ", 2);
        pendingHeartbeatMicros = checkTimestamp(Long.parseLong(fields[0]));
        watcher.recordBoundary(lsn, pendingHeartbeatMicros);
        if (!isTransactional) {
            tables.advanceTo(lsn, pendingHeartbeatMicros);
        }
        // The effects of DDL must be visible at this heartbeat, whose own transaction commits later.
        tables.log.setTimestamp(pendingHeartbeatMicros);
        watcher.followDefinitions(messages);
        return !isTransactional && finishTransaction(lsn);
    }

    private boolean finishTransaction(long endLsn) throws IOException {
        tables.commit(endLsn);
        if (pendingHeartbeatMicros == NO_HEARTBEAT) {
            return false;
        }
        if (watcher.admitHeartbeat()) {
            tables.sendHeartbeat(pendingHeartbeatMicros);
            router.recordHeartbeat();
            idleWatermark.recordHeartbeat(endLsn);
        }
        pendingHeartbeatMicros = NO_HEARTBEAT;
        return true;
    }

    /** A time after the message was sent comes from a clock that has been set back since, so the previous time replaces it. */
    private long checkTimestamp(long micros) {
        return micros > stream.getSentMicros() ? tables.log.getTimestamp() : HeartbeatEmitter.checkTimestamp(micros);
    }
}
