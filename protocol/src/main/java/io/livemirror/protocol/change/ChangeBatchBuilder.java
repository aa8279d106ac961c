package io.livemirror.protocol.change;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one source's transactions as batches. It emits a batch when it is full, at a heartbeat, at a jump in the
 * sequence and on {@link #flush}. A change that throws adds nothing. Not thread-safe.
 */
public class ChangeBatchBuilder {
    /** Receives each batch with the header that it encodes. */
    @FunctionalInterface
    public interface BatchConsumer {
        void acceptBatch(BatchHeader header, byte[] encodedBatch);
    }

    /** Observes the changes that are added. */
    public interface ChangeListener {
        /** {@code oldKey} is null for an insert, and {@code newRow} for a delete. */
        void onRowChange(TableSchema table, @Nullable ChangeRow oldKey, @Nullable ChangeRow newRow);

        /** A truncation, or the start or the end of a load. */
        void onTableOperation(TableSchema table);
    }

    /** The largest row, with 8 bytes of overhead per column. */
    public static final int MAX_ROW_BYTES = 30 << 20;

    /** Above this decoded size, a batch ends with the current transaction. */
    private static final int TARGET_BATCH_BYTES = 512 << 10;
    /** Above this decoded size, a batch ends inside the current transaction. */
    private static final int SPLIT_BATCH_BYTES = 2 * TARGET_BATCH_BYTES;
    /** Above this total size, the tables' buffers are not kept for the next batch. */
    private static final int MAX_RETAINED_BUFFER_BYTES = 4 * SPLIT_BATCH_BYTES;

    private final BatchConsumer consumer;
    private final Int2ObjectHashMap<TableBuffer> tablesById = new Int2ObjectHashMap<>();
    private final List<TableBuffer> changedTables = new ArrayList<>();
    private BatchOutput output = new BatchOutput();
    private ColumnEncoder encoder = new ColumnEncoder(output);
    private long bufferBytes;
    private @Nullable ChangeListener listener;
    private long[] commitTimestamps = new long[64];
    private int transactionCount;
    private long firstSequence;
    private int fragmentIndex;
    private int decodedBytes;
    private int transactionStartBytes;
    private boolean isInTransaction;
    private boolean hasUnflushedRecords;
    private boolean requiresCurrentDefinitions;

    /** Creates a builder whose heartbeats cover {@code coveredSequence} until a transaction begins. */
    public ChangeBatchBuilder(long coveredSequence, BatchConsumer consumer) {

        this.consumer = consumer;
        firstSequence = coveredSequence + 1;
    }

    /**
     * Makes the cluster refuse, with SQLSTATE 40001, every change whose table has a newer definition. By default it refuses
     * only those that would lose a value or digits.
     */
    public final void requireCurrentDefinitions() {
        requiresCurrentDefinitions = true;
    }

    /** Runs {@code changes} and flushes, with the effect of {@link #requireCurrentDefinitions} on those batches alone. */
    public final void flushUnderCurrentDefinitions(Runnable changes) {
        boolean wasRequired = requiresCurrentDefinitions;
        requiresCurrentDefinitions = true;
        try {
            changes.run();
            flush();
        } finally {
            requiresCurrentDefinitions = wasRequired;
        }
    }

    public final void setListener(@Nullable ChangeListener listener) {
        this.listener = listener;
    }

    public final boolean isInTransaction() {
        return isInTransaction;
    }

    public final void beginTransaction(long sequence, long commitTimestampMicros) {
        checkInTransaction(false, "begin");
        if (sequence < 1) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "sequence=%d is not positive".formatted(sequence));
        }
        checkSequence(sequence);
        if (sequence != firstSequence + transactionCount || mayBeRefused(commitTimestampMicros)) {
            flush();
            firstSequence = sequence;
        }
        transactionStartBytes = decodedBytes;
        addTransaction(commitTimestampMicros);
        isInTransaction = true;
    }

    /** Throws a {@link LivemirrorException} if no transaction may begin with {@code sequence}. */
    protected void checkSequence(long sequence) {}

    public final void insert(ChangeRow row) {
        TableBuffer table = prepareTable(row.getSchema());
        if (!finishChange(table, table.appendInsert(row, transactionCount - 1))) {
            insert(row);
        } else if (listener != null) {
            listener.onRowChange(row.getSchema(), null, row);
        }
    }

    /** Updates the row whose key is in {@code row}. Omitted columns keep their values. */
    public final void update(ChangeRow row) {
        update(row, row);
    }

    /** Updates the row with the key columns of {@code key}; {@code row} may change them. */
    public final void update(ChangeRow key, ChangeRow row) {
        if (key.getSchema().id() != row.getSchema().id()
                || key.getSchema().version() != row.getSchema().version()) {
            throw new IllegalArgumentException("key and row have different table definitions");
        }
        TableBuffer table = prepareTable(row.getSchema());
        if (!finishChange(table, table.appendUpdate(key, row, transactionCount - 1))) {
            update(key, row);
        } else if (listener != null) {
            listener.onRowChange(row.getSchema(), key, row);
        }
    }

    public final void delete(ChangeRow key) {
        TableBuffer table = prepareTable(key.getSchema());
        if (!finishChange(table, table.appendDelete(key, transactionCount - 1))) {
            delete(key);
        } else if (listener != null) {
            listener.onRowChange(key.getSchema(), key, null);
        }
    }

    /** Deletes this source's rows of {@code table}. */
    public final void truncate(TableSchema table) {
        appendOperation(table, Operation.TRUNCATE);
    }

    /** Truncates {@code table}, and makes queries on it fail until {@link #endLoad} commits. */
    public final void beginLoad(TableSchema table) {
        appendOperation(table, Operation.LOAD_BEGIN);
    }

    public final void endLoad(TableSchema table) {
        appendOperation(table, Operation.LOAD_END);
    }

    public final void commit() {
        checkInTransaction(true, "commit");
        isInTransaction = false;
        hasUnflushedRecords = true;
        if (decodedBytes >= TARGET_BATCH_BYTES) {
            flush();
        }
    }

    /**
     * Commits an empty transaction with the open one's sequence and timestamp, and gives the open one the next sequence.
     * The watermark then advances to just before that timestamp. Returns false if a part of the open one was emitted.
     */
    public final boolean insertEmptyTransaction() {
        checkInTransaction(true, "an empty transaction");
        if (fragmentIndex > 0 && transactionCount == 1) {
            return false;
        }
        changedTables.forEach(table -> table.renumberTransaction(transactionCount - 1));
        addTransaction(commitTimestamps[transactionCount - 1]);
        transactionStartBytes += 2 * Long.BYTES;
        hasUnflushedRecords = true;
        return true;
    }

    /** Discards the open transaction. */
    public final void rollback() {
        checkInTransaction(true, "rollback");
        isInTransaction = false;
        transactionCount--;
        decodedBytes = transactionStartBytes;
        changedTables.forEach(table -> table.removeTransaction(transactionCount));
        changedTables.removeIf(TableBuffer::isEmpty);
        if (transactionCount == 0) {
            hasUnflushedRecords = false;
            decodedBytes = 0;
            if (fragmentIndex > 0) {
                fragmentIndex = 0;
                abandonEmittedFragments();
            }
        }
    }

    /** States that every transaction at or below {@code timestampMicros} has been added, and flushes. */
    public final void heartbeat(long timestampMicros) {
        checkInTransaction(false, "heartbeat");
        if (mayBeRefused(timestampMicros)) {
            flush();
        }
        emitBatch(timestampMicros);
    }

    /** Emits everything added so far, including the start of an open transaction. */
    public final void flush() {
        if (hasUnflushedRecords) {
            emitBatch(BatchHeader.NO_HEARTBEAT);
        }
    }

    /** Like {@link #flush}, unless only a part of the open transaction would be emitted: each part takes a log entry. */
    public final void flushCommitted() {
        if (!isInTransaction || transactionCount > 1) {
            flush();
        }
    }

    /** A batch with a future timestamp is refused whole, so the transactions before such a timestamp are emitted first. */
    protected boolean mayBeRefused(long timestampMicros) {
        return false;
    }

    /** Called when a rollback discards a transaction of which a part was emitted. */
    protected void abandonEmittedFragments() {}

    private void addTransaction(long commitTimestampMicros) {
        if (transactionCount == commitTimestamps.length) {
            commitTimestamps = Arrays.copyOf(commitTimestamps, 2 * transactionCount);
        }
        commitTimestamps[transactionCount++] = commitTimestampMicros;
        decodedBytes += 2 * Long.BYTES;
    }

    private void appendOperation(TableSchema schema, byte operation) {
        TableBuffer table = prepareTable(schema);
        finishChange(table, table.appendOperation(operation, transactionCount - 1));
        if (listener != null) {
            listener.onTableOperation(schema);
        }
    }

    private TableBuffer prepareTable(TableSchema schema) {
        checkInTransaction(true, "a change");
        TableBuffer table = tablesById.get(schema.id());
        if (table == null || table.getSchema().version() != schema.version()) {
            if (table != null && !table.isEmpty()) {
                flush();
            }
            table = new TableBuffer(schema, byteCount -> bufferBytes += byteCount);
            tablesById.put(schema.id(), table);
        }
        return table;
    }

    /** Returns false if the change must be added again, because a large row shares no batch with other transactions. */
    private boolean finishChange(TableBuffer table, int changeBytes) {
        if (changeBytes > MAX_ROW_BYTES) {
            table.removeLastChange();
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "table \"%s\": a row of %d bytes exceeds the limit of %d"
                            .formatted(table.getSchema().formatName(), changeBytes, MAX_ROW_BYTES));
        }
        if (changeBytes > TARGET_BATCH_BYTES / 2 && transactionCount > 1) {
            table.removeLastChange();
            emitBatch(BatchHeader.NO_HEARTBEAT);
            return false;
        }
        if (table.getChangeCount() == 1) {
            changedTables.add(table);
        }
        hasUnflushedRecords = true;
        decodedBytes += changeBytes;
        if (decodedBytes >= SPLIT_BATCH_BYTES) {
            flush();
        }
        return true;
    }

    private void emitBatch(long heartbeatTimestamp) {
        BatchHeader header = new BatchHeader(
                firstSequence,
                fragmentIndex,
                isInTransaction,
                Arrays.copyOf(commitTimestamps, transactionCount),
                heartbeatTimestamp);
        ChangeBatchCodec.writeHeader(header, decodedBytes, output);
        output.writeUnsigned(requiresCurrentDefinitions ? 1 : 0);
        output.writeUnsigned(changedTables.size());
        changedTables.forEach(table -> table.drainTo(output, encoder, commitTimestamps));
        changedTables.clear();
        if (isInTransaction) {
            fragmentIndex = transactionCount == 1 ? fragmentIndex + 1 : 1;
            commitTimestamps[0] = commitTimestamps[transactionCount - 1];
            firstSequence += transactionCount - 1;
            transactionCount = 1;
        } else {
            fragmentIndex = 0;
            firstSequence += transactionCount;
            transactionCount = 0;
        }
        decodedBytes = 0;
        hasUnflushedRecords = false;
        byte[] encodedBatch = output.finish();
        ChangeBatchCodec.writeChecksum(encodedBatch);
        if (bufferBytes > MAX_RETAINED_BUFFER_BYTES) {
            tablesById.clear();
            output = new BatchOutput();
            encoder = new ColumnEncoder(output);
            bufferBytes = 0;
        }
        consumer.acceptBatch(header, encodedBatch);
    }

    private void checkInTransaction(boolean expected, String recordName) {
        if (isInTransaction != expected) {
            throw new LivemirrorException(
                    expected ? SqlState.NO_ACTIVE_SQL_TRANSACTION : SqlState.ACTIVE_SQL_TRANSACTION,
                    expected
                            ? recordName + " is outside a transaction"
                            : "%s is inside the transaction with sequence %d, which has no commit"
                                    .formatted(recordName, firstSequence + transactionCount - 1));
        }
    }
}
