package io.livemirror.core.vector;

/** Rows in columnar form. A consumer never modifies a batch, and copies what it keeps after the call that gave it. */
public record Batch(ColumnVector[] columns, int rowCount) {
    /** The number of rows that operators aim to put in one batch. */
    public static final int TARGET_ROW_COUNT = 2048;

    public Batch select(int[] rowIndexes, int count) {
        ColumnVector[] selected = new ColumnVector[columns.length];
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            selected[columnIndex] = columns[columnIndex].select(rowIndexes, count);
        }
        return new Batch(selected, count);
    }
}
