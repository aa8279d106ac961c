package io.livemirror.log.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides, on a leader, the next change of voters toward the target. */
final class MembershipController {
    /** A member that responds again regains its vote, so a short timeout costs only two changes of voters. */
    private static final int MAX_ABSENT_TICK_COUNT = 10;

    private final RaftGroup group;
    private final List<FollowerProgress> followers;

    MembershipController(RaftGroup group, List<FollowerProgress> followers) {
        this.group = group;
        this.followers = followers;
    }

    /** Returns the voters with one added or removed, or null if no step is needed or safe now. */
    @Nullable
    List<Integer> chooseNextVoters() {
        List<Integer> voterIds = new ArrayList<>(group.getLog().getVoterIds());
        List<Integer> memberIds = group.getTarget().memberIds();
        // A silent fourth voter would raise the majority to all the others. It stays a member, and keeps its log and
        // its replica.
        if (voterIds.size() > group.getTarget().minVoterCount()) {
            for (FollowerProgress follower : followers) {
                if (follower.absentTickCount >= MAX_ABSENT_TICK_COUNT
                        && voterIds.contains(follower.nodeId)
                        && canRemove(follower, voterIds)) {
                    voterIds.removeAll(List.of(follower.nodeId));
                    return voterIds;
                }
            }
        }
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
}
