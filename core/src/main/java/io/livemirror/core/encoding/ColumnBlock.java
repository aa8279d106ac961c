package io.livemirror.core.encoding;

import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import java.lang.foreign.MemorySegment;

/** Up to {@link EncodedColumn#BLOCK_ROW_COUNT} consecutive values of a column. Immutable. */
public sealed interface ColumnBlock
        permits PackedBlock, DictionaryBlock, BytesBlock, CompressedBlock, NumericBlock, VectorBlock {
    ColumnStatistics statistics();

    boolean isNull(int rowIndex);

    default long getLong(int rowIndex) {
        throw new IllegalStateException(getClass().getSimpleName() + " holds byte strings, not longs");
    }

    default boolean equalsBytes(int rowIndex, byte[] data, int start, int length) {
        throw new IllegalStateException(getClass().getSimpleName() + " holds longs, not byte strings");
    }

    /** Returns the length of a byte string, or 0 for a fixed-width value. The length of a null is unspecified. */
    default int getByteLength(int rowIndex) {
        return 0;
    }

    /** Returns a non-null byte string, without copying it unless it is stored in two parts. */
    default MemorySegment readBytes(int rowIndex) {
        throw new IllegalStateException(getClass().getSimpleName() + " holds longs, not byte strings");
    }

    default boolean equalsValue(int rowIndex, ColumnVector probe, int probeIndex) {
        return switch (probe) {
            case LongVector longs -> getLong(rowIndex) == longs.values()[probeIndex];
            case BytesVector bytes ->
                equalsBytes(rowIndex, bytes.data(), bytes.starts()[probeIndex], bytes.lengths()[probeIndex]);
            case DictionaryVector coded -> equalsValue(rowIndex, coded.dictionary(), coded.codes()[probeIndex]);
        };
    }

    /** Appends the rows {@code rowIndexes[from..to)} to {@code target}. Bits above the block mask are ignored. */
    void gather(int[] rowIndexes, int from, int to, VectorBuffer target);

    /** Returns about how much {@link #decodeSelected} appends. */
    default long estimateDecodedBytes(BlockSelection selection) {
        long byteCount = (long) selection.getCount() * Long.BYTES;
        if (this instanceof BytesBlock bytes && bytes.data().byteSize() <= LargeBytesBlock.THRESHOLD_BYTES) {
            return byteCount + bytes.data().byteSize() * selection.getCount() / bytes.rowCount();
        }
        if (this instanceof BytesBlock
                || (this instanceof VectorBlock block && block.vector() instanceof BytesVector)) {
            int[] rowIndexes = selection.getRowIndexes();
            for (int index = 0; index < selection.getCount(); index++) {
                byteCount += getByteLength(rowIndexes[index]);
            }
        }
        return byteCount;
    }

    /** Appends the selected rows to {@code target}. */
    default void decodeSelected(BlockSelection selection, VectorBuffer target) {
        gather(selection.getRowIndexes(), 0, selection.getCount(), target);
    }

    /** Keeps the selected rows that are null if {@code isNullKept}, and otherwise those that are not. */
    void filterNulls(boolean isNullKept, BlockSelection selection);
}
