package io.livemirror.protocol.change;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import java.util.Arrays;

/** Collects and encodes the changes of one batch to one table. A change that is refused leaves it unchanged. */
final class TableBuffer {
    private final TableSchema schema;
    private final int[] keyColumnIndexes;
    private final boolean[] isKeyColumn;
    private final boolean[] isRequired;
    private final ColumnBuffer[] rowColumns;
    private final ColumnBuffer[] keyColumns;
    private final ChangeRow defaults;
    private long[] operations = new long[16];
    private long[] transactionIndexes = new long[16];
    private int changeCount;

    TableBuffer(TableSchema schema) {
        this.schema = schema;
        keyColumnIndexes = schema.findKeyColumnIndexes();
        rowColumns = schema.columns().stream().map(ColumnBuffer::new).toArray(ColumnBuffer[]::new);
        keyColumns = Arrays.stream(keyColumnIndexes)
                .mapToObj(index -> new ColumnBuffer(schema.columns().get(index)))
                .toArray(ColumnBuffer[]::new);
        isKeyColumn = new boolean[rowColumns.length];
        isRequired = new boolean[rowColumns.length];
        defaults = new ChangeRow(schema);
        for (int columnIndex = 0; columnIndex < rowColumns.length; columnIndex++) {
            ColumnSchema column = schema.columns().get(columnIndex);
            isKeyColumn[columnIndex] = schema.keyColumnIds().contains(column.id());
            isRequired[columnIndex] = isKeyColumn[columnIndex] || !column.nullable();
            if (column.defaultText() == null) {
                defaults.setNull(columnIndex);
            } else {
                defaults.setText(columnIndex, column.defaultText());
            }
        }
    }

    TableSchema getSchema() {
        return schema;
    }

    int getChangeCount() {
        return changeCount;
    }

    boolean isEmpty() {
        return changeCount == 0;
    }

    /** Each append method returns the bytes that the change takes when decoded. */
    int appendInsert(ChangeRow row, int transactionIndex) {
        checkRow(row, defaults, true);
        return appendRow(row, defaults, true) + appendOperation(Operation.INSERT, transactionIndex);
    }

    int appendUpdate(ChangeRow key, ChangeRow row, int transactionIndex) {
        checkKey(key);
        checkRow(row, key, false);
        boolean changesKey = false;
        for (int columnIndex : keyColumnIndexes) {
            changesKey |= row.differsFrom(key, columnIndex);
        }
        return appendRow(row, key, false)
                + (changesKey ? appendKey(key) : 0)
                + appendOperation(changesKey ? Operation.UPDATE_KEY : Operation.UPDATE, transactionIndex);
    }

    int appendDelete(ChangeRow key, int transactionIndex) {
        checkKey(key);
        return appendKey(key) + appendOperation(Operation.DELETE, transactionIndex);
    }

    int appendOperation(byte operation, int transactionIndex) {
        if (changeCount == operations.length) {
            operations = Arrays.copyOf(operations, 2 * changeCount);
            transactionIndexes = Arrays.copyOf(transactionIndexes, 2 * changeCount);
        }
        operations[changeCount] = operation;
        transactionIndexes[changeCount++] = transactionIndex;
        return 2 * Long.BYTES;
    }

    void removeTransaction(int transactionIndex) {
        while (changeCount > 0 && transactionIndexes[changeCount - 1] == transactionIndex) {
            removeLastChange();
        }
    }

    void removeLastChange() {
        byte operation = (byte) operations[--changeCount];
        if (Operation.hasRow(operation)) {
            Arrays.stream(rowColumns).forEach(ColumnBuffer::removeLast);
        }
        if (Operation.hasKey(operation)) {
            Arrays.stream(keyColumns).forEach(ColumnBuffer::removeLast);
        }
    }

    /** Writes the table's changes and empties the buffer. */
    void drainTo(BatchOutput output) {
        output.writeUnsigned(schema.id());
        output.writeUnsigned(schema.version());
        output.writeUnsigned(changeCount);
        output.writePacked(operations, changeCount);
        for (int index = changeCount - 1; index > 0; index--) {
            transactionIndexes[index] -= transactionIndexes[index - 1];
        }
        output.writePacked(transactionIndexes, changeCount);
        drainColumns(rowColumns, output);
        drainColumns(keyColumns, output);
        changeCount = 0;
    }

    private static void drainColumns(ColumnBuffer[] columns, BatchOutput output) {
        output.writeUnsigned(columns.length);
        for (ColumnBuffer column : columns) {
            column.drainTo(output);
        }
    }

    /** An insert takes all its omitted columns from {@code fallback}, and an update only its omitted key columns. */
    private ChangeRow selectOrigin(ChangeRow row, ChangeRow fallback, boolean isInsert, int columnIndex) {
        return row.isOmitted(columnIndex) && (isInsert || isKeyColumn[columnIndex]) ? fallback : row;
    }

    private int appendRow(ChangeRow row, ChangeRow fallback, boolean isInsert) {
        int byteCount = 0;
        for (int columnIndex = 0; columnIndex < rowColumns.length; columnIndex++) {
            byteCount +=
                    rowColumns[columnIndex].append(selectOrigin(row, fallback, isInsert, columnIndex), columnIndex);
        }
        return byteCount;
    }

    private int appendKey(ChangeRow key) {
        int byteCount = 0;
        for (int keyIndex = 0; keyIndex < keyColumns.length; keyIndex++) {
            byteCount += keyColumns[keyIndex].append(key, keyColumnIndexes[keyIndex]);
        }
        return byteCount;
    }

    private void checkRow(ChangeRow row, ChangeRow fallback, boolean isInsert) {
        for (int columnIndex = 0; columnIndex < rowColumns.length; columnIndex++) {
            if (row.states[columnIndex] != ChangeRow.PRESENT
                    && isRequired[columnIndex]
                    && selectOrigin(row, fallback, isInsert, columnIndex).states[columnIndex] == ChangeRow.NULL) {
                throw createMissingValue(row, columnIndex, "the column is NOT NULL");
            }
        }
    }

    private void checkKey(ChangeRow key) {
        for (int columnIndex : keyColumnIndexes) {
            if (key.states[columnIndex] != ChangeRow.PRESENT) {
                throw createMissingValue(key, columnIndex, "the column is part of the primary key");
            }
        }
    }

    private LivemirrorException createMissingValue(ChangeRow row, int columnIndex, String reason) {
        return new LivemirrorException(
                SqlState.NOT_NULL_VIOLATION,
                "table \"%s\", column \"%s\": the value is %s, but %s"
                        .formatted(
                                schema.formatName(),
                                schema.columns().get(columnIndex).name(),
                                row.isOmitted(columnIndex) ? "missing" : "null",
                                reason));
    }
}
