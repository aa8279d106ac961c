package io.livemirror.core.encoding;

import io.livemirror.core.memory.Layouts;
import java.lang.foreign.MemorySegment;

/** Operations on the bitmap of null rows at the start of an encoded block. */
public final class NullBitmaps {
    private NullBitmaps() {}

    public static int computeByteSize(int rowCount, ColumnStatistics statistics) {
        return statistics.hasNulls() ? Math.ceilDiv(rowCount, Long.SIZE) * Long.BYTES : 0;
    }

    static boolean isNull(MemorySegment data, int rowIndex) {
        return (data.get(Layouts.BYTE, rowIndex >>> 3) >>> (rowIndex & 7) & 1) != 0;
    }

    static void gatherNulls(MemorySegment data, int[] rowIndexes, int from, int to, boolean[] target, int offset) {
        for (int index = from; index < to; index++) {
            target[offset + index - from] = isNull(data, rowIndexes[index] & EncodedColumn.BLOCK_MASK);
        }
    }

    /** Sets the flags of the selected null rows. It visits only those rows; the flags from {@code offset} must be false. */
    static void markSelectedNulls(MemorySegment data, int rowCount, long[] words, boolean[] target, int offset) {
        int position = offset;
        for (int wordIndex = 0; wordIndex * Long.SIZE < rowCount; wordIndex++) {
            long nulls = Long.compress(data.getAtIndex(Layouts.LONG, wordIndex), words[wordIndex]);
            for (; nulls != 0; nulls &= nulls - 1) {
                target[position + Long.numberOfTrailingZeros(nulls)] = true;
            }
            position += Long.bitCount(words[wordIndex]);
        }
    }

    static void filterNulls(
            MemorySegment data,
            int rowCount,
            ColumnStatistics statistics,
            boolean isNullKept,
            BlockSelection selection) {
        if (!statistics.hasNulls()) {
            if (isNullKept) {
                selection.clear();
            }
            return;
        }
        long[] words = selection.getMutableWords();
        long inversion = isNullKept ? 0 : -1;
        for (int wordIndex = 0; wordIndex * Long.SIZE < rowCount; wordIndex++) {
            words[wordIndex] &= data.getAtIndex(Layouts.LONG, wordIndex) ^ inversion;
        }
    }
}
