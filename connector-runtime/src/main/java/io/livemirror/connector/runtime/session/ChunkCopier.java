package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.read.ChangeDecoder;
import io.livemirror.connector.runtime.read.KeyRange;
import io.livemirror.connector.runtime.read.RowDecoder;
import io.livemirror.connector.runtime.read.TableReader;
import io.livemirror.connector.runtime.schema.TableMapping;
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
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Copies a table in the order of its keys, one chunk per snapshot and per transaction of the log (journal/bugs/b20-interrupted-load.md). */
final class ChunkCopier {
    private static final int MAX_CHUNK_BYTES = 4 << 20;
    private static final int FIRST_ROW_LIMIT = 1024;
    private static final int MAX_ROW_LIMIT = 1 << 17;

    private final ConnectorContext context;
    private final TableSchema schema;
    private final int keyColumnCount;
    private final TableReader reader;
    private final RowDecoder rowDecoder;
    private List<byte[]> encodedRows = List.of();

    /** The transactions whose changes above the last chunk were discarded, and that its snapshot lacks. */
    private final Set<Long> discardedTransactionIds = new HashSet<>();

    private final RowCompleter completer;
    private final Set<List<String>> incompleteKeys;

    /** Whether the saved chunks cover the whole table, so that only incomplete rows remain. */
    private boolean hasAllKeys;

    private KeyRange range;
    private int rowLimit = FIRST_ROW_LIMIT;

    /** The first chunk starts above {@code prefix}, which is null if no row is loaded. See {@link FollowedTable#incompleteKeys}. */
    ChunkCopier(
            ConnectorContext context,
            TableMapping mapping,
            TableSchema schema,
            TableReader reader,
            @Nullable LoadedPrefix prefix,
            Set<List<String>> incompleteKeys) {
        this.context = context;
        this.schema = schema;
        this.reader = reader;
        keyColumnCount = mapping.source().keyNames().size();
        rowDecoder = reader.createDecoder();
        range = new KeyRange(List.of(), prefix == null ? List.of() : prefix.lastKey);
        hasAllKeys = prefix != null && prefix.lastKey.isEmpty();
        this.incompleteKeys = incompleteKeys;
        completer = new RowCompleter(schema, rowDecoder, incompleteKeys);
    }

    /** Returns the current chunk's upper bound, which is empty for the table's last chunk. */
    List<String> getLastKey() {
        return range.upperKey();
    }

    boolean includesDiscardedChanges(LongPredicate snapshot) {
        return discardedTransactionIds.stream().allMatch(snapshot::test);
    }

    /** Reads the next chunk and the rows {@code repeatedKeys} in the reader's snapshot, and returns the chunk's row count. */
    int readChunk(List<List<String>> repeatedKeys) throws SQLException {
        if (!repeatedKeys.isEmpty()) {
            reader.readRows(repeatedKeys, MAX_ROW_LIMIT, MAX_CHUNK_BYTES)
                    .forEach(row -> completer.addRow(rowDecoder.readKey(row), row));
        }
        if (hasAllKeys) {
            encodedRows = List.of();
            return 0;
        }
        long rowsPerSecond = context.options().loadRowsPerSecond();
        int limit = rowsPerSecond == 0 ? rowLimit : Math.clamp(rowsPerSecond / 4, 1, rowLimit);
        encodedRows = reader.readChunk(range.upperKey(), limit, MAX_CHUNK_BYTES);
        long byteCount = encodedRows.stream().mapToLong(row -> row.length).sum();
        boolean isLast = encodedRows.size() < limit && byteCount < MAX_CHUNK_BYTES;
        range = new KeyRange(
                range.upperKey(),
                isLast
                        ? List.of()
                        : reader.createBound(
                                rowDecoder.readKey(encodedRows.getLast()).subList(0, keyColumnCount)));
        rowLimit = Math.clamp(
                (long) encodedRows.size() * MAX_CHUNK_BYTES / (byteCount + 1), 1, Math.min(4 * limit, MAX_ROW_LIMIT));
        return encodedRows.size();
    }

    /** Adds the chunk's rows to {@code batch}, and the spooled changes to its keys that {@code snapshot} lacks. It empties the spool. */
    void applyChunk(LongPredicate snapshot, ChangeSpool spool, ChangeBatchBuilder batch)
            throws IOException, SQLException {
        ChangeRow row = new ChangeRow(schema);
        for (byte[] encodedRow : encodedRows) {
            rowDecoder.decodeRow(encodedRow, row);
            batch.insert(row);
        }
        discardedTransactionIds.clear();
        while (!spool.isEmpty()) {
            applyChanges(snapshot, spool, batch);
        }
        completer.completeRows(batch, hasAllKeys);
        hasAllKeys = range.upperKey().isEmpty();
    }

    private void applyChanges(LongPredicate snapshot, ChangeSpool spool, ChangeBatchBuilder batch)
            throws IOException, SQLException {
        List<ChangeSpool.Change> changes = new ArrayList<>();
        Set<List<String>> keys = new HashSet<>();
        for (long byteCount = 0; byteCount < MAX_CHUNK_BYTES && !spool.isEmpty(); ) {
            ChangeSpool.Change change = spool.readChange();
            if (snapshot.test(change.transactionId())) {
                continue;
            }
            if (change.decoder() == null) {
                throw new LivemirrorException(
                        SqlState.SERIALIZATION_FAILURE,
                        "it was altered or truncated during its load, so the load will restart");
            }
            changes.add(change);
            keys.addAll(change.decoder().readKeys(change.type(), change.body()));
            discardedTransactionIds.add(change.transactionId());
            byteCount += change.body().remaining();
        }
        Map<List<String>, Boolean> testedKeys = reader.testKeys(range, keys);
        for (ChangeSpool.Change change : changes) {
            ChangeDecoder decoder = Objects.requireNonNull(change.decoder());
            completer.recordChange(change, decoder.readKeys(change.type(), change.body()));
            if (!hasAllKeys) {
                LoadedPrefix.applyChange(
                        change, batch, key -> Objects.requireNonNull(testedKeys.get(key)), incompleteKeys);
            }
        }
    }
}
