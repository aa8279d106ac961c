package io.livemirror.core.encoding;

import io.livemirror.core.vector.BytesVector;
import java.lang.foreign.MemorySegment;

/** Byte strings as packed indexes into the column's dictionary. */
public record DictionaryBlock(PackedBlock codes, Dictionary dictionary) implements ColumnBlock {
    @Override
    public ColumnStatistics statistics() {
        return codes.statistics();
    }

    @Override
    public boolean isNull(int rowIndex) {
        return codes.isNull(rowIndex);
    }

    @Override
    public int getByteLength(int rowIndex) {
        return dictionary.values().lengths()[(int) codes.getLong(rowIndex)];
    }

    @Override
    public MemorySegment readBytes(int rowIndex) {
        return dictionary.values().getSegment((int) codes.getLong(rowIndex));
    }

    @Override
    public boolean equalsBytes(int rowIndex, byte[] data, int start, int length) {
        return dictionary.equalsEntry((int) codes.getLong(rowIndex), data, start, length);
    }

    @Override
    public void gather(int[] rowIndexes, int from, int to, VectorBuffer target) {
        int offset = target.getRowCount();
        if (target.acceptsCodes(dictionary)) {
            int[] targetCodes = target.extendCodes(dictionary, to - from);
            PackedValues.gatherInts(codes, rowIndexes, from, to, targetCodes, offset);
        } else {
            BytesVector values = dictionary.values();
            for (int index = from; index < to; index++) {
                int code = (int) codes.getLong(rowIndexes[index] & EncodedColumn.BLOCK_MASK);
                target.appendBytes(values.data(), values.starts()[code], values.lengths()[code]);
            }
        }
        codes.gatherNulls(rowIndexes, from, to, target, offset);
    }

    @Override
    public void decodeSelected(BlockSelection selection, VectorBuffer target) {
        if (!target.acceptsCodes(dictionary)) {
            ColumnBlock.super.decodeSelected(selection, target);
            return;
        }
        int offset = target.getRowCount();
        codes.decodeCodes(selection, target.extendCodes(dictionary, selection.getCount()), offset);
        codes.decodeNulls(selection, target, offset);
    }

    @Override
    public void filterNulls(boolean isNullKept, BlockSelection selection) {
        codes.filterNulls(isNullKept, selection);
    }
}
