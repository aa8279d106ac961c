package io.livemirror.core.encoding;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.BytesVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A column whose rows all have one value, and therefore share one block. */
public final class ConstantColumn implements EncodedColumn {
    private static final MemorySegment FULL_NULL_BITMAP =
            Arena.global().allocate(BLOCK_ROW_COUNT / Byte.SIZE).fill((byte) -1);

    private final DataType type;
    private final int rowCount;
    private final ColumnBlock block;

    private ConstantColumn(DataType type, int rowCount, ColumnStatistics statistics, byte[] bytes) {
        this.type = type;
        this.rowCount = rowCount;
        PackedBlock values = new PackedBlock(FULL_NULL_BITMAP, BLOCK_ROW_COUNT, 0, statistics);
        block = type.getPhysicalType() == PhysicalType.LONG
                ? values
                : new DictionaryBlock(
                        values, new Dictionary(new BytesVector(bytes, new int[1], new int[] {bytes.length}, null), 1));
    }

    public static ConstantColumn ofNull(DataType type, int rowCount) {
        return new ConstantColumn(
                type, rowCount, new ColumnStatistics(Long.MAX_VALUE, Long.MIN_VALUE, true), new byte[0]);
    }

    public static ConstantColumn ofLong(DataType type, long value, int rowCount) {
        return new ConstantColumn(type, rowCount, new ColumnStatistics(value, value, false), new byte[0]);
    }

    public static ConstantColumn ofBytes(DataType type, byte[] value, int rowCount) {
        return new ConstantColumn(type, rowCount, new ColumnStatistics(0, 0, false), value);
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
