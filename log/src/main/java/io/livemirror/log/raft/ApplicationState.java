package io.livemirror.log.raft;

/** How far a member's application has come, which decides whether the member should lead. */
public enum ApplicationState {
    /** The member only stores the log, or its application is restoring, far behind or has failed. */
    ABSENT(0),
    /** It runs, but has lost a part of its state, so it should lead only if no member is serving. */
    DAMAGED(MemberFlags.DAMAGED),
    /** It serves, but cannot write checkpoints, so it should lead only if no serving member can. */
    CHECKPOINTS_FAIL(MemberFlags.SERVING | MemberFlags.CHECKPOINTS_FAIL),
    /** It serves, but not yet at full speed, so it should lead only in place of a member that cannot. */
    WARMING(MemberFlags.SERVING | MemberFlags.WARMING_UP),
    /** It has applied nearly all committed entries. */
    SERVING(MemberFlags.SERVING);

    final int flags;

    ApplicationState(int flags) {
        this.flags = flags;
    }
}
