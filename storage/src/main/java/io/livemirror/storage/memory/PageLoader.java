package io.livemirror.storage.memory;

import java.lang.foreign.MemorySegment;

/**
 * Reads ranges of mapped files from disk in parallel, for one thread. It waits in a system call, because a page fault in
 * Java code delays every safepoint.
 *
 * <p>Reclaim ignores the accessed bits of a mapping that is marked for random access, but it counts {@code
 * MADV_POPULATE_READ} as an access, and two accesses move a page to the kernel's active list. So a page is loaded for
 * its first two requests, and after that about twice a second. Pages that are read once are then reclaimed first.
 */
public final class PageLoader {
    private static final int PAGE_SHIFT = 12;

    private final RecentPages recentPages;
    private final long nowNanos;
    private final PairArray requestedRanges = new PairArray(256);
    private final PairArray sharedRanges = new PairArray(256);

    public PageLoader(RecentPages recentPages, long nowNanos) {
        this.recentPages = recentPages;
        this.nowNanos = nowNanos;
    }

    /** Starts reading a range unless it is very likely in memory, and returns whether the caller must wait for it. */
    public boolean requestRange(long address, long byteCount) {
        return requestRange(address, byteCount, requestedRanges);
    }

    /** Like {@link #requestRange}, for a page that the lookups of thousands of keys need. It is activated at once. */
    public boolean requestSharedRange(long address, long byteCount) {
        return requestRange(address, byteCount, sharedRanges);
    }

    private boolean requestRange(long address, long byteCount, PairArray ranges) {
        if (isActive(address, byteCount)) {
            return false;
        }
        NativeMemory.adviseRange(address, byteCount, NativeMemory.Advice.WILL_NEED);
        ranges.addPair(address, byteCount);
        return true;
    }

    private boolean isActive(long address, long byteCount) {
        for (long page = address >>> PAGE_SHIFT; page <= (address + byteCount - 1) >>> PAGE_SHIFT; page++) {
            if (!recentPages.isActive(page, nowNanos)) {
                return false;
            }
        }
        return true;
    }

    public void requestSegment(MemorySegment segment) {
        if (segment.byteSize() > 0) {
            requestRange(segment.address(), segment.byteSize());
        }
    }

    /** Waits until all requested ranges are in memory and mapped. */
    public void waitForRanges() {
        loadRanges(sharedRanges, 2);
        loadRanges(requestedRanges, 1);
    }

    private void loadRanges(PairArray ranges, int maxLoadCount) {
        for (int index = 0; index < ranges.getSize(); index++) {
            long address = ranges.getKey(index);
            long byteCount = ranges.getValue(index);
            // Many lookups of one round can have requested the same page.
            for (int loadCount = 0; loadCount < maxLoadCount && !isActive(address, byteCount); loadCount++) {
                NativeMemory.adviseRange(address, byteCount, NativeMemory.Advice.POPULATE_READ);
                for (long page = address >>> PAGE_SHIFT; page <= (address + byteCount - 1) >>> PAGE_SHIFT; page++) {
                    recentPages.recordLoad(page, nowNanos);
                }
            }
        }
        ranges.clear();
    }
}
