package io.livemirror.storage.index;

import io.livemirror.storage.memory.MemoryAccount;
import io.livemirror.storage.memory.NativeMemory;
import io.livemirror.storage.memory.PairArray;
import java.util.Arrays;

/**
 * An off-heap multimap from key codes to the ids of live rows, for one thread. It has every live row that no index run
 * covers. Entries of covered rows stay as a cache until their space is needed.
 *
 * <p>It uses extendible hashing over pages with linear probing, so it grows and shrinks by rebuilding one page at a time,
 * in tens of microseconds. A slot is a code and a row id plus one, or zeros.
 */
public final class RecentKeyTable implements AutoCloseable {
    public static final long NO_ROW = -1;

    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final int MIN_SLOT_COUNT = 16;
    private static final int MAX_SLOT_COUNT = MemoryAccount.PAGE_BYTES / SLOT_BYTES;
    /** Most probe sequences end within this many slots, which can be in the next cache line. */
    private static final int PREFETCH_SLOT_DISTANCE = 3;

    private static final int REBUILD_LOAD_PERCENT = 76;
    private static final int GROW_LOAD_PERCENT = 60;
    private static final int MERGE_LOAD_PERCENT = 50;
    private static final ThreadLocal<PairArray> REBUILD_BUFFERS =
            ThreadLocal.withInitial(() -> new PairArray(MAX_SLOT_COUNT));

    private final MemoryAccount account;
    /** The address of the page for each value of the top {@code depth} bits of a hash. */
    private long[] addresses = {};
    /** At the first directory index of each page: its entry count. */
    private int[] entryCounts = {};
    /** At each directory index: the base-2 logarithm of the number of indexes that share its page. */
    private byte[] spanShifts = {};

    private int depth;
    /** Below the maximum only while there is one page. */
    private int slotCount;

    private int pageCount;
    private long coveredEndRowId;
    private int shrinkCursor;

    public RecentKeyTable(MemoryAccount account) {
        this.account = account;
    }

    public long getByteSize() {
        return (long) pageCount * slotCount * SLOT_BYTES;
    }

    /** States that index runs cover the rows below {@code rowId}, whose entries may be dropped. */
    public void setCoveredEndRowId(long rowId) {
        coveredEndRowId = rowId;
        shrinkCursor = 0;
    }

    /** Reads the first slots of each code, into {@code scratch} of twice {@code count}. The loads are independent, so their cache misses overlap. */
    public void prefetchSlots(long[] codes, int count, long[] scratch) {
        if (pageCount == 0) {
            return;
        }
        for (int index = 0; index < count; index++) {
            long hash = CodeHashes.computeHash(codes[index]);
            long page = addresses[getDirectoryIndex(hash)];
            scratch[2 * index] = page + getHomeOffset(hash);
            scratch[2 * index + 1] = page + getHomeOffset(hash + PREFETCH_SLOT_DISTANCE);
        }
        for (int index = 0; index < 2 * count; index++) {
            scratch[index] = NativeMemory.getLong(scratch[index]);
        }
    }

    /** Returns the row id of the entry with {@code code} after {@code skipCount} others, or {@link #NO_ROW}. */
    public long findRowId(long code, int skipCount) {
        if (pageCount == 0) {
            return NO_ROW;
        }
        long hash = CodeHashes.computeHash(code);
        long page = addresses[getDirectoryIndex(hash)];
        int remainingCount = skipCount;
        for (int offset = getHomeOffset(hash); ; offset = getNextOffset(offset)) {
            long rowId = readRowId(page + offset);
            if (rowId == NO_ROW || (NativeMemory.getLong(page + offset) == code && remainingCount-- == 0)) {
                return rowId;
            }
        }
    }

    /** Adds an entry, which replaces that of {@code replacedRowId} if the table has one with the same code. */
    public void putEntry(long code, long rowId, long replacedRowId) {
        if (pageCount == 0) {
            createFirstPage();
        }
        long hash = CodeHashes.computeHash(code);
        int directoryIndex = getDirectoryIndex(hash);
        long page = addresses[directoryIndex];
        long slot = page + findSlotOffset(page, hash, replacedRowId);
        boolean isNew = readRowId(slot) == NO_ROW;
        writeSlot(slot, code, rowId);
        if (isNew) {
            int pageIndex = getPageIndex(directoryIndex);
            if (++entryCounts[pageIndex] * 100 > slotCount * REBUILD_LOAD_PERCENT) {
                rebuildPage(pageIndex);
            }
        }
    }

    /** Removes the entry of {@code rowId}, if there is one, and moves later entries back so that no tombstone is left. */
    public void removeEntry(long code, long rowId) {
        if (pageCount == 0) {
            return;
        }
        long hash = CodeHashes.computeHash(code);
        int directoryIndex = getDirectoryIndex(hash);
        long page = addresses[directoryIndex];
        int freeOffset = findSlotOffset(page, hash, rowId);
        if (readRowId(page + freeOffset) == NO_ROW) {
            return;
        }
        int offsetMask = slotCount * SLOT_BYTES - 1;
        for (int offset = getNextOffset(freeOffset);
                readRowId(page + offset) != NO_ROW;
                offset = getNextOffset(offset)) {
            long movedCode = NativeMemory.getLong(page + offset);
            int homeOffset = getHomeOffset(CodeHashes.computeHash(movedCode));
            if (((offset - homeOffset) & offsetMask) >= ((offset - freeOffset) & offsetMask)) {
                writeSlot(page + freeOffset, movedCode, readRowId(page + offset));
                freeOffset = offset;
            }
        }
        writeSlot(page + freeOffset, 0, NO_ROW);
        entryCounts[getPageIndex(directoryIndex)]--;
    }

    /**
     * Merges sibling pages whose uncovered entries fit in one, visiting at most {@code maxPageCount} pages. Returns whether
     * the sweep that began at the last {@link #setCoveredEndRowId} has pages left.
     */
    public boolean shrinkPages(int maxPageCount) {
        for (int visitedCount = 0; visitedCount < maxPageCount && shrinkCursor < addresses.length; visitedCount++) {
            int pageIndex = getPageIndex(shrinkCursor);
            int spanShift = spanShifts[pageIndex];
            int siblingIndex = pageIndex ^ (1 << spanShift);
            if (pageCount == 1 || spanShifts[siblingIndex] != spanShift || !mergePages(pageIndex, siblingIndex)) {
                shrinkCursor = pageIndex + (1 << spanShift);
            }
        }
        return shrinkCursor < addresses.length;
    }

    private boolean mergePages(int pageIndex, int siblingIndex) {
        PairArray entries = REBUILD_BUFFERS.get();
        entries.clear();
        collectUncoveredEntries(pageIndex, entries);
        collectUncoveredEntries(siblingIndex, entries);
        if (entries.getSize() * 100 > slotCount * MERGE_LOAD_PERCENT) {
            return false;
        }
        freePage(pageIndex);
        freePage(siblingIndex);
        allocatePage(Math.min(pageIndex, siblingIndex), spanShifts[pageIndex] + 1);
        insertEntries(entries);
        return true;
    }

    private void createFirstPage() {
        addresses = new long[1];
        entryCounts = new int[1];
        spanShifts = new byte[1];
        depth = 0;
        slotCount = MIN_SLOT_COUNT;
        allocatePage(0, 0);
    }

    /** Drops a full page's covered entries, and doubles or splits it if that frees too little. */
    private void rebuildPage(int fullPageIndex) {
        PairArray entries = REBUILD_BUFFERS.get();
        entries.clear();
        collectUncoveredEntries(fullPageIndex, entries);
        freePage(fullPageIndex);
        int pageIndex = fullPageIndex;
        if (entries.getSize() * 100 <= slotCount * GROW_LOAD_PERCENT) {
            allocatePage(pageIndex, spanShifts[pageIndex]);
        } else if (slotCount < MAX_SLOT_COUNT) {
            slotCount *= 2;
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
        long page = addresses[pageIndex];
        for (int offset = 0; offset < slotCount * SLOT_BYTES; offset += SLOT_BYTES) {
            long rowId = readRowId(page + offset);
            if (rowId >= coveredEndRowId) {
                target.addPair(NativeMemory.getLong(page + offset), rowId);
            }
        }
    }

    private void insertEntries(PairArray entries) {
        for (int index = 0; index < entries.getSize(); index++) {
            long hash = CodeHashes.computeHash(entries.getKey(index));
            int directoryIndex = getDirectoryIndex(hash);
            long page = addresses[directoryIndex];
            writeSlot(page + findSlotOffset(page, hash, NO_ROW), entries.getKey(index), entries.getValue(index));
            entryCounts[getPageIndex(directoryIndex)]++;
        }
    }

    private void allocatePage(int pageIndex, int spanShift) {
        long byteCount = (long) slotCount * SLOT_BYTES;
        long page = account.allocateBytes(byteCount);
        NativeMemory.getSegment(page, byteCount).fill((byte) 0);
        Arrays.fill(addresses, pageIndex, pageIndex + (1 << spanShift), page);
        Arrays.fill(spanShifts, pageIndex, pageIndex + (1 << spanShift), (byte) spanShift);
        entryCounts[pageIndex] = 0;
        pageCount++;
    }

    private void freePage(int pageIndex) {
        account.freeBytes(addresses[pageIndex], (long) slotCount * SLOT_BYTES);
        pageCount--;
    }

    /** Returns the offset of the slot of {@code rowId}, or of the first empty slot in the probe sequence. */
    private int findSlotOffset(long page, long hash, long rowId) {
        for (int offset = getHomeOffset(hash); ; offset = getNextOffset(offset)) {
            long slotRowId = readRowId(page + offset);
            if (slotRowId == rowId || slotRowId == NO_ROW) {
                return offset;
            }
        }
    }

    private int getDirectoryIndex(long hash) {
        return (int) (hash >>> Integer.SIZE >>> (Integer.SIZE - depth));
    }

    private int getPageIndex(int directoryIndex) {
        return directoryIndex & -(1 << spanShifts[directoryIndex]);
    }

    private int getHomeOffset(long hash) {
        return ((int) hash & (slotCount - 1)) * SLOT_BYTES;
    }

    private int getNextOffset(int offset) {
        return (offset + SLOT_BYTES) & (slotCount * SLOT_BYTES - 1);
    }

    private static long readRowId(long slot) {
        return NativeMemory.getLong(slot + Long.BYTES) - 1;
    }

    private static void writeSlot(long slot, long code, long rowId) {
        NativeMemory.putLong(slot, code);
        NativeMemory.putLong(slot + Long.BYTES, rowId + 1);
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
