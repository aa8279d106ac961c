package io.livemirror.storage.index;

import io.livemirror.storage.memory.CacheLines;
import io.livemirror.storage.memory.MemoryAccount;
import io.livemirror.storage.memory.PairArray;
import java.util.Arrays;

/**
 * An off-heap multimap from key codes to the ids of live rows, for one thread. It has every live row that no index run
 * covers. Entries of covered rows stay as a cache until their space is needed.
 *
 * <p>It uses extendible hashing over pages of {@link KeyBuckets}, so it grows and shrinks by rebuilding one page at a
 * time, in tens of microseconds.
 */
public final class RecentKeyTable implements AutoCloseable {
    public static final long NO_ROW = -1;

    private static final int MAX_BUCKET_COUNT = MemoryAccount.PAGE_BYTES / KeyBuckets.BUCKET_BYTES;
    private static final int REBUILD_LOAD_PERCENT = 81;
    private static final int GROW_LOAD_PERCENT = 64;
    private static final int MERGE_LOAD_PERCENT = 53;
    private static final ThreadLocal<PairArray> REBUILD_BUFFERS =
            ThreadLocal.withInitial(() -> new PairArray(MAX_BUCKET_COUNT * KeyBuckets.ENTRY_COUNT));

    private final MemoryAccount account;
    /** The address of the page for each value of the top {@code depth} bits of a hash. */
    private long[] addresses = {};
    /** At the first directory index of each page: its entries, plus those removed from buckets that have overflowed. */
    private int[] entryCounts = {};
    /** At each directory index: the base-2 logarithm of the number of indexes that share its page. */
    private byte[] spanShifts = {};

    private int depth;
    /** Below the maximum only while there is one page. */
    private int bucketCount;

    private int pageCount;
    private long coveredEndRowId;
    private int shrinkCursor;
    private int relocationCursor;
    /** The removals since the last sweep began. */
    private long removedCount;

    public RecentKeyTable(MemoryAccount account) {
        this.account = account;
    }

    public long getByteSize() {
        return pageCount * getPageBytes();
    }

    /** States that index runs cover the rows below {@code rowId}, whose entries may be dropped. */
    public void setCoveredEndRowId(long rowId) {
        coveredEndRowId = rowId;
        startSweep();
    }

    private void startSweep() {
        shrinkCursor = 0;
        removedCount = 0;
    }

    /** Returns a meaningless value that depends on the array lengths, on which {@link #touchDirectory} branches. */
    public long touchArrayLengths() {
        return (long) addresses.length + entryCounts.length + spanShifts.length;
    }

    /** Returns a meaningless value that depends on the directory, so that a caller can load it early. */
    public long touchDirectory() {
        return CacheLines.touchArray(addresses);
    }

    /**
     * Stores {@code findRowId(code, 0)} for each of the first {@code count} of {@code codes} in {@code rowIds}. The
     * headers, and then the entries, are loaded in loops without branches, in which the cache misses overlap.
     *
     * @param scratch has at least {@code 3 * count} elements
     */
    public void findRowIds(long[] codes, int count, long[] rowIds, long[] scratch) {
        if (pageCount == 0) {
            Arrays.fill(rowIds, 0, count, NO_ROW);
            return;
        }
        for (int index = 0; index < count; index++) {
            long hash = CodeHashes.computeHash(codes[index]);
            scratch[index] = getHomeBucket(hash);
            scratch[2 * count + index] = hash;
        }
        CacheLines.loadAddresses(scratch, count, rowIds);
        for (int index = 0; index < count; index++) {
            long bucket = scratch[index];
            long hash = scratch[2 * count + index];
            long slots = KeyBuckets.matchSlots(bucket, hash);
            // Without a match, the entry that an insertion will write is loaded instead.
            long missMask = (slots - 1) >> 63;
            scratch[index] = KeyBuckets.getEntryAddress(bucket, slots | (KeyBuckets.findFreeSlots(bucket) & missMask));
            scratch[count + index] = missMask;
            scratch[2 * count + index] = KeyBuckets.testOverflow(bucket, hash) & missMask;
        }
        CacheLines.loadAddresses(scratch, count, rowIds);
        for (int index = 0; index < count; index++) {
            long missMask = scratch[count + index];
            boolean isDecided = (((rowIds[index] ^ codes[index]) & ~missMask) | scratch[2 * count + index]) == 0;
            rowIds[index] = isDecided ? KeyBuckets.readRowId(scratch[index]) | missMask : findRowId(codes[index], 0);
        }
    }

    /** Returns the row id of the entry with {@code code} after {@code skipCount} others, or {@link #NO_ROW}. */
    public long findRowId(long code, int skipCount) {
        if (pageCount == 0) {
            return NO_ROW;
        }
        long hash = CodeHashes.computeHash(code);
        int remainingCount = skipCount;
        for (long bucket = getHomeBucket(hash); ; bucket = getNextBucket(bucket, hash)) {
            for (long slots = KeyBuckets.matchSlots(bucket, hash); slots != 0; slots &= slots - 1) {
                long entry = KeyBuckets.getEntryAddress(bucket, slots);
                if (KeyBuckets.readCode(entry) == code && remainingCount-- == 0) {
                    return KeyBuckets.readRowId(entry);
                }
            }
            if (KeyBuckets.testOverflow(bucket, hash) == 0) {
                return NO_ROW;
            }
        }
    }

    /** Adds an entry, which replaces that of {@code replacedRowId} if the table has one with the same code. */
    public void putEntry(long code, long rowId, long replacedRowId) {
        if (pageCount == 0) {
            createFirstPage(1);
        }
        long hash = CodeHashes.computeHash(code);
        if (replacedRowId == NO_ROW || !replaceEntry(hash, replacedRowId, rowId)) {
            int pageIndex = insertEntry(hash, code, rowId);
            if (exceedsLoad(entryCounts[pageIndex], REBUILD_LOAD_PERCENT)) {
                rebuildPage(pageIndex);
            }
        }
    }

    /** Removes the entry of {@code rowId}, if there is one. */
    public void removeEntry(long code, long rowId) {
        if (pageCount > 0) {
            replaceEntry(CodeHashes.computeHash(code), rowId, NO_ROW);
            removedCount++;
        }
    }

    /** Gives the entry of {@code rowId} another row id, or removes it for {@link #NO_ROW}. Returns whether it exists. */
    private boolean replaceEntry(long hash, long rowId, long newRowId) {
        for (long bucket = getHomeBucket(hash); ; bucket = getNextBucket(bucket, hash)) {
            for (long slots = KeyBuckets.matchSlots(bucket, hash); slots != 0; slots &= slots - 1) {
                long entry = KeyBuckets.getEntryAddress(bucket, slots);
                if (KeyBuckets.readRowId(entry) == rowId) {
                    KeyBuckets.writeRowId(entry, newRowId);
                    if (newRowId == NO_ROW) {
                        KeyBuckets.freeSlot(bucket, slots);
                        // Only a rebuild clears overflow bits, so it must come before all buckets have them.
                        entryCounts[getPageIndex(getDirectoryIndex(hash))] -= KeyBuckets.hasAnyOverflow(bucket) ? 0 : 1;
                    }
                    return true;
                }
            }
            if (KeyBuckets.testOverflow(bucket, hash) == 0) {
                return false;
            }
        }
    }

    /** Returns the index of the entry's page. */
    private int insertEntry(long hash, long code, long rowId) {
        long bucket = getHomeBucket(hash);
        long freeSlots = KeyBuckets.findFreeSlots(bucket);
        while (freeSlots == 0) {
            KeyBuckets.markOverflow(bucket, hash);
            bucket = getNextBucket(bucket, hash);
            freeSlots = KeyBuckets.findFreeSlots(bucket);
        }
        KeyBuckets.fillSlot(bucket, freeSlots, hash, code, rowId);
        int pageIndex = getPageIndex(getDirectoryIndex(hash));
        entryCounts[pageIndex]++;
        return pageIndex;
    }

    /**
     * Merges sibling pages whose uncovered entries fit in one, and shrinks or frees the last page, visiting at most {@code
     * maxPageCount} pages. Returns whether the sweep has pages left. One begins at each {@link #setCoveredEndRowId}, and
     * after removals of an eighth of the capacity.
     */
    public boolean shrinkPages(int maxPageCount) {
        if (shrinkCursor >= addresses.length
                && removedCount * 8 > (long) pageCount * bucketCount * KeyBuckets.ENTRY_COUNT) {
            startSweep();
        }
        for (int visitedCount = 0; visitedCount < maxPageCount && shrinkCursor < addresses.length; visitedCount++) {
            if (pageCount == 1) {
                shrinkOnlyPage();
                shrinkCursor = addresses.length;
                break;
            }
            int pageIndex = getPageIndex(shrinkCursor);
            int spanShift = spanShifts[pageIndex];
            int siblingIndex = pageIndex ^ (1 << spanShift);
            if (spanShifts[siblingIndex] != spanShift || !mergePages(pageIndex, siblingIndex)) {
                shrinkCursor = pageIndex + (1 << spanShift);
            }
        }
        return shrinkCursor < addresses.length;
    }

    /** Moves those of the next {@code maxPageCount} pages that keep free memory from being released, as after a bulk load. */
    public void relocatePages(int maxPageCount) {
        for (int visitedCount = 0;
                visitedCount < Math.min(maxPageCount, pageCount)
                        && bucketCount == MAX_BUCKET_COUNT
                        && account.isFragmented();
                visitedCount++) {
            int pageIndex = getPageIndex(relocationCursor % addresses.length);
            relocationCursor = pageIndex + (1 << spanShifts[pageIndex]);
            Arrays.fill(addresses, pageIndex, relocationCursor, account.relocatePage(addresses[pageIndex]));
        }
    }

    private void shrinkOnlyPage() {
        PairArray entries = REBUILD_BUFFERS.get();
        entries.clear();
        collectUncoveredEntries(0, entries);
        int neededCount = 1;
        while (neededCount < bucketCount && exceedsLoad(entries.getSize(), neededCount, MERGE_LOAD_PERCENT)) {
            neededCount *= 2;
        }
        if (entries.getSize() == 0) {
            close();
        } else if (neededCount < bucketCount) {
            freePage(0);
            createFirstPage(neededCount);
            insertEntries(entries);
        }
    }

    private boolean mergePages(int pageIndex, int siblingIndex) {
        PairArray entries = REBUILD_BUFFERS.get();
        entries.clear();
        collectUncoveredEntries(pageIndex, entries);
        collectUncoveredEntries(siblingIndex, entries);
        if (exceedsLoad(entries.getSize(), MERGE_LOAD_PERCENT)) {
            return false;
        }
        freePage(pageIndex);
        freePage(siblingIndex);
        allocatePage(Math.min(pageIndex, siblingIndex), spanShifts[pageIndex] + 1);
        insertEntries(entries);
        return true;
    }

    private void createFirstPage(int firstBucketCount) {
        addresses = new long[1];
        entryCounts = new int[1];
        spanShifts = new byte[1];
        depth = 0;
        bucketCount = firstBucketCount;
        allocatePage(0, 0);
    }

    /** Drops a full page's covered entries, and doubles or splits it if that frees too little. */
    private void rebuildPage(int fullPageIndex) {
        PairArray entries = REBUILD_BUFFERS.get();
        entries.clear();
        collectUncoveredEntries(fullPageIndex, entries);
        freePage(fullPageIndex);
        int pageIndex = fullPageIndex;
        if (!exceedsLoad(entries.getSize(), GROW_LOAD_PERCENT)) {
            allocatePage(pageIndex, spanShifts[pageIndex]);
        } else if (bucketCount < MAX_BUCKET_COUNT) {
            bucketCount *= 2;
            allocatePage(0, 0);
        } else {
            if (spanShifts[pageIndex] == 0) {
                doubleDirectory();
                pageIndex *= 2;
            }
            int halfShift = spanShifts[pageIndex] - 1;
            allocatePage(pageIndex, halfShift);
            allocatePage(pageIndex + (1 << halfShift), halfShift);
        }
        insertEntries(entries);
    }

    private void doubleDirectory() {
        long[] doubledAddresses = new long[2 * addresses.length];
        int[] doubledCounts = new int[doubledAddresses.length];
        byte[] doubledShifts = new byte[doubledAddresses.length];
        for (int index = 0; index < doubledAddresses.length; index++) {
            doubledAddresses[index] = addresses[index / 2];
            doubledCounts[index] = entryCounts[index / 2];
            doubledShifts[index] = (byte) (spanShifts[index / 2] + 1);
        }
        addresses = doubledAddresses;
        entryCounts = doubledCounts;
        spanShifts = doubledShifts;
        depth++;
    }

    private void collectUncoveredEntries(int pageIndex, PairArray target) {
        long pageEnd = addresses[pageIndex] + getPageBytes();
        for (long bucket = addresses[pageIndex]; bucket < pageEnd; bucket += KeyBuckets.BUCKET_BYTES) {
            for (long slots = KeyBuckets.findUsedSlots(bucket); slots != 0; slots &= slots - 1) {
                long entry = KeyBuckets.getEntryAddress(bucket, slots);
                long rowId = KeyBuckets.readRowId(entry);
                target.addPairUnless(KeyBuckets.readCode(entry), rowId, (rowId - coveredEndRowId) >> 63);
            }
        }
    }

    private void insertEntries(PairArray entries) {
        for (int index = 0; index < entries.getSize(); index++) {
            long code = entries.getKey(index);
            insertEntry(CodeHashes.computeHash(code), code, entries.getValue(index));
        }
    }

    private void allocatePage(int pageIndex, int spanShift) {
        long page = account.allocateBytes(getPageBytes());
        for (long offset = 0; offset < getPageBytes(); offset += KeyBuckets.BUCKET_BYTES) {
            KeyBuckets.clearBucket(page + offset);
        }
        Arrays.fill(addresses, pageIndex, pageIndex + (1 << spanShift), page);
        Arrays.fill(spanShifts, pageIndex, pageIndex + (1 << spanShift), (byte) spanShift);
        entryCounts[pageIndex] = 0;
        pageCount++;
    }

    private void freePage(int pageIndex) {
        account.freeBytes(addresses[pageIndex], getPageBytes());
        pageCount--;
    }

    private boolean exceedsLoad(int entryCount, int loadPercent) {
        return exceedsLoad(entryCount, bucketCount, loadPercent);
    }

    private static boolean exceedsLoad(int entryCount, int pageBucketCount, int loadPercent) {
        return entryCount * 100 > pageBucketCount * KeyBuckets.ENTRY_COUNT * loadPercent;
    }

    private long getPageBytes() {
        return (long) bucketCount * KeyBuckets.BUCKET_BYTES;
    }

    private int getDirectoryIndex(long hash) {
        return (int) (hash >>> Integer.SIZE >>> (Integer.SIZE - depth));
    }

    private int getPageIndex(int directoryIndex) {
        return directoryIndex & -(1 << spanShifts[directoryIndex]);
    }

    private long getHomeBucket(long hash) {
        return addresses[getDirectoryIndex(hash)] + (hash & (bucketCount - 1)) * KeyBuckets.BUCKET_BYTES;
    }

    private long getNextBucket(long bucket, long hash) {
        long page = addresses[getDirectoryIndex(hash)];
        return page + ((bucket - page + KeyBuckets.BUCKET_BYTES) & (getPageBytes() - 1));
    }

    /** Removes all entries and frees their memory. The table stays usable. */
    @Override
    public void close() {
        for (int pageIndex = 0; pageIndex < addresses.length; pageIndex += 1 << spanShifts[pageIndex]) {
            freePage(pageIndex);
        }
        addresses = new long[0];
    }
}
