package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBlock;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of a write buffer, row by row. A value takes 8 bytes and its string, whereas the objects and arrays of a column
 * take 1.7 KB from its first row. Immutable.
 */
final class CompactRows {
    static final CompactRows EMPTY = new CompactRows(new Row[0], 0);

    private static final int MAX_ROW_COUNT = 64;
    private static final int MAX_BYTES = 256 << 10;
    /** The objects and array headers of a row. */
    private static final int ROW_HEAP_BYTES = 128;

    private final Row[] rows;
    private final long byteSize;

    private static final class Row {
        /** For a string, its start in {@link #data} above its length. For a null, 0. */
        final long[] values;

        final BitSet nulls = new BitSet();
        final byte[] data;

        Row(int columnCount, int dataBytes) {
            values = new long[columnCount];
            data = new byte[dataBytes];
        }
    }

    private CompactRows(Row[] rows, long byteSize) {
        this.rows = rows;
        this.byteSize = byteSize;
    }

    /** Returns these rows and {@code count} more, from each vector at its offset, or null if they are too many or too large. */
    @Nullable
    CompactRows tryAppendRows(ColumnVector[] vectors, int[] offsets, int count) {
        if (rows.length + count > MAX_ROW_COUNT) {
            return null;
        }
        Row[] extended = Arrays.copyOf(rows, rows.length + count);
        long totalBytes = byteSize;
        for (int rowOffset = 0; rowOffset < count; rowOffset++) {
            long dataBytes = 0;
            for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
                dataBytes += getStringLength(vectors[columnIndex], offsets[columnIndex] + rowOffset);
            }
            totalBytes += (long) Long.BYTES * vectors.length + dataBytes;
            if (totalBytes > MAX_BYTES) {
                return null;
            }
            extended[rows.length + rowOffset] = copyRow(vectors, offsets, rowOffset, (int) dataBytes);
        }
        return new CompactRows(extended, totalBytes);
    }

    private static Row copyRow(ColumnVector[] vectors, int[] offsets, int rowOffset, int dataBytes) {
        Row row = new Row(vectors.length, dataBytes);
        int position = 0;
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
            ColumnVector vector = vectors[columnIndex];
            int rowIndex = offsets[columnIndex] + rowOffset;
            if (vector.isNull(rowIndex)) {
                row.nulls.set(columnIndex);
            } else if (vector instanceof LongVector longs) {
                row.values[columnIndex] = longs.values()[rowIndex];
            } else {
                BytesVector strings = getStrings(vector);
                int stringIndex = getStringIndex(vector, rowIndex);
                int length = strings.lengths()[stringIndex];
                System.arraycopy(strings.data(), strings.starts()[stringIndex], row.data, position, length);
                row.values[columnIndex] = (long) position << Integer.SIZE | length;
                position += length;
            }
        }
        return row;
    }

    private static int getStringLength(ColumnVector vector, int rowIndex) {
        return vector instanceof LongVector || vector.isNull(rowIndex)
                ? 0
                : getStrings(vector).lengths()[getStringIndex(vector, rowIndex)];
    }

    private static BytesVector getStrings(ColumnVector vector) {
        return vector instanceof DictionaryVector coded ? coded.dictionary() : (BytesVector) vector;
    }

    private static int getStringIndex(ColumnVector vector, int rowIndex) {
        return vector instanceof DictionaryVector coded ? coded.codes()[rowIndex] : rowIndex;
    }

    long getByteSize() {
        return byteSize;
    }

    long getHeapBytes() {
        // A null flag is one bit per 8 bytes, and a bit set can have twice the capacity that it needs.
        return byteSize + byteSize / Integer.SIZE + (long) ROW_HEAP_BYTES * rows.length;
    }

    /** Returns the largest total length of one row's strings. */
    int computeMaxRowBytes() {
        int maxBytes = 0;
        for (Row row : rows) {
            maxBytes = Math.max(maxBytes, row.data.length);
        }
        return maxBytes;
    }

    ColumnView openColumn(int columnIndex, DataType type) {
        return new ColumnView(columnIndex, type);
    }

    /** One thread's view of a column. */
    final class ColumnView implements EncodedColumn {
        private final int columnIndex;
        private final DataType type;
        private final boolean holdsLongs;
        private @Nullable ColumnBlock block;

        private ColumnView(int columnIndex, DataType type) {
            this.columnIndex = columnIndex;
            this.type = type;
            holdsLongs = type.getPhysicalType() == PhysicalType.LONG;
        }

        @Override
        public DataType getType() {
            return type;
        }

        @Override
        public int getRowCount() {
            return rows.length;
        }

        @Override
        public ColumnStatistics getStatistics() {
            long minimum = holdsLongs ? Long.MAX_VALUE : Long.MIN_VALUE;
            long maximum = holdsLongs ? Long.MIN_VALUE : Long.MAX_VALUE;
            boolean hasNulls = false;
            for (Row row : rows) {
                if (row.nulls.get(columnIndex)) {
                    hasNulls = true;
                } else {
                    minimum = Math.min(minimum, row.values[columnIndex]);
                    maximum = Math.max(maximum, row.values[columnIndex]);
                }
            }
            return rows.length == 0 ? ColumnStatistics.EMPTY : new ColumnStatistics(minimum, maximum, hasNulls);
        }

        @Override
        public int getMaxByteLength() {
            int maxLength = 0;
            for (int rowIndex = 0; !holdsLongs && rowIndex < rows.length; rowIndex++) {
                maxLength = Math.max(maxLength, (int) rows[rowIndex].values[columnIndex]);
            }
            return maxLength;
        }

        @Override
        public ColumnBlock getBlock(int blockIndex) {
            if (block == null) {
                block = new VectorBlock(copyToVector(), getStatistics());
            }
            return block;
        }

        @Override
        public void gatherInBlock(int[] rowIndexes, int from, int to, VectorBuffer target) {
            for (int index = from; index < to; index++) {
                appendValue(rows[rowIndexes[index]], target);
            }
        }

        ColumnVector copyToVector() {
            VectorBuffer buffer = new VectorBuffer(type);
            for (Row row : rows) {
                appendValue(row, buffer);
            }
            return buffer.toVector();
        }

        private void appendValue(Row row, VectorBuffer target) {
            long value = row.values[columnIndex];
            if (row.nulls.get(columnIndex)) {
                target.appendNull();
            } else if (holdsLongs) {
                target.appendLong(value);
            } else {
                target.appendBytes(row.data, (int) (value >>> Integer.SIZE), (int) value);
            }
        }
    }
}
