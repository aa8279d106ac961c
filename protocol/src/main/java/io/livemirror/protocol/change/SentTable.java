package io.livemirror.protocol.change;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The decoded changes of a batch to one table, with the columns of the sender's definition {@code version}. */
record SentTable(
        int version,
        byte[] operations,
        int[] transactionIndexes,
        List<SentColumn> rows,
        int rowCount,
        List<SentColumn> keys,
        int keyCount) {
    TableChanges mapChanges(TableSchema schema, boolean validates, boolean allowsOmittedKeys) {
        ColumnMapper mapper = new ColumnMapper(schema, version, operations, validates, allowsOmittedKeys);
        ColumnVector[] mappedRows = new ColumnVector[schema.columns().size()];
        boolean[] @Nullable [] omitted = null;
        for (int columnIndex = 0; columnIndex < mappedRows.length; columnIndex++) {
            SentColumn column = mapper.mapRowColumn(rows, columnIndex, rowCount);
            mappedRows[columnIndex] = column.vector();
            if (column.omitted() != null) {
                omitted = omitted == null ? new boolean[mappedRows.length][] : omitted;
                omitted[columnIndex] = column.omitted();
            }
        }
        ColumnVector[] mappedKeys = mapper.mapKeyColumns(keys, keyCount);
        if (omitted != null) {
            mapper.fillOmittedKeys(mappedRows, omitted, mappedKeys);
        }
        return new TableChanges(
                schema,
                operations,
                transactionIndexes,
                new Batch(mappedRows, rowCount),
                new Batch(mappedKeys, keyCount),
                omitted);
    }

    /** Divides the changes into consecutive parts, which bounds the memory of the columns that {@link #schema} has added or widened. */
    static final class Splitter {
        final TableSchema schema;
        final int addedBytesPerChange;
        private final SentTable table;
        private int changeIndex;
        private int rowIndex;
        private int keyIndex;

        Splitter(SentTable table, TableSchema schema) {
            this.table = table;
            this.schema = schema;
            addedBytesPerChange =
                    table.version < schema.version() ? ColumnMapper.estimateAddedRowBytes(table.rows, schema) : 0;
        }

        boolean hasMoreChanges() {
            return changeIndex < table.operations.length;
        }

        /** Returns the next changes, up to the one whose mapping takes their added memory to the positive {@code maxAddedBytes}. */
        SentTable readPart(long maxAddedBytes) {
            int startIndex = changeIndex;
            changeIndex = addedBytesPerChange == 0
                    ? table.operations.length
                    : (int) Math.min(
                            table.operations.length, startIndex + Math.ceilDiv(maxAddedBytes, addedBytesPerChange));
            if (startIndex == 0 && !hasMoreChanges()) {
                return table;
            }
            byte[] operations = Arrays.copyOfRange(table.operations, startIndex, changeIndex);
            int startRowIndex = rowIndex;
            int startKeyIndex = keyIndex;
            for (byte operation : operations) {
                rowIndex += Operation.countRows(operation);
                keyIndex += Operation.countKeys(operation);
            }
            return new SentTable(
                    table.version,
                    operations,
                    Arrays.copyOfRange(table.transactionIndexes, startIndex, changeIndex),
                    sliceColumns(table.rows, startRowIndex, rowIndex),
                    rowIndex - startRowIndex,
                    sliceColumns(table.keys, startKeyIndex, keyIndex),
                    keyIndex - startKeyIndex);
        }

        private static List<SentColumn> sliceColumns(List<SentColumn> columns, int startIndex, int endIndex) {
            int[] rowIndexes = IntStream.range(startIndex, endIndex).toArray();
            return columns.stream()
                    .map(column -> new SentColumn(
                            column.id(),
                            column.type(),
                            column.vector().select(rowIndexes, rowIndexes.length),
                            column.omitted() == null
                                    ? null
                                    : Arrays.copyOfRange(column.omitted(), startIndex, endIndex)))
                    .toList();
        }
    }
}
