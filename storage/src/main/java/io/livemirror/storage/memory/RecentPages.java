package io.livemirror.storage.memory;

/**
 * A direct-mapped table of the pages that a node's {@link PageLoader}s have loaded lately, which spares system calls. Any
 * thread uses it without synchronization, because a wrong entry costs only time.
 */
public final class RecentPages {
    private static final int SLOT_BITS = 18;
    /** Time is counted in units of 67 ms. */
    private static final int TIME_SHIFT = 26;

    private static final int TIME_MASK = 0xFFF;
    private static final int REPEATED_FLAG = TIME_MASK + 1;
    private static final int TAG_MASK = -2 * REPEATED_FLAG;
    /** With the disk at its limit, the kernel's lists turn over in about a second. This is half of that. */
    private static final int RESIDENT_DURATION = 8;

    /** Bits of the page's hash, whether it was loaded repeatedly, and the time of its last load. */
    private final int[] entries = new int[1 << SLOT_BITS];

    /** Returns whether a page has been loaded twice in a short time, and the second time lately. */
    boolean isActive(long page, long nowNanos) {
        long hash = hashPage(page);
        int entry = entries[getSlot(hash)];
        // The hash varies the duration, so that pages that were loaded together do not expire in one batch.
        int duration = RESIDENT_DURATION / 2 + (entry >>> Short.SIZE) % RESIDENT_DURATION;
        return hasTag(entry, hash) && (entry & REPEATED_FLAG) != 0 && computeAge(entry, nowNanos) <= duration;
    }

    void recordLoad(long page, long nowNanos) {
        long hash = hashPage(page);
        int entry = entries[getSlot(hash)];
        boolean isRepeated = hasTag(entry, hash) && computeAge(entry, nowNanos) <= 2 * RESIDENT_DURATION;
        entries[getSlot(hash)] = getTag(hash) | (isRepeated ? REPEATED_FLAG : 0) | getTime(nowNanos);
    }

    /** Counts from 1, because another loader's time can be one unit ahead. */
    private static int computeAge(int entry, long nowNanos) {
        return (getTime(nowNanos) + 1 - entry) & TIME_MASK;
    }

    private static long hashPage(long page) {
        return page * 0x9E3779B97F4A7C15L;
    }

    private static int getSlot(long hash) {
        return (int) (hash >>> (Long.SIZE - SLOT_BITS));
    }

    private static int getTag(long hash) {
        return (int) (hash >>> (Integer.SIZE - SLOT_BITS)) & TAG_MASK;
    }

    private static boolean hasTag(int entry, long hash) {
        return (entry & TAG_MASK) == getTag(hash);
    }

    private static int getTime(long nowNanos) {
        return (int) (nowNanos >>> TIME_SHIFT) & TIME_MASK;
    }
}
