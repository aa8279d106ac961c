package io.livemirror.storage.rowgroup;

import io.livemirror.storage.history.DeletionChain;
import io.livemirror.storage.history.HistorySnapshot;
import io.livemirror.storage.memory.MetadataBudget;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.object.RangeObject;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one contiguous row id range, with a bitmap of the currently live ones and a deletion chain. Only the
 * replay thread changes an installed row group. Once it has been replaced it is frozen, and stays readable for the pins
 * that were taken before, all of whose deletions it already has.
 *
 * <p>A write buffer's bitmap has the bits of its future rows set; readers cut it at their snapshot's last row. It
 * has one word until {@link #reserveRows} needs more.
 */
public final class RowGroup {
    private static final AtomicLong NEXT_ID = new AtomicLong(1);

    private final long id = NEXT_ID.getAndIncrement();
    private final long firstRowId;
    private final RowIdMap rowIds;
    private final DeletionChain chain;
    private final @Nullable RangeObject object;
    private final int firstRowIndex;
    private final boolean isCreatedForFile;
    private volatile long[] liveBits;
    private volatile long endRowId;
    private volatile int endRowIndex;
    private volatile RowData data;
    private int deletedCount;
    private long firstVersionNumber;
    private boolean isReserved;
    private boolean isWatched;
    private boolean isRetired;

    private RowGroup(
            long firstRowId,
            long endRowId,
            RowData data,
            RowIdMap rowIds,
            long[] liveBits,
            @Nullable RangeObject object) {
        this.firstRowId = firstRowId;
        this.endRowId = endRowId;
        this.data = data;
        this.rowIds = rowIds;
        this.liveBits = liveBits;
        this.object = object;
        chain = new DeletionChain();
        isCreatedForFile = data instanceof FileData;
        firstRowIndex = rowIds.countRowsBefore(firstRowId);
        endRowIndex = rowIds.countRowsBefore(endRowId);
        deletedCount =
                Math.min(endRowIndex, liveBits.length * Long.SIZE) - firstRowIndex - Bitmaps.countSetBits(liveBits);
    }

    public static RowGroup createForBuffer(WriteBuffer buffer, long firstRowId, int capacity) {
        return new RowGroup(
                firstRowId,
                firstRowId + capacity,
                buffer,
                RowIdMap.createConsecutive(firstRowId, capacity),
                Bitmaps.createFull(buffer.getRowCount() == 0 ? Math.min(capacity, Long.SIZE) : capacity),
                null);
    }

    /** Creates the row group of a file, with all rows live. The caller applies the later deletions. */
    public static RowGroup createForFile(FileData file, long firstRowId, long endRowId, @Nullable RangeObject object) {
        return takeOverFile(
                file,
                () -> new RowGroup(
                        firstRowId, endRowId, file, file.getRowIds(), Bitmaps.createFull(file.getRowCount()), object));
    }

    /** Creates the row group of a file, in which exactly the rows of {@code sources} not deleted at {@code timestamp} are live. */
    public static RowGroup createForAdoptedFile(
            FileData file, RangeObject object, long timestamp, List<RowGroup> sources) {
        return takeOverFile(file, () -> matchLiveRows(file, object, timestamp, sources));
    }

    /** Releases {@code file} if its row ids cannot be read, because its reference would keep its object from being deleted. */
    private static RowGroup takeOverFile(FileData file, Supplier<RowGroup> factory) {
        try {
            return factory.get();
        } catch (RuntimeException e) {
            file.releaseReference();
            throw e;
        }
    }

    private static RowGroup matchLiveRows(FileData file, RangeObject object, long timestamp, List<RowGroup> sources) {
        long[] liveBits = new long[Bitmaps.countWords(file.getRowCount())];
        RowIdMap fileRowIds = file.getRowIds().prepareLookups(file.getRowCount());
        for (RowGroup source : sources) {
            int[] rowIndexes = source.listUndeletedRows(timestamp, object.firstRowId(), object.endRowId());
            long[] liveRowIds = source.rowIds.getRowIds(rowIndexes);
            int foundCount = fileRowIds.findRowIndexes(liveRowIds, 0, rowIndexes);
            if (foundCount < liveRowIds.length) {
                throw new IllegalStateException("%s lacks rowId=%d, which this replica has at timestamp=%d"
                        .formatted(object, liveRowIds[foundCount], timestamp));
            }
            for (int rowIndex : rowIndexes) {
                liveBits[rowIndex >>> 6] |= 1L << rowIndex;
            }
        }
        return new RowGroup(object.firstRowId(), object.endRowId(), file, file.getRowIds(), liveBits, object);
    }

    /** Returns a row group that shares this one's columns, for a part of its range and the snapshots from {@code timestamp}. */
    public RowGroup createPart(long partFirstRowId, long partEndRowId, long timestamp) {
        long[] partBits = copyUndeletedBits(timestamp, partFirstRowId, partEndRowId);
        RowGroup part = new RowGroup(
                partFirstRowId, partEndRowId, Objects.requireNonNull(tryReferenceData()), rowIds, partBits, null);
        part.copyDeletions(List.of(this), timestamp, Long.MAX_VALUE);
        return part;
    }

    /** Applies, by row id, the deletions of {@code sources} in ({@code afterTimestamp}, {@code throughTimestamp}]. */
    public void copyDeletions(List<RowGroup> sources, long afterTimestamp, long throughTimestamp) {
        PairArray deletions = new PairArray(64);
        for (RowGroup source : sources) {
            try (HistorySnapshot entries = source.chain.openSnapshot()) {
                long entryCount = entries.countNewerEntries(afterTimestamp);
                RowIdMap sourceRowIds = source.rowIds.prepareLookups(entryCount * RowIdMap.READS_PER_SEARCH);
                entries.forEachEntry(afterTimestamp, throughTimestamp, (timestamp, rowIndex) -> {
                    long rowId = sourceRowIds.getRowId((int) rowIndex);
                    if (rowId >= firstRowId && rowId < endRowId) {
                        deletions.addPair(timestamp, rowIds.findRowIndex(rowId));
                    }
                });
            }
        }
        deleteRows(deletions);
    }

    /** Applies (timestamp, row index) pairs in timestamp order, skipping the rows that are already deleted. */
    public void deleteRows(PairArray deletions) {
        deletions.sortByKey();
        for (int index = 0; index < deletions.getSize(); index++) {
            int rowIndex = (int) deletions.getValue(index);
            if (isLive(rowIndex)) {
                deleteRow(rowIndex, deletions.getKey(index));
            }
        }
    }

    /**
     * Extends a write buffer's bitmap to the rows below {@code nextRowId}. A reader that still has the previous array finds in it
     * every deletion of its snapshot.
     */
    public void reserveRows(long nextRowId) {
        long[] words = liveBits;
        if (countRowsBefore(nextRowId) > words.length * Long.SIZE) {
            long[] extended = Bitmaps.createFull(endRowIndex);
            System.arraycopy(words, 0, extended, 0, words.length);
            liveBits = extended;
        }
    }

    public boolean isLive(int rowIndex) {
        return Bitmaps.isSet(liveBits, rowIndex);
    }

    /** Returns a meaningless value that depends on the cache lines of this object that a deletion uses. */
    public long touchFields() {
        return deletedCount + (object == null ? id : firstRowId);
    }

    /** Like {@link #touchFields}, for the objects that a deletion reaches from this one. */
    public long touchParts() {
        return chain.touchFields() + rowIds.touchPageSlot(0) + liveBits.length;
    }

    /** Returns the bitmap word of a row. */
    public long getLiveWord(int rowIndex) {
        return liveBits[rowIndex >>> 6];
    }

    /** Deletes a live row. */
    public void deleteRow(int rowIndex, long timestamp) {
        chain.appendDeletion(timestamp, rowIndex);
        // A reader that sees the cleared bit must find the entry that undoes it.
        VarHandle.releaseFence();
        clearRow(rowIndex);
    }

    /** Deletes a live row from every readable snapshot. */
    public void clearRow(int rowIndex) {
        long[] words = liveBits;
        words[rowIndex >>> 6] &= ~(1L << rowIndex);
        deletedCount++;
    }

    /** Copies the bits of the rows that were not deleted at a pinned {@code timestamp}. Thread-safe. */
    public void copyUndeletedBits(long timestamp, int firstWordIndex, int wordCount, long[] target) {
        int storedCount = Math.clamp(liveBits.length - firstWordIndex, 0, wordCount);
        if (storedCount > 0) {
            System.arraycopy(liveBits, firstWordIndex, target, 0, storedCount);
            VarHandle.acquireFence();
            chain.undoDeletions(timestamp, firstWordIndex * Long.SIZE, storedCount * Long.SIZE, target);
        }
    }

    /** Returns the bits of the rows in a row id range that were not deleted at a pinned {@code timestamp}. Thread-safe. */
    public long[] copyUndeletedBits(long timestamp, long fromRowId, long toRowId) {
        long[] words = new long[liveBits.length];
        copyUndeletedBits(timestamp, 0, words.length, words);
        Bitmaps.retainRange(
                words,
                words.length,
                rowIds.countRowsBefore(fromRowId),
                rowIds.countRowsBefore(Math.min(toRowId, endRowId)));
        return words;
    }

    private int[] listUndeletedRows(long timestamp, long fromRowId, long toRowId) {
        return Bitmaps.listSetBits(copyUndeletedBits(timestamp, fromRowId, toRowId));
    }

    /** Opens the rows of a sealed row group from {@code fromRowId} that were not deleted at a pinned {@code timestamp}. */
    public RowSelection selectUndeletedRows(long timestamp, long fromRowId) {
        return selectUndeletedRows(timestamp, fromRowId, endRowId);
    }

    /** Like the above, for the rows below {@code toRowId} of any row group. They must have been appended. */
    public RowSelection selectUndeletedRows(long timestamp, long fromRowId, long toRowId) {
        return new RowSelection(openData(), rowIds, listUndeletedRows(timestamp, fromRowId, toRowId));
    }

    /** Returns the ids of the rows of a sealed row group that were deleted at a pinned {@code timestamp}. */
    public long[] listDeletedRowIds(long timestamp) {
        long[] words = copyUndeletedBits(timestamp, firstRowId, endRowId);
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            words[wordIndex] = ~words[wordIndex];
        }
        Bitmaps.retainRange(words, words.length, firstRowIndex, endRowIndex);
        return rowIds.getRowIds(Bitmaps.listSetBits(words));
    }

    /** Returns the columns with a new reference. The caller must hold a pin on this row group. Thread-safe. */
    public RowReader openData() {
        return Objects.requireNonNull(tryOpenData(), "the row group has been freed");
    }

    /** Returns the columns with a new reference, or null if they have been freed. Thread-safe. */
    public @Nullable RowReader tryOpenData() {
        RowData referenced = tryReferenceData();
        return referenced == null ? null : referenced.createReader();
    }

    /** Like {@link #tryOpenData}, without a reader. The caller releases the reference. */
    public @Nullable RowData tryReferenceData() {
        while (true) {
            RowData current = data;
            if (current.tryAddReference()) {
                return current;
            }
            // Unless they were freed because a spill has just replaced them.
            if (current.equals(data)) {
                return null;
            }
        }
    }

    /** Returns the columns without a reference, which on the replay thread is enough for all but reading their values. */
    public RowData getData() {
        return data;
    }

    /** Replaces the columns with a copy that has the same row indexes. */
    public void replaceData(RowData copy) {
        RowData previous = data;
        data = copy;
        previous.releaseReference();
    }

    /** Frees the row group, which no pin can read. Open readers keep the columns. */
    public void releaseResources() {
        chain.clearEntries();
        data.releaseReference();
    }

    /** Ends the range of a write buffer at {@code nextRowId}, unless it ends earlier. */
    public void sealAt(long nextRowId) {
        if (nextRowId < endRowId) {
            endRowIndex = rowIds.countRowsBefore(nextRowId);
            endRowId = nextRowId;
        }
    }

    /** Returns a number that is higher in each later row group. */
    public long getId() {
        return id;
    }

    public long getFirstRowId() {
        return firstRowId;
    }

    public long getEndRowId() {
        return endRowId;
    }

    public RowIdMap getRowIds() {
        return rowIds;
    }

    public DeletionChain getChain() {
        return chain;
    }

    /** Returns the uploaded file whose whole range this row group covers, or null. */
    public @Nullable RangeObject getObject() {
        return object;
    }

    public boolean isInMemory() {
        return data instanceof WriteBuffer;
    }

    /** Returns the number of stored rows below {@code rowId}, which is in the range. Its bounds cost no read. */
    public int countRowsBefore(long rowId) {
        return rowId == firstRowId ? firstRowIndex : rowId == endRowId ? endRowIndex : rowIds.countRowsBefore(rowId);
    }

    public int getEndRowIndex() {
        return endRowIndex;
    }

    /** Returns the number of stored rows in the range, live or not. */
    public int getStoredRowCount() {
        return Math.min(endRowIndex, data.getRowCount()) - firstRowIndex;
    }

    public int getLiveRowCount() {
        return getStoredRowCount() - deletedCount;
    }

    /** Returns the number of rows that a file written at {@code timestamp}, which has not been trimmed, would keep. */
    public int countUndeletedRows(long timestamp) {
        try (HistorySnapshot entries = chain.openSnapshot()) {
            return getLiveRowCount() + entries.countNewerEntries(timestamp);
        }
    }

    /** Returns the size of {@code rowCount} average rows. */
    public long estimateBytes(int rowCount) {
        return data.getByteSize() * rowCount / Math.max(1, data.getRowCount());
    }

    /** Returns the heap that the row group takes besides its values, its history and its file's footer. */
    public long estimateHeapBytes() {
        return MetadataBudget.ROW_GROUP_BYTES + (long) Long.BYTES * liveBits.length;
    }

    /** Like {@link #estimateHeapBytes}, but for a write buffer only the objects of its future file. It never changes. */
    public long estimateMetadataBytes() {
        return isCreatedForFile ? estimateHeapBytes() : MetadataBudget.ROW_GROUP_BYTES;
    }

    /** Returns the number of the first source version that has this row group. */
    public long getFirstVersionNumber() {
        return firstVersionNumber;
    }

    public void setFirstVersionNumber(long versionNumber) {
        firstVersionNumber = versionNumber;
    }

    /** Returns whether a job will replace this row group. No other job may, and its chain is not trimmed. */
    public boolean isReserved() {
        return isReserved;
    }

    public void setReserved(boolean reserved) {
        isReserved = reserved;
    }

    /** Returns whether the row group is queued for garbage collection. */
    public boolean isWatched() {
        return isWatched;
    }

    public void setWatched(boolean watched) {
        isWatched = watched;
    }

    /** Returns whether the row group has been removed from its table. */
    public boolean isRetired() {
        return isRetired;
    }

    public void markRetired() {
        isRetired = true;
    }
}
