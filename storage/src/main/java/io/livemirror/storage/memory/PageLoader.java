package io.livemirror.storage.memory;

import java.lang.foreign.MemorySegment;

/**
 * Reads ranges of mapped files from disk in parallel, for one thread. It waits in a system call, because a page fault in
 * Java code delays every safepoint.
 *
 * <p>Reclaim ignores the accessed bits of a mapping that is marked for random access, but it counts {@code
 * MADV_POPULATE_READ} as an access. Loading a page again each second therefore keeps the pages that many lookups share
 * on the kernel's active list, and pages that are read once are reclaimed first.
 */
public final class PageLoader {
    private static final int PAGE_SHIFT = 12;
    private static final int PERIOD_SHIFT = 30;
    private static final int SLOT_BITS = 16;

    private final RecentPages recentPages;
    private final long nowNanos;
    private final PairArray requestedRanges = new PairArray(256);

    /** The pages that any loader of a node has loaded in about the last second. A wrong entry costs only time. */
    public static final class RecentPages {
        private final int[] tags = new int[1 << SLOT_BITS];
    }

    public PageLoader(RecentPages recentPages, long nowNanos) {
        this.recentPages = recentPages;
        this.nowNanos = nowNanos;
    }

    /** Starts reading a range unless it has been loaded recently, and returns whether the caller must wait for it. */
    public boolean requestRange(long address, long byteCount) {
        for (long page = address >>> PAGE_SHIFT; page <= (address + byteCount - 1) >>> PAGE_SHIFT; page++) {
            long hash = hashPage(page);
            if (recentPages.tags[getSlot(hash)] != computeTag(hash)) {
                NativeMemory.adviseRange(address, byteCount, NativeMemory.Advice.WILL_NEED);
                requestedRanges.addPair(address, byteCount);
                return true;
            }
        }
        return false;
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
            NativeMemory.adviseRange(address, byteCount, NativeMemory.Advice.POPULATE_READ);
            for (long page = address >>> PAGE_SHIFT; page <= (address + byteCount - 1) >>> PAGE_SHIFT; page++) {
                long hash = hashPage(page);
                recentPages.tags[getSlot(hash)] = computeTag(hash);
            }
        }
        requestedRanges.clear();
    }

    private static long hashPage(long page) {
        return page * 0x9E3779B97F4A7C15L;
    }

    private static int getSlot(long hash) {
        return (int) (hash >>> (Long.SIZE - SLOT_BITS));
    }

    /** Each page's period has its own phase, so that the pages do not all expire in one batch. */
    private int computeTag(long hash) {
        long period = (nowNanos + (hash >>> (Long.SIZE - PERIOD_SHIFT))) >>> PERIOD_SHIFT;
        return (int) (hash >>> SLOT_BITS) + (int) period;
    }
}
