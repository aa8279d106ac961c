package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the batches that {@link ChangeBatchBuilder} encodes. No method changes its buffer's position. Integers are
 * varints, and each array is frame-of-reference and bit-packed.
 *
 * <pre>
 * batch:  format version, decoded bytes, first sequence, fragment index, flags, [heartbeat], transaction count,
 *         commit timestamps, whether it requires current definitions, table count, tables, CRC-32, 1, 3 unused bytes
 * table:  id, version, change count, operations, transaction index deltas, row columns, key columns, rounded columns
 * column: id, type OID, type modifier, [encoding and union of states, [null bitmap], [omitted bitmap], present values]
 * </pre>
 *
 * That is version 4; see {@link ColumnEncoding} and {@link RowSelection}. Earlier versions end with 8 zero bytes, and have
 *
 * <pre>
 * column: id, type OID, type modifier, union of states, [states], values or lengths, [plain or LZ4 bytes]
 * </pre>
 *
 * Such a column with omitted rows is sparse: it has values or lengths only for its present rows. Version 1, which old logs hold,
 * lacks the decoded bytes, the requirement, the rounded columns and sparse columns. From version 3, the row of an
 * {@link Operation#UPDATE_KEY} may omit key columns.
 */
public final class ChangeBatchCodec {
    public static final int MAX_BATCH_BYTES = 32 << 20;

    private static final int FORMAT_VERSION = 2;
    private static final int OMITTED_KEYS_FORMAT_VERSION = 3;
    private static final int TYPED_FORMAT_VERSION = 4;
    private static final int MAX_ELEMENT_COUNT = 1 << 17;
    private static final int MAX_COLUMN_COUNT = 1600;
    /** The columns that a {@link TableSequence} decodes at a time, besides those of one more table. */
    private static final int MAX_SEQUENCE_COLUMN_COUNT = 2048;
    /** What it allocates at a time for added and widened columns, which a batch's declared size does not count. */
    private static final int MAX_SEQUENCE_ADDED_BYTES = 512 << 10;

    private static final int ENDS_INSIDE_TRANSACTION = 1;
    private static final int HAS_HEARTBEAT = 2;

    private ChangeBatchCodec() {}

    public static BatchHeader decodeHeader(ByteBuffer encoded) {
        BatchInput input = new BatchInput(encoded, null);
        readPrefix(input);
        return readHeader(input);
    }

    /** Returns about how much memory the decoded batch takes. A version 1 batch does not say, and gives 0. */
    public static int readDecodedBytes(byte[] encoded) {
        return Math.max(0, readPrefix(new BatchInput(ByteBuffer.wrap(encoded), null)));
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
        return decodeAndValidate(encoded, schemas, null);
    }

    /** Decodes into {@code arrays}, unless that is null. */
    public static ChangeBatch decodeAndValidate(
            ByteBuffer encoded, SchemaResolver schemas, @Nullable DecodeArrays arrays) {
        if (arrays != null) {
            arrays.releaseAll();
        }
        return readBatch(new BatchInput(encoded, arrays), schemas, true);
    }

    /**
     * Starts decoding a batch, and validating it if {@code validates}. The first tables use {@code arrays}, unless that is
     * null.
     */
    public static TableSequence openTables(
            ByteBuffer encoded, SchemaResolver schemas, boolean validates, @Nullable DecodeArrays arrays) {
        if (arrays != null) {
            arrays.releaseAll();
        }
        return new TableReader(new BatchInput(encoded, arrays), schemas, validates, true);
    }

    static void writeChecksum(byte[] encoded) {
        int end = encoded.length - BatchOutput.PADDING_BYTES;
        BatchOutput.LONG_VIEW.set(encoded, end, computeChecksum(encoded, 0, end));
    }

    /**
     * The polynomial must differ from that of the log's digests, CRC-32C: all byte strings of one length that end with their
     * own CRC have the same CRC. The result is never 0, so validation also refuses a batch whose version number is damaged.
     */
    static long computeChecksum(byte[] bytes, int start, int end) {
        CRC32 checksum = new CRC32();
        checksum.update(bytes, start, end - start);
        return (1L << Integer.SIZE) | checksum.getValue();
    }

    static void writeHeader(BatchHeader header, int decodedBytes, BatchOutput output) {
        output.writeUnsigned(TYPED_FORMAT_VERSION);
        output.writeUnsigned(decodedBytes);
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

    /** Returns the declared decoded bytes, or -1 for version 1. */
    private static int readPrefix(BatchInput input) {
        return readPrefix(input, input.readUnsigned());
    }

    private static int readPrefix(BatchInput input, long formatVersion) {
        if (formatVersion == 1) {
            return -1;
        }
        if (formatVersion < FORMAT_VERSION || formatVersion > TYPED_FORMAT_VERSION) {
            throw createMalformed("its format version is %d, not %d to %d"
                    .formatted(formatVersion, FORMAT_VERSION, TYPED_FORMAT_VERSION));
        }
        int decodedBytes = input.readBounded("decodedBytes", MAX_BATCH_BYTES);
        input.limitAllocation(decodedBytes);
        return decodedBytes;
    }

    private static BatchHeader readHeader(BatchInput input) {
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
        return new TableReader(input, schemas, validates, false).readTables();
    }

    private static final class TableReader implements TableSequence {
        private final BatchInput input;
        private final SchemaResolver schemas;
        private final boolean isBounded;
        private final long formatVersion;
        private final BatchHeader header;
        private final boolean requiresCurrentVersion;
        /** Null unless the batch is validated. */
        private final @Nullable IntHashSet tableIds;

        private int remainingCount;
        private SentTable.@Nullable Splitter unfinishedTable;

        TableReader(BatchInput input, SchemaResolver schemas, boolean validates, boolean isBounded) {
            this.input = input;
            this.schemas = schemas;
            this.isBounded = isBounded;
            formatVersion = input.readUnsigned();
            boolean isVersion1 = readPrefix(input, formatVersion) < 0;
            if (isVersion1 && validates) {
                throw createMalformed("its format version is 1, not " + FORMAT_VERSION);
            }
            if (validates || formatVersion == TYPED_FORMAT_VERSION) {
                input.checkPadding(formatVersion == TYPED_FORMAT_VERSION);
            }
            header = readHeader(input);
            requiresCurrentVersion = !isVersion1 && input.readBounded("requiresCurrentDefinitions", 1) == 1;
            remainingCount = input.readBounded("tableCount", MAX_ELEMENT_COUNT);
            tableIds = validates ? new IntHashSet() : null;
        }

        @Override
        public ChangeBatch readTables() {
            List<TableChanges> tables = new ArrayList<>();
            int columnCount = 0;
            int addedBytes = 0;
            while (hasMoreTables()
                    && columnCount < MAX_SEQUENCE_COLUMN_COUNT
                    && addedBytes < MAX_SEQUENCE_ADDED_BYTES) {
                SentTable.Splitter table = unfinishedTable == null ? openNextTable() : unfinishedTable;
                if (table == null) {
                    continue;
                }
                SentTable part = table.readPart(isBounded ? MAX_SEQUENCE_ADDED_BYTES - addedBytes : Long.MAX_VALUE);
                tables.add(
                        part.mapChanges(table.schema, tableIds != null, formatVersion >= OMITTED_KEYS_FORMAT_VERSION));
                unfinishedTable = table.hasMoreChanges() ? table : null;
                if (isBounded) {
                    columnCount += table.schema.columns().size();
                    addedBytes += part.operations().length * table.addedBytesPerChange;
                }
            }
            // The next call can be on another thread.
            input.stopReusingArrays();
            if (!hasMoreTables()) {
                input.checkEnd();
            }
            return new ChangeBatch(header, tables);
        }

        @Override
        public boolean hasMoreTables() {
            return remainingCount > 0 || unfinishedTable != null;
        }

        /** Returns null for a table that has been dropped. */
        private SentTable.@Nullable Splitter openNextTable() {
            remainingCount--;
            SentTable.Splitter table = readTable(
                    input, header.commitTimestamps(), schemas, tableIds != null, formatVersion, requiresCurrentVersion);
            if (table != null && tableIds != null && !tableIds.add(table.schema.id())) {
                throw createMalformed("table \"%s\" appears twice".formatted(table.schema.formatName()));
            }
            return table;
        }
    }

    private static SentTable.@Nullable Splitter readTable(
            BatchInput input,
            long[] commitTimestamps,
            SchemaResolver schemas,
            boolean validates,
            long formatVersion,
            boolean requiresCurrentVersion) {
        int tableId = input.readBounded("tableId", Integer.MAX_VALUE);
        int version = input.readBounded("schemaVersion", Integer.MAX_VALUE);
        int changeCount = input.readBounded("changeCount", MAX_ELEMENT_COUNT);
        byte[] operations = readOperations(input, changeCount);
        int[] transactionIndexes = readTransactionIndexes(input, changeCount, commitTimestamps.length);
        int rowCount = 0;
        int keyCount = 0;
        for (byte operation : operations) {
            rowCount += Operation.countRows(operation);
            keyCount += Operation.countKeys(operation);
        }
        RowSelection selection = RowSelection.acquireSelection(changeCount);
        List<SentColumn> sentRows = formatVersion == TYPED_FORMAT_VERSION
                ? readTypedColumns(input, selection.orderRows(operations, transactionIndexes, commitTimestamps, false))
                : readColumns(input, rowCount);
        List<SentColumn> sentKeys = formatVersion == TYPED_FORMAT_VERSION
                ? readTypedColumns(input, selection.orderRows(operations, transactionIndexes, commitTimestamps, true))
                : readColumns(input, keyCount);
        Map<Integer, DataType> roundedTypes = formatVersion == 1 ? Map.of() : readRoundedTypes(input, sentRows);
        if (validates) {
            int[] columnIds = new int[sentRows.size()];
            Arrays.setAll(columnIds, index -> sentRows.get(index).id());
            schemas.noteWrittenTable(
                    new WrittenTable(tableId, version, columnIds, roundedTypes, requiresCurrentVersion));
        }
        TableSchema schema = schemas.findSchema(tableId, version);
        return schema == null
                ? null
                : new SentTable.Splitter(
                        new SentTable(version, operations, transactionIndexes, sentRows, rowCount, sentKeys, keyCount),
                        schema);
    }

    private static Map<Integer, DataType> readRoundedTypes(BatchInput input, List<SentColumn> columns) {
        Map<Integer, DataType> types = new HashMap<>();
        for (int remaining = input.readBounded("roundedColumnCount", columns.size()); remaining > 0; remaining--) {
            SentColumn column = columns.get(input.readBounded("roundedColumnIndex", columns.size() - 1));
            types.put(column.id(), column.type());
        }
        return types;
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

    private static List<SentColumn> readTypedColumns(BatchInput input, RowSelection rows) {
        return new ColumnDecoder(input, rows).readColumns(input.readBounded("columnCount", MAX_COLUMN_COUNT));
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
