package io.livemirror.core.vector;

import io.livemirror.core.thread.ThreadBudget;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Rows in columnar form. A consumer never modifies a batch, and copies what it keeps after the call that gave it. */
public record Batch(ColumnVector[] columns, int rowCount) {
    /** The number of rows that operators aim to put in one batch. */
    public static final int TARGET_ROW_COUNT = 2048;

    /** An operator that adds many columns splits its input so that each batch has at most this many values. */
    private static final int MAX_VALUE_COUNT = 64 * TARGET_ROW_COUNT;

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

    /** Returns the bytes that a flat copy takes. */
    public long measureBytes() {
        long byteCount = 0;
        for (ColumnVector column : columns) {
            byteCount += Vectors.measureVector(column, rowCount);
        }
        return byteCount;
    }

    /** Passes consecutive parts of at most {@code maxBytes}, or of one row, to {@code consumer} with their sizes. */
    public void splitBySize(long maxBytes, ObjLongConsumer<Batch> consumer) {
        long byteCount = measureBytes();
        if (byteCount <= maxBytes || rowCount <= 1) {
            consumer.accept(this, byteCount);
            return;
        }
        int partRowCount = (int) Math.max(1, rowCount / (byteCount / maxBytes + 1));
        splitByRowCount(partRowCount, part -> part.splitBySize(maxBytes, consumer));
    }

    /** Passes consecutive parts of at most {@code maxRowCount} rows to {@code consumer}. */
    public void splitByRowCount(int maxRowCount, Consumer<Batch> consumer) {
        for (int start = 0; start < rowCount; start += maxRowCount) {
            ThreadBudget.checkCancellation();
            int count = Math.min(maxRowCount, rowCount - start);
            consumer.accept(select(Vectors.createRange(start, count), count));
        }
    }

    /** Returns how many rows of {@code columnCount} fixed-width columns fit in {@link #MAX_VALUE_COUNT}. */
    public static int computeMaxRowCount(int columnCount) {
        return Math.max(1, MAX_VALUE_COUNT / Math.max(1, columnCount));
    }
}
