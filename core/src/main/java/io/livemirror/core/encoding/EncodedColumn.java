package io.livemirror.core.encoding;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** One column of a row group, as blocks of {@link #BLOCK_ROW_COUNT} rows. One thread at a time reads that of a file. */
public interface EncodedColumn {
    int BLOCK_SHIFT = 11;
    int BLOCK_ROW_COUNT = 1 << BLOCK_SHIFT;
    /** Extracts the index within its block from a row index. */
    int BLOCK_MASK = BLOCK_ROW_COUNT - 1;

    DataType getType();

    int getRowCount();

    ColumnStatistics getStatistics();

    /** Returns a block whose checksum, if it has one, has been verified. It is valid until another block of this column is read or the blocks are released. */
    ColumnBlock getBlock(int blockIndex);

    /** Lets the buffer pool evict the blocks that have been returned. A thread calls it before it may wait for long. */
    default void releaseBlocks() {}

    /** Returns the statistics of a block without reading its data. */
    default ColumnStatistics getBlockStatistics(int blockIndex) {
        return getBlock(blockIndex).statistics();
    }

    default boolean isNull(int rowIndex) {
        return getBlock(rowIndex >>> BLOCK_SHIFT).isNull(rowIndex & BLOCK_MASK);
    }

    default long getLong(int rowIndex) {
        return getBlock(rowIndex >>> BLOCK_SHIFT).getLong(rowIndex & BLOCK_MASK);
    }

    /** See {@link ColumnBlock#getByteLength}. */
    default int getByteLength(int rowIndex) {
        return getBlock(rowIndex >>> BLOCK_SHIFT).getByteLength(rowIndex & BLOCK_MASK);
    }

    /** Returns an upper bound of {@link #getByteLength} for all rows, without reading them. */
    default int getMaxByteLength() {
        return Integer.MAX_VALUE;
    }

    /** Returns the total length of the byte strings {@code rowIndexes[from..to)}. */
    default long sumByteLengths(int[] rowIndexes, int from, int to) {
        long byteCount = 0;
        for (int index = from; index < to; ) {
            int blockIndex = rowIndexes[index] >>> BLOCK_SHIFT;
            ColumnBlock block = getBlock(blockIndex);
            for (; index < to && rowIndexes[index] >>> BLOCK_SHIFT == blockIndex; index++) {
                byteCount += block.getByteLength(rowIndexes[index] & BLOCK_MASK);
            }
        }
        return byteCount;
    }

    /** Returns a byte string as {@link ColumnBlock#readBytes} does, or null for a null. */
    default @Nullable MemorySegment readBytes(int rowIndex) {
        return isNull(rowIndex) ? null : getBlock(rowIndex >>> BLOCK_SHIFT).readBytes(rowIndex & BLOCK_MASK);
    }

    default byte[] copyBytes(int rowIndex) {
        VectorBuffer buffer = new VectorBuffer(getType());
        decodeRange(rowIndex, 1, buffer);
        ColumnVector vector = buffer.toVector();
        return (vector instanceof DictionaryVector coded ? coded.flatten(1) : (BytesVector) vector).copyValue(0);
    }

    /** Returns whether a non-null value has the same representation as the non-null row {@code probeIndex}. */
    default boolean equalsValue(int rowIndex, ColumnVector probe, int probeIndex) {
        return getBlock(rowIndex >>> BLOCK_SHIFT).equalsValue(rowIndex & BLOCK_MASK, probe, probeIndex);
    }

    /** Appends the rows {@code rowIndexes[from..to)} to {@code target}. Ascending indexes are fastest. */
    default void gather(int[] rowIndexes, int from, int to, VectorBuffer target) {
        int runStart = from;
        while (runStart < to) {
            int runEnd = findRunEnd(rowIndexes, runStart, to);
            gatherInBlock(rowIndexes, runStart, runEnd, target);
            runStart = runEnd;
        }
    }

    /**
     * Returns a block that stays at its address until the column's owner is told of its removal, and whose memory stays readable
     * even then. Returns null for any other block, or one that is not in memory.
     */
    default @Nullable ColumnBlock findAddressableBlock(int blockIndex) {
        return null;
    }

    /** Like {@link #gather}, for at least one row, all of one block. */
    default void gatherInBlock(int[] rowIndexes, int from, int to, VectorBuffer target) {
        getBlock(rowIndexes[from] >>> BLOCK_SHIFT).gather(rowIndexes, from, to, target);
    }

    /** Appends {@code count} consecutive rows to {@code target}. */
    default void decodeRange(int startRowIndex, int count, VectorBuffer target) {
        int end = startRowIndex + count;
        int rowIndex = startRowIndex;
        while (rowIndex < end) {
            int from = rowIndex & BLOCK_MASK;
            int runLength = Math.min(end - rowIndex, BLOCK_ROW_COUNT - from);
            getBlock(rowIndex >>> BLOCK_SHIFT).gather(BlockSelection.ALL_ROW_INDEXES, from, from + runLength, target);
            rowIndex += runLength;
        }
    }

    /** Returns the end of the leading rows of {@code rowIndexes[from..to)} that are in one block. */
    static int findRunEnd(int[] rowIndexes, int from, int to) {
        int blockIndex = rowIndexes[from] >>> BLOCK_SHIFT;
        int end = from + 1;
        while (end < to && rowIndexes[end] >>> BLOCK_SHIFT == blockIndex) {
            end++;
        }
        return end;
    }

    static int countBlocks(int rowCount) {
        return Math.ceilDiv(rowCount, BLOCK_ROW_COUNT);
    }
}
