package io.livemirror.core.batch;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import java.util.Arrays;
import java.util.List;

/** Appends rows to one {@link VectorBuilder} per column. */
public final class BatchBuilder {
    private final VectorBuilder[] columns;
    private int rowCount;

    public BatchBuilder(List<DataType> types) {
        this(types, 0);
    }

    public BatchBuilder(List<DataType> types, int expectedRowCount) {
        columns = new VectorBuilder[types.size()];
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex] = new VectorBuilder(types.get(columnIndex), expectedRowCount);
        }
    }

    private BatchBuilder(VectorBuilder[] columns) {
        this.columns = columns;
    }

    /** Returns an empty builder with room for {@link Batch#TARGET_ROW_COUNT} rows like those appended so far. */
    public BatchBuilder createSimilar() {
        return new BatchBuilder(Arrays.stream(columns)
                .map(column -> column.createSimilar(Batch.TARGET_ROW_COUNT))
                .toArray(VectorBuilder[]::new));
    }

    /** Returns a copy of {@code batch} that shares no array with it. */
    public static Batch copyBatch(List<DataType> types, Batch batch) {
        BatchBuilder builder = new BatchBuilder(types, batch.rowCount());
        builder.appendAll(batch);
        return builder.build();
    }

    /** Returns a column's builder. Append one value to every column, then call {@link #finishRow}. */
    public VectorBuilder getColumn(int columnIndex) {
        return columns[columnIndex];
    }

    public void finishRow() {
        rowCount++;
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getRetainedBytes() {
        long byteCount = 0;
        for (VectorBuilder column : columns) {
            byteCount += column.getRetainedBytes();
        }
        return byteCount;
    }

    public void appendRow(Batch batch, int rowIndex) {
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendValue(batch.columns()[columnIndex], rowIndex);
        }
        rowCount++;
    }

    public void appendAll(Batch batch) {
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendAll(batch.columns()[columnIndex], batch.rowCount());
        }
        rowCount += batch.rowCount();
    }

    /** Appends the rows of {@code batch} at {@code count} of {@code rowIndexes}, starting at {@code offset}. */
    public void appendSelected(Batch batch, int[] rowIndexes, int offset, int count) {
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendSelected(batch.columns()[columnIndex], rowIndexes, offset, count);
        }
        rowCount += count;
    }

    /** Returns the rows appended so far, without copying. They stay valid until {@link #clear}. */
    public Batch build() {
        ColumnVector[] vectors = new ColumnVector[columns.length];
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            vectors[columnIndex] = columns[columnIndex].build();
        }
        return new Batch(vectors, rowCount);
    }

    /** Removes all rows and reuses the arrays, which invalidates the batches built so far. */
    public void clear() {
        for (VectorBuilder column : columns) {
            column.clear();
        }
        rowCount = 0;
    }
}
