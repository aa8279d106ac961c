package io.livemirror.core.encoding;

import io.livemirror.core.memory.Layouts;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import java.lang.foreign.MemorySegment;

/** Byte strings as codes of the column's symbols. The statistics bound the decoded lengths. */
public record CompressedBlock(BytesBlock codes, SymbolTable symbols) implements ColumnBlock {
    /** Holds at most the codes of one block, whose size the writer bounds. */
    private static final ThreadLocal<VectorBuffer> CODE_BUFFERS =
            ThreadLocal.withInitial(() -> new VectorBuffer(DataType.BYTEA));

    /** The codes of this many rows stay in the processor's cache until they are decoded. */
    private static final int ROUND_ROW_COUNT = 128;
    /** Up to this many codes are decoded in one loop, which saves a mispredicted branch per row. */
    private static final int MAX_JOINT_CODE_COUNT = 8192;

    private static final ThreadLocal<int[]> POSITION_BUFFERS =
            ThreadLocal.withInitial(() -> new int[MAX_JOINT_CODE_COUNT + 1]);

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
        return symbols.computeDecodedLength(codes.readBytes(rowIndex));
    }

    @Override
    public MemorySegment readBytes(int rowIndex) {
        return decodeRow(rowIndex).readBytes(0);
    }

    @Override
    public boolean equalsBytes(int rowIndex, byte[] data, int start, int length) {
        return decodeRow(rowIndex).equalsBytes(0, data, start, length);
    }

    private VectorBlock decodeRow(int rowIndex) {
        return decodeValue(codes.readBytes(rowIndex).toArray(Layouts.BYTE), symbols);
    }

    /** Returns a block whose only row is the value of {@code valueCodes}. */
    public static VectorBlock decodeValue(byte[] valueCodes, SymbolTable symbols) {
        byte[] value = new byte[valueCodes.length * SymbolTable.MAX_SYMBOL_LENGTH + 1];
        int length = symbols.decodeValue(valueCodes, 0, valueCodes.length, value, 0);
        return new VectorBlock(new BytesVector(value, new int[1], new int[] {length}, null), ColumnStatistics.UNKNOWN);
    }

    @Override
    public void gather(int[] rowIndexes, int from, int to, VectorBuffer target) {
        int offset = target.getRowCount();
        VectorBuffer buffer = CODE_BUFFERS.get();
        for (int start = from; start < to; start += ROUND_ROW_COUNT) {
            buffer.reset();
            codes.gather(rowIndexes, start, Math.min(to, start + ROUND_ROW_COUNT), buffer);
            BytesVector round = (BytesVector) buffer.toVector();
            if (buffer.getDataSize() <= Math.min(MAX_JOINT_CODE_COUNT, 2 * round.sumLengths(0, buffer.getRowCount()))) {
                target.appendAllDecoded(symbols, buffer, POSITION_BUFFERS.get());
                continue;
            }
            for (int index = 0; index < buffer.getRowCount(); index++) {
                target.appendDecoded(symbols, round.data(), round.starts()[index], round.lengths()[index]);
            }
        }
        if (statistics().hasNulls()) {
            NullBitmaps.gatherNulls(codes.data(), rowIndexes, from, to, target.getMutableNulls(), offset);
        }
    }

    @Override
    public long estimateDecodedBytes(BlockSelection selection) {
        long codeBytes = codes.data().byteSize() * selection.getCount() / codes.rowCount();
        return (long) selection.getCount() * Long.BYTES
                + codeBytes * 100 / Math.clamp(symbols.getExpectedPercent(), 100 / SymbolTable.MAX_SYMBOL_LENGTH, 100);
    }

    @Override
    public void filterNulls(boolean isNullKept, BlockSelection selection) {
        codes.filterNulls(isNullKept, selection);
    }
}
