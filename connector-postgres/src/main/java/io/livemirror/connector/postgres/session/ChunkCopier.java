package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.RowConverter;
import io.livemirror.connector.postgres.decode.TextTuple;
import io.livemirror.connector.postgres.schema.TableMapping;
import io.livemirror.connector.postgres.source.CopyStream;
import io.livemirror.connector.postgres.source.KeyOrder;
import io.livemirror.connector.postgres.source.PublishedColumn;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.XidSnapshot;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Copies a table in the order of its keys, one chunk per snapshot and per transaction of the log (journal/b20-interrupted-load.md). */
final class ChunkCopier {
    private static final int MAX_CHUNK_BYTES = 4 << 20;
    private static final int FIRST_ROW_LIMIT = 1024;
    private static final int MAX_ROW_LIMIT = 1 << 17;

    private final ConnectorContext context;
    private final PublishedTable table;
    private final List<PublishedColumn> columns;
    private final RowConverter converter;
    private final SourceConnection connection;
    private final KeyOrder order;
    private final List<byte[]> lines = new ArrayList<>();

    /** The transactions whose changes above the last chunk were discarded, and that its snapshot lacks. */
    private final Set<Integer> discardedXids = new HashSet<>();

    private KeyOrder.Range range;
    private int rowLimit = FIRST_ROW_LIMIT;

    /** The first chunk starts above {@code lastKey}, which is empty if no row is loaded. */
    ChunkCopier(
            ConnectorContext context,
            TableMapping mapping,
            TableSchema schema,
            SourceConnection connection,
            List<String> lastKey)
            throws SQLException {
        this.context = context;
        this.connection = connection;
        table = mapping.source();
        columns = mapping.listFilledColumns(schema);
        converter = mapping.createConverter(columns, schema);
        order = new KeyOrder(connection, table);
        range = new KeyOrder.Range(List.of(), lastKey);
    }

    /** Returns the current chunk's upper bound, which is empty for the table's last chunk. */
    List<String> getLastKey() {
        return range.upperKey();
    }

    boolean includesDiscardedChanges(XidSnapshot snapshot) {
        return discardedXids.stream().allMatch(snapshot::includesTransaction);
    }

    /** Reads the next chunk in the connection's open transaction, and returns its row count. */
    int readChunk() throws SQLException {
        long rowsPerSecond = context.options().loadRowsPerSecond();
        int limit = rowsPerSecond == 0 ? rowLimit : Math.clamp(rowsPerSecond / 4, 1, rowLimit);
        CopyStream copy = connection.startCopy("COPY (%s AND %s) TO STDOUT"
                .formatted(table.formatQuery(connection, columns), order.formatNextRows(range.upperKey(), limit)));
        lines.clear();
        long byteCount = 0;
        for (byte[] line = copy.readRow(); line != null; line = copy.readRow()) {
            if (byteCount < MAX_CHUNK_BYTES) {
                lines.add(line);
                byteCount += line.length;
            }
        }
        boolean isLast = lines.size() < limit && byteCount < MAX_CHUNK_BYTES;
        range = new KeyOrder.Range(range.upperKey(), isLast ? List.of() : readKey(lines.getLast()));
        rowLimit = Math.clamp(
                (long) lines.size() * MAX_CHUNK_BYTES / (byteCount + 1), 1, Math.min(4 * limit, MAX_ROW_LIMIT));
        return lines.size();
    }

    /** Adds the chunk's rows to {@code batch}, and the spooled changes to its keys that {@code snapshot} lacks. It empties the spool. */
    void applyChunk(XidSnapshot snapshot, ChangeSpool spool, ChangeBatchBuilder batch)
            throws IOException, SQLException {
        TextTuple tuple = converter.createTuple();
        ChangeRow row = new ChangeRow(converter.getSchema());
        for (byte[] line : lines) {
            tuple.readCopyLine(line);
            converter.convertRow(tuple, row);
            batch.insert(row);
        }
        discardedXids.clear();
        while (!spool.isEmpty()) {
            applyChanges(snapshot, spool, batch);
        }
    }

    private void applyChanges(XidSnapshot snapshot, ChangeSpool spool, ChangeBatchBuilder batch)
            throws IOException, SQLException {
        List<ChangeSpool.Change> changes = new ArrayList<>();
        Set<List<String>> keys = new HashSet<>();
        for (long byteCount = 0; byteCount < MAX_CHUNK_BYTES && !spool.isEmpty(); ) {
            ChangeSpool.Change change = spool.readChange();
            if (snapshot.includesTransaction(change.xid())) {
                continue;
            }
            if (change.decoder() == null) {
                throw new LivemirrorException(
                        SqlState.SERIALIZATION_FAILURE,
                        "it was altered or truncated during its load, so the load will restart");
            }
            changes.add(change);
            keys.addAll(change.decoder().readKeys(change.type(), change.body()));
            discardedXids.add(change.xid());
            byteCount += change.body().remaining();
        }
        Map<List<String>, Boolean> testedKeys = order.testKeys(connection, range, keys);
        for (ChangeSpool.Change change : changes) {
            Objects.requireNonNull(change.decoder())
                    .decodeChange(
                            change.type(), change.body(), batch, key -> Objects.requireNonNull(testedKeys.get(key)));
        }
    }

    private List<String> readKey(byte[] line) {
        TextTuple tuple = converter.createTuple();
        tuple.readCopyLine(line.clone());
        return tuple.readKey(
                table.listKeyColumns().stream().map(columns::indexOf).toList());
    }
}
