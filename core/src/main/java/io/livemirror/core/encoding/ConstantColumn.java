package io.livemirror.core.encoding;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A column whose rows all have one value, and therefore share one block. */
public final class ConstantColumn implements EncodedColumn {
    /** Followed by the padding that a block of strings has. */
    private static final MemorySegment FULL_NULL_BITMAP =
            Arena.global().allocate(BLOCK_ROW_COUNT / Byte.SIZE + Long.BYTES).fill((byte) -1);

    private final DataType type;
    private final int rowCount;
    private final ColumnBlock block;

    private ConstantColumn(DataType type, int rowCount, ColumnBlock block) {
        this.type = type;
        this.rowCount = rowCount;
        this.block = block;
    }

    public static ConstantColumn ofNull(DataType type, int rowCount) {
        return new ConstantColumn(
                type,
                rowCount,
                type.getPhysicalType() == PhysicalType.LONG
                        ? new PackedBlock(
                                FULL_NULL_BITMAP,
                                BLOCK_ROW_COUNT,
                                0,
                                new ColumnStatistics(Long.MAX_VALUE, Long.MIN_VALUE, true))
                        : new BytesBlock(FULL_NULL_BITMAP, BLOCK_ROW_COUNT, 0, 0, new ColumnStatistics(0, 0, true)));
    }

    public static ConstantColumn ofLong(DataType type, long value, int rowCount) {
        return new ConstantColumn(type, rowCount, createConstantBlock(value));
    }

    public static ConstantColumn ofBytes(DataType type, byte[] value, int rowCount) {
        Dictionary dictionary = new Dictionary(new BytesVector(value, new int[1], new int[] {value.length}, null), 1);
        return new ConstantColumn(type, rowCount, new DictionaryBlock(createConstantBlock(0), dictionary));
    }

    /** Returns a column of the one row {@code rowIndex} of {@code vector}, whose bytes it shares. */
    public static ConstantColumn ofRow(DataType type, ColumnVector vector, int rowIndex) {
        return new ConstantColumn(
                type, 1, new VectorBlock(vector.select(new int[] {rowIndex}, 1), ColumnStatistics.UNKNOWN));
    }

    private static PackedBlock createConstantBlock(long value) {
        return new PackedBlock(MemorySegment.NULL, BLOCK_ROW_COUNT, 0, new ColumnStatistics(value, value, false));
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
    public int getMaxByteLength() {
        return getByteLength(0);
    }

    @Override
    public ColumnBlock getBlock(int blockIndex) {
        return block;
    }
}
