package io.livemirror.log.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The operator's commands that give up entries of a group. Each starts an <em>epoch</em>, which the high bits of a term
 * count, with this member as the only voter. A member that enters an epoch discards its log.
 */
public final class GroupRecovery {
    private static final int EPOCH_SHIFT = 32;

    private final RaftGroup group;
    private final Elections elections;
    private final List<Integer> voterIds;

    GroupRecovery(RaftGroup group, Elections elections, int nodeId) {
        this.group = group;
        this.elections = elections;
        voterIds = List.of(nodeId);
    }

    /** Returns the first term of the epoch of {@code term}. */
    static long computeEpochTerm(long term) {
        return term >>> EPOCH_SHIFT << EPOCH_SHIFT;
    }

    /**
     * Makes this member the leader after the loss of a quorum. Entries that only the unreachable members hold are lost.
     * The result is false if a reachable member has a leader or a longer log.
     */
    public CompletableFuture<Boolean> forceLeadership() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        if (group.getLeaderId() != 0 && !group.isLeader()) {
            result.complete(false);
        } else {
            group.resign();
            elections.forceElection(result);
        }
        return result;
    }

    /** After the loss of all copies of the log, leads from a snapshot at an index above {@code usedIndex}. */
    public void restartFromSnapshot(long usedIndex, byte[] snapshotData) {
        GroupLog log = group.getLog();
        group.resign();
        elections.discardBallot();
        enterNextEpoch();
        log.install(new Snapshot(Math.max(usedIndex, log.getLastIndex()) + 1, log.getTerm(), voterIds, snapshotData));
        group.becomeLeader(voterIds);
    }

    void leadNextEpoch() {
        enterNextEpoch();
        group.becomeLeader(voterIds);
    }

    private void enterNextEpoch() {
        group.getLog().setTerm(computeEpochTerm(group.getTerm()) + (1L << EPOCH_SHIFT), true);
    }
}
