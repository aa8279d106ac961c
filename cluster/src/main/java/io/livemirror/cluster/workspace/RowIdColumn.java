package io.livemirror.cluster.workspace;

import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBlock;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.LongVector;
import java.util.Arrays;

/** The computed column of row ids of one file: its index in the high half, and the row's in the low half. */
public record RowIdColumn(int fileIndex, int rowCount) implements EncodedColumn {
    public static int getFileIndex(long rowId) {
        return (int) (rowId >>> Integer.SIZE);
    }

    public static int getRowIndex(long rowId) {
        return (int) rowId;
    }

    @Override
    public DataType getType() {
        return DataType.BIGINT;
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public ColumnStatistics getStatistics() {
        return ColumnStatistics.UNKNOWN;
    }

    @Override
    public ColumnBlock getBlock(int blockIndex) {
        long firstRowId = ((long) fileIndex << Integer.SIZE) + (long) blockIndex * BLOCK_ROW_COUNT;
        long[] rowIds = new long[Math.min(BLOCK_ROW_COUNT, rowCount)];
        Arrays.setAll(rowIds, index -> firstRowId + index);
        return new VectorBlock(new LongVector(rowIds, null), getStatistics());
    }
}
