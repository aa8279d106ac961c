package io.livemirror.storage.index;

import io.livemirror.core.file.PagedRange;
import io.livemirror.storage.memory.PageLoader;

/**
 * Lists the entries of one code in a table's runs, newest run first, and suspends before each read of a page that may
 * not be in memory. Its caller advances many searches in turn, so that their disk reads overlap.
 */
public final class ColdRunSearch {
    /** The search has requested a page, and can continue once that is loaded. */
    public static final long SUSPENDED = -1;

    public static final long FINISHED = -2;

    /** The page that has a key is seldom needed again, so only one in this many enters the pool. */
    private static final int POOL_ADMISSION_INTERVAL = 16;

    private final IndexRun[] runs;
    private final long code;
    private final long hash;
    private final boolean expectsEntry;
    private Stage stage = Stage.NEXT_PARTITION;
    private int runIndex;
    private int partitionIndex = -1;
    private int entryIndex;
    private int endEntryIndex;
    private long foundRowId;

    /** What the search reads next. The page has been requested when the stage begins. */
    private enum Stage {
        NEXT_PARTITION,
        FILTER,
        DIRECTORY,
        BUCKET,
        ENTRY,
        /** The partition has only one entry for the code, which has been read. */
        FOUND
    }

    /**
     * @param expectsEntry whether the code is likely to have an entry. The filter of the last run that can have it is
     *     then not read, so the filters of the oldest and largest runs need no memory.
     */
    public ColdRunSearch(IndexRun[] runs, long code, boolean expectsEntry) {
        this.runs = runs;
        this.code = code;
        this.expectsEntry = expectsEntry;
        hash = CodeHashes.computeHash(code);
        runIndex = runs.length;
    }

    /** Returns the row id of the next entry, {@link #SUSPENDED} or {@link #FINISHED}. */
    public long findNextRowId(PageLoader pages) {
        while (true) {
            if (stage == Stage.FOUND) {
                stage = Stage.NEXT_PARTITION;
                return foundRowId;
            }
            if (stage == Stage.NEXT_PARTITION && !selectNextPartition()) {
                return FINISHED;
            }
            RunPartition partition = runs[runIndex].getPartitions()[partitionIndex];
            if (stage != Stage.ENTRY) {
                if (advanceStage(partition, pages)) {
                    return SUSPENDED;
                }
            } else if (entryIndex < endEntryIndex
                    && partition.readCodeOffset(getPayload(), PagedRange.NO_SLOT, entryIndex)
                            == partition.getCodeOffset(code)) {
                return partition.readRowId(getPayload(), PagedRange.NO_SLOT, entryIndex++);
            } else {
                stage = Stage.NEXT_PARTITION;
            }
        }
    }

    /** Returns whether the next stage must wait for a page. */
    private boolean advanceStage(RunPartition partition, PageLoader pages) {
        return switch (stage) {
            case NEXT_PARTITION -> {
                if (expectsEntry && findOlderRunIndex() < 0) {
                    yield requestDirectory(partition, pages);
                }
                stage = Stage.FILTER;
                yield pages.requestRange(getPayload(), partition.getFilterWordOffset(hash), Long.BYTES);
            }
            case FILTER -> {
                long word = getPayload().readLong(partition.getFilterWordOffset(hash));
                if ((CodeHashes.getFilterMask(hash) & ~word) == 0) {
                    yield requestDirectory(partition, pages);
                }
                stage = Stage.NEXT_PARTITION;
                yield false;
            }
            case DIRECTORY -> {
                int bounds = (int) getPayload().readLong(partition.getDirectoryOffset(partition.getBucket(code)));
                entryIndex = bounds & 0xFFFF;
                endEntryIndex = bounds >>> Short.SIZE;
                stage = Stage.BUCKET;
                long offset = partition.getEntryOffset(entryIndex);
                // Entries are read 8 bytes at a time.
                long byteCount = partition.getEntryOffset(endEntryIndex) + Long.BYTES - offset;
                boolean bypassesPool = offset % PagedRange.PAGE_BYTES + byteCount <= PagedRange.PAGE_BYTES
                        && hash % POOL_ADMISSION_INTERVAL != 0;
                yield bypassesPool
                        ? pages.requestPage(getPayload(), offset, slot -> tryReadOnlyEntry(partition, slot))
                        : pages.requestRange(getPayload(), offset, byteCount);
            }
            default -> {
                entryIndex = partition.findFirstEntry(
                        getPayload(), PagedRange.NO_SLOT, entryIndex, endEntryIndex, partition.getCodeOffset(code));
                stage = Stage.ENTRY;
                yield false;
            }
        };
    }

    /** Returns false unless the bucket has exactly one entry for the code. Replay repeats a lookup that has found nothing. */
    private boolean tryReadOnlyEntry(RunPartition partition, long slot) {
        PagedRange payload = getPayload();
        long codeOffset = partition.getCodeOffset(code);
        int index = partition.findFirstEntry(payload, slot, entryIndex, endEntryIndex, codeOffset);
        if (index == endEntryIndex
                || partition.readCodeOffset(payload, slot, index) != codeOffset
                || (index + 1 < endEntryIndex && partition.readCodeOffset(payload, slot, index + 1) == codeOffset)) {
            return false;
        }
        foundRowId = partition.readRowId(payload, slot, index);
        stage = Stage.FOUND;
        return true;
    }

    private PagedRange getPayload() {
        return runs[runIndex].getPayload(partitionIndex);
    }

    private boolean requestDirectory(RunPartition partition, PageLoader pages) {
        stage = Stage.DIRECTORY;
        return pages.requestRange(getPayload(), partition.getDirectoryOffset(partition.getBucket(code)), Integer.BYTES);
    }

    private boolean selectNextPartition() {
        // Entries with one code can continue from the previous partition.
        if (partitionIndex > 0 && runs[runIndex].getPartitions()[partitionIndex - 1].maxCode == code) {
            partitionIndex--;
            return true;
        }
        int olderRunIndex = findOlderRunIndex();
        if (olderRunIndex < 0) {
            return false;
        }
        runIndex = olderRunIndex;
        partitionIndex = runs[runIndex].findLastPartitionIndex(code);
        return true;
    }

    /** Returns the newest run before the current one whose partitions' bounds include the code, or -1. */
    private int findOlderRunIndex() {
        int index = runIndex - 1;
        while (index >= 0 && runs[index].findLastPartitionIndex(code) < 0) {
            index--;
        }
        return index;
    }
}
