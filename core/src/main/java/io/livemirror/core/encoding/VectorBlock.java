package io.livemirror.core.encoding;

import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** A block that is not encoded: the last, incomplete block of a write buffer, or computed values. */
public record VectorBlock(ColumnVector vector, ColumnStatistics statistics) implements ColumnBlock {
    @Override
    public boolean isNull(int rowIndex) {
        return vector.isNull(rowIndex);
    }

    @Override
    public long getLong(int rowIndex) {
        return ((LongVector) vector).values()[rowIndex];
    }

    @Override
    public int getByteLength(int rowIndex) {
        return switch (vector) {
            case LongVector _ -> 0;
            case BytesVector bytes -> bytes.lengths()[rowIndex];
            case DictionaryVector coded -> coded.dictionary().lengths()[coded.codes()[rowIndex]];
        };
    }

    @Override
    public MemorySegment readBytes(int rowIndex) {
        return vector instanceof DictionaryVector coded
                ? coded.dictionary().getSegment(coded.codes()[rowIndex])
                : ((BytesVector) vector).getSegment(rowIndex);
    }

    @Override
    public boolean equalsBytes(int rowIndex, byte[] data, int start, int length) {
        BytesVector values = vector instanceof DictionaryVector coded ? coded.dictionary() : (BytesVector) vector;
        int valueIndex = vector instanceof DictionaryVector coded ? coded.codes()[rowIndex] : rowIndex;
        int valueStart = values.starts()[valueIndex];
        return Arrays.equals(
                values.data(), valueStart, valueStart + values.lengths()[valueIndex], data, start, start + length);
    }

    @Override
    public void gather(int[] rowIndexes, int from, int to, VectorBuffer target) {
        target.appendRows(vector, rowIndexes, from, to, EncodedColumn.BLOCK_MASK);
    }

    @Override
    public void filterNulls(boolean isNullKept, BlockSelection selection) {
        int count = selection.getCount();
        int[] rowIndexes = selection.getRowIndexes();
        long[] words = selection.getMutableWords();
        for (int index = 0; index < count; index++) {
            int rowIndex = rowIndexes[index];
            if (vector.isNull(rowIndex) != isNullKept) {
                words[rowIndex >>> 6] &= ~(1L << rowIndex);
            }
        }
    }
}
