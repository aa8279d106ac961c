package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.Layouts;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * The ascending row ids of a row group's rows. Immutable. It takes no memory if they are consecutive, two bits per id
 * in their range if they are dense, and one long per row otherwise.
 */
public final class RowIdMap {
    private static final int IDS_PER_WORD = Integer.SIZE;
    private static final int HEADER_LONG_COUNT = 3;

    private final Layout layout;
    private final long firstRowId;
    private final int rowCount;
    private final long[] words;

    /** The ordinals are stored in data files. */
    private enum Layout {
        CONSECUTIVE,
        /** A word has the presence bits of 32 ids below the number of rows before them, so a lookup reads one word. */
        RANKED_BITMAP,
        SORTED_ARRAY
    }

    private RowIdMap(Layout layout, long firstRowId, int rowCount, long[] words) {
        this.layout = layout;
        this.firstRowId = firstRowId;
        this.rowCount = rowCount;
        this.words = words;
    }

    public static RowIdMap createConsecutive(long firstRowId, int rowCount) {
        return new RowIdMap(Layout.CONSECUTIVE, firstRowId, rowCount, new long[0]);
    }

    /** Creates the map of {@code rowIds}, which are ascending and at least one. It may keep the array. */
    public static RowIdMap create(long[] rowIds) {
        long firstRowId = rowIds[0];
        long idCount = rowIds[rowIds.length - 1] - firstRowId + 1;
        if (idCount == rowIds.length) {
            return createConsecutive(firstRowId, rowIds.length);
        }
        if (idCount / IDS_PER_WORD >= rowIds.length) {
            return new RowIdMap(Layout.SORTED_ARRAY, firstRowId, rowIds.length, rowIds);
        }
        long[] words = new long[(int) Math.ceilDiv(idCount, IDS_PER_WORD)];
        for (long rowId : rowIds) {
            long offset = rowId - firstRowId;
            words[(int) (offset / IDS_PER_WORD)] |= 1L << (offset % IDS_PER_WORD);
        }
        long rank = 0;
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            int presentCount = Long.bitCount(words[wordIndex]);
            words[wordIndex] |= rank << Integer.SIZE;
            rank += presentCount;
        }
        return new RowIdMap(Layout.RANKED_BITMAP, firstRowId, rowIds.length, words);
    }

    static RowIdMap decodeMap(MemorySegment content) {
        return new RowIdMap(
                Layout.values()[(int) content.getAtIndex(Layouts.LONG, 0)],
                content.getAtIndex(Layouts.LONG, 1),
                (int) content.getAtIndex(Layouts.LONG, 2),
                content.asSlice(HEADER_LONG_COUNT * Long.BYTES).toArray(Layouts.LONG));
    }

    byte[] encodeMap() {
        byte[] encoded = new byte[(HEADER_LONG_COUNT + words.length) * Long.BYTES];
        MemorySegment content = MemorySegment.ofArray(encoded);
        content.setAtIndex(Layouts.LONG, 0, layout.ordinal());
        content.setAtIndex(Layouts.LONG, 1, firstRowId);
        content.setAtIndex(Layouts.LONG, 2, rowCount);
        MemorySegment.copy(words, 0, content, Layouts.LONG, HEADER_LONG_COUNT * Long.BYTES, words.length);
        return encoded;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the index of the row with {@code rowId}, or -1. */
    public int findRowIndex(long rowId) {
        long offset = rowId - firstRowId;
        if (offset < 0) {
            return -1;
        }
        if (layout == Layout.CONSECUTIVE) {
            return offset < rowCount ? (int) offset : -1;
        }
        if (layout == Layout.SORTED_ARRAY) {
            return Math.max(-1, Arrays.binarySearch(words, rowId));
        }
        if (offset >>> 5 >= words.length) {
            return -1;
        }
        long word = words[(int) (offset >>> 5)];
        // All ones if the id is absent. A branch here would serialize the cache misses of a batch of lookups.
        int absentMask = (((int) word >>> (int) offset) & 1) - 1;
        return computeRank(word, offset) | absentMask;
    }

    /** Returns the number of rows whose id is below {@code rowId}. */
    public int countRowsBefore(long rowId) {
        if (rowId <= firstRowId) {
            return 0;
        }
        long offset = rowId - firstRowId;
        return switch (layout) {
            case CONSECUTIVE -> (int) Math.min(offset, rowCount);
            case RANKED_BITMAP ->
                offset >>> 5 >= words.length ? rowCount : computeRank(words[(int) (offset >>> 5)], offset);
            case SORTED_ARRAY -> {
                int position = Arrays.binarySearch(words, rowId);
                yield position >= 0 ? position : -position - 1;
            }
        };
    }

    private static int computeRank(long word, long offset) {
        return (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word & ((1 << (int) offset) - 1));
    }

    public long getRowId(int rowIndex) {
        if (layout != Layout.RANKED_BITMAP) {
            return layout == Layout.CONSECUTIVE ? firstRowId + rowIndex : words[rowIndex];
        }
        int low = 0;
        int high = words.length - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (words[middle] >>> Integer.SIZE <= rowIndex) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return selectRowId(low, rowIndex);
    }

    /** Returns the ids of the ascending {@code rowIndexes}. */
    public long[] getRowIds(int[] rowIndexes) {
        long[] rowIds = new long[rowIndexes.length];
        int wordIndex = 0;
        for (int index = 0; index < rowIds.length; index++) {
            if (layout == Layout.RANKED_BITMAP) {
                while (wordIndex + 1 < words.length && words[wordIndex + 1] >>> Integer.SIZE <= rowIndexes[index]) {
                    wordIndex++;
                }
                rowIds[index] = selectRowId(wordIndex, rowIndexes[index]);
            } else {
                rowIds[index] = getRowId(rowIndexes[index]);
            }
        }
        return rowIds;
    }

    private long selectRowId(int wordIndex, int rowIndex) {
        long word = words[wordIndex];
        int selectedBit = Integer.expand(1 << (rowIndex - (int) (word >>> Integer.SIZE)), (int) word);
        return firstRowId + (long) wordIndex * IDS_PER_WORD + Integer.numberOfTrailingZeros(selectedBit);
    }
}
