package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.ChangeDecoder;
import io.livemirror.connector.postgres.decode.RowConverter;
import io.livemirror.connector.postgres.decode.TextTuple;
import io.livemirror.connector.postgres.schema.TableMapping;
import io.livemirror.connector.postgres.source.CopyStream;
import io.livemirror.connector.postgres.source.KeyOrder;
import io.livemirror.connector.postgres.source.ObjectNames;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Copies a table in the order of its keys, one chunk per snapshot and per transaction of the log (journal/bugs/b20-interrupted-load.md). */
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

    private final RowCompleter completer;
    private final Set<List<String>> incompleteKeys;

    /** Whether the saved chunks cover the whole table, so that only incomplete rows remain. */
    private boolean hasAllKeys;

    private KeyOrder.Range range;
    private int rowLimit = FIRST_ROW_LIMIT;

    /** The first chunk starts above {@code prefix}, which is null if no row is loaded. See {@link FollowedTable#incompleteKeys}. */
    ChunkCopier(
            ConnectorContext context,
            TableMapping mapping,
            TableSchema schema,
            SourceConnection connection,
            @Nullable LoadedPrefix prefix,
            Set<List<String>> incompleteKeys)
            throws SQLException {
        this.context = context;
        this.connection = connection;
        table = mapping.source();
        columns = mapping.listFilledColumns(schema);
        converter = mapping.createConverter(columns, schema);
        order = new KeyOrder(connection, table);
        range = new KeyOrder.Range(List.of(), prefix == null ? List.of() : prefix.lastKey);
        hasAllKeys = prefix != null && prefix.lastKey.isEmpty();
        this.incompleteKeys = incompleteKeys;
        completer = new RowCompleter(converter, incompleteKeys);
    }

    /** Returns the current chunk's upper bound, which is empty for the table's last chunk. */
    List<String> getLastKey() {
        return range.upperKey();
    }

    boolean includesDiscardedChanges(XidSnapshot snapshot) {
        return discardedXids.stream().allMatch(snapshot::includesTransaction);
    }

    /** Reads the next chunk and the rows {@code repeatedKeys} in the connection's open transaction, and returns the chunk's row count. */
    int readChunk(List<List<String>> repeatedKeys) throws SQLException {
        if (!repeatedKeys.isEmpty()) {
            readLines(
                    List.of(repeatedKeys.stream().map(order::formatEquality).collect(Collectors.joining(" OR "))),
                    MAX_ROW_LIMIT,
                    MAX_CHUNK_BYTES);
            lines.forEach(line -> completer.addRow(readKey(line), line));
        }
        if (hasAllKeys) {
            lines.clear();
            return 0;
        }
        long rowsPerSecond = context.options().loadRowsPerSecond();
        int limit = rowsPerSecond == 0 ? rowLimit : Math.clamp(rowsPerSecond / 4, 1, rowLimit);
        List<String> conditions = order.listHigherRanges(range.upperKey());
        long byteCount = readLines(conditions, limit, MAX_CHUNK_BYTES);
        if (byteCount >= MAX_CHUNK_BYTES && table.hierarchy().hasMemberKeys()) {
            // The chunk must not end between the rows of one key.
            byteCount = Math.max(byteCount, readLines(conditions, lines.size(), Long.MAX_VALUE));
        }
        boolean isLast = lines.size() < limit && byteCount < MAX_CHUNK_BYTES;
        range = new KeyOrder.Range(
                range.upperKey(),
                isLast
                        ? List.of()
                        : readKey(lines.getLast()).subList(0, table.keyNames().size()));
        rowLimit = Math.clamp(
                (long) lines.size() * MAX_CHUNK_BYTES / (byteCount + 1), 1, Math.min(4 * limit, MAX_ROW_LIMIT));
        return lines.size();
    }

    /** Replaces {@link #lines} with the first rows that match {@code conditions}, and returns their byte count. */
    private long readLines(List<String> conditions, int maxRowCount, long maxByteCount) throws SQLException {
        String query = table.formatQuery(connection, columns);
        lines.clear();
        long byteCount = 0;
        for (String condition : conditions) {
            if (lines.size() >= maxRowCount || byteCount >= maxByteCount) {
                break;
            }
            CopyStream copy = connection.startCopy("COPY (%s AND (%s)%s) TO STDOUT"
                    .formatted(query, condition, order.formatLimit(maxRowCount - lines.size())));
            for (byte[] line = copy.readRow(); line != null; line = copy.readRow()) {
                if (byteCount < maxByteCount) {
                    lines.add(line);
                    byteCount += line.length;
                }
            }
            connection.execute(ObjectNames.RESTORE_SEARCH_PATH);
        }
        return byteCount;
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
        completer.completeRows(batch, hasAllKeys);
        hasAllKeys = range.upperKey().isEmpty();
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
            ChangeDecoder decoder = Objects.requireNonNull(change.decoder());
            completer.recordChange(change, decoder.readKeys(change.type(), change.body()));
            if (!hasAllKeys) {
                decoder.decodeChange(
                        change.type(),
                        change.body().duplicate(),
                        batch,
                        key -> Objects.requireNonNull(testedKeys.get(key)),
                        incompleteKeys);
            }
        }
    }

    /** See {@link ChangeDecoder#readKeys}. */
    private List<String> readKey(byte[] line) {
        TextTuple tuple = converter.createTuple();
        tuple.readCopyLine(line.clone());
        List<String> key = new ArrayList<>(tuple.readKey(
                table.listKeyColumns().stream().map(columns::indexOf).toList()));
        int memberIndex = columns.indexOf(PublishedColumn.TABLE_OID);
        key.addAll(memberIndex < 0 ? List.of("0") : tuple.readKey(List.of(memberIndex)));
        return key;
    }
}
