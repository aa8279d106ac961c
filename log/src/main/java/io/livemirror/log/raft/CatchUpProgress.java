package io.livemirror.log.raft;

import java.util.concurrent.TimeUnit;

/** Decides when a confirmed follower has caught up. It outlasts terms, because a slow member may reach the end of none. */
final class CatchUpProgress {
    private static final long ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final GroupLog log;
    private final long firstTerm;
    private long targetIndex;
    private long roundStartNanos;
    private long previousMissingCount = Long.MAX_VALUE;

    /** Starts at the first append that the member accepts while confirmed. */
    CatchUpProgress(GroupLog log) {
        this.log = log;
        firstTerm = log.getTerm();
    }

    /**
     * Returns whether {@code commitIndex} has reached {@code leaderCommitIndex}, or has got no closer in a round, which
     * ends at the leader's commit index of its start. A member whose disk is slower than the writer never reaches the latest.
     */
    boolean finishCatchUp(long commitIndex, long leaderCommitIndex, long nowNanos) {
        if (commitIndex < targetIndex && nowNanos - roundStartNanos < ROUND_TIMEOUT_NANOS) {
            return false;
        }
        long missingCount = leaderCommitIndex - commitIndex;
        if (missingCount <= 0 || missingCount >= previousMissingCount) {
            // Only a commit in that term or a later one includes everything that was committed before.
            return log.getEntryTerm(commitIndex) >= firstTerm;
        }
        roundStartNanos = nowNanos;
        targetIndex = leaderCommitIndex;
        previousMissingCount = missingCount;
        return false;
    }
}
