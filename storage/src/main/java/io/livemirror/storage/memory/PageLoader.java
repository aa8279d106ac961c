package io.livemirror.storage.memory;

import java.lang.foreign.MemorySegment;

/**
 * Reads ranges of mapped files from disk in parallel, for one thread. It waits in a system call, because a page fault in
 * Java code delays every safepoint.
 *
 * <p>Reclaim ignores the accessed bits of a mapping that is marked for random access, but it counts {@code
 * MADV_POPULATE_READ} as an access, and two accesses move a page to the kernel's active list. So a page is loaded for
 * its first two requests, and after that about once a second. Pages that are read once are then reclaimed first.
 */
public final class PageLoader {
    private static final int PAGE_SHIFT = 12;

    private final RecentPages recentPages;
    private final long nowNanos;
    private final PairArray requestedRanges = new PairArray(256);

    public PageLoader(RecentPages recentPages, long nowNanos) {
        this.recentPages = recentPages;
        this.nowNanos = nowNanos;
    }

    /** Starts reading a range unless it is probably in memory, and returns whether the caller must wait for it. */
    public boolean requestRange(long address, long byteCount) {
        boolean needsLoad = false;
        boolean needsRead = false;
        for (long page = address >>> PAGE_SHIFT; page <= (address + byteCount - 1) >>> PAGE_SHIFT; page++) {
            RecentPages.State state = recentPages.getState(page, nowNanos);
            needsLoad |= state != RecentPages.State.ACTIVE;
            needsRead |= state == RecentPages.State.UNKNOWN;
        }
        if (needsRead) {
            NativeMemory.adviseRange(address, byteCount, NativeMemory.Advice.WILL_NEED);
        }
        if (needsLoad) {
            requestedRanges.addPair(address, byteCount);
        }
        return needsLoad;
    }

    public void requestSegment(MemorySegment segment) {
        if (segment.byteSize() > 0) {
            requestRange(segment.address(), segment.byteSize());
        }
    }

    /** Waits until all requested ranges are in memory and mapped. */
    public void waitForRanges() {
        for (int index = 0; index < requestedRanges.getSize(); index++) {
            long address = requestedRanges.getKey(index);
            long byteCount = requestedRanges.getValue(index);
            boolean isActive = true;
            for (long page = address >>> PAGE_SHIFT; page <= (address + byteCount - 1) >>> PAGE_SHIFT; page++) {
                isActive &= recentPages.getState(page, nowNanos) == RecentPages.State.ACTIVE;
            }
            // Many lookups of one round can have requested the same page.
            if (!isActive) {
                NativeMemory.adviseRange(address, byteCount, NativeMemory.Advice.POPULATE_READ);
                for (long page = address >>> PAGE_SHIFT; page <= (address + byteCount - 1) >>> PAGE_SHIFT; page++) {
                    recentPages.recordLoad(page, nowNanos);
                }
            }
        }
        requestedRanges.clear();
    }
}
