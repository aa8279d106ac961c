package io.livemirror.execution.aggregate;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongRange;
import io.livemirror.core.vector.LongVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** The exact number of distinct integers. The dense values of a group move from its list to a bitmap. */
final class DistinctCountAccumulator extends HistogramAccumulator {
    /** The size of a temporary bitmap, and of the gap that two merged bitmaps may have between them. */
    private static final int MAX_SPARSE_WORD_COUNT = 1 << 19;

    private static final int MAX_SORTED_COUNT = 8;
    /** Shorter lists are sent with their duplicates, which the receiver must remove in any case. */
    private static final int MIN_DEDUPLICATED_COUNT = 1 << 12;

    private static final int WORD_SHIFT = 6;

    private long[][] bitmaps = {};
    /** The first value of each bitmap, divided by 64. */
    private long[] firstWords = {};
    /** A bitmap of zeros, which a thread takes while it uses it. */
    private final AtomicReference<long[]> emptyBitmap = new AtomicReference<>(NO_VALUES);

    @Override
    public void ensureCapacity(int requiredCount) {
        super.ensureCapacity(requiredCount);
        int previousLength = bitmaps.length;
        if (previousLength < lists.length) {
            bitmaps = Arrays.copyOf(bitmaps, lists.length);
            firstWords = Arrays.copyOf(firstWords, lists.length);
            Arrays.fill(bitmaps, previousLength, bitmaps.length, NO_VALUES);
        }
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        addValues(groupIds, (LongVector) arguments[0], rowCount, 1);
    }

    @Override
    public boolean removeRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        if (countsAllValues) {
            addValues(groupIds, (LongVector) arguments[0], rowCount, -1);
        }
        return countsAllValues;
    }

    @Override
    void compactList(int groupId) {
        // Widening a bitmap copies it, so a large one waits for more values.
        if (listSizes[groupId] >= bitmaps[groupId].length / 4) {
            removeDuplicates(groupId);
        }
    }

    /** Leaves each value once, in either the list or the bitmap. */
    private void removeDuplicates(int groupId) {
        long[] list = lists[groupId];
        int size = listSizes[groupId];
        if (size == 0) {
            return;
        }
        LongRange range = LongRange.ofValues(list, size);
        long firstWord = range.minimum() >> WORD_SHIFT;
        long endWord = (range.maximum() >> WORD_SHIFT) + 1;
        if (tryWidenBitmap(groupId, firstWord, endWord, size)) {
            long[] bitmap = bitmaps[groupId];
            long origin = firstWords[groupId];
            for (int index = 0; index < size; index++) {
                bitmap[(int) ((list[index] >> WORD_SHIFT) - origin)] |= 1L << list[index];
            }
            listSizes[groupId] = 0;
            return;
        }
        size = moveCoveredValues(groupId);
        listSizes[groupId] = size <= MAX_SORTED_COUNT || endWord - firstWord > MAX_SPARSE_WORD_COUNT
                ? deduplicateBySorting(list, size)
                : deduplicateByBitmap(list, size, firstWord, (int) (endWord - firstWord));
    }

    /** Moves the listed values that the bitmap covers into it, and returns how many remain. */
    private int moveCoveredValues(int groupId) {
        long[] list = lists[groupId];
        long[] bitmap = bitmaps[groupId];
        if (bitmap.length == 0) {
            return listSizes[groupId];
        }
        int keptCount = 0;
        for (int index = 0; index < listSizes[groupId]; index++) {
            long wordIndex = (list[index] >> WORD_SHIFT) - firstWords[groupId];
            if (wordIndex >= 0 && wordIndex < bitmap.length) {
                bitmap[(int) wordIndex] |= 1L << list[index];
            } else {
                list[keptCount++] = list[index];
            }
        }
        return keptCount;
    }

    private static int deduplicateBySorting(long[] list, int size) {
        ThreadBudget.checkCancellation();
        Arrays.sort(list, 0, size);
        int keptCount = Math.min(1, size);
        for (int index = 1; index < size; index++) {
            if (list[index] != list[keptCount - 1]) {
                list[keptCount++] = list[index];
            }
        }
        return keptCount;
    }

    private int deduplicateByBitmap(long[] list, int size, long firstWord, int wordCount) {
        ThreadBudget.reserveForVector(wordCount, 2 * Long.BYTES);
        long[] bitmap = GroupArrays.ensureLength(emptyBitmap.getAndSet(NO_VALUES), wordCount);
        int keptCount = 0;
        for (int index = 0; index < size; index++) {
            long value = list[index];
            int wordIndex = (int) ((value >> WORD_SHIFT) - firstWord);
            long word = bitmap[wordIndex];
            bitmap[wordIndex] = word | 1L << value;
            list[keptCount] = value;
            keptCount += (int) (~word >>> value) & 1;
        }
        for (int index = 0; index < keptCount; index++) {
            bitmap[(int) ((list[index] >> WORD_SHIFT) - firstWord)] = 0;
        }
        emptyBitmap.set(bitmap);
        return keptCount;
    }

    /** Makes a group's bitmap cover a range of words, unless that adds more than {@code maxAddedCount} words. */
    private boolean tryWidenBitmap(int groupId, long firstWord, long endWord, long maxAddedCount) {
        long[] bitmap = bitmaps[groupId];
        long previousFirst = bitmap.length == 0 ? firstWord : firstWords[groupId];
        long newFirst = Math.min(firstWord, previousFirst);
        long length = Math.max(endWord, previousFirst + bitmap.length) - newFirst;
        if (length - bitmap.length > maxAddedCount) {
            return false;
        }
        if (length > bitmap.length) {
            ThreadBudget.reserveForVector(length * Long.BYTES, 2);
            bitmaps[groupId] = GroupArrays.ensureLength(NO_VALUES, length);
            firstWords[groupId] = newFirst;
            System.arraycopy(bitmap, 0, bitmaps[groupId], (int) (previousFirst - newFirst), bitmap.length);
        }
        return true;
    }

    /** Returns the list, the bitmap and, if that is not empty, its first word's index. */
    @Override
    List<Section> listSections(int groupId) {
        if (listSizes[groupId] >= MIN_DEDUPLICATED_COUNT) {
            removeDuplicates(groupId);
        }
        long[] bitmap = bitmaps[groupId];
        return List.of(
                countsAllValues ? listCountedValues(groupId) : new Section(lists[groupId], listSizes[groupId]),
                new Section(bitmap, bitmap.length),
                new Section(new long[] {firstWords[groupId]}, Math.min(1, bitmap.length)));
    }

    private Section listCountedValues(int groupId) {
        ValueCounts counts = valueCounts[groupId];
        long[] values = counts == null ? NO_VALUES : counts.toSortedArrays().values();
        return new Section(values, values.length);
    }

    @Override
    void mergeSections(int groupId, ByteBuffer state) {
        if (countsAllValues) {
            throw new IllegalStateException("a state without counts cannot be merged after prepareForRemovals");
        }
        readSectionIntoList(groupId, state);
        long[] words = readSection(state);
        for (long firstWord : readSection(state)) {
            mergeBitmap(groupId, words, firstWord);
        }
    }

    private void mergeBitmap(int groupId, long[] words, long firstWord) {
        if (tryWidenBitmap(
                groupId,
                firstWord,
                firstWord + words.length,
                Math.max(words.length, Math.min(MAX_SPARSE_WORD_COUNT, (long) Long.SIZE * words.length)))) {
            long[] bitmap = bitmaps[groupId];
            int offset = (int) (firstWord - firstWords[groupId]);
            for (int index = 0; index < words.length; index++) {
                bitmap[offset + index] |= words[index];
            }
            return;
        }
        for (int index = 0; index < words.length; index++) {
            long[] list = reserveValues(groupId, Long.bitCount(words[index]));
            for (long word = words[index]; word != 0; word &= word - 1) {
                list[listSizes[groupId]++] = ((firstWord + index) << WORD_SHIFT) + Long.numberOfTrailingZeros(word);
            }
        }
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        long[] results = new long[count];
        for (int index = 0; index < count; index++) {
            int groupId = firstGroupId + index;
            removeDuplicates(groupId);
            long total = countsAllValues ? listCountedValues(groupId).count() : listSizes[groupId];
            for (long word : bitmaps[groupId]) {
                total += Long.bitCount(word);
            }
            results[index] = total;
        }
        return new LongVector(results, null);
    }

    @Override
    long measureGroup(int groupId) {
        return super.measureGroup(groupId) + (long) Long.BYTES * bitmaps[groupId].length;
    }
}
