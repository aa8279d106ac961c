package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.read.RowDecoder;
import io.livemirror.connector.runtime.read.SplitReader;
import io.livemirror.connector.runtime.read.TableReader;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeRow;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Copies the rows of one snapshot over several connections, which share its splits. */
final class TableCopier {

    private static final int MAX_TRANSACTION_ROW_COUNT = 2048;
    private static final int MAX_TRANSACTION_BYTES = 256 << 10;
    private static final long POLL_MILLIS = 20;

    /** Receives the copied rows, on several threads. They are valid only during the call. */
    @FunctionalInterface
    interface RowSink {
        void acceptRows(List<ChangeRow> rows) throws IOException, SQLException;
    }

    private final ConnectorContext context;
    private final TableSchema schema;
    private final SessionScope scope;
    private final RowSink sink;
    private final AtomicLong nextSplitIndex = new AtomicLong();
    private volatile ProgressMeter meter = new ProgressMeter(0);
    private final AtomicLong copiedRowCount = new AtomicLong();
    private volatile long splitCount;
    private volatile long startNanos;

    TableCopier(ConnectorContext context, TableSchema schema, SessionScope scope, RowSink sink) {
        this.context = context;
        this.schema = schema;
        this.scope = scope;
        this.sink = sink;
    }

    String describeProgress() {
        return splitCount == 0 ? "" : ", %d rows%s".formatted(copiedRowCount.get(), meter.describeProgress());
    }

    void copyRows(TableReader reader) throws SQLException, IOException, InterruptedException {
        splitCount = reader.planSplits();
        meter = new ProgressMeter(splitCount);
        int helperCount = (int) Math.min(context.options().loadConnectionCount(), splitCount) - 1;
        CountDownLatch runningHelpers = new CountDownLatch(helperCount);
        startNanos = System.nanoTime();
        for (int index = 0; index < helperCount; index++) {
            scope.startThread(context.formatThreadName("copy"), () -> {
                try (SplitReader helper = reader.openSplitReader()) {
                    copySplits(helper, reader.createDecoder());
                }
                runningHelpers.countDown();
            });
        }
        copySplits(reader, reader.createDecoder());
        while (!runningHelpers.await(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
            scope.requireActive();
        }
    }

    private void copySplits(SplitReader reader, RowDecoder decoder)
            throws SQLException, IOException, InterruptedException {
        RowBuffer buffer = new RowBuffer(decoder);
        for (long index = nextSplitIndex.getAndIncrement();
                index < splitCount;
                index = nextSplitIndex.getAndIncrement()) {
            reader.readSplit(index, buffer);
            buffer.flushRows();
            meter.addCompleted(1);
        }
    }

    private void insertRows(List<ChangeRow> rows) throws SQLException, IOException, InterruptedException {
        sink.acceptRows(rows);
        long rowCount = copiedRowCount.addAndGet(rows.size());
        scope.sleepNanos(startNanos + context.options().computeLoadNanos(rowCount) - System.nanoTime());
    }

    /** Decodes the rows of one transaction outside the lock. */
    private final class RowBuffer implements SplitReader.RowConsumer {
        private final RowDecoder decoder;
        private final List<ChangeRow> rows = new ArrayList<>();
        private int rowCount;
        private int byteCount;

        RowBuffer(RowDecoder decoder) {
            this.decoder = decoder;
        }

        @Override
        public void acceptRow(byte[] encodedRow) throws SQLException, IOException, InterruptedException {
            if (rowCount == rows.size()) {
                rows.add(new ChangeRow(schema));
            }
            decoder.decodeRow(encodedRow, rows.get(rowCount++));
            byteCount += encodedRow.length;
            if (rowCount == MAX_TRANSACTION_ROW_COUNT || byteCount >= MAX_TRANSACTION_BYTES) {
                flushRows();
            }
        }

        void flushRows() throws SQLException, IOException, InterruptedException {
            insertRows(rows.subList(0, rowCount));
            rowCount = 0;
            byteCount = 0;
        }
    }
}
