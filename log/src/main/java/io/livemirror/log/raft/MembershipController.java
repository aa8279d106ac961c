package io.livemirror.log.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides, on a leader, the next change of voters toward the target, and when to transfer leadership. */
final class MembershipController {
    /** A follower is current for this many heartbeat intervals before it takes over from a leader that is leaving. */
    private static final int STABLE_TICK_COUNT = 10;

    /** A preferred leader serves for this many before it takes over, so that a restarted JVM has compiled its code. */
    private static final int PREFERENCE_TICK_COUNT = 50;

    /** Less than that for not serving, because only a serving leader writes the checkpoint that frees the log. */
    private static final int LOG_FULL_PENALTY = 50;

    private static final int NOT_SERVING_PENALTY = 100;
    private static final int LEAVING_PENALTY = 1_000;
    private static final int AVOIDS_LEADERSHIP_PENALTY = 10_000;

    private final RaftGroup group;
    private final ReplicatedLog node;
    private final List<FollowerProgress> followers;
    private @Nullable FollowerProgress successor;
    private boolean successorNotified;
    private long transferDeadlineNanos;

    MembershipController(RaftGroup group, ReplicatedLog node, List<FollowerProgress> followers) {
        this.group = group;
        this.node = node;
        this.followers = followers;
    }

    boolean isTransferring() {
        return successor != null;
    }

    /** Returns the voters with one added or removed, or null if no step is needed or safe now. */
    @Nullable
    List<Integer> chooseNextVoters() {
        if (isTransferring()) {
            return null;
        }
        List<Integer> voterIds = new ArrayList<>(group.getLog().getVoterIds());
        List<Integer> memberIds = group.getTarget().memberIds();
        if (voterIds.size() <= memberIds.size()) {
            for (FollowerProgress follower : followers) {
                if (!voterIds.contains(follower.nodeId) && follower.currentTickCount > 0) {
                    voterIds.add(follower.nodeId);
                    return voterIds;
                }
            }
            return null;
        }
        FollowerProgress removed = followers.stream()
                .filter(follower -> !memberIds.contains(follower.nodeId) && canRemove(follower, voterIds))
                .min(Comparator.comparingInt(follower -> follower.currentTickCount))
                .orElse(null);
        if (removed == null) {
            return null;
        }
        voterIds.removeAll(List.of(removed.nodeId));
        return voterIds;
    }

    /** Starts a transfer if a voter is a better leader, and cancels one that has taken too long. */
    void considerTransfer() {
        if (successor != null) {
            if (node.getNowNanos() - transferDeadlineNanos > 0 || !successor.responsive) {
                successor.currentTickCount = 0;
                successor = null;
            }
            return;
        }
        int bestPenalty = computePenalty(node.getNodeId(), group.computeFlags());
        int requiredTickCount = bestPenalty >= AVOIDS_LEADERSHIP_PENALTY ? 1 : STABLE_TICK_COUNT;
        int requiredServingTickCount = bestPenalty < LOG_FULL_PENALTY ? PREFERENCE_TICK_COUNT : 0;
        for (FollowerProgress follower : followers) {
            int penalty = computePenalty(follower.nodeId, follower.flags);
            if (penalty < Math.min(bestPenalty, AVOIDS_LEADERSHIP_PENALTY)
                    && follower.currentTickCount >= requiredTickCount
                    && follower.servingTickCount >= requiredServingTickCount
                    && group.getLog().getVoterIds().contains(follower.nodeId)) {
                bestPenalty = penalty;
                successor = follower;
                successorNotified = false;
                transferDeadlineNanos = node.getNowNanos() + node.getOptions().electionTimeoutNanos() / 2;
            }
        }
    }

    /** Hands over once the successor has every entry. */
    void continueTransfer() {
        if (successor != null
                && !successorNotified
                && successor.matchIndex == group.getLog().getLastIndex()) {
            successorNotified = true;
            group.send(successor.nodeId, new Message.TakeLeadership(group.getGroupId(), group.getTerm()));
        }
    }

    /** A removal must leave a working majority, and a serving member stays until its replacements serve. */
    private boolean canRemove(FollowerProgress removed, List<Integer> voterIds) {
        int currentVoterCount = 1;
        boolean replacementsServe = true;
        for (FollowerProgress follower : followers) {
            if (follower.nodeId != removed.nodeId
                    && voterIds.contains(follower.nodeId)
                    && follower.currentTickCount > 0) {
                currentVoterCount++;
            }
            if (group.getTarget().servingIds().contains(follower.nodeId)) {
                replacementsServe &= follower.hasFlag(MemberFlags.SERVING);
            }
        }
        return currentVoterCount > (voterIds.size() - 1) / 2
                && (replacementsServe || !removed.responsive || !removed.hasFlag(MemberFlags.SERVING));
    }

    private int computePenalty(int nodeId, int flags) {
        TargetMembership target = group.getTarget();
        int rank = target.servingIds().indexOf(nodeId);
        return (rank >= 0 && MemberFlags.contains(flags, MemberFlags.SERVING) ? rank : NOT_SERVING_PENALTY)
                + (MemberFlags.contains(flags, MemberFlags.LOG_FULL) ? LOG_FULL_PENALTY : 0)
                + (target.memberIds().contains(nodeId) ? 0 : LEAVING_PENALTY)
                + (MemberFlags.contains(flags, MemberFlags.AVOIDS_LEADERSHIP) ? AVOIDS_LEADERSHIP_PENALTY : 0);
    }
}
