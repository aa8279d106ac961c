package io.livemirror.log.raft;

import java.util.concurrent.TimeUnit;

/** What a member knows about entries that the other voters can have committed without it. */
final class QuorumContact {
    /** A node tries to connect again well within this time. */
    private static final long REFUSAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private boolean hasHadContact;
    private long contactNanos;
    private boolean hasSeenVoterEnd;
    private long reportedCommitIndex;

    /** Records a message from the leader, or on a leader from a confirmed follower. */
    void recordMessage(long nowNanos) {
        hasHadContact = true;
        contactNanos = nowNanos;
        hasSeenVoterEnd = false;
    }

    /** Records that no process listens at the address of another voter. */
    void recordRefusal(long nowNanos) {
        hasSeenVoterEnd |= hasHadContact && nowNanos - contactNanos < REFUSAL_TIMEOUT_NANOS;
    }

    void recordCommitIndex(long index) {
        reportedCommitIndex = Math.max(reportedCommitIndex, index);
    }

    /**
     * Returns whether the contact lasted until the process of another voter ended. Of three voters, that one counts again only
     * with the help of this member, so nothing has been committed since.
     */
    boolean hasSeenVoterEnd() {
        return hasSeenVoterEnd;
    }

    long getReportedCommitIndex() {
        return reportedCommitIndex;
    }
}
