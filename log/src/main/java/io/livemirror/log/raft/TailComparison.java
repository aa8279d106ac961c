package io.livemirror.log.raft;

import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Predicate;

/** Compares a candidate's log with those of its voters, to which a faulty writer may have given different entries. */
final class TailComparison {
    private final Map<Integer, Branch> branchesByNodeId = new HashMap<>();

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
     */
    private record Branch(long index, long digest, long lastIndex) {}

    /** Compares the {@code tail} of a voter with the candidate's {@code log}, which is committed up to {@code commitIndex}. */
    Result compareTail(int nodeId, TailDigests tail, GroupLog log, long commitIndex) {
        long index = Math.max(tail.firstIndex(), log.getSnapshot().index());
        long endIndex = Math.min(tail.getEndIndex(), log.getLastIndex());
        while (index <= endIndex && tail.getDigest(index) == log.getDigest(index)) {
            index++;
        }
        if (index > endIndex || index <= commitIndex) {
            branchesByNodeId.put(nodeId, new Branch(index, 0, tail.lastIndex()));
            return Result.COVERED;
        }
        if (index == tail.firstIndex()) {
            return Result.REFUSED;
        }
        branchesByNodeId.put(nodeId, new Branch(index, tail.getDigest(index), tail.lastIndex()));
        return Result.DIVERGENT;
    }

    /**
     * Returns whether, at each divergence, no other entry is on more members than the candidate's, or on as many with a longer
     * log. That holds for at least one member, and never for one that lacks an entry of a majority.
     */
    boolean isCandidatePreferred(long candidateLastIndex) {
        for (Branch branch : branchesByNodeId.values()) {
            if (branch.digest() != 0) {
                LongSummaryStatistics other = summarizeLastIndexes(voter -> voter.digest() == branch.digest());
                LongSummaryStatistics own = summarizeLastIndexes(voter -> voter.index() > branch.index());
                own.accept(candidateLastIndex);
                if (other.getCount() > own.getCount()
                        || (other.getCount() == own.getCount() && other.getMax() > own.getMax())) {
                    return false;
                }
            }
        }
        return true;
    }

    private LongSummaryStatistics summarizeLastIndexes(Predicate<Branch> filter) {
        return branchesByNodeId.values().stream()
                .filter(filter)
                .mapToLong(Branch::lastIndex)
                .summaryStatistics();
    }
}
