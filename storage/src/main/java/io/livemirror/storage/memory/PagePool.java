package io.livemirror.storage.memory;

import java.util.concurrent.Executor;
import org.agrona.collections.LongArrayList;

/**
 * Fixed-size pages in slabs that use huge pages where the system has them. The first touch of a slab takes milliseconds,
 * so once the pool is in real use, a background task prepares each slab before it is needed. Thread-safe.
 */
final class PagePool implements AutoCloseable {
    static final int PAGE_BYTES = 1 << 16;

    private static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final int SLAB_BYTES = 8 << 20;
    private static final int KEPT_RESERVE_FACTOR = 4;
    private static final int RELEASE_STEP_PAGE_COUNT = 2;

    private final Executor background;
    private final long reservePageCount;
    private final LongArrayList freePages = new LongArrayList();
    private final LongArrayList allocations = new LongArrayList();
    private int releaseIndex;
    private boolean isPreparingSlab;
    private boolean isClosed;

    PagePool(Executor background, long reserveBytes) {
        reservePageCount = reserveBytes / PAGE_BYTES;
        this.background = background;
    }

    long allocatePage() {
        long page;
        boolean shouldPrepareSlab;
        synchronized (this) {
            if (freePages.isEmpty()) {
                addSlab(allocateSlab());
            }
            page = freePages.removeAt(freePages.size() - 1);
            shouldPrepareSlab = !isPreparingSlab && allocations.size() > 1 && freePages.size() < reservePageCount;
            isPreparingSlab |= shouldPrepareSlab;
        }
        if (shouldPrepareSlab) {
            background.execute(this::prepareSlab);
        }
        return page;
    }

    synchronized void freePage(long page) {
        freePages.addLong(page);
    }

    /**
     * Gives the memory of a few free pages back to the system. Successive calls cycle through those that have been free the
     * longest, and leave enough of the others for the buffers between two flushes.
     */
    synchronized void releaseFreePages() {
        long surplusCount = freePages.size() - KEPT_RESERVE_FACTOR * reservePageCount;
        for (int count = 0; count < Math.min(surplusCount, RELEASE_STEP_PAGE_COUNT); count++) {
            releaseIndex = (int) ((releaseIndex + 1) % surplusCount);
            NativeMemory.adviseRange(freePages.getLong(releaseIndex), PAGE_BYTES, NativeMemory.Advice.DONT_NEED);
        }
    }

    private void prepareSlab() {
        long allocation = allocateSlab();
        // The call blocks changes to the address space, so it covers one huge page at a time.
        for (long offset = 0; offset < SLAB_BYTES; offset += HUGE_PAGE_BYTES) {
            NativeMemory.adviseRange(
                    alignSlab(allocation) + offset, HUGE_PAGE_BYTES, NativeMemory.Advice.POPULATE_WRITE);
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
        long allocation = NativeMemory.allocateBytes(SLAB_BYTES + HUGE_PAGE_BYTES);
        NativeMemory.adviseRange(alignSlab(allocation), SLAB_BYTES, NativeMemory.Advice.HUGE_PAGES);
        return allocation;
    }

    private static long alignSlab(long allocation) {
        return (allocation + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES;
    }

    private void addSlab(long allocation) {
        allocations.addLong(allocation);
        for (long offset = SLAB_BYTES - PAGE_BYTES; offset >= 0; offset -= PAGE_BYTES) {
            freePages.addLong(alignSlab(allocation) + offset);
        }
    }

    /** Frees the slabs, unless a page is still in use: a leak is better than a crash in a query that is being cancelled. */
    @Override
    public synchronized void close() {
        isClosed = true;
        if (freePages.size() == allocations.size() * (SLAB_BYTES / PAGE_BYTES)) {
            allocations.forEachOrderedLong(NativeMemory::freeBytes);
            allocations.clear();
            freePages.clear();
        }
    }
}
