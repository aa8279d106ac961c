package io.livemirror.log.raft;

/** What a leader knows about one follower in its term. */
final class FollowerProgress {
    final int nodeId;
    final EntryReader reader;

    long nextIndex;

    /** The last entry that is durable on the follower and has the term of the leader's. */
    long matchIndex;

    /** Limits {@code matchIndex} to the entries that are equal to the leader's. */
    DigestMatcher digests = new DigestMatcher();

    /** The last entry that needs no room in the send window: acknowledged, or never sent. */
    long windowStartIndex;

    long sentCommitIndex;
    boolean heartbeatDue = true;

    /** Rejections of messages before this sequence are obsolete. */
    long rewindSequence;

    long acknowledgedSequence;
    long contactNanos;
    boolean responsive = true;
    /** Whether it lacks entries that were committed a heartbeat interval ago. */
    boolean lagging;

    int flags;
    long incarnation;

    /** To be confirmed, this incarnation must store the entries up to this index. */
    long confirmationIndex;

    /** To confirm this incarnation, the other voters must acknowledge a message with at least this sequence. */
    long confirmationSequence;
    /** From the latest result; see {@link Message.AppendResult}. */
    long abstentionIndex;

    /** For how many heartbeat intervals the follower has been confirmed and nearly up to date. */
    int currentTickCount;

    /** For how many of those it has also been serving. */
    int servingTickCount;

    /** For how many heartbeat intervals it has not been responsive. */
    int absentTickCount;

    FollowerProgress(int nodeId, EntryReader reader, long lastIndex, long nowNanos) {
        this.nodeId = nodeId;
        this.reader = reader;
        nextIndex = lastIndex + 1;
        windowStartIndex = lastIndex;
        contactNanos = nowNanos;
    }

    boolean hasFlag(int flag) {
        return MemberFlags.contains(flags, flag);
    }
}
