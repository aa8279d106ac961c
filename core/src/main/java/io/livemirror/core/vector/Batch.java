package io.livemirror.core.vector;

import java.util.Arrays;

/** Rows in columnar form. A consumer never modifies a batch, and copies what it keeps after the call that gave it. */
public record Batch(ColumnVector[] columns, int rowCount) {
    /** The number of rows that operators aim to put in one batch. */
    public static final int TARGET_ROW_COUNT = 2048;

    /** Returns the first {@code columnCount} columns. */
    public Batch keepLeadingColumns(int columnCount) {
        return columnCount == columns.length ? this : new Batch(Arrays.copyOf(columns, columnCount), rowCount);
    }

    /** Returns these columns followed by {@code addedColumns}. */
    public Batch appendColumns(ColumnVector... addedColumns) {
        ColumnVector[] combined = Arrays.copyOf(columns, columns.length + addedColumns.length);
        System.arraycopy(addedColumns, 0, combined, columns.length, addedColumns.length);
        return new Batch(combined, rowCount);
    }

    /** Returns {@code count} copies of the row at {@code rowIndex}. */
    public Batch repeatRow(int rowIndex, int count) {
        int[] rowIndexes = new int[count];
        Arrays.fill(rowIndexes, rowIndex);
        return select(rowIndexes, count);
    }

    public Batch select(int[] rowIndexes, int count) {
        ColumnVector[] selected = new ColumnVector[columns.length];
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            selected[columnIndex] = columns[columnIndex].select(rowIndexes, count);
        }
        return new Batch(selected, count);
    }
}
