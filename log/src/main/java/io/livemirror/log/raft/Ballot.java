package io.livemirror.log.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The votes of one election round.
 *
 * <p>A restarted member cannot know whether its disk is old, so a majority counts only if all its members are
 * {@linkplain GroupLog#isIntact intact}. Otherwise every voter must agree: any committed entry is on a majority, so a minority of old disks cannot hide it.
 */
final class Ballot {
    final long electionId;
    final boolean preVote;
    final TailComparison tails = new TailComparison();

    private final List<Integer> voterIds;
    private final Set<Integer> unanimityIds;
    private final Set<Integer> grantedIds = new HashSet<>();
    private final Set<Integer> divergentIds = new HashSet<>();
    private int unsyncedVoterId;
    private int confirmedCount;
    private int blankCount;

    /**
     * Starts a round.
     *
     * @param memberIds the target members. Unanimity includes them, because an old disk may predate their joining.
     */
    Ballot(long electionId, boolean preVote, List<Integer> voterIds, List<Integer> memberIds) {
        this.electionId = electionId;
        this.preVote = preVote;
        this.voterIds = voterIds;
        unanimityIds = new HashSet<>(voterIds);
        addMembers(memberIds);
    }

    /**
     * A target that only adds one member to three or more voters does not count, so that a dead newcomer stops no election.
     * Two of those voters store its admission, and one of them still knows of it if the other has an old disk.
     */
    void addMembers(List<Integer> memberIds) {
        if (voterIds.size() < 3 || memberIds.size() > voterIds.size() + 1 || !memberIds.containsAll(voterIds)) {
            unanimityIds.addAll(memberIds);
        }
    }

    void addVote(int nodeId, boolean granted, boolean confirmed, boolean blank) {
        if (granted && grantedIds.add(nodeId) && voterIds.contains(nodeId)) {
            confirmedCount += confirmed ? 1 : 0;
            // A confirmed member has lost nothing: it is blank only because nothing has reached it yet.
            blankCount += blank && !confirmed ? 1 : 0;
        }
    }

    /**
     * Adds the vote of a confirmed member that cannot sync it. It shows that no old disk hides anything, so it completes
     * unanimity if all other votes are synced and a majority.
     */
    void addUnsyncedVote(int nodeId) {
        if (voterIds.size() >= 3 && voterIds.contains(nodeId)) {
            unsyncedVoterId = nodeId;
        }
    }

    /** Adds a vote that counts only toward unanimity, because the voter has different entries. */
    void addDivergentVote(int nodeId) {
        divergentIds.add(nodeId);
    }

    /** Returns whether all members have voted, some with different entries, of which none can have been committed. */
    boolean isWonDespiteDivergence() {
        return isCompleteWithDivergence()
                && blankCount <= voterIds.size() / 2
                && !tails.mayOtherBranchBeCommitted(voterIds);
    }

    /** Returns whether all members have voted, and their logs do not show which of two different entries was committed. */
    boolean isAmbiguous(int candidateId) {
        return isCompleteWithDivergence() && tails.isAmbiguous(candidateId, voterIds);
    }

    private boolean isCompleteWithDivergence() {
        return !divergentIds.isEmpty()
                && unanimityIds.stream().allMatch(id -> grantedIds.contains(id) || divergentIds.contains(id));
    }

    /** A member that is no voter in either log may have more uncommitted entries than any voter, and cannot object. */
    void addLearner(int nodeId) {
        if (!voterIds.contains(nodeId)) {
            grantedIds.add(nodeId);
        }
    }

    /** Returns whether the candidate, whose log is empty unless {@code hasEntries}, has won. */
    boolean isWon(boolean hasEntries) {
        int majority = voterIds.size() / 2 + 1;
        boolean isUnanimous = unanimityIds.stream().allMatch(id -> grantedIds.contains(id) || id == unsyncedVoterId);
        // A majority of empty disks may have been the only holders of committed entries.
        return confirmedCount >= majority || (isUnanimous && (!hasEntries || blankCount < majority));
    }
}
