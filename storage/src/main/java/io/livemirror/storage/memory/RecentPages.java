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
    private static final int ACTIVE_DURATION = 16;
    /** A page that was loaded twice is on the active list, and very likely still in memory after this long. */
    private static final int REPEATED_DURATION = 48;
    /** With the disk at its limit, the inactive list turns over in about a second. */
    private static final int SINGLE_DURATION = 4;

    /** Bits of the page's hash, whether it was loaded repeatedly, and the time of its last load. */
    private final int[] entries = new int[1 << SLOT_BITS];

    enum State {
        /** The page may have to be read from disk. */
        UNKNOWN,
        /** It is probably in memory, and should be marked as accessed. */
        RESIDENT,
        /** It has been marked lately. */
        ACTIVE
    }

    State getState(long page, long nowNanos) {
        long hash = hashPage(page);
        int entry = entries[getSlot(hash)];
        if (!hasTag(entry, hash)) {
            return State.UNKNOWN;
        }
        // Another loader's time can be one unit ahead.
        int age = (getTime(nowNanos) + 1 - entry) & TIME_MASK;
        if ((entry & REPEATED_FLAG) == 0) {
            return age <= SINGLE_DURATION ? State.RESIDENT : State.UNKNOWN;
        }
        // The hash varies the duration, so that pages that were loaded together do not expire in one batch.
        int activeDuration = ACTIVE_DURATION / 2 + (entry >>> Short.SIZE) % ACTIVE_DURATION;
        return age <= activeDuration ? State.ACTIVE : age <= REPEATED_DURATION ? State.RESIDENT : State.UNKNOWN;
    }

    void recordLoad(long page, long nowNanos) {
        long hash = hashPage(page);
        int flag = getState(page, nowNanos) == State.UNKNOWN ? 0 : REPEATED_FLAG;
        entries[getSlot(hash)] = getTag(hash) | flag | getTime(nowNanos);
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
