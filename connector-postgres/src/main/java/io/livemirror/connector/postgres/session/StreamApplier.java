package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.ChangeDecoder;
import io.livemirror.connector.postgres.decode.RowConverter;
import io.livemirror.connector.postgres.decode.RowShape;
import io.livemirror.connector.postgres.source.ReplicationStream;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns the replication stream into the source's log. It holds the tables' lock from the first message after a heartbeat
 * through the next heartbeat, so loads run between batches and cost no hand-off per transaction.
 */
final class StreamApplier {
    private static final long POSTGRES_EPOCH_MICROS =
            Instant.parse("2000-01-01T00:00:00Z").toEpochMilli() * 1000;
    private static final long NO_HEARTBEAT = Long.MIN_VALUE;
    /** Below the log's limit, so that the error names the source's clock. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(4);

    /** What the latest Relation message said about a table, and how its changes are handled at {@code revision}. */
    private static final class Relation {
        final RowShape shape;
        final BitSet identityColumns = new BitSet();
        boolean isChecked;
        long revision = -1;

        @Nullable
        FollowedTable table;

        @Nullable
        ChangeDecoder decoder;

        Relation(ByteBuffer message) {
            shape = RowShape.readRelation(message, identityColumns);
        }
    }

    private final String heartbeatPrefix;
    private final FollowedTables tables;
    private final SchemaWatcher watcher;
    private final SessionScope scope;
    private final Int2ObjectHashMap<Relation> relations = new Int2ObjectHashMap<>();
    private int xid;
    private long pendingHeartbeatMicros = NO_HEARTBEAT;

    StreamApplier(ConnectorContext context, FollowedTables tables, SchemaWatcher watcher, SessionScope scope) {
        this.heartbeatPrefix = context.slot().heartbeatPrefix();
        this.tables = tables;
        this.watcher = watcher;
        this.scope = scope;
    }

    /** Runs until the session ends. */
    void applyStream(ReplicationStream stream) throws SQLException, IOException, InterruptedException {
        while (true) {
            ByteBuffer message = stream.readMessage();
            tables.lock.lock();
            try {
                scope.requireActive();
                while (!applyMessage(message)) {
                    message = stream.readMessage();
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

    /** Returns whether the message completed a heartbeat. */
    private boolean applyMessage(ByteBuffer message) throws SQLException, IOException, InterruptedException {
        byte type = message.get();
        switch (type) {
            case 'I', 'U', 'D' -> applyChange(message.getInt(), type, message);
            case 'B' -> {
                message.getLong();
                tables.log.setTimestamp(checkTimestamp(message.getLong() + POSTGRES_EPOCH_MICROS));
                xid = message.getInt();
            }
            case 'C' -> {
                message.get();
                message.getLong();
                return finishTransaction(message.getLong());
            }
            case 'M' -> {
                return applyLogicalMessage(message);
            }
            case 'R' -> relations.put(message.getInt(), new Relation(message));
            case 'T' -> {
                int count = message.getInt();
                message.get();
                for (; count > 0; count--) {
                    applyChange(message.getInt(), type, ByteBuffer.allocate(0));
                }
            }
            case ReplicationStream.UNREADABLE_CHANGE -> {
                FollowedTable table = tables.findTable(message.getInt());
                if (table != null) {
                    tables.failTable(table, RowShape.readString(message));
                }
            }
            case 'O', 'Y' -> {}
            default ->
                throw new LivemirrorException(SqlState.PROTOCOL_VIOLATION, "unknown pgoutput message type " + type);
        }
        return false;
    }

    private boolean applyLogicalMessage(ByteBuffer message) throws IOException {
        boolean isTransactional = message.get() != 0;
        long lsn = message.getLong();
        if (!RowShape.readString(message).equals(heartbeatPrefix)) {
            return false;
        }
        message.getInt();
        pendingHeartbeatMicros = checkTimestamp(
                Long.parseLong(StandardCharsets.US_ASCII.decode(message).toString()));
        return !isTransactional && finishTransaction(lsn);
    }

    private boolean finishTransaction(long endLsn) throws IOException {
        tables.commit(endLsn);
        if (pendingHeartbeatMicros == NO_HEARTBEAT) {
            return false;
        }
        tables.log.sendHeartbeat(pendingHeartbeatMicros);
        pendingHeartbeatMicros = NO_HEARTBEAT;
        return true;
    }

    private void applyChange(int oid, byte type, ByteBuffer body)
            throws SQLException, IOException, InterruptedException {
        Relation relation = relations.get(oid);
        if (relation == null) {
            throw new LivemirrorException(
                    SqlState.PROTOCOL_VIOLATION, "a change to relation " + oid + " precedes its Relation message");
        }
        if (!relation.isChecked) {
            // The source repeats the Relation message after any DDL on the table, also DDL that keeps its shape.
            watcher.includeTransaction(xid);
            relation.isChecked = true;
        }
        if (relation.revision != tables.getRevision()) {
            resolveRelation(oid, relation);
        }
        FollowedTable table = relation.table;
        if (table == null) {
            return;
        }
        if (table.load != null) {
            table.load.deferChange(xid, relation.decoder == null ? ChangeSpool.OTHER_SHAPE : type, body);
        } else if (table.mapping.isLoaded()) {
            decodeChange(table, relation.decoder, type, body);
        }
    }

    private void decodeChange(FollowedTable table, @Nullable ChangeDecoder decoder, byte type, ByteBuffer body) {
        if (decoder == null) {
            tables.invalidateTable(
                    table, "a change has columns or a key that existed only between two readings of the catalog");
            return;
        }
        try {
            decoder.decodeChange(type, body, tables.log.getTransaction());
        } catch (LivemirrorException exception) {
            tables.failTable(table, exception.getMessage());
        }
    }

    private void resolveRelation(int oid, Relation relation) {
        FollowedTable table = tables.findTable(oid);
        RowConverter converter = table == null || table.schema == null
                ? null
                : table.mapping.findConverter(relation.shape, table.schema);
        relation.revision = tables.getRevision();
        relation.table = table;
        relation.decoder = converter == null || !converter.isKeyWithin(relation.identityColumns)
                ? null
                : new ChangeDecoder(converter);
    }

    private static long checkTimestamp(long micros) {
        long skewMillis = micros / 1000 - System.currentTimeMillis();
        if (skewMillis > MAX_CLOCK_SKEW.toMillis()) {
            throw new LivemirrorException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "the source's clock is " + skewMillis + " ms ahead of this node's; synchronize the clocks");
        }
        return micros;
    }
}
