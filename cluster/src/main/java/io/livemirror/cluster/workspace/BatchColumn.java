package io.livemirror.cluster.workspace;

import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBlock;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Literals;

/** One column of a batch of at most {@link #BLOCK_ROW_COUNT} rows, in the representation that data files store. */
record BatchColumn(DataType type, int rowCount, VectorBlock block) implements EncodedColumn {
    /** Takes over {@code vector}. */
    static ColumnSlice createSlice(DataType type, ColumnVector vector, int rowCount) {
        ColumnVector stored = type.kind() == TypeKind.NUMERIC ? convertNumerics(type, vector, rowCount) : vector;
        if (stored instanceof LongVector longs && longs.nulls() != null) {
            // An expression leaves any value in a null row.
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                longs.values()[rowIndex] = longs.isNull(rowIndex) ? 0 : longs.values()[rowIndex];
            }
        }
        return new ColumnSlice(
                new BatchColumn(type, rowCount, new VectorBlock(stored, ColumnStatistics.UNKNOWN)),
                ALL_ROW_INDEXES,
                rowCount);
    }

    private static final int[] ALL_ROW_INDEXES = Vectors.createRange(0, BLOCK_ROW_COUNT);

    /** A query returns numerics as longs of any scale or as bytes, whatever their type. */
    private static ColumnVector convertNumerics(DataType type, ColumnVector vector, int rowCount) {
        boolean isLong = type.getPhysicalType() == PhysicalType.LONG;
        if (vector instanceof LongVector longs ? isLong && longs.scale() == type.scale() : !isLong) {
            return vector;
        }
        VectorBuffer buffer = new VectorBuffer(type);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (vector.isNull(rowIndex)) {
                buffer.appendNull();
            } else if (isLong) {
                buffer.appendLong(Literals.fromVector(type, vector, rowIndex).longValue());
            } else if (vector instanceof LongVector longs && longs.values()[rowIndex] != LongVector.NUMERIC_NAN) {
                buffer.appendNumeric(longs.values()[rowIndex], longs.scale());
            } else {
                byte[] bytes = Numeric.read(vector, rowIndex).toBytes();
                buffer.appendBytes(bytes, 0, bytes.length);
            }
        }
        return buffer.toVector();
    }

    @Override
    public DataType getType() {
        return type;
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public ColumnStatistics getStatistics() {
        return block.statistics();
    }

    @Override
    public ColumnBlock getBlock(int blockIndex) {
        return block;
    }
}
