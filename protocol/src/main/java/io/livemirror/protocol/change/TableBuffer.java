package io.livemirror.protocol.change;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.ValueOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Collects and encodes the changes of one batch to one table. A change that is refused leaves it unchanged. */
final class TableBuffer {
    /** The heap of a new buffer, besides the row arrays of its {@link ChangeRowBuffer}s. */
    private static final int FIXED_BYTES = 1 << 10;

    private static final int COLUMN_BYTES = 80;

    private final LongConsumer growthListener;
    private final TableSchema schema;
    private final int[] keyColumnIndexes;
    /** For each column, the bits of the states that an insert or an update cannot send as they are. */
    private final byte[] insertStateMasks;

    private final byte[] updateStateMasks;
    /** The key columns in which equal values can have different stored forms, such as 1.0 and 1.00. */
    private final int[] ambiguousKeyIndexes;

    private final ChangeRowBuffer rows;
    private final ChangeRowBuffer keys;
    private final ChangeRow defaults;
    private final ChangeRow completedRow;
    private final BitSet roundedColumns = new BitSet();
    private long[] operations = new long[16];
    private long[] transactionIndexes = new long[16];
    private int changeCount;

    /** {@code growthListener} receives each increase of the buffer's heap bytes. */
    TableBuffer(TableSchema schema, LongConsumer growthListener) {
        this.growthListener = growthListener;
        this.schema = schema;
        keyColumnIndexes = schema.findKeyColumnIndexes();
        ambiguousKeyIndexes = Arrays.stream(keyColumnIndexes)
                .filter(index -> !ValueOrder.isIdentity(
                        ValueOrder.getPrimaryKeyType(schema.columns().get(index).type())))
                .toArray();
        int columnCount = schema.columns().size();
        rows = new ChangeRowBuffer(schema, IntStream.range(0, columnCount).toArray(), growthListener);
        keys = new ChangeRowBuffer(schema, keyColumnIndexes, growthListener);
        growthListener.accept(FIXED_BYTES + (long) COLUMN_BYTES * columnCount);
        insertStateMasks = new byte[columnCount];
        updateStateMasks = new byte[columnCount];
        defaults = new ChangeRow(schema);
        completedRow = new ChangeRow(schema);
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            ColumnSchema column = schema.columns().get(columnIndex);
            boolean isKey = schema.keyColumnIds().contains(column.id());
            int nullMask = isKey || !column.nullable() ? ChangeRow.NULL : 0;
            insertStateMasks[columnIndex] = (byte) (nullMask | ChangeRow.OMITTED);
            updateStateMasks[columnIndex] = (byte) (nullMask | (isKey ? ChangeRow.OMITTED : 0));
            if (column.defaultText() != null) {
                defaults.setStoredText(columnIndex, column.defaultText());
                growthListener.accept(column.defaultText().length());
            } else if (!column.hasComputedDefault()) {
                defaults.setNull(columnIndex);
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
        return rows.appendRow(completeRow(row, defaults, insertStateMasks))
                + appendOperation(Operation.INSERT, transactionIndex);
    }

    int appendUpdate(ChangeRow key, ChangeRow row, int transactionIndex) {
        checkKey(key);
        ChangeRow completed = completeRow(row, key, updateStateMasks);
        boolean changesKey = false;
        for (int columnIndex : keyColumnIndexes) {
            changesKey |= row.differsFrom(key, columnIndex);
        }
        for (int columnIndex : ambiguousKeyIndexes) {
            if (row.isOmitted(columnIndex)) {
                completed.copyColumn(row, columnIndex);
                changesKey = true;
            }
        }
        return rows.appendRow(completed)
                + (changesKey ? keys.appendRow(key) : 0)
                + appendOperation(changesKey ? Operation.UPDATE_KEY : Operation.UPDATE, transactionIndex);
    }

    int appendDelete(ChangeRow key, int transactionIndex) {
        checkKey(key);
        return keys.appendRow(key) + appendOperation(Operation.DELETE, transactionIndex);
    }

    int appendOperation(byte operation, int transactionIndex) {
        if (changeCount == operations.length) {
            growthListener.accept(2L * Long.BYTES * changeCount);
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

    /** Gives the changes of the last transaction, {@code transactionIndex}, to the next one. */
    void renumberTransaction(int transactionIndex) {
        for (int index = changeCount - 1; index >= 0 && transactionIndexes[index] == transactionIndex; index--) {
            transactionIndexes[index]++;
        }
    }

    void removeLastChange() {
        byte operation = (byte) operations[--changeCount];
        if (Operation.hasRow(operation)) {
            rows.removeLastRow();
        }
        if (Operation.hasKey(operation)) {
            keys.removeLastRow();
        }
    }

    /** Writes the table's changes and empties the buffer. */
    void drainTo(BatchOutput output, ColumnEncoder encoder, long[] commitTimestamps) {
        byte[] codes = new byte[changeCount];
        int[] indexes = new int[changeCount];
        for (int index = 0; index < changeCount; index++) {
            codes[index] = (byte) operations[index];
            indexes[index] = (int) transactionIndexes[index];
        }
        output.writeUnsigned(schema.id());
        output.writeUnsigned(schema.version());
        output.writeUnsigned(changeCount);
        output.writePacked(operations, changeCount);
        for (int index = changeCount - 1; index > 0; index--) {
            transactionIndexes[index] -= transactionIndexes[index - 1];
        }
        output.writePacked(transactionIndexes, changeCount);
        RowSelection selection = RowSelection.acquireSelection(changeCount);
        rows.drainTo(output, encoder, selection.orderRows(codes, indexes, commitTimestamps, false));
        keys.drainTo(output, encoder, selection.orderRows(codes, indexes, commitTimestamps, true));
        output.writeUnsigned(roundedColumns.cardinality());
        for (int index = roundedColumns.nextSetBit(0); index >= 0; index = roundedColumns.nextSetBit(index + 1)) {
            output.writeUnsigned(index);
        }
        roundedColumns.clear();
        changeCount = 0;
    }

    /**
     * Returns {@code row} with the values of {@code fallback} for the columns that may not be omitted: all of an insert,
     * and the key columns of an update. Throws if a required column is null.
     */
    private ChangeRow completeRow(ChangeRow row, ChangeRow fallback, byte[] stateMasks) {
        noteRoundedColumns(row);
        int excludedStates = 0;
        for (int columnIndex = 0; columnIndex < stateMasks.length; columnIndex++) {
            excludedStates |= row.states[columnIndex] & stateMasks[columnIndex];
        }
        if (excludedStates == 0) {
            return row;
        }
        for (int columnIndex = 0; columnIndex < stateMasks.length; columnIndex++) {
            boolean usesFallback = (row.states[columnIndex] & stateMasks[columnIndex]) == ChangeRow.OMITTED;
            completedRow.copyColumn(usesFallback ? fallback : row, columnIndex);
            if ((completedRow.states[columnIndex] & stateMasks[columnIndex]) != 0) {
                boolean needsDefault =
                        usesFallback && schema.columns().get(columnIndex).hasComputedDefault();
                throw createMissingValue(
                        row,
                        columnIndex,
                        needsDefault
                                ? "only the source can evaluate the column's default; send its value"
                                : "the column is NOT NULL");
            }
        }
        return completedRow;
    }

    private void noteRoundedColumns(ChangeRow row) {
        if (!row.roundedColumns.isEmpty()) {
            roundedColumns.or(row.roundedColumns);
        }
    }

    private void checkKey(ChangeRow key) {
        noteRoundedColumns(key);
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
