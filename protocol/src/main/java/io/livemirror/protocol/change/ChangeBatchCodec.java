package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the batches that {@link ChangeBatchBuilder} encodes. No method changes its buffer's position. Integers are
 * varints, and each array is frame-of-reference and bit-packed.
 *
 * <pre>
 * batch:  format version, first sequence, fragment index, flags, [heartbeat], transaction count, commit timestamps,
 *         table count, tables, 8 zero bytes
 * table:  id, version, change count, operations, transaction index deltas, row columns, key columns
 * column: id, type OID, type modifier, union of states, [states], values or lengths, [plain or LZ4 bytes]
 * </pre>
 */
public final class ChangeBatchCodec {
    public static final int MAX_BATCH_BYTES = 32 << 20;

    private static final int FORMAT_VERSION = 1;
    private static final int MAX_ELEMENT_COUNT = 1 << 17;
    private static final int MAX_COLUMN_COUNT = 1600;
    private static final int ENDS_INSIDE_TRANSACTION = 1;
    private static final int HAS_HEARTBEAT = 2;

    private ChangeBatchCodec() {}

    public static BatchHeader decodeHeader(ByteBuffer encoded) {
        return readHeader(new BatchInput(encoded, null));
    }

    /** Decodes a batch that {@link #decodeAndValidate} has accepted. */
    public static ChangeBatch decode(ByteBuffer encoded, SchemaResolver schemas) {
        return readBatch(new BatchInput(encoded, null), schemas, false);
    }

    /** Like {@link #decode(ByteBuffer, SchemaResolver)}, but the result is valid only until {@code arrays} are used again. */
    public static ChangeBatch decode(ByteBuffer encoded, SchemaResolver schemas, DecodeArrays arrays) {
        arrays.releaseAll();
        return readBatch(new BatchInput(encoded, arrays), schemas, false);
    }

    /** Decodes an untrusted batch, and throws a {@code LivemirrorException} unless it can be replayed. */
    public static ChangeBatch decodeAndValidate(ByteBuffer encoded, SchemaResolver schemas) {
        return readBatch(new BatchInput(encoded, null), schemas, true);
    }

    static void writeHeader(BatchHeader header, BatchOutput output) {
        output.writeUnsigned(FORMAT_VERSION);
        output.writeUnsigned(header.firstSequence());
        output.writeUnsigned(header.fragmentIndex());
        output.writeUnsigned((header.endsInsideTransaction() ? ENDS_INSIDE_TRANSACTION : 0)
                | (header.hasHeartbeat() ? HAS_HEARTBEAT : 0));
        if (header.hasHeartbeat()) {
            output.writeSigned(header.heartbeatTimestamp());
        }
        output.writeUnsigned(header.getTransactionCount());
        output.writePacked(header.commitTimestamps(), header.getTransactionCount());
    }

    private static BatchHeader readHeader(BatchInput input) {
        long formatVersion = input.readUnsigned();
        if (formatVersion != FORMAT_VERSION) {
            throw createMalformed("its format version is %d, not %d".formatted(formatVersion, FORMAT_VERSION));
        }
        long firstSequence = input.readUnsigned();
        int fragmentIndex = input.readBounded("fragmentIndex", Integer.MAX_VALUE);
        int flags = input.readBounded("flags", HAS_HEARTBEAT);
        long heartbeat = flags == HAS_HEARTBEAT ? input.readSigned() : BatchHeader.NO_HEARTBEAT;
        long[] commitTimestamps = input.readPacked(input.readBounded("transactionCount", MAX_ELEMENT_COUNT));
        if (firstSequence < 1 || firstSequence > Long.MAX_VALUE - MAX_ELEMENT_COUNT) {
            throw createMalformed("firstSequence=%d is out of range".formatted(firstSequence));
        }
        if (commitTimestamps.length == 0 && (fragmentIndex > 0 || flags == ENDS_INSIDE_TRANSACTION)) {
            throw createMalformed("it is a fragment without a transaction");
        }
        return new BatchHeader(
                firstSequence, fragmentIndex, flags == ENDS_INSIDE_TRANSACTION, commitTimestamps, heartbeat);
    }

    private static ChangeBatch readBatch(BatchInput input, SchemaResolver schemas, boolean validates) {
        BatchHeader header = readHeader(input);
        int tableCount = input.readBounded("tableCount", MAX_ELEMENT_COUNT);
        List<TableChanges> tables = new ArrayList<>();
        for (int tableIndex = 0; tableIndex < tableCount; tableIndex++) {
            TableChanges table = readTable(input, header.getTransactionCount(), schemas, validates);
            if (table != null) {
                tables.add(table);
            }
        }
        input.checkEnd();
        if (validates) {
            IntHashSet tableIds = new IntHashSet();
            for (TableChanges table : tables) {
                if (!tableIds.add(table.schema().id())) {
                    throw createMalformed("table \"%s\" appears twice"
                            .formatted(table.schema().formatName()));
                }
            }
        }
        return new ChangeBatch(header, tables);
    }

    private static @Nullable TableChanges readTable(
            BatchInput input, int transactionCount, SchemaResolver schemas, boolean validates) {
        int tableId = input.readBounded("tableId", Integer.MAX_VALUE);
        int version = input.readBounded("schemaVersion", Integer.MAX_VALUE);
        int changeCount = input.readBounded("changeCount", MAX_ELEMENT_COUNT);
        byte[] operations = readOperations(input, changeCount);
        int[] transactionIndexes = readTransactionIndexes(input, changeCount, transactionCount);
        int rowCount = 0;
        int keyCount = 0;
        for (byte operation : operations) {
            rowCount += Operation.countRows(operation);
            keyCount += Operation.countKeys(operation);
        }
        List<SentColumn> sentRows = readColumns(input, rowCount);
        List<SentColumn> sentKeys = readColumns(input, keyCount);
        TableSchema schema = schemas.findSchema(tableId, version);
        if (schema == null) {
            return null;
        }
        ColumnMapper mapper = new ColumnMapper(schema, version, operations, validates);
        ColumnVector[] rows = new ColumnVector[schema.columns().size()];
        boolean[] @Nullable [] omitted = null;
        for (int columnIndex = 0; columnIndex < rows.length; columnIndex++) {
            SentColumn column = mapper.mapRowColumn(sentRows, columnIndex, rowCount);
            rows[columnIndex] = column.vector();
            if (column.omitted() != null) {
                omitted = omitted == null ? new boolean[rows.length][] : omitted;
                omitted[columnIndex] = column.omitted();
            }
        }
        return new TableChanges(
                schema,
                operations,
                transactionIndexes,
                new Batch(rows, rowCount),
                new Batch(mapper.mapKeyColumns(sentKeys, keyCount), keyCount),
                omitted);
    }

    private static byte[] readOperations(BatchInput input, int changeCount) {
        long[] codes = input.readTemporary(changeCount);
        byte[] operations = new byte[changeCount];
        for (int index = 0; index < changeCount; index++) {
            if (codes[index] < 0 || codes[index] > Operation.LOAD_END) {
                throw createInvalidChange(index);
            }
            operations[index] = (byte) codes[index];
        }
        return operations;
    }

    private static int[] readTransactionIndexes(BatchInput input, int changeCount, int transactionCount) {
        long[] deltas = input.readTemporary(changeCount);
        int[] transactionIndexes = new int[changeCount];
        int transactionIndex = 0;
        for (int index = 0; index < changeCount; index++) {
            if (deltas[index] < 0 || deltas[index] >= transactionCount - transactionIndex) {
                throw createInvalidChange(index);
            }
            transactionIndex += (int) deltas[index];
            transactionIndexes[index] = transactionIndex;
        }
        return transactionIndexes;
    }

    private static LivemirrorException createInvalidChange(int changeIndex) {
        return createMalformed("change %d has an invalid operation or transaction".formatted(changeIndex));
    }

    private static List<SentColumn> readColumns(BatchInput input, int rowCount) {
        int columnCount = input.readBounded("columnCount", MAX_COLUMN_COUNT);
        List<SentColumn> columns = new ArrayList<>(columnCount);
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            columns.add(SentColumn.read(input, rowCount));
        }
        return columns;
    }
}
