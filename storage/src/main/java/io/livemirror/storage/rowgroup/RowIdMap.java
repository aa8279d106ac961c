package io.livemirror.storage.rowgroup;

import io.livemirror.core.file.PagedRange;
import io.livemirror.core.memory.Layouts;
import io.livemirror.storage.memory.PageLoader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The ascending row ids of a row group's rows, read from its data file and valid as long as that is. It takes
 * no space if they are consecutive, two bits per id in their range if they are dense, and one long per row otherwise.
 */
public final class RowIdMap {
    /** About how many words {@link #getRowId} reads. */
    static final int READS_PER_SEARCH = 16;

    private static final int IDS_PER_WORD_SHIFT = 5;
    private static final int HEADER_LONG_COUNT = 3;
    /** Gives {@link #getTouchAddress} something to return for consecutive ids. */
    private static final MemorySegment NO_WORDS =
            Arena.global().allocate(Long.BYTES).asSlice(0, 0);

    private final Layout layout;
    private final long firstRowId;
    private final int rowCount;
    private final @Nullable PagedRange content;
    private final int wordCount;

    /** Present only in the result of {@link #prepareLookups}. */
    private long @Nullable [] heapWords;

    /** The ordinals are stored in data files. */
    private enum Layout {
        CONSECUTIVE,
        /** A word has the presence bits of 32 ids below the number of rows before them, so a lookup reads one word. */
        RANKED_BITMAP,
        SORTED_ARRAY
    }

    private RowIdMap(Layout layout, long firstRowId, int rowCount, @Nullable PagedRange content) {
        this.layout = layout;
        this.firstRowId = firstRowId;
        this.rowCount = rowCount;
        this.content = content;
        wordCount = content == null ? 0 : (int) (content.getByteSize() / Long.BYTES) - HEADER_LONG_COUNT;
    }

    static RowIdMap createConsecutive(long firstRowId, int rowCount) {
        return new RowIdMap(Layout.CONSECUTIVE, firstRowId, rowCount, null);
    }

    /** Opens the result of {@link #encodeRowIds}. */
    static RowIdMap openMap(PagedRange content) {
        content.preloadPages();
        Layout layout = Layout.values()[(int) content.readLong(0)];
        long firstRowId = content.readLong(Long.BYTES);
        int rowCount = (int) content.readLong(2 * Long.BYTES);
        if (layout == Layout.CONSECUTIVE) {
            content.releasePages();
            return createConsecutive(firstRowId, rowCount);
        }
        return new RowIdMap(layout, firstRowId, rowCount, content);
    }

    void releasePages() {
        if (content != null) {
            content.releasePages();
        }
    }

    /** Encodes {@code rowIds}, which are ascending and at least one, as the layout, the first id, the count and words. */
    static byte[] encodeRowIds(long[] rowIds) {
        long lastOffset = rowIds[rowIds.length - 1] - rowIds[0];
        Layout layout = lastOffset == rowIds.length - 1
                ? Layout.CONSECUTIVE
                : lastOffset >>> IDS_PER_WORD_SHIFT < rowIds.length ? Layout.RANKED_BITMAP : Layout.SORTED_ARRAY;
        long[] words = switch (layout) {
            case CONSECUTIVE -> new long[0];
            case RANKED_BITMAP -> createRankedBitmap(rowIds, (int) (lastOffset >>> IDS_PER_WORD_SHIFT) + 1);
            case SORTED_ARRAY -> rowIds;
        };
        byte[] encoded = new byte[(HEADER_LONG_COUNT + words.length) * Long.BYTES];
        MemorySegment content = MemorySegment.ofArray(encoded);
        content.setAtIndex(Layouts.LONG, 0, layout.ordinal());
        content.setAtIndex(Layouts.LONG, 1, rowIds[0]);
        content.setAtIndex(Layouts.LONG, 2, rowIds.length);
        MemorySegment.copy(words, 0, content, Layouts.LONG, HEADER_LONG_COUNT * Long.BYTES, words.length);
        return encoded;
    }

    private static long[] createRankedBitmap(long[] rowIds, int wordCount) {
        long[] words = new long[wordCount];
        for (long rowId : rowIds) {
            long offset = rowId - rowIds[0];
            words[(int) (offset >>> IDS_PER_WORD_SHIFT)] |= 1L << (offset % Integer.SIZE);
        }
        long rank = 0;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            int presentCount = Long.bitCount(words[wordIndex]);
            words[wordIndex] |= rank << Integer.SIZE;
            rank += presentCount;
        }
        return words;
    }

    private static long getWordOffset(long wordIndex) {
        return (HEADER_LONG_COUNT + wordIndex) * Long.BYTES;
    }

    /** Returns a map for one thread, which has the words on the heap if {@code readCount} reads repay the copy. */
    RowIdMap prepareLookups(long readCount) {
        if (content == null || readCount < wordCount) {
            return this;
        }
        long[] words = new long[wordCount];
        Arrays.setAll(words, this::readWord);
        RowIdMap copy = new RowIdMap(layout, firstRowId, rowCount, content);
        copy.heapWords = words;
        return copy;
    }

    private long readWord(long wordIndex) {
        return heapWords != null
                ? heapWords[(int) wordIndex]
                : Objects.requireNonNull(content).readLong(getWordOffset(wordIndex));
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
            int rowIndex = findLastWord(0, rowId);
            return readWord(rowIndex) == rowId ? rowIndex : -1;
        }
        if (offset >>> IDS_PER_WORD_SHIFT >= wordCount) {
            return -1;
        }
        return findInWord(readWord(offset >>> IDS_PER_WORD_SHIFT), offset);
    }

    private static int findInWord(long word, long offset) {
        // All ones if the id is absent. A branch here would serialize the cache misses of a batch of lookups.
        int absentMask = (((int) word >>> (int) offset) & 1) - 1;
        return computeRank(word, offset) | absentMask;
    }

    /** Fills {@code rowIndexes} for the ids from {@code rowIds[position]} until one is absent, and returns their number. */
    public int findRowIndexes(long[] rowIds, int position, int[] rowIndexes) {
        long wordIndex = -1;
        long word = 0;
        for (int index = 0; index < rowIndexes.length; index++) {
            long offset = rowIds[position + index] - firstRowId;
            if (layout == Layout.RANKED_BITMAP && offset >>> IDS_PER_WORD_SHIFT < wordCount) {
                if (offset >>> IDS_PER_WORD_SHIFT != wordIndex) {
                    wordIndex = offset >>> IDS_PER_WORD_SHIFT;
                    word = readWord(wordIndex);
                }
                rowIndexes[index] = findInWord(word, offset);
            } else {
                rowIndexes[index] = findRowIndex(rowIds[position + index]);
            }
            if (rowIndexes[index] < 0) {
                return index;
            }
        }
        return rowIndexes.length;
    }

    /** Returns an address whose load brings what {@link #findRowIndex} needs for {@code rowId} into the processor's cache. */
    public long getTouchAddress(long rowId) {
        return content == null ? NO_WORDS.address() : content.getTouchAddress(getNearestWordOffset(rowId));
    }

    /** Returns a meaningless value that depends on what {@link #getTouchAddress} reads. */
    public long touchPageSlot(long rowId) {
        return content == null ? 0 : content.touchPageSlot(getNearestWordOffset(rowId));
    }

    private long getNearestWordOffset(long rowId) {
        return getWordOffset(Math.max(0, Math.min((int) ((rowId - firstRowId) >>> IDS_PER_WORD_SHIFT), wordCount - 1)));
    }

    /** Requests the pages that {@link #findRowIndex} needs for {@code rowId}, and returns whether to wait for them. */
    public boolean requestPage(long rowId, PageLoader pages) {
        long wordIndex = (rowId - firstRowId) >>> IDS_PER_WORD_SHIFT;
        return switch (layout) {
            case CONSECUTIVE -> false;
            case RANKED_BITMAP ->
                wordIndex < wordCount
                        && pages.requestRange(Objects.requireNonNull(content), getWordOffset(wordIndex), Long.BYTES);
            case SORTED_ARRAY ->
                pages.requestRange(Objects.requireNonNull(content), getWordOffset(0), (long) wordCount * Long.BYTES);
        };
    }

    /** Returns the number of rows whose id is below {@code rowId}. */
    public int countRowsBefore(long rowId) {
        if (rowId <= firstRowId) {
            return 0;
        }
        long offset = rowId - firstRowId;
        long wordIndex = offset >>> IDS_PER_WORD_SHIFT;
        return switch (layout) {
            case CONSECUTIVE -> (int) Math.min(offset, rowCount);
            case RANKED_BITMAP -> wordIndex >= wordCount ? rowCount : computeRank(readWord(wordIndex), offset);
            case SORTED_ARRAY -> findLastWord(0, rowId - 1) + 1;
        };
    }

    private static int computeRank(long word, long offset) {
        return (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word & ((1 << (int) offset) - 1));
    }

    /** Returns the index of the last word whose bits from {@code shift} up are at most {@code limit}. */
    private int findLastWord(int shift, long limit) {
        int low = 0;
        for (int length = wordCount; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            low += readWord(low + half) >>> shift <= limit ? half : 0;
        }
        return low;
    }

    public long getRowId(int rowIndex) {
        return switch (layout) {
            case CONSECUTIVE -> firstRowId + rowIndex;
            case RANKED_BITMAP -> {
                int wordIndex = findLastWord(Integer.SIZE, rowIndex);
                yield selectRowId(wordIndex, readWord(wordIndex), rowIndex);
            }
            case SORTED_ARRAY -> readWord(rowIndex);
        };
    }

    /** Returns the ids of the ascending {@code rowIndexes}. */
    public long[] getRowIds(int[] rowIndexes) {
        long[] rowIds = new long[rowIndexes.length];
        int wordIndex = -1;
        long word = 0;
        int wordEndRowIndex = 0;
        for (int index = 0; index < rowIds.length; index++) {
            if (layout == Layout.RANKED_BITMAP) {
                while (wordEndRowIndex <= rowIndexes[index]) {
                    word = readWord(++wordIndex);
                    wordEndRowIndex = (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word);
                }
                rowIds[index] = selectRowId(wordIndex, word, rowIndexes[index]);
            } else {
                rowIds[index] = getRowId(rowIndexes[index]);
            }
        }
        return rowIds;
    }

    private long selectRowId(int wordIndex, long word, int rowIndex) {
        int selectedBit = Integer.expand(1 << (rowIndex - (int) (word >>> Integer.SIZE)), (int) word);
        return firstRowId + ((long) wordIndex << IDS_PER_WORD_SHIFT) + Integer.numberOfTrailingZeros(selectedBit);
    }
}
