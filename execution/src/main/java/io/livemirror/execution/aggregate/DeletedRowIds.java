package io.livemirror.execution.aggregate;

import io.livemirror.storage.TableHistory;
import io.livemirror.storage.history.HistorySnapshot;
import io.livemirror.storage.memory.PairArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the deleted row ids of one source once for all partials of one run of a query. Thread-safe. */
final class DeletedRowIds {
    /** Most deleted rows are recent, and a bitmap of this many bits per row orders those faster than a sort. */
    private static final int RECENT_IDS_PER_ROW = 128;

    /** After this many passes over the ids, a source with many partials sorts them. */
    private static final int MAX_LINEAR_SEARCH_COUNT = 48;

    private static final int MAX_ROW_COUNT = 1 << 20;
    private static final int MIN_PREFETCHED_ROW_COUNT = 1 << 13;

    private final long expectedEndRowId;
    private final List<Interval> intervals = new ArrayList<>(1);
    private long[] rowIds = {};
    private int count;

    /** The first {@code count} of {@code rowIds} are the ids below {@code endRowId} that were deleted in it. They are sorted on demand. */
    static final class Interval {
        private final long afterTimestamp;
        private final long throughTimestamp;
        private final long endRowId;
        private final long[] rowIds;
        private final int count;
        private int linearSearchCount;
        private boolean isSorted;
        private final BitSet prefetchedIndexes = new BitSet(0);

        private Interval(long afterTimestamp, long throughTimestamp, long endRowId, long[] rowIds, int count) {
            this.afterTimestamp = afterTimestamp;
            this.throughTimestamp = throughTimestamp;
            this.endRowId = endRowId;
            this.rowIds = rowIds;
            this.count = count;
        }

        synchronized int countRowsBefore(long rowId) {
            if (rowId >= endRowId) {
                return count;
            }
            if (!isSorted && ++linearSearchCount > MAX_LINEAR_SEARCH_COUNT) {
                sortRowIds();
            }
            if (isSorted) {
                int index = Arrays.binarySearch(rowIds, 0, count, rowId);
                return index < 0 ? -index - 1 : index;
            }
            long smallerCount = 0;
            for (int index = 0; index < count; index++) {
                smallerCount += (rowIds[index] - rowId) >>> 63;
            }
            return (int) smallerCount;
        }

        synchronized long[] copySortedRowIds(int from, int to) {
            if (!isSorted) {
                sortRowIds();
            }
            return Arrays.copyOfRange(rowIds, from, to);
        }

        /** Returns the ids of a range, and of the next partials too, or none if an earlier call has returned them. */
        synchronized long[] claimPrefetchedRowIds(int from, int to) {
            int start = Math.min(to, prefetchedIndexes.nextClearBit(from));
            int end = start == to ? to : Math.clamp(start + MIN_PREFETCHED_ROW_COUNT, to, count);
            prefetchedIndexes.set(start, end);
            return copySortedRowIds(start, end);
        }

        private void sortRowIds() {
            isSorted = true;
            long firstRecentRowId = Math.max(0, endRowId - (long) RECENT_IDS_PER_ROW * count);
            long[] words = new long[(int) Math.ceilDiv(endRowId - firstRecentRowId, Long.SIZE)];
            PairArray olderRowIds = new PairArray(count / 8);
            for (int index = 0; index < count; index++) {
                long offset = rowIds[index] - firstRecentRowId;
                if (offset < 0) {
                    olderRowIds.addPair(rowIds[index], 0);
                } else {
                    words[(int) (offset >>> 6)] |= 1L << offset;
                }
            }
            olderRowIds.sortByKey();
            int sortedCount = 0;
            for (; sortedCount < olderRowIds.getSize(); sortedCount++) {
                rowIds[sortedCount] = olderRowIds.getKey(sortedCount);
            }
            for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
                for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                    rowIds[sortedCount++] =
                            firstRecentRowId + (long) wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
                }
            }
        }
    }

    /** The partials are expected to need the ids below {@code expectedEndRowId}. */
    DeletedRowIds(long expectedEndRowId) {
        this.expectedEndRowId = expectedEndRowId;
    }

    /** Returns at least the ids below {@code minEndRowId}, or null if they are too many or no longer kept. */
    synchronized @Nullable Interval findInterval(
            TableHistory history, long afterTimestamp, long throughTimestamp, long minEndRowId) {
        for (Interval known : intervals) {
            if (known.afterTimestamp == afterTimestamp
                    && known.throughTimestamp == throughTimestamp
                    && known.endRowId >= minEndRowId) {
                return known;
            }
        }
        long endRowId = Math.max(minEndRowId, expectedEndRowId);
        rowIds = new long[256];
        count = 0;
        boolean isKept = afterTimestamp == throughTimestamp
                || history.tryVisitDeletions(afterTimestamp, throughTimestamp, new Collector(endRowId));
        if (!isKept || count == MAX_ROW_COUNT - 1) {
            return null;
        }
        intervals.add(new Interval(afterTimestamp, throughTimestamp, endRowId, rowIds, count));
        return intervals.getLast();
    }

    /** Adds the ids below {@code endRowId}, without a branch on the comparison, which would often be mispredicted. */
    private final class Collector implements HistorySnapshot.EntryConsumer {
        private final long endRowId;

        Collector(long endRowId) {
            this.endRowId = endRowId;
        }

        @Override
        public void acceptEntry(long timestamp, long rowId) {
            acceptRange(new long[] {timestamp, rowId}, 0, 1);
        }

        @Override
        public void acceptRange(long[] entries, int fromIndex, int toIndex) {
            int maxCount = count + toIndex - fromIndex;
            if (maxCount > rowIds.length) {
                rowIds = Arrays.copyOf(rowIds, Math.max(maxCount, Math.min(2 * maxCount, MAX_ROW_COUNT)));
            }
            long[] target = rowIds;
            int targetIndex = count;
            for (int index = fromIndex; index < toIndex; index++) {
                long rowId = entries[2 * index + 1];
                target[targetIndex] = rowId;
                targetIndex += (int) ((rowId - endRowId) >>> 63);
            }
            count = Math.min(MAX_ROW_COUNT - 1, targetIndex);
        }
    }
}
