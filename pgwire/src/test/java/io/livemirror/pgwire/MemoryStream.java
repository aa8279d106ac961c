package io.livemirror.pgwire;

import io.livemirror.connector.runtime.read.ChangeDecoder;
import io.livemirror.connector.runtime.read.KeyRange;
import io.livemirror.connector.runtime.read.RowDecoder;
import io.livemirror.connector.runtime.read.SplitReader;
import io.livemirror.connector.runtime.read.TableReader;
import io.livemirror.connector.runtime.schema.MemberSizes;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.ChangeApplier;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.LoadingStream;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.TableHierarchy;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.time.Clock;
import io.livemirror.core.type.DataType;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Streams and decodes the log of a {@link MemoryDatabase}. */
final class MemoryStream implements LoadingStream, ChangeDecoder, RowDecoder {
    static final PublishedTable TABLE = new PublishedTable(
            20000,
            "public",
            "item",
            false,
            List.of(createColumn(1, "id"), createColumn(2, "amount")),
            List.of("id"),
            null,
            0,
            "",
            Map.of(),
            Map.of(),
            false,
            List.of(),
            TableHierarchy.NONE,
            2);

    private final MemoryDatabase database;
    private final SessionScope scope;
    private final FollowedTables tables;
    private final ChangeApplier applier;
    private MemoryDatabase.Checkpoint checkpoint;

    MemoryStream(
            MemoryDatabase database, SessionScope scope, FollowedTables tables, MemoryDatabase.Checkpoint checkpoint) {
        this.database = database;
        this.scope = scope;
        this.tables = tables;
        this.checkpoint = checkpoint;
        applier = new ChangeApplier(
                tables, (_, prefix, keys) -> compareKeys(prefix.getRange(), keys), this::reconcileTables);
    }

    @Override
    public void applyChanges() throws SQLException, IOException, InterruptedException {
        while (true) {
            tables.runLocked(scope, this::applyLogTail);
            scope.sleepNanos(TimeUnit.MILLISECONDS.toNanos(2));
        }
    }

    @Override
    public void describeTables() throws SQLException, IOException {
        tables.runLocked(scope, this::reconcileTables);
    }

    @Override
    public int getFingerprint(long offset) {
        return checkpoint.fileName().hashCode();
    }

    @Override
    public TableReader openTableReader(TableMapping mapping, TableSchema schema, SessionScope loadScope) {
        return new SnapshotReader();
    }

    @Override
    public void decodeChange(byte type, ByteBuffer body, ChangeBatchBuilder batch) {
        ChangeRow key = new ChangeRow(getTable().getSchema());
        ChangeRow row = new ChangeRow(getTable().getSchema());
        key.setLong(0, body.getLong(0));
        row.setLong(0, body.getLong(Long.BYTES));
        row.setLong(1, body.getLong(2 * Long.BYTES));
        switch (type) {
            case 'I' -> batch.insert(row);
            case 'U' -> batch.update(key, row);
            default -> batch.delete(key);
        }
    }

    @Override
    public boolean decodeChangeAs(byte type, byte resultType, ByteBuffer body, ChangeBatchBuilder batch) {
        decodeChange(resultType, body, batch);
        return false;
    }

    @Override
    public List<List<String>> readKeys(byte type, ByteBuffer body) {
        return List.of(
                List.of(Long.toString(body.getLong(type == 'I' ? Long.BYTES : 0))),
                List.of(Long.toString(readKeyValue(type, body, 1))));
    }

    @Override
    public long readKeyValue(byte type, ByteBuffer body, int columnId) {
        return body.getLong(type == 'D' ? 0 : Long.BYTES);
    }

    @Override
    public void decodeRow(byte[] encodedRow, ChangeRow row) {
        row.clear();
        row.setLong(0, ByteBuffer.wrap(encodedRow).getLong(Long.BYTES));
        row.setLong(1, ByteBuffer.wrap(encodedRow).getLong(2 * Long.BYTES));
    }

    @Override
    public List<String> readKey(byte[] encodedRow) {
        return readKeys((byte) 'I', ByteBuffer.wrap(encodedRow)).getLast();
    }

    private void applyLogTail() throws SQLException, IOException {
        MemoryDatabase.LogTail tail = database.readLog(
                checkpoint.fileName(), (int) (tables.log.getPosition().offset() - checkpoint.baseOffset()));
        for (MemoryDatabase.Transaction transaction : tail.transactions()) {
            tables.advanceTo(transaction.id(), transaction.micros());
            for (MemoryDatabase.Change change : transaction.changes()) {
                applier.applyChange(getTable(), this, transaction.id(), change.type(), change.body());
            }
            tables.commit(transaction.id() + 1);
        }
        if (tail.nextFileName() == null) {
            tables.sendHeartbeat(tail.micros());
        } else {
            checkpoint = new MemoryDatabase.Checkpoint(
                    tail.nextFileName(), tables.log.getPosition().offset(), checkpoint.generation());
            tables.setCheckpoint(checkpoint);
        }
    }

    private FollowedTable getTable() {
        return tables.findTables(TABLE.oid()).getFirst();
    }

    private void reconcileTables() {
        MemberSizes sizes = new MemberSizes(
                Set.of(), Set.of(), tables.getStreamOffset(), Clock.SYSTEM.getWallMicros(), Map.of(), Set.of());
        tables.reconcileTables(() -> List.of(TABLE), sizes, true, false);
    }

    private static PublishedColumn createColumn(int number, String name) {
        return new PublishedColumn(
                number, name, DataType.BIGINT.getOid(), -1, DataType.BIGINT, null, "1", List.of(), false);
    }

    private static Map<List<String>, Boolean> compareKeys(KeyRange range, Collection<List<String>> keys) {
        long lowerId = parseKey(range.lowerKey(), -1);
        long upperId = parseKey(range.upperKey(), Long.MAX_VALUE);
        return keys.stream()
                .distinct()
                .collect(
                        Collectors.toMap(key -> key, key -> parseKey(key, 0) > lowerId && parseKey(key, 0) <= upperId));
    }

    private static long parseKey(List<String> key, long defaultId) {
        return key.isEmpty() ? defaultId : Long.parseLong(key.getFirst());
    }

    private final class SnapshotReader implements TableReader {
        private static final int SPLIT_COUNT = 4;

        private MemoryDatabase.Snapshot snapshot;

        @Override
        public RowDecoder createDecoder() {
            return MemoryStream.this;
        }

        @Override
        public boolean supportsChunks() {
            return true;
        }

        @Override
        public void waitForTransactions() {}

        @Override
        public LongPredicate readVisibleTransactions() {
            return _ -> true;
        }

        @Override
        public LongPredicate beginSnapshot() {
            snapshot = database.takeSnapshot();
            long lastId = snapshot.lastTransactionId();
            return id -> id <= lastId;
        }

        @Override
        public long getSnapshotOffset() {
            return snapshot.lastTransactionId() + 1;
        }

        @Override
        public void endSnapshot() {
            snapshot = null;
        }

        @Override
        public long planSplits() {
            return SPLIT_COUNT;
        }

        @Override
        public SplitReader openSplitReader() {
            return this;
        }

        @Override
        public void readSplit(long splitIndex, RowConsumer consumer)
                throws SQLException, IOException, InterruptedException {
            for (long id : snapshot.amountsById().keySet()) {
                if (id % SPLIT_COUNT == splitIndex) {
                    consumer.acceptRow(readRow(id));
                }
            }
            if (database.failsSplits) {
                throw new SQLException("the connection was reset");
            }
        }

        @Override
        public List<byte[]> readChunk(List<String> lowerKey, int maxRowCount, long maxByteCount) {
            database.chunkCount.incrementAndGet();
            return snapshot.amountsById().tailMap(parseKey(lowerKey, -1), false).keySet().stream()
                    .limit(maxRowCount)
                    .map(this::readRow)
                    .toList();
        }

        @Override
        public List<byte[]> readRows(List<List<String>> keys, int maxRowCount, long maxByteCount) {
            throw new AssertionError("each change has the whole row, so no row is read again");
        }

        @Override
        public Map<List<String>, Boolean> testKeys(KeyRange range, Set<List<String>> keys) {
            return compareKeys(range, keys);
        }

        @Override
        public void close() {}

        private byte[] readRow(long id) {
            return MemoryDatabase.encodeRow(id, id, snapshot.amountsById().get(id));
        }
    }
}
