package io.livemirror.core.encoding;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** A column whose rows are in two others, in the same order. It assembles one block at a time, for one thread. */
public final class InterleavedColumn implements EncodedColumn {
    private static final int BLOCK_WORD_COUNT = BLOCK_ROW_COUNT / Long.SIZE;

    private final Layout layout;
    private final EncodedColumn base;
    private final EncodedColumn remainder;
    private final ColumnStatistics statistics;
    private final VectorBuffer buffer;
    private @Nullable ColumnBlock block;
    private int currentBlockIndex;

    /** A row whose bit in {@code baseBits} is set is the next of the base, from {@code firstBaseIndex}; any other is the remainder's next. */
    public record Layout(int rowCount, long[] baseBits, int firstBaseIndex) {}

    public InterleavedColumn(Layout layout, EncodedColumn base, EncodedColumn remainder, ColumnStatistics statistics) {
        this.layout = layout;
        this.base = base;
        this.remainder = remainder;
        this.statistics = statistics;
        buffer = new VectorBuffer(base.getType());
    }

    @Override
    public DataType getType() {
        return base.getType();
    }

    @Override
    public int getRowCount() {
        return layout.rowCount;
    }

    @Override
    public ColumnStatistics getStatistics() {
        return statistics;
    }

    @Override
    public int getMaxByteLength() {
        return Math.max(base.getMaxByteLength(), remainder.getMaxByteLength());
    }

    @Override
    public ColumnBlock getBlock(int blockIndex) {
        if (block == null || blockIndex != currentBlockIndex) {
            // A failed read overwrites the previous block's arrays too.
            block = null;
            block = assembleBlock(blockIndex);
            currentBlockIndex = blockIndex;
        }
        return block;
    }

    private ColumnBlock assembleBlock(int blockIndex) {
        int firstRow = blockIndex * BLOCK_ROW_COUNT;
        int rowCount = Math.min(BLOCK_ROW_COUNT, layout.rowCount - firstRow);
        int earlierCount = countBaseRows(0, blockIndex * BLOCK_WORD_COUNT);
        int baseCount = countBaseRows(blockIndex * BLOCK_WORD_COUNT, Math.ceilDiv(firstRow + rowCount, Long.SIZE));
        buffer.reset();
        try {
            base.decodeRange(layout.firstBaseIndex + earlierCount, baseCount, buffer);
            remainder.decodeRange(firstRow - earlierCount, rowCount - baseCount, buffer);
        } finally {
            base.releaseBlocks();
            remainder.releaseBlocks();
        }
        int[] indexes = new int[rowCount];
        for (int index = 0, baseIndex = 0; index < rowCount; index++) {
            int bit = (int) (layout.baseBits[(firstRow + index) >>> 6] >>> index) & 1;
            int remainderIndex = baseCount + index - baseIndex;
            indexes[index] = remainderIndex + bit * (baseIndex - remainderIndex);
            baseIndex += bit;
        }
        ColumnVector vector = buffer.toVector().select(indexes, rowCount);
        return new VectorBlock(
                vector,
                vector instanceof LongVector longs
                        ? BlockEncoder.computeStatistics(longs.values(), longs.nulls(), 0, rowCount)
                        : statistics);
    }

    private int countBaseRows(int fromWordIndex, int toWordIndex) {
        int count = 0;
        for (int wordIndex = fromWordIndex; wordIndex < toWordIndex; wordIndex++) {
            count += Long.bitCount(layout.baseBits[wordIndex]);
        }
        return count;
    }
}
