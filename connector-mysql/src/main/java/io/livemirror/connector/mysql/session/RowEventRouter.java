package io.livemirror.connector.mysql.session;

import io.livemirror.connector.mysql.binlog.EventTypes;
import io.livemirror.connector.mysql.binlog.TableMap;
import io.livemirror.connector.mysql.client.ByteCursor;
import io.livemirror.connector.mysql.client.MysqlConnection;
import io.livemirror.connector.mysql.schema.MysqlTable;
import io.livemirror.connector.runtime.session.ChangeApplier;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.LoadedPrefix;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.ObjectHashSet;
import org.jspecify.annotations.Nullable;

/** Passes the changes of row events to their mirrored tables. Callers hold the lock. */
final class RowEventRouter {
    /** The server gives a table a new id whenever it opens the table again. */
    private static final int MAX_TARGET_COUNT = 16384;

    /** A table map, and what was derived from it at {@code revision} of the tables. */
    private static final class Target {
        final TableMap map;
        long revision = -1;

        @Nullable
        FollowedTable table;

        @Nullable
        RowImageDecoder decoder;

        Target(TableMap map) {
            this.map = map;
        }
    }

    private final MysqlContext context;
    private final FollowedTables tables;
    private final SchemaTracker schemas;
    private final ChangeApplier applier;
    private final Long2ObjectHashMap<Target> targets = new Long2ObjectHashMap<>();
    private final ObjectHashSet<FollowedTable> changedTables = new ObjectHashSet<>();
    private final Map<LoadedPrefix, KeyOrder> keyOrders = new WeakHashMap<>();

    RowEventRouter(MysqlContext context, FollowedTables tables, SchemaTracker schemas) {
        this.context = context;
        this.tables = tables;
        this.schemas = schemas;
        applier = new ChangeApplier(tables, this::testKeys, schemas::followCatalog);
    }

    void readTableMap(ByteCursor body) {
        long tableId = body.readLittleEndian(TableMap.TABLE_ID_BYTES);
        Target target = targets.get(tableId);
        if (target == null || !target.map.hasContent(body)) {
            targets.put(tableId, new Target(new TableMap(body)));
        }
    }

    /** After a change to a table without transactions, the log keeps the rows that a rollback has undone. */
    void invalidateChangedTables() {
        changedTables.forEach(
                table -> tables.invalidateTable(table, "the binary log has changes that were rolled back"));
    }

    void endTransaction() {
        changedTables.clear();
        if (targets.size() > MAX_TARGET_COUNT) {
            targets.clear();
        }
    }

    void applyRows(int eventType, byte changeType, ByteCursor body, boolean isTruncated, long transactionId)
            throws SQLException, IOException {
        Target target = getTarget(body.readLittleEndian(TableMap.TABLE_ID_BYTES));
        FollowedTable table = target == null ? null : target.table;
        if (target == null || table == null || !table.receivesChanges()) {
            return;
        }
        changedTables.add(table);
        try {
            if (isTruncated) {
                throw MysqlConnection.createLargeRowError();
            }
            RowImageDecoder decoder = getDecoder(target, table);
            skipHeader(eventType, changeType, body);
            ByteBuffer change = ByteBuffer.wrap(body.data);
            while (body.position < body.limit && table.receivesChanges()) {
                int start = body.position;
                decoder.parseImage(body);
                if (changeType == 'U') {
                    decoder.parseImage(body);
                }
                applier.applyChange(
                        table,
                        decoder,
                        transactionId,
                        changeType,
                        change.limit(body.position).position(start));
            }
        } catch (LivemirrorException exception) {
            tables.failTable(table, exception.getMessage());
        }
    }

    /** Returns null for the empty event that can end a statement. */
    private @Nullable Target getTarget(long tableId) {
        Target target = targets.get(tableId);
        if (target != null && target.revision != tables.getRevision()) {
            MysqlTable definition =
                    target.map.databaseName.equals(context.server().getDatabaseName())
                            ? schemas.getSchema().tablesByName().get(target.map.tableName)
                            : null;
            target.revision = tables.getRevision();
            target.table = definition == null
                    ? null
                    : tables.findTables(definition.id()).stream().findFirst().orElse(null);
            target.decoder = null;
        }
        return target;
    }

    private RowImageDecoder getDecoder(Target target, FollowedTable table) throws SQLException {
        if (target.decoder == null) {
            MysqlTable definition =
                    Objects.requireNonNull(schemas.getSchema().tablesByName().get(target.map.tableName));
            target.decoder = new RowImageDecoder(
                    table, definition, target.map.parseColumns(definition, context.characterSets()));
        }
        return target.decoder;
    }

    private static void skipHeader(int eventType, byte changeType, ByteCursor body) {
        body.skipBytes(Short.BYTES);
        if (eventType >= EventTypes.WRITE_ROWS) {
            body.skipBytes((int) body.readLittleEndian(Short.BYTES) - Short.BYTES);
        }
        int columnCount = body.readPacked();
        boolean isFull = eventType != EventTypes.PARTIAL_UPDATE_ROWS;
        for (int imageCount = changeType == 'U' ? 2 : 1; imageCount > 0; imageCount--) {
            for (int remainingCount = columnCount; remainingCount > 0; remainingCount -= Byte.SIZE) {
                isFull &= Integer.numberOfTrailingZeros(~body.readByte()) >= Math.min(remainingCount, Byte.SIZE);
            }
        }
        if (!isFull) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a session logged a partial row; reconnect the sessions that lack binlog_row_image = 'FULL' and binlog_row_value_options = ''");
        }
    }

    private @Nullable Map<List<String>, Boolean> testKeys(
            FollowedTable table, LoadedPrefix prefix, List<List<String>> keys) throws SQLException {
        try {
            KeyOrder order = keyOrders.get(prefix);
            if (order == null) {
                order = new KeyOrder(
                        context.control(),
                        context.server().getDatabaseName(),
                        schemas.getDefinition(table.getMapping()));
                keyOrders.put(prefix, order);
            }
            return order.testKeys(context.control(), prefix.getRange(), Set.copyOf(keys));
        } catch (SQLException failure) {
            // A lost connection throws here, and ends the session instead of the table.
            context.control().execute("DO 0");
            tables.failTable(table, context.source().describeFailure(failure));
            return null;
        }
    }
}
