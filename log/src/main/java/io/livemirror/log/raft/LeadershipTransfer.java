package io.livemirror.log.raft;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides, on a leader, when another member would lead better, and hands the leadership over. */
final class LeadershipTransfer {
    /** A follower is current for this many heartbeat intervals before it takes over from a leader that is leaving. */
    private static final int STABLE_TICK_COUNT = 10;
    /** It serves for this many before it takes over from a healthy leader. */
    private static final int PREFERENCE_TICK_COUNT = 50;

    /** Exceeds the period of {@link WriteDelayMonitor}, because two nodes notice a common slowdown at different times. */
    private static final int FASTER_TICK_COUNT = 15;

    /** A difference of write delays up to this one is not worth a transfer, whatever their ratio. */
    private static final long INSIGNIFICANT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final int NOT_YET_FAST_FLAGS = MemberFlags.DEMOTED | MemberFlags.WARMING_UP;
    /** More than any rank among the serving members. */
    private static final int NOT_YET_FAST_PENALTY = 10;

    /** Less than that for not serving, because only a serving leader writes the checkpoint that frees the log. */
    private static final int LOG_FULL_PENALTY = 20;

    private static final int DAMAGED_PENALTY = 50;
    private static final int NOT_SERVING_PENALTY = 100;
    private static final int LEAVING_PENALTY = 1_000;
    private static final int AVOIDS_LEADERSHIP_PENALTY = 10_000;

    private final RaftGroup group;
    private final ReplicatedLog node;
    private final List<FollowerProgress> followers;
    private @Nullable FollowerProgress successor;
    private boolean successorNotified;
    private long deadlineNanos;

    LeadershipTransfer(RaftGroup group, ReplicatedLog node, List<FollowerProgress> followers) {
        this.group = group;
        this.node = node;
        this.followers = followers;
    }

    boolean isInProgress() {
        return successor != null;
    }

    /** Returns the member that has been told to take over, or 0. */
    int getNotifiedSuccessorId() {
        return successor != null && successorNotified ? successor.nodeId : 0;
    }

    /** Starts a transfer if a voter is a better leader, and cancels one that has taken too long. */
    void considerTransfer() {
        long nowNanos = node.getNowNanos();
        if (successor != null) {
            if (nowNanos - deadlineNanos > 0 || !successor.responsive) {
                successor.currentTickCount = 0;
                successor = null;
            }
            return;
        }
        int flags = group.computeFlags();
        int penalty = computePenalty(node.getNodeId(), flags);
        successor = penalty >= LOG_FULL_PENALTY ? findFitterVoter(penalty) : chooseOptionalSuccessor(penalty, flags);
        successorNotified = false;
        deadlineNanos = nowNanos + node.getOptions().electionTimeoutNanos() / 2;
    }

    /** Hands over once the successor has every entry. */
    void continueTransfer() {
        if (successor != null
                && !successorNotified
                && successor.matchIndex == group.getLog().getLastIndex()) {
            successorNotified = true;
            group.send(successor.nodeId, new Message.TakeLeadership(group.getGroupId(), group.getTerm()));
            group.markChanged();
        }
    }

    /** Returns the best replacement for a leader that is stopping, leaving, not serving or out of log space. */
    private @Nullable FollowerProgress findFitterVoter(int leaderPenalty) {
        int requiredTickCount = leaderPenalty >= AVOIDS_LEADERSHIP_PENALTY ? 1 : STABLE_TICK_COUNT;
        int bestPenalty = Math.min(leaderPenalty, AVOIDS_LEADERSHIP_PENALTY);
        FollowerProgress best = null;
        for (FollowerProgress follower : followers) {
            int penalty = computePenalty(follower.nodeId, follower.flags)
                    + (follower.hasFlag(NOT_YET_FAST_FLAGS) ? NOT_YET_FAST_PENALTY : 0);
            if (penalty < bestPenalty && follower.currentTickCount >= requiredTickCount && isVoter(follower)) {
                bestPenalty = penalty;
                best = follower;
            }
        }
        return best;
    }

    /**
     * Returns a serving follower that is much faster than this leader, or that is preferred and not clearly slower.
     * Between the two thresholds the leadership stays where it is.
     */
    private @Nullable FollowerProgress chooseOptionalSuccessor(int leaderPenalty, int leaderFlags) {
        long leaderDelayNanos = MemberFlags.decodeDelayNanos(leaderFlags);
        int bestPenalty = LOG_FULL_PENALTY;
        FollowerProgress best = null;
        boolean isDemotion = false;
        for (FollowerProgress follower : followers) {
            int penalty = computePenalty(follower.nodeId, follower.flags);
            long delayNanos = MemberFlags.decodeDelayNanos(follower.flags);
            // A node that has not measured its delay, or whose release does not report it, sends 0.
            boolean isMuchFaster = delayNanos > 0 && leaderDelayNanos > 2 * delayNanos + INSIGNIFICANT_DELAY_NANOS;
            boolean isPreferred =
                    penalty < leaderPenalty && delayNanos <= leaderDelayNanos * 3 / 2 + INSIGNIFICANT_DELAY_NANOS / 2;
            follower.fasterTickCount = isMuchFaster ? Math.min(follower.fasterTickCount + 1, FASTER_TICK_COUNT) : 0;
            if ((follower.fasterTickCount == FASTER_TICK_COUNT || isPreferred)
                    && penalty < bestPenalty
                    && follower.servingTickCount >= PREFERENCE_TICK_COUNT
                    && !follower.hasFlag(NOT_YET_FAST_FLAGS)
                    && isVoter(follower)) {
                bestPenalty = penalty;
                best = follower;
                isDemotion = isMuchFaster;
            }
        }
        TransferSchedule schedule = node.getTransferSchedule();
        if (best == null || !schedule.tryStartOptionalTransfer(node.getNowNanos())) {
            return null;
        }
        if (isDemotion) {
            schedule.recordDemotion(node.getNowNanos());
        }
        return best;
    }

    private boolean isVoter(FollowerProgress follower) {
        return group.getLog().getVoterIds().contains(follower.nodeId);
    }

    private int computePenalty(int nodeId, int flags) {
        TargetMembership target = group.getTarget();
        int rank = target.servingIds().indexOf(nodeId);
        int notServingPenalty =
                MemberFlags.contains(flags, MemberFlags.DAMAGED) ? DAMAGED_PENALTY : NOT_SERVING_PENALTY;
        return (rank >= 0 && MemberFlags.contains(flags, MemberFlags.SERVING) ? rank : notServingPenalty)
                + (MemberFlags.contains(flags, MemberFlags.LOG_FULL) ? LOG_FULL_PENALTY : 0)
                + (target.memberIds().contains(nodeId) ? 0 : LEAVING_PENALTY)
                + (MemberFlags.contains(flags, MemberFlags.AVOIDS_LEADERSHIP) ? AVOIDS_LEADERSHIP_PENALTY : 0);
    }
}
