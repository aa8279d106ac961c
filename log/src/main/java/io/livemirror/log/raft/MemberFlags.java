package io.livemirror.log.raft;

/** The conditions that a member reports to its leader, as bits of an int. The high half is its write delay. */
final class MemberFlags {
    /** It has not lost any state that it promised, so it counts in quorums. */
    static final int CONFIRMED = 1;

    /** It runs the application and has applied nearly all committed entries. */
    static final int SERVING = 1 << 1;

    /** It is serving, but applies entries more slowly than they arrive. */
    static final int BACKLOGGED = 1 << 2;

    /** Its write-ahead log exceeds the budget. */
    static final int LOG_FULL = 1 << 3;

    /** It is stopping or its disk is stalled. */
    static final int AVOIDS_LEADERSHIP = 1 << 4;

    /** It has recently given up leaderships because it was slow. */
    static final int DEMOTED = 1 << 5;

    /** Its node is rebuilding the application of some group, or has just finished. */
    static final int WARMING_UP = 1 << 6;

    /** It runs the application, which has lost a part of its state. */
    static final int DAMAGED = 1 << 7;

    private static final int DELAY_SHIFT = 16;
    private static final long DELAY_UNIT_NANOS = 250_000;

    private MemberFlags() {}

    static int encodeDelay(long delayNanos) {
        return (int) Math.min(Math.ceilDiv(delayNanos, DELAY_UNIT_NANOS), Short.MAX_VALUE) << DELAY_SHIFT;
    }

    static long decodeDelayNanos(int flags) {
        return (flags >>> DELAY_SHIFT) * DELAY_UNIT_NANOS;
    }

    static boolean contains(int flags, int flag) {
        return (flags & flag) != 0;
    }
}
