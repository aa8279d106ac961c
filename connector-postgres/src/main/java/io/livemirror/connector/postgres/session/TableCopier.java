package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.RowConverter;
import io.livemirror.connector.postgres.decode.TextTuple;
import io.livemirror.connector.postgres.schema.TableMapping;
import io.livemirror.connector.postgres.source.CopyStream;
import io.livemirror.connector.postgres.source.LockWatchdog;
import io.livemirror.connector.postgres.source.ObjectNames;
import io.livemirror.connector.postgres.source.PublishedColumn;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer.Purpose;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Copies the rows of one snapshot over several connections, each of which reads ranges of the table's pages. */
final class TableCopier {
    /** 32 MiB at the default page size. */
    private static final long RANGE_PAGE_COUNT = 4096;

    private static final int MAX_TRANSACTION_ROW_COUNT = 2048;
    private static final int MAX_TRANSACTION_BYTES = 256 << 10;
    private static final long POLL_MILLIS = 20;

    /** Runs an action as one transaction of the log. */
    @FunctionalInterface
    interface TransactionRunner {
        void runTransaction(FollowedTables.LockedAction action) throws IOException, SQLException;
    }

    private final ConnectorContext context;
    private final PublishedTable table;
    private final List<PublishedColumn> columns;
    private final RowConverter converter;
    private final SessionScope scope;
    private final LogWriter log;
    private final TransactionRunner transactions;
    private final AtomicLong nextRangeIndex = new AtomicLong();
    private final AtomicLong finishedRangeCount = new AtomicLong();
    private final AtomicLong copiedRowCount = new AtomicLong();
    private volatile long rangeCount;
    private volatile long startNanos;

    TableCopier(
            ConnectorContext context,
            TableMapping mapping,
            TableSchema schema,
            SessionScope scope,
            LogWriter log,
            TransactionRunner transactions) {
        this.context = context;
        table = mapping.source();
        columns = mapping.listFilledColumns(schema);
        converter = mapping.createConverter(columns, schema);
        this.scope = scope;
        this.log = log;
        this.transactions = transactions;
    }

    String describeProgress() {
        return rangeCount == 0
                ? ""
                : ", %d rows, %d%%".formatted(copiedRowCount.get(), 100 * finishedRangeCount.get() / rangeCount);
    }

    /** Copies the rows that the open transaction of {@code connection} sees. */
    void copyRows(SourceConnection connection, LockWatchdog watchdog)
            throws SQLException, IOException, InterruptedException {
        String sizeQuery =
                "SELECT coalesce(max(pg_relation_size(oid::oid)), 0) / current_setting('block_size')::int FROM unnest(?::int8[]) oid";
        long[] oids =
                table.fileNodes().keySet().stream().mapToLong(Long::longValue).toArray();
        rangeCount = Long.parseLong(connection.queryText(sizeQuery, oids)) / RANGE_PAGE_COUNT + 1;
        String query = table.formatQuery(connection, columns);
        String snapshotName = connection.queryText("SELECT pg_export_snapshot()");
        int helperCount = (int) Math.min(context.options().loadConnectionCount(), rangeCount) - 1;
        CountDownLatch runningHelpers = new CountDownLatch(helperCount);
        startNanos = System.nanoTime();
        for (int index = 0; index < helperCount; index++) {
            scope.startThread(context.formatThreadName("copy"), () -> {
                try (SourceConnection helper =
                        scope.addResource(context.connections().connect(Purpose.BULK))) {
                    watchdog.guardConnection(helper);
                    // The server cannot see that the first connection waits for this one, so DDL that queued between
                    // their locks would block all three forever.
                    helper.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '"
                            + snapshotName + "'; SET LOCAL lock_timeout = '10s'");
                    copyRanges(helper, query);
                }
                runningHelpers.countDown();
            });
        }
        copyRanges(connection, query);
        while (!runningHelpers.await(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
            scope.requireActive();
        }
    }

    private void copyRanges(SourceConnection connection, String query)
            throws SQLException, IOException, InterruptedException {
        TextTuple tuple = converter.createTuple();
        List<ChangeRow> rows = new ArrayList<>();
        for (long index = nextRangeIndex.getAndIncrement();
                index < rangeCount;
                index = nextRangeIndex.getAndIncrement()) {
            String range = "ctid >= '(%d,0)' AND ctid < '(%d,0)'"
                    .formatted(index * RANGE_PAGE_COUNT, (index + 1) * RANGE_PAGE_COUNT);
            CopyStream copy = connection.startCopy("COPY (" + query + " AND " + range + ") TO STDOUT");
            int rowCount = 0;
            int byteCount = 0;
            for (byte[] line = copy.readRow(); line != null; line = copy.readRow()) {
                if (rowCount == rows.size()) {
                    rows.add(new ChangeRow(converter.getSchema()));
                }
                tuple.readCopyLine(line);
                converter.convertRow(tuple, rows.get(rowCount++));
                byteCount += line.length;
                if (rowCount == MAX_TRANSACTION_ROW_COUNT || byteCount >= MAX_TRANSACTION_BYTES) {
                    insertRows(rows.subList(0, rowCount));
                    rowCount = 0;
                    byteCount = 0;
                }
            }
            insertRows(rows.subList(0, rowCount));
            connection.execute(ObjectNames.RESTORE_SEARCH_PATH);
            finishedRangeCount.incrementAndGet();
        }
    }

    private void insertRows(List<ChangeRow> rows) throws SQLException, IOException, InterruptedException {
        log.waitForLoadCapacity();
        transactions.runTransaction(() -> {
            ChangeBatchBuilder transaction = log.getTransaction();
            rows.forEach(transaction::insert);
        });
        long rowCount = copiedRowCount.addAndGet(rows.size());
        scope.sleepNanos(startNanos + context.options().computeLoadNanos(rowCount) - System.nanoTime());
    }
}
