package io.livemirror.log.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Compares a candidate's log with those of its voters, to which a faulty writer may have given different entries. */
final class TailComparison {
    private final Map<Integer, Branch> branchesByNodeId = new HashMap<>();
    private final Map<Integer, Long> unconfirmedIndexesByNodeId = new HashMap<>();

    enum Result {
        /** The candidate has every entry of the voter that can be committed. */
        COVERED,
        /** Each has entries that the other lacks, and only the votes of all members show which can be committed. */
        DIVERGENT,
        /** The voter has committed a different entry, or has sent too few digests to find the first difference. */
        REFUSED
    }

    /**
     * A voter's log, which equals the candidate's before {@code index}.
     *
     * @param digest of the voter's different entry at {@code index}, or 0 if one of the logs ends before it
     * @param isRejected whether the candidate knows its own entry at {@code index} to be committed
     */
    private record Branch(long index, long digest, boolean isRejected) {
        static final Branch EMPTY = new Branch(0, 0, false);
    }

    /** Compares the {@code tail} of a voter with the candidate's {@code log}, which is committed up to {@code commitIndex}. */
    Result compareTail(int nodeId, TailDigests tail, GroupLog log, long commitIndex) {
        long index = Math.max(tail.firstIndex(), log.getSnapshot().index());
        long endIndex = Math.min(tail.getEndIndex(), log.getLastIndex());
        while (index <= endIndex && tail.getDigest(index) == log.getDigest(index)) {
            index++;
        }
        if (index > endIndex) {
            branchesByNodeId.put(nodeId, new Branch(index, 0, false));
            return Result.COVERED;
        }
        if (index == tail.firstIndex() && index > commitIndex) {
            return Result.REFUSED;
        }
        branchesByNodeId.put(nodeId, new Branch(index, tail.getDigest(index), index <= commitIndex));
        return index <= commitIndex ? Result.COVERED : Result.DIVERGENT;
    }

    /** Records the first index at which the member {@code nodeId} can have lost entries that counted toward a commit. */
    void setUnconfirmedIndex(int nodeId, long index) {
        unconfirmedIndexesByNodeId.put(nodeId, index);
    }

    /** Returns, once all members have voted, whether an entry that differs from the candidate's can have been committed. */
    boolean mayOtherBranchBeCommitted(List<Integer> voterIds) {
        return streamCommittableBranches(voterIds).findAny().isPresent();
    }

    /** Returns, once all members have voted, whether both an entry of {@code candidateId} and a different one can have been committed. */
    boolean isAmbiguous(int candidateId, List<Integer> voterIds) {
        return streamCommittableBranches(voterIds)
                .anyMatch(other -> mayBeCommitted(
                        other.index(),
                        nodeId -> nodeId == candidateId || getBranch(nodeId).index() > other.index(),
                        voterIds));
    }

    private Stream<Branch> streamCommittableBranches(List<Integer> voterIds) {
        return branchesByNodeId.values().stream()
                .filter(branch -> branch.digest() != 0 && !branch.isRejected())
                .filter(branch -> mayBeCommitted(
                        branch.index(), nodeId -> getBranch(nodeId).digest() == branch.digest(), voterIds));
    }

    /**
     * A committed entry was on a majority of confirmed voters. One of them still has it, and each of the others either has it or
     * has restarted, on a disk that may be old.
     */
    private boolean mayBeCommitted(long index, IntPredicate hasEntry, List<Integer> voterIds) {
        long possibleCount = voterIds.stream()
                .filter(nodeId -> hasEntry.test(nodeId) || mayHaveLostEntry(nodeId, index))
                .count();
        return 2 * possibleCount > voterIds.size()
                && unconfirmedIndexesByNodeId.keySet().stream()
                        .anyMatch(nodeId -> hasEntry.test(nodeId)
                                && !(voterIds.contains(nodeId) && mayHaveLostEntry(nodeId, index)));
    }

    private boolean mayHaveLostEntry(int nodeId, long index) {
        Branch branch = getBranch(nodeId);
        // A log that diverges earlier has never had an entry that follows the candidate's.
        return unconfirmedIndexesByNodeId.getOrDefault(nodeId, 0L)
                <= (branch.digest() == 0 ? index : Math.min(index, branch.index()));
    }

    private Branch getBranch(int nodeId) {
        return branchesByNodeId.getOrDefault(nodeId, Branch.EMPTY);
    }
}
