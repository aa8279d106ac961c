package io.livemirror.storage.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.IntConsumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * The deletions of one row group, as (timestamp, row index) entries. Entries below the horizon are dropped. Those that
 * an older pin still needs are first collapsed into a set without timestamps, one per interval between pins. Hundreds
 * of cursors would make millions of tiny sets on a node, so the entries of a nearly empty interval stay in two arrays.
 *
 * <p>The writer publishes the sets before it drops the chunks, and readers take the chunks before the sets, so a reader
 * finds every deletion in at least one of them.
 */
public final class DeletionChain extends HistoryLog {
    /** Bounds the time of one collapse to about half a millisecond. */
    private static final int MAX_TRIMMED_CHUNK_COUNT = 24;

    /** Sparser rows are added to a set one by one. */
    private static final int MAX_WORDS_PER_ROW = 16;

    private static final RoaringBitmap NO_ROWS = new RoaringBitmap();

    /** A set takes about as much heap as this many entries. */
    private static final int MAX_SPARSE_ROW_COUNT = 32;

    private static final TrimmedDeletions NO_DELETIONS = new TrimmedDeletions(List.of(), new long[0], new int[0]);

    private volatile TrimmedDeletions trimmed = NO_DELETIONS;

    /** Pins that include those of all sets. For the writer only. */
    private long[] checkedPinTimestamps = {};

    private int collapsedRowCount;

    /** The trimmed deletions that are newer than {@code pinTimestamp} but not than the next pin. Immutable. */
    private record CollapsedSet(long pinTimestamp, RoaringBitmap rowIndexes, int rowCount) {}

    /** The arrays have the entries that are in no set, in ascending order of time. Immutable. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record TrimmedDeletions(List<CollapsedSet> sets, long[] timestamps, int[] rowIndexes) {}

    public void appendDeletion(long timestamp, int rowIndex) {
        appendEntry(timestamp, rowIndex);
    }

    /** Returns the number of rows that are deleted at the horizon, and that old pins still read. For the writer only. */
    public int getCollapsedRowCount() {
        return collapsedRowCount;
    }

    /** Returns whether the chain has neither entries nor collapsed sets. */
    public boolean isEmpty() {
        return !hasEntries() && trimmed.sets.isEmpty() && trimmed.rowIndexes.length == 0;
    }

    /** Sets the bits of the rows deleted after {@code timestamp}. Bit 0 of {@code words} is row {@code firstRowIndex}. */
    public void undoDeletions(long timestamp, int firstRowIndex, int rowCount, long[] words) {
        try (HistorySnapshot entries = openSnapshot()) {
            entries.setBitsOfNewerEntries(timestamp, firstRowIndex, rowCount, words);
        }
        TrimmedDeletions deletions = trimmed;
        for (int index = deletions.timestamps.length - 1;
                index >= 0 && deletions.timestamps[index] > timestamp;
                index--) {
            int offset = deletions.rowIndexes[index] - firstRowIndex;
            if (offset >= 0 && offset < rowCount) {
                words[offset >>> 6] |= 1L << offset;
            }
        }
        for (CollapsedSet set : deletions.sets) {
            if (set.pinTimestamp >= timestamp) {
                IntConsumer setter = rowIndex -> words[(rowIndex - firstRowIndex) >>> 6] |= 1L << rowIndex;
                set.rowIndexes.forEachInRange(firstRowIndex, rowCount, setter);
            }
        }
    }

    /**
     * Drops entries at or below {@code timestamp}, and the sets that no pin needs.
     *
     * @param pinTimestamps the ascending, distinct timestamps of the pins that can read this chain
     * @return the number of dropped chunks, as a measure of the work done
     */
    public int trimEntries(long timestamp, long[] pinTimestamps) {
        HistoryChunk[] expired = findExpiredChunks(timestamp, MAX_TRIMMED_CHUNK_COUNT);
        boolean keepsSets = Arrays.equals(checkedPinTimestamps, pinTimestamps)
                || (trimmed.rowIndexes.length == 0 && hasOnlyPinnedSets(pinTimestamps));
        checkedPinTimestamps = pinTimestamps;
        if (expired.length == 0 && keepsSets) {
            return 0;
        }
        try (HistorySnapshot dropped = openChunks(expired)) {
            trimmed = pinTimestamps.length == 0 ? NO_DELETIONS : collapseEntries(dropped, pinTimestamps, keepsSets);
        }
        collapsedRowCount = trimmed.rowIndexes.length;
        for (CollapsedSet set : trimmed.sets) {
            collapsedRowCount += set.rowCount;
        }
        if (expired.length > 0) {

            replaceLeadingChunks(expired.length, null);
        }
        return expired.length;
    }

    private boolean hasOnlyPinnedSets(long[] pinTimestamps) {
        for (CollapsedSet set : trimmed.sets) {
            if (Arrays.binarySearch(pinTimestamps, set.pinTimestamp) < 0) {
                return false;
            }
        }
        return true;
    }

    /** A released pin's set merges into that of the next older pin, because that pin also undoes those deletions. */
    private TrimmedDeletions collapseEntries(HistorySnapshot expired, long[] pinTimestamps, boolean keepsSets) {
        TrimmedDeletions old = trimmed;
        List<CollapsedSet> oldSets = old.sets;
        // A spilled chunk is read from its file, so all pins share one pass.
        LongArrayList timestamps = new LongArrayList();
        IntArrayList rowIndexes = new IntArrayList();
        for (int index = 0; !keepsSets && index < old.timestamps.length; index++) {
            if (old.timestamps[index] > pinTimestamps[0]) {
                timestamps.addLong(old.timestamps[index]);
                rowIndexes.addInt(old.rowIndexes[index]);
            }
        }
        expired.forEachEntry(pinTimestamps[0], Long.MAX_VALUE, (timestamp, rowIndex) -> {
            timestamps.addLong(timestamp);
            rowIndexes.addInt((int) rowIndex);
        });
        int[] expiredRows = rowIndexes.toIntArray();
        IntArrayList sparseIndexes = new IntArrayList();
        int entryIndex = 0;
        int pinIndex = 0;
        int setIndex = 0;
        if (keepsSets) {
            // The sets of the intervals before the first expired entry stay as they are.
            pinIndex = pinTimestamps.length - 1;
            while (pinIndex > 0 && !timestamps.isEmpty() && timestamps.getLong(0) <= pinTimestamps[pinIndex]) {
                pinIndex--;
            }
            setIndex = oldSets.size();
            while (setIndex > 0 && oldSets.get(setIndex - 1).pinTimestamp >= pinTimestamps[pinIndex]) {
                setIndex--;
            }
        }
        List<CollapsedSet> sets = new ArrayList<>(oldSets.subList(0, setIndex));
        for (; pinIndex < pinTimestamps.length; pinIndex++) {
            long pinTimestamp = pinTimestamps[pinIndex];
            long nextTimestamp = pinIndex + 1 < pinTimestamps.length ? pinTimestamps[pinIndex + 1] : Long.MAX_VALUE;
            int firstEntryIndex = entryIndex;
            while (entryIndex < expiredRows.length && timestamps.getLong(entryIndex) <= nextTimestamp) {
                entryIndex++;
            }
            boolean hasSet = setIndex < oldSets.size() && oldSets.get(setIndex).pinTimestamp < nextTimestamp;
            if (!hasSet && nextTimestamp != Long.MAX_VALUE && entryIndex - firstEntryIndex <= MAX_SPARSE_ROW_COUNT) {
                for (int index = firstEntryIndex; index < entryIndex; index++) {
                    sparseIndexes.addInt(index);
                }
                continue;
            }
            RoaringBitmap merged = entryIndex == firstEntryIndex
                    ? NO_ROWS
                    : createRowSet(Arrays.copyOfRange(expiredRows, firstEntryIndex, entryIndex));
            for (; setIndex < oldSets.size() && oldSets.get(setIndex).pinTimestamp < nextTimestamp; setIndex++) {
                CollapsedSet set = oldSets.get(setIndex);
                if (set.pinTimestamp >= pinTimestamp) {
                    merged = merged.isEmpty() ? set.rowIndexes : RoaringBitmap.or(merged, set.rowIndexes);
                }
            }
            if (!merged.isEmpty()) {
                sets.add(new CollapsedSet(pinTimestamp, merged, merged.getCardinality()));
            }
        }
        TrimmedDeletions kept = keepsSets ? old : NO_DELETIONS;
        if (sparseIndexes.isEmpty()) {
            return new TrimmedDeletions(List.copyOf(sets), kept.timestamps, kept.rowIndexes);
        }
        int keptCount = kept.timestamps.length;
        long[] sparseTimestamps = Arrays.copyOf(kept.timestamps, keptCount + sparseIndexes.size());
        int[] sparseRows = Arrays.copyOf(kept.rowIndexes, sparseTimestamps.length);
        for (int index = 0; index < sparseIndexes.size(); index++) {
            sparseTimestamps[keptCount + index] = timestamps.getLong(sparseIndexes.getInt(index));
            sparseRows[keptCount + index] = expiredRows[sparseIndexes.getInt(index)];
        }
        return new TrimmedDeletions(List.copyOf(sets), sparseTimestamps, sparseRows);
    }

    private static RoaringBitmap createRowSet(int[] rowIndexes) {
        int wordCount = Arrays.stream(rowIndexes).max().orElse(0) / Long.SIZE + 1;
        if (wordCount > MAX_WORDS_PER_ROW * rowIndexes.length) {
            return RoaringBitmap.bitmapOf(rowIndexes);
        }
        // Adding each row to the set would search and shift an array.
        long[] words = new long[wordCount];
        for (int rowIndex : rowIndexes) {
            words[rowIndex >>> 6] |= 1L << rowIndex;
        }
        return BitSetUtil.bitmapOf(words);
    }
}
