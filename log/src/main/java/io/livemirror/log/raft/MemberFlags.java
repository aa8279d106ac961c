package io.livemirror.log.raft;

/** The conditions that a member reports to its leader, as bits of an int. */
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

    private MemberFlags() {}

    static boolean contains(int flags, int flag) {
        return (flags & flag) != 0;
    }
}
