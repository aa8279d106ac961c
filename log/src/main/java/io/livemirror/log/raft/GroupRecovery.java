package io.livemirror.log.raft;

import java.util.List;

/**
 * The operator's commands that give up entries of a group. Each starts an <em>epoch</em>, which the high bits of a term
 * count, with this member as the only voter. A member that enters an epoch discards its log.
 */
public final class GroupRecovery {
    private static final int EPOCH_SHIFT = 32;

    private final RaftGroup group;
    private final Elections elections;
    private final List<Integer> voterIds;
    private final boolean diskNeverRollsBack;

    GroupRecovery(RaftGroup group, Elections elections, ReplicatedLog node) {
        this.group = group;
        this.elections = elections;
        voterIds = List.of(node.getNodeId());
        diskNeverRollsBack = node.getOptions().diskNeverRollsBack();
    }

    /** Returns the first term of the epoch of {@code term}. */
    static long computeEpochTerm(long term) {
        return term >>> EPOCH_SHIFT << EPOCH_SHIFT;
    }

    public static int computeEpoch(long term) {
        return (int) (term >>> EPOCH_SHIFT);
    }

    /** Returns whether a voter has had different entries since this member last knew a leader. */
    public boolean hasFoundDivergence() {
        return elections.hasFoundDivergence();
    }

    /** Returns whether no member wins an election, because either of two different entries can have been committed. */
    public boolean hasAmbiguousEntries() {
        return elections.hasFoundAmbiguity() && group.isLeaderless();
    }

    /** Campaigns without waiting for the election timeout, because the election guard has a new result. */
    public void retryElection() {
        if (group.getLeaderId() == 0) {
            elections.scheduleCampaign();
        }
    }

    /**
     * Enters {@code term}, a later one of the same epoch, without a vote, and counts in no quorum until a leader confirms
     * this member, as after a restart. Once all voters but one are fenced, only a later term can commit an entry, and
     * every voter must take part in its election.
     */
    public void fenceMember(long term) {
        group.enterTerm(term, false);
        group.revokeConfirmation();
        elections.onLeaderContact();
    }

    /** Returns whether a restart would end the fence, because the log would be {@linkplain GroupLog#isIntact intact} again. */
    public boolean hasUnsavedFence() {
        return diskNeverRollsBack && !group.getLog().arePromisesDurable();
    }

    /** Leads {@code epoch}, which no member may have used, with this log. Entries that only others hold are lost. */
    public void leadEpoch(int epoch) {
        enterEpoch(epoch);
        group.becomeLeader(voterIds);
    }

    /** Like {@link #leadEpoch}, but replaces the log with a snapshot at an index above {@code usedIndex}. */
    public void restartFromSnapshot(int epoch, long usedIndex, byte[] snapshotData) {
        GroupLog log = group.getLog();
        enterEpoch(epoch);
        log.install(new Snapshot(Math.max(usedIndex, log.getLastIndex()) + 1, log.getTerm(), voterIds, snapshotData));
        group.becomeLeader(voterIds);
    }

    private void enterEpoch(int epoch) {
        group.resign();
        elections.discardBallot();
        group.getLog().setTerm((long) epoch << EPOCH_SHIFT, true);
    }
}
