package io.livemirror.storage.memory;

import io.livemirror.core.memory.NativeMemory;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Fixed-size pages in slabs that use huge pages where the system has them. The first touch of a slab takes milliseconds,
 * so once the pool is in real use, a background task prepares each slab before it is needed. Pages come from the first
 * slabs, so that the last ones become empty after a bulk load, and can be released. Thread-safe.
 */
final class PagePool implements AutoCloseable {
    static final int PAGE_BYTES = 1 << 16;
    static final int SLAB_BYTES = 8 << 20;

    private static final int SLAB_PAGE_COUNT = SLAB_BYTES / PAGE_BYTES;
    private static final int KEPT_RESERVE_FACTOR = 2;

    private final Executor background;
    private final long reserveBytes;
    /** The allocation of each slab, or 0 if it has been released. */
    private final LongArrayList allocations = new LongArrayList();

    /** For the address of each huge page, the index of its first page. */
    private final Long2LongHashMap pageIndexesByAddress = new Long2LongHashMap(-1);

    private final BitSet freePages = new BitSet();
    private final AtomicLong freeBytes = new AtomicLong();
    private volatile boolean mayHaveEmptySlab;
    private int slabCount;
    private int lastFreedIndex;
    private boolean isPreparingSlab;
    private boolean isClosed;

    PagePool(Executor background, long reserveBytes) {
        this.background = background;
        this.reserveBytes = reserveBytes;
    }

    long allocatePage() {
        long page;
        boolean shouldPrepareSlab;
        synchronized (this) {
            if (freePages.isEmpty()) {
                addSlab(allocateSlab());
            }
            int pageIndex = choosePageIndex();
            freePages.clear(pageIndex);
            page = alignSlab(allocations.getLong(pageIndex / SLAB_PAGE_COUNT))
                    + (long) (pageIndex % SLAB_PAGE_COUNT) * PAGE_BYTES;
            boolean isLow = freeBytes.addAndGet(-PAGE_BYTES) < reserveBytes;
            shouldPrepareSlab = isLow && !isPreparingSlab && slabCount > 1;
            isPreparingSlab |= shouldPrepareSlab;
        }
        if (shouldPrepareSlab) {
            background.execute(this::prepareSlab);
        }
        return page;
    }

    /** A hash table rebuilds a page by freeing and allocating it, and the same page is still in the processor's cache. */
    private int choosePageIndex() {
        return freePages.get(lastFreedIndex) && isInCompactRange(lastFreedIndex)
                ? lastFreedIndex
                : freePages.nextSetBit(0);
    }

    private boolean isInCompactRange(int pageIndex) {
        long usedPageCount = (long) slabCount * SLAB_PAGE_COUNT - getFreeBytes() / PAGE_BYTES;
        return pageIndex <= usedPageCount + reserveBytes / PAGE_BYTES;
    }

    /** Returns the new address of a page that has kept one of the last slabs from becoming empty, or else {@code page}. */
    long relocatePage(long page) {
        synchronized (this) {
            int pageIndex = getPageIndex(page);
            if (isInCompactRange(pageIndex) || freePages.previousSetBit(pageIndex) < 0) {
                return page;
            }
        }
        long newPage = allocatePage();
        NativeMemory.copyBytes(page, newPage, PAGE_BYTES);
        freePage(page);
        return newPage;
    }

    private int getPageIndex(long page) {
        return (int) (pageIndexesByAddress.get(page & -NativeMemory.HUGE_PAGE_BYTES)
                + page % NativeMemory.HUGE_PAGE_BYTES / PAGE_BYTES);
    }

    synchronized void freePage(long page) {
        lastFreedIndex = getPageIndex(page);
        freePages.set(lastFreedIndex);
        freeBytes.addAndGet(PAGE_BYTES);
        if (isSlabEmpty(lastFreedIndex / SLAB_PAGE_COUNT)) {
            mayHaveEmptySlab = true;
        }
    }

    long getFreeBytes() {
        return freeBytes.get();
    }

    /** Returns whether releasing a slab would leave enough free pages for the buffers between two flushes. */
    boolean hasSurplusPages() {
        return getFreeBytes() >= KEPT_RESERVE_FACTOR * reserveBytes + SLAB_BYTES;
    }

    /** Gives one empty slab back to the system, if the pool {@linkplain #hasSurplusPages has surplus pages}. */
    void releaseEmptySlab() {
        long allocation = mayHaveEmptySlab && hasSurplusPages() ? removeEmptySlab() : 0;
        if (allocation != 0) {
            NativeMemory.releasePages(alignSlab(allocation), SLAB_BYTES);
            NativeMemory.freeBytes(allocation);
        }
    }

    /** Returns the allocation of the last empty slab, or 0. */
    private synchronized long removeEmptySlab() {
        for (int slabIndex = allocations.size() - 1; slabIndex >= 0; slabIndex--) {
            if (isSlabEmpty(slabIndex)) {
                freePages.clear(slabIndex * SLAB_PAGE_COUNT, (slabIndex + 1) * SLAB_PAGE_COUNT);
                freeBytes.addAndGet(-SLAB_BYTES);
                slabCount--;
                for (long offset = 0; offset < SLAB_BYTES; offset += NativeMemory.HUGE_PAGE_BYTES) {
                    pageIndexesByAddress.remove(alignSlab(allocations.getLong(slabIndex)) + offset);
                }
                return allocations.setLong(slabIndex, 0);
            }
        }
        mayHaveEmptySlab = false;
        return 0;
    }

    private boolean isSlabEmpty(int slabIndex) {
        return freePages.nextClearBit(slabIndex * SLAB_PAGE_COUNT) >= (slabIndex + 1) * SLAB_PAGE_COUNT;
    }

    private void prepareSlab() {
        long allocation = allocateSlab();
        // The call blocks changes to the address space, so it covers one huge page at a time.
        for (long offset = 0; offset < SLAB_BYTES; offset += NativeMemory.HUGE_PAGE_BYTES) {
            NativeMemory.adviseRange(
                    alignSlab(allocation) + offset, NativeMemory.HUGE_PAGE_BYTES, NativeMemory.Advice.POPULATE_WRITE);
        }
        synchronized (this) {
            isPreparingSlab = false;
            if (isClosed) {
                NativeMemory.freeBytes(allocation);
            } else {
                addSlab(allocation);
            }
        }
    }

    private static long allocateSlab() {
        long allocation = NativeMemory.allocateBytes(SLAB_BYTES + NativeMemory.HUGE_PAGE_BYTES);
        NativeMemory.adviseRange(alignSlab(allocation), SLAB_BYTES, NativeMemory.Advice.HUGE_PAGES);
        return allocation;
    }

    private static long alignSlab(long allocation) {
        return (allocation + NativeMemory.HUGE_PAGE_BYTES - 1) & -NativeMemory.HUGE_PAGE_BYTES;
    }

    private void addSlab(long allocation) {
        if (!allocations.containsLong(0)) {
            allocations.addLong(0);
        }
        int slabIndex = allocations.indexOf(0L);
        allocations.setLong(slabIndex, allocation);
        slabCount++;
        for (long offset = 0; offset < SLAB_BYTES; offset += NativeMemory.HUGE_PAGE_BYTES) {
            pageIndexesByAddress.put(
                    alignSlab(allocation) + offset, (long) slabIndex * SLAB_PAGE_COUNT + offset / PAGE_BYTES);
        }
        freePages.set(slabIndex * SLAB_PAGE_COUNT, (slabIndex + 1) * SLAB_PAGE_COUNT);
        freeBytes.addAndGet(SLAB_BYTES);
    }

    /** Frees the slabs that have no page in use: a leak is better than a crash in a query that is being cancelled. */
    @Override
    public synchronized void close() {
        isClosed = true;
        for (long allocation = removeEmptySlab(); allocation != 0; allocation = removeEmptySlab()) {
            NativeMemory.freeBytes(allocation);
        }
    }
}
