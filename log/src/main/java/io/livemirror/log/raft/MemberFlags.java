package io.livemirror.log.raft;

/** The conditions that a member reports to the others, as bits of an int.  */
final class MemberFlags {
    /** It has not lost any state that it promised, so it counts in quorums. */
    static final int CONFIRMED = 1;

    /** It runs the application and has applied nearly all committed entries. */
    static final int SERVING = 1 << 1;

    /** It appends the entries of a delegated log by itself, and needs them from no other member. */
    static final int DIRECT = 1 << 2;

    /** Its write-ahead log has no room for this group. */
    static final int LOG_FULL = 1 << 3;

    /** It is stopping or its disk is stalled. */
    static final int AVOIDS_LEADERSHIP = 1 << 4;

    /** It asks all members to delay new data: for its application if it leads, or because an open transaction exhausts its node. */
    static final int STOPS_WRITER = 1 << 5;

    /** Its application does not run at full speed yet. */
    static final int WARMING_UP = 1 << 6;

    /** It runs the application, which has lost a part of its state. */
    static final int DAMAGED = 1 << 7;

    /** See {@link TransactionVerdict} for this flag and the next two. */
    static final int RETRY_TRANSACTION = 1 << 8;

    static final int EXCEEDS_ENTRY_LIMIT = 1 << 9;
    static final int EXCEEDS_DISK = 1 << 10;
    /** Its application has failed to write the checkpoints that free the log. */
    static final int CHECKPOINTS_FAIL = 1 << 11;
    /** It has steady {@link WriterContact}. */
    static final int HEARS_WRITER = 1 << 12;
    /** The connector on its node cannot reach the database that it copies. */
    static final int CONNECTOR_CUT_OFF = 1 << 13;
    /** It has no steady {@link WriterContact}. A member of release 0.3.0 sets neither this nor {@link #HEARS_WRITER}. */
    static final int LACKS_WRITER = 1 << 14;

    /** The writer has given it and the leader different entries. */
    static final int DIVERGED = 1 << 15;

    /** See {@link MemoryVotes} for this flag and the next three. */
    static final int CHECKS_MEMORY = 1 << 16;

    static final int RESERVED_NEXT_ENTRY = 1 << 17;
    static final int LACKS_MEMORY = 1 << 18;
    static final int MEMORY_MOSTLY_USED = 1 << 19;
    /** Its application has no memory for more rows. Only a leader that appends by itself reads this. Release 0.5.0 does not set it. */
    static final int MEMORY_FULL = 1 << 20;
    /** It has not been confirmed since its log was empty. Release 0.5.0 neither sets nor reads this. */
    static final int BLANK = 1 << 21;

    /** See {@link GroupLog#isIntact}. Release 0.6.0 neither sets nor reads this. */
    static final int INTACT = 1 << 28;

    private MemberFlags() {}

    static boolean contains(int flags, int flag) {
        return (flags & flag) != 0;
    }
}
