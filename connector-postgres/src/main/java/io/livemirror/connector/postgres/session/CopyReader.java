package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.RowConverter;
import io.livemirror.connector.postgres.decode.TextTuple;
import io.livemirror.connector.postgres.source.CopyStream;
import io.livemirror.connector.postgres.source.KeyOrder;
import io.livemirror.connector.postgres.source.ObjectNames;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.connector.postgres.source.TableLocks;
import io.livemirror.connector.postgres.source.TableQueries;
import io.livemirror.connector.postgres.source.XidSnapshot;
import io.livemirror.connector.runtime.read.KeyRange;
import io.livemirror.connector.runtime.read.RowDecoder;
import io.livemirror.connector.runtime.read.SplitReader;
import io.livemirror.connector.runtime.read.TableReader;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeRow;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a table with COPY. A split is a range of its pages, and a row is a line of text. */
final class CopyReader implements TableReader {
    /** 32 MiB at the default page size. */
    private static final long SPLIT_PAGE_COUNT = 4096;

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final PostgresContext context;
    private final String publicationName;
    private final PublishedTable table;
    private final List<PublishedColumn> columns;
    private final RowConverter converter;
    private final SessionScope scope;
    private final SourceConnection connection;
    private final LoadConnection.Cache cache;
    private final LoadConnection loadConnection;
    /** Receives the position that the stream must pass for each snapshot. */
    private final LongConsumer snapshotListener;

    private boolean isReusable;
    private @Nullable KeyOrder keyOrder;
    private long snapshotLsn;
    private String splitQuery = "";
    private String snapshotName = "";

    CopyReader(
            PostgresContext context,
            String publicationName,
            TableMapping mapping,
            TableSchema schema,
            SessionScope scope,
            LoadConnection.Cache cache,
            LongConsumer snapshotListener)
            throws SQLException {
        this.context = context;
        this.publicationName = publicationName;
        this.scope = scope;
        this.snapshotListener = snapshotListener;
        table = mapping.source();
        columns = mapping.listFilledColumns(schema);
        converter = RowConverter.createConverter(mapping, columns, schema);
        this.cache = cache;
        loadConnection = scope.addResource(cache.acquireConnection());
        connection = loadConnection.reader;
    }

    @Override
    public RowDecoder createDecoder() {
        TextTuple tuple = converter.createTuple();
        return new RowDecoder() {
            @Override
            public void decodeRow(byte[] line, ChangeRow row) {
                tuple.readCopyLine(line);
                converter.convertRow(tuple, row);
            }

            @Override
            public List<String> readKey(byte[] line) {
                tuple.readCopyLine(line.clone());
                List<String> key = new ArrayList<>(tuple.readKey(
                        table.listKeyColumns().stream().map(columns::indexOf).toList()));
                int memberIndex = columns.indexOf(PublishedColumn.TABLE_OID);
                key.addAll(memberIndex < 0 ? List.of("0") : tuple.readKey(List.of(memberIndex)));
                return key;
            }
        };
    }

    @Override
    public boolean supportsChunks() {
        return true;
    }

    @Override
    public void waitForTransactions() throws SQLException, InterruptedException {
        // Taking a transaction id would make the next heartbeat compute the catalog's checksum. An age counts from the
        // next id.
        String nextXid = connection.queryText(
                "SELECT xmax::text::int8 + age(xid(xmax)) FROM pg_snapshot_xmax(pg_current_snapshot()) xmax");
        while (!connection
                .queryText("SELECT (pg_snapshot_xmin(pg_current_snapshot()) >= ?::xid8)::text", nextXid)
                .equals("true")) {
            scope.sleepNanos(POLL_NANOS);
        }
        loadConnection.startWatchdog();
    }

    @Override
    public LongPredicate readVisibleTransactions() throws SQLException {
        XidSnapshot snapshot = XidSnapshot.read(connection);
        return xid -> snapshot.includesTransaction((int) xid);
    }

    @Override
    public LongPredicate beginSnapshot() throws SQLException {
        // The lock precedes the snapshot, because a table that is rewritten after a snapshot is empty for it.
        TableLocks.beginRead(connection, table, "");
        LongPredicate snapshot = readVisibleTransactions();
        if (!Publication.hasTable(connection, publicationName, table)) {
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE,
                    "its definition changed as its load began, so the load will restart");
        }
        snapshotLsn = ReplicationSlot.parseLsn(connection.queryText("SELECT pg_current_wal_insert_lsn()"));
        snapshotListener.accept(snapshotLsn);
        return snapshot;
    }

    @Override
    public long getSnapshotOffset() {
        return snapshotLsn;
    }

    @Override
    public void endSnapshot() throws SQLException {
        connection.execute("ROLLBACK");
        // A load in chunks goes on, and can still fail in the middle of a statement.
        isReusable = !snapshotName.isEmpty();
    }

    @Override
    public long planSplits() throws SQLException {
        String sizeQuery =
                "SELECT coalesce(max(pg_relation_size(oid::oid)), 0) / current_setting('block_size')::int FROM unnest(?::int8[]) oid";
        long[] oids =
                table.fileNodes().keySet().stream().mapToLong(Long::longValue).toArray();
        long splitCount = Long.parseLong(connection.queryText(sizeQuery, oids)) / SPLIT_PAGE_COUNT + 1;
        splitQuery = TableQueries.formatQuery(table, connection, columns);
        snapshotName = connection.queryText("SELECT pg_export_snapshot()");
        return splitCount;
    }

    @Override
    public void readSplit(long splitIndex, RowConsumer consumer)
            throws SQLException, IOException, InterruptedException {
        copyPages(connection, splitIndex, consumer);
    }

    @Override
    public SplitReader openSplitReader() throws SQLException {
        SourceConnection helper = scope.addResource(context.connections().connect(SourceServer.Purpose.BULK));
        loadConnection.startWatchdog().guardConnection(helper);
        // The server cannot see that the first connection waits for this one, so DDL that queued between their locks
        // would block all three forever.
        TableLocks.beginRead(
                helper, table, "SET TRANSACTION SNAPSHOT '" + snapshotName + "'; SET LOCAL lock_timeout = '10s'");
        return new SplitReader() {
            @Override
            public void readSplit(long splitIndex, RowConsumer consumer)
                    throws SQLException, IOException, InterruptedException {
                copyPages(helper, splitIndex, consumer);
            }

            @Override
            public void close() {
                helper.close();
            }
        };
    }

    @Override
    public List<byte[]> readChunk(List<String> lowerKey, int maxRowCount, long maxByteCount) throws SQLException {
        List<String> conditions = readKeyOrder(lowerKey).listHigherRanges(lowerKey);
        List<byte[]> lines = readLines(conditions, maxRowCount, maxByteCount);
        // The byte limit can fall between the rows that several members have for one key.
        return table.hierarchy().hasMemberKeys()
                        && lines.stream().mapToLong(line -> line.length).sum() >= maxByteCount
                ? readLines(conditions, lines.size(), Long.MAX_VALUE)
                : lines;
    }

    @Override
    public List<String> createBound(List<String> lastKey) {
        return Objects.requireNonNull(keyOrder).createBound(lastKey);
    }

    @Override
    public List<byte[]> readRows(List<List<String>> keys, int maxRowCount, long maxByteCount) throws SQLException {
        String condition =
                keys.stream().map(readKeyOrder(List.of())::formatEquality).collect(Collectors.joining(" OR "));
        return readLines(List.of(condition), maxRowCount, maxByteCount);
    }

    @Override
    public Map<List<String>, Boolean> testKeys(KeyRange range, Set<List<String>> keys) throws SQLException {
        return readKeyOrder(range.lowerKey()).testKeys(connection, range, keys);
    }

    @Override
    public void close() {
        if (isReusable) {
            scope.removeResource(loadConnection);
            cache.releaseConnection(loadConnection);
        } else {
            loadConnection.close();
        }
    }

    /** Returns the order of {@code bound}, or the last one if that is empty. */
    private KeyOrder readKeyOrder(List<String> bound) throws SQLException {
        if (keyOrder == null || !keyOrder.isOrderOf(bound)) {
            keyOrder = KeyOrder.readOrder(connection, table, bound);
        }
        return keyOrder;
    }

    private void copyPages(SourceConnection reader, long splitIndex, RowConsumer consumer)
            throws SQLException, IOException, InterruptedException {
        String range = "ctid >= '(%d,0)' AND ctid < '(%d,0)'"
                .formatted(splitIndex * SPLIT_PAGE_COUNT, (splitIndex + 1) * SPLIT_PAGE_COUNT);
        CopyStream copy = reader.startCopy("COPY (" + splitQuery + " AND " + range + ") TO STDOUT");
        for (byte[] line = copy.readRow(); line != null; line = copy.readRow()) {
            consumer.acceptRow(line);
        }
        reader.execute(ObjectNames.RESTORE_SEARCH_PATH);
    }

    private List<byte[]> readLines(List<String> conditions, int maxRowCount, long maxByteCount) throws SQLException {
        String query = TableQueries.formatQuery(table, connection, columns);
        List<byte[]> lines = new ArrayList<>();
        long byteCount = 0;
        for (String condition : conditions) {
            if (lines.size() >= maxRowCount || byteCount >= maxByteCount) {
                break;
            }
            CopyStream copy = connection.startCopy("COPY (%s AND (%s)%s) TO STDOUT"
                    .formatted(query, condition, readKeyOrder(List.of()).formatLimit(maxRowCount - lines.size())));
            for (byte[] line = copy.readRow(); line != null; line = copy.readRow()) {
                if (byteCount < maxByteCount) {
                    lines.add(line);
                    byteCount += line.length;
                }
            }
            connection.execute(ObjectNames.RESTORE_SEARCH_PATH);
        }
        return lines;
    }
}
