package io.livemirror.core.encoding;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A reusable set of rows of one block: a bitmap, from which a count and an index list are derived on demand. */
public final class BlockSelection {
    public static final int WORD_COUNT = EncodedColumn.BLOCK_ROW_COUNT / Long.SIZE;

    static final int[] ALL_ROW_INDEXES =
            IntStream.range(0, EncodedColumn.BLOCK_ROW_COUNT).toArray();

    private static final int UNKNOWN_COUNT = -1;
    /** Below this count, visiting each set bit is cheaper than compressing every vector of the block. */
    private static final int MIN_DENSE_COUNT = 48;

    private final long[] words = new long[WORD_COUNT];
    private final long[] suspendedWords = new long[WORD_COUNT];
    private int[] rowIndexes = new int[0];
    private int count;
    private boolean hasRowIndexes;

    /** Selects those rows in {@code [fromRow, toRow)} whose bits are set in {@code bitmap} from {@code wordOffset}. */
    public void load(long[] bitmap, int wordOffset, int fromRow, int toRow) {
        int wordCount = Math.ceilDiv(toRow, Long.SIZE);
        System.arraycopy(bitmap, wordOffset, getMutableWords(), 0, wordCount);
        if (toRow < EncodedColumn.BLOCK_ROW_COUNT) {
            Arrays.fill(words, wordCount, WORD_COUNT, 0);
            words[toRow / Long.SIZE] &= (1L << toRow) - 1;
        }
        if (fromRow > 0) {
            Arrays.fill(words, 0, fromRow / Long.SIZE, 0);
            words[fromRow / Long.SIZE] &= -1L << fromRow;
        }
    }

    public void clear() {
        Arrays.fill(getMutableWords(), 0);
        count = 0;
    }

    /** Deselects the null rows of {@code block} until {@link #restoreNulls}, which exempts them from a filter. */
    public void suspendNulls(ColumnBlock block) {
        System.arraycopy(words, 0, suspendedWords, 0, WORD_COUNT);
        block.filterNulls(false, this);
        for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
            suspendedWords[wordIndex] ^= words[wordIndex];
        }
    }

    public void restoreNulls() {
        long[] target = getMutableWords();
        for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
            target[wordIndex] |= suspendedWords[wordIndex];
        }
    }

    /** Returns the bitmap for modification, and discards what was derived from it. */
    public long[] getMutableWords() {
        count = UNKNOWN_COUNT;
        hasRowIndexes = false;
        return words;
    }

    public long[] getWords() {
        return words;
    }

    public int getCount() {
        if (count == UNKNOWN_COUNT) {
            int total = 0;
            for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
                total += Long.bitCount(words[wordIndex]);
            }
            count = total;
        }
        return count;
    }

    /** Returns the selected rows in ascending order. The caller must not modify the array. */
    public int[] getRowIndexes() {
        int selectedCount = getCount();
        if (selectedCount == EncodedColumn.BLOCK_ROW_COUNT) {
            return ALL_ROW_INDEXES;
        }
        if (!hasRowIndexes) {
            if (rowIndexes.length < selectedCount + Long.SIZE) {
                rowIndexes = new int[Math.min(2 * selectedCount, EncodedColumn.BLOCK_ROW_COUNT) + Long.SIZE];
            }
            if (CompressKernels.IS_SUPPORTED && selectedCount >= MIN_DENSE_COUNT) {
                CompressKernels.compressRowIndexes(words, rowIndexes);
            } else {
                listSetBits(words, rowIndexes);
            }
            hasRowIndexes = true;
        }
        return rowIndexes;
    }

    /** Keeps the selected rows whose positions in {@link #getRowIndexes} are the first {@code keptCount} positions. */
    public void retainPositions(int[] positions, int keptCount) {
        if (keptCount == getCount()) {
            return;
        }
        int[] current = getRowIndexes();
        Arrays.fill(getMutableWords(), 0);
        for (int index = 0; index < keptCount; index++) {
            int rowIndex = current[positions[index]];
            words[rowIndex >>> 6] |= 1L << rowIndex;
        }
        count = keptCount;
    }

    private static void listSetBits(long[] words, int[] target) {
        int targetIndex = 0;
        for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
            for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                target[targetIndex++] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
        }
    }
}
