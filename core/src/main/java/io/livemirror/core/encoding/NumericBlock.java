package io.livemirror.core.encoding;

import io.livemirror.core.type.Numeric;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Values of a numeric column that is too wide for longs, which all have {@code scale} and at most 18 digits. */
public record NumericBlock(PackedBlock digits, int scale) implements ColumnBlock {
    @Override
    public ColumnStatistics statistics() {
        return digits.statistics();
    }

    @Override
    public boolean isNull(int rowIndex) {
        return digits.isNull(rowIndex);
    }

    @Override
    public int getByteLength(int rowIndex) {
        return encodeRow(rowIndex).length;
    }

    @Override
    public MemorySegment readBytes(int rowIndex) {
        return MemorySegment.ofArray(encodeRow(rowIndex));
    }

    @Override
    public boolean equalsBytes(int rowIndex, byte[] data, int start, int length) {
        byte[] value = encodeRow(rowIndex);
        return Arrays.equals(value, 0, value.length, data, start, start + length);
    }

    private byte[] encodeRow(int rowIndex) {
        return Numeric.encodeUnscaled(digits.getLong(rowIndex), scale);
    }

    @Override
    public void gather(int[] rowIndexes, int from, int to, VectorBuffer target) {
        if (target.tryHoldDigits(scale)) {
            digits.gather(rowIndexes, from, to, target);
            return;
        }
        int offset = target.getRowCount();
        for (int index = from; index < to; index++) {
            target.appendNumeric(digits.getLong(rowIndexes[index] & EncodedColumn.BLOCK_MASK), scale);
        }
        digits.gatherNulls(rowIndexes, from, to, target, offset);
    }

    @Override
    public void decodeSelected(BlockSelection selection, VectorBuffer target) {
        if (target.tryHoldDigits(scale)) {
            digits.decodeSelected(selection, target);
        } else {
            ColumnBlock.super.decodeSelected(selection, target);
        }
    }

    @Override
    public void filterNulls(boolean isNullKept, BlockSelection selection) {
        digits.filterNulls(isNullKept, selection);
    }
}
