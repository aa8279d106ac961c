package io.livemirror.core.encoding;

import io.livemirror.core.vector.ColumnVector;

/** Up to {@link EncodedColumn#BLOCK_ROW_COUNT} consecutive values of a column. Immutable. */
public sealed interface ColumnBlock permits PackedBlock, DictionaryBlock, BytesBlock, VectorBlock {
    ColumnStatistics statistics();

    boolean isNull(int rowIndex);

    default long getLong(int rowIndex) {
        throw new IllegalStateException(getClass().getSimpleName() + " holds byte strings, not longs");
    }

    default boolean equalsBytes(int rowIndex, byte[] data, int start, int length) {
        throw new IllegalStateException(getClass().getSimpleName() + " holds longs, not byte strings");
    }

    /** Appends the rows {@code rowIndexes[from..to)} to {@code target}. Bits above the block mask are ignored. */
    void gather(int[] rowIndexes, int from, int to, VectorBuffer target);

    /** Returns the selected rows. The result is valid until the next use of {@code buffer}. */
    default ColumnVector read(BlockSelection selection, VectorBuffer buffer) {
        buffer.reset();
        gather(selection.getRowIndexes(), 0, selection.getCount(), buffer);
        return buffer.toVector();
    }

    /** Keeps the selected rows that are null if {@code isNullKept}, and otherwise those that are not. */
    void filterNulls(boolean isNullKept, BlockSelection selection);
}
