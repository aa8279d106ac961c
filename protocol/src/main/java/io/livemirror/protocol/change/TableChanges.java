package io.livemirror.protocol.change;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Batch;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one batch to one table, in log order. Immutable. Each vector is a {@code LongVector} or a
 * {@code BytesVector}, as its column's physical type says; the values of a {@code BytesVector} need not be contiguous.
 *
 * @param operations one {@link Operation} code per change
 * @param transactionIndexes for each change, the index of its transaction in the batch; never decreasing
 * @param rows one row per change that has a row, with the columns of {@code schema}
 * @param keys one row per change that has a key, with the key columns of {@code schema} in key order
 * @param omitted null if every row is complete; otherwise, per column, null or one flag per row. An omitted value keeps
 *     the value of the replaced row and is not flagged as null. Inserts omit nothing. An omitted value of a key column is that of the
 *     change's key, which equals the replaced row's but can have another stored form.
 */
public record TableChanges(
        TableSchema schema,
        byte[] operations,
        int[] transactionIndexes,
        Batch rows,
        Batch keys,
        boolean @Nullable [] @Nullable [] omitted) {
    public int getChangeCount() {
        return operations.length;
    }

    /** Returns whether the row at {@code rowIndex} omits no value. */
    public boolean isRowComplete(int rowIndex) {
        return findOmittedColumn(rowIndex, 0) < 0;
    }

    /** Returns whether the row at {@code rowIndex} omits a value that only the replaced row has. */
    public boolean needsReplacedRow(int rowIndex) {
        int columnIndex = findOmittedColumn(rowIndex, 0);
        while (columnIndex >= 0
                && schema.keyColumnIds()
                        .contains(schema.columns().get(columnIndex).id())) {
            columnIndex = findOmittedColumn(rowIndex, columnIndex + 1);
        }
        return columnIndex >= 0;
    }

    private int findOmittedColumn(int rowIndex, int fromIndex) {
        for (int columnIndex = fromIndex; omitted != null && columnIndex < omitted.length; columnIndex++) {
            boolean[] flags = omitted[columnIndex];
            if (flags != null && flags[rowIndex]) {
                return columnIndex;
            }
        }
        return -1;
    }

    /** Returns the changes of the transactions from {@code startIndex} to {@code endIndex}, exclusive. */
    TableChanges slice(int startIndex, int endIndex) {
        int startChange = countChangesBefore(startIndex);
        int endChange = countChangesBefore(endIndex);
        int[] rowIndexes =
                IntStream.range(countRows(startChange), countRows(endChange)).toArray();
        int[] keyIndexes =
                IntStream.range(countKeys(startChange), countKeys(endChange)).toArray();
        return new TableChanges(
                schema,
                Arrays.copyOfRange(operations, startChange, endChange),
                Arrays.stream(transactionIndexes, startChange, endChange)
                        .map(index -> index - startIndex)
                        .toArray(),
                rows.select(rowIndexes, rowIndexes.length),
                keys.select(keyIndexes, keyIndexes.length),
                sliceOmitted(countRows(startChange), countRows(endChange)));
    }

    private boolean @Nullable [] @Nullable [] sliceOmitted(int startRow, int endRow) {
        if (omitted == null) {
            return null;
        }
        boolean[] @Nullable [] sliced = new boolean[omitted.length][];
        for (int columnIndex = 0; columnIndex < sliced.length; columnIndex++) {
            boolean[] flags = omitted[columnIndex];
            if (flags != null) {
                sliced[columnIndex] = Arrays.copyOfRange(flags, startRow, endRow);
            }
        }
        return sliced;
    }

    private int countChangesBefore(int transactionIndex) {
        return (int) Arrays.stream(transactionIndexes)
                .filter(index -> index < transactionIndex)
                .count();
    }

    private int countRows(int endChange) {
        return (int) IntStream.range(0, endChange)
                .filter(index -> Operation.hasRow(operations[index]))
                .count();
    }

    private int countKeys(int endChange) {
        return (int) IntStream.range(0, endChange)
                .filter(index -> Operation.hasKey(operations[index]))
                .count();
    }
}
