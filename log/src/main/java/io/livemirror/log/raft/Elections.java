package io.livemirror.log.raft;

import io.livemirror.log.wal.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A member's election timer, its campaigns with PreVote, and its votes. */
final class Elections {
    private final RaftGroup group;
    private final ReplicatedLog node;
    private final GroupLog log;
    private final long timeoutNanos;
    private final long leaderTimeoutNanos;
    private @Nullable Ballot ballot;
    private long requestedIndex;
    private long deadlineNanos;
    private long leaderContactNanos;
    private boolean yieldedToCandidate;
    private int supportedCandidateId;

    /** Whether a voter has had different entries, so that the next requests ask for the digests of all uncommitted ones. */
    private boolean hasFoundDivergence;

    private boolean hasFoundAmbiguity;

    Elections(RaftGroup group, ReplicatedLog node, GroupLog log) {
        this.group = group;
        this.node = node;
        this.log = log;
        timeoutNanos = node.getOptions().electionTimeoutNanos();
        leaderTimeoutNanos = node.getOptions().getLeaderTimeoutNanos();
    }

    void onLeaderContact() {
        ballot = null;
        hasFoundDivergence = false;
        hasFoundAmbiguity = false;
        yieldedToCandidate = false;
        supportedCandidateId = 0;
        leaderContactNanos = node.getNowNanos();
        setDeadline(leaderTimeoutNanos + computeStaggerNanos());
    }

    /** Campaigns without waiting for the election timeout, because no leader exists. */
    void scheduleCampaign() {
        setDeadline(computeStaggerNanos());
    }

    /** Campaigns if the node that has gone is the leader, or the candidate that got this member's vote. */
    void onDisconnected(int nodeId) {
        if (group.getLeaderId() == nodeId || supportedCandidateId == nodeId) {
            supportedCandidateId = 0;
            group.forgetLeader();
            scheduleCampaign();
        }
    }

    boolean hasFoundDivergence() {
        return hasFoundDivergence && !group.isLeader();
    }

    boolean hasFoundAmbiguity() {
        return hasFoundAmbiguity;
    }

    boolean hasMissedHeartbeats() {
        return node.getNowNanos() - leaderContactNanos > 2 * node.getOptions().getHeartbeatNanos();
    }

    /**
     * A new placement often causes a transfer and reaches the successor during its election, which must then go on. A
     * PreVote ballot is reused for later rounds, so it would keep waiting for members that have left.
     */
    void onTargetChanged(TargetMembership target) {
        if (ballot != null && !ballot.preVote) {
            ballot.addMembers(target.memberIds());
        } else {
            discardBallot();
        }
    }

    void discardBallot() {
        ballot = null;
    }

    void checkDeadline() {
        if (node.getNowNanos() - deadlineNanos < 0) {
            node.requestDeadline(deadlineNanos);
            return;
        }
        group.forgetLeader();
        startRound(true);
    }

    void startRound(boolean preVote) {
        setDeadline(
                (preVote ? timeoutNanos / 6 : timeoutNanos) + node.getRandom().nextLong(timeoutNanos / 6));
        if (!group.isMember() || node.isDiskStalled()) {
            return;
        }
        // Responses to an earlier PreVote request stay valid while the term is the same, however slow the network is.
        Ballot round = preVote && ballot != null && ballot.preVote
                ? ballot
                : new Ballot(
                        node.getRandom().nextLong(),
                        preVote,
                        log.getVoterIds(),
                        group.getTarget().memberIds());
        round.addVote(
                node.getNodeId(),
                log.isCoveredBy(log.getLastTerm(), log.getLastIndex()),
                log.isIntact(),
                log.isBlank());
        round.tails.setUnconfirmedIndex(node.getNodeId(), log.getUnconfirmedIndex());
        if (!preVote) {
            group.enterTerm(log.getTerm() + 1, log.getLastIndex() == 0);
        }
        ballot = round;
        requestedIndex = log.getLastIndex();
        Message request = new Message.VoteRequest(
                group.getGroupId(),
                log.getTerm(),
                round.electionId,
                preVote,
                log.getLastIndex(),
                log.getLastTerm(),
                log.getDigest(requestedIndex),
                hasFoundDivergence ? group.getCommitIndex() : requestedIndex);
        group.listPeerIds().forEach(peerId -> group.send(peerId, request));
        checkResult(round);
    }

    /** Answers a request, and enters the term of one that is not a PreVote. */
    void onVoteRequest(int senderId, Message.VoteRequest request) {
        TailDigests tail = TailDigests.describeTail(log, group.getCommitIndex(), request);
        boolean isDivergent = tail != null
                && tail.getEndIndex() == request.lastIndex()
                && tail.getDigest(request.lastIndex()) != request.digest();
        // While a writer appends to all members, any of them can be a few entries ahead of the best candidate.
        List<LogEntry> missingEntries = isDivergent
                ? List.of()
                : log.findSuffix(request.lastIndex(), request.lastTerm(), group.getWindowBytes());
        // Only the candidate sees all logs, so it decides whether a vote with different entries counts.
        boolean granted = isDivergent
                ? log.isRemovalCoveredBy(request.lastTerm(), request.lastIndex())
                : log.isCoveredBy(request.lastTerm(), request.lastIndex() + missingEntries.size());
        // This member discards its log as it enters a later epoch.
        boolean blank = log.isBlank() || GroupRecovery.computeEpochTerm(request.term()) > log.getTerm();
        if (request.preVote()) {
            granted &= request.term() >= log.getTerm() && !hasLiveLeader();
            if (granted && !yieldedToCandidate) {
                // Only once, or a candidate that cannot hear responses would stop everyone else from campaigning.
                yieldedToCandidate = true;
                setDeadline(timeoutNanos / 4 + computeStaggerNanos());
            }
        } else {
            // A repeated request is refused too: its sender may have led this term before it lost its disk.
            granted &= request.term() > log.getTerm();
            if (request.term() > log.getTerm()) {
                group.enterTerm(request.term(), granted && request.lastIndex() == 0);
            }
            if (granted) {
                supportedCandidateId = senderId;
                setDeadline(timeoutNanos + computeStaggerNanos());
            }
        }
        boolean isUnsynced = group.sendsUnsyncedResults() && group.isConfirmed();
        Message result = new Message.VoteResult(
                group.getGroupId(),
                log.getTerm(),
                request.electionId(),
                granted,
                isUnsynced,
                log.isIntact(),
                blank,
                !hasLiveLeader() && !log.getVoterIds().contains(node.getNodeId()),
                granted && !request.preVote() ? missingEntries : List.of(),
                granted ? tail : null);
        if (isUnsynced) {
            node.getOutbox().send(senderId, result);
        } else {
            group.send(senderId, result);
        }
    }

    void onVoteResult(int senderId, Message.VoteResult result) {
        if (ballot != null && ballot.electionId == result.electionId()) {
            TailDigests tail = result.tail();
            ballot.tails.setUnconfirmedIndex(
                    senderId, tail != null ? tail.unconfirmedIndex() : result.confirmed() ? Long.MAX_VALUE : 0);
            TailComparison.Result comparison = tail == null
                    ? TailComparison.Result.COVERED
                    : ballot.tails.compareTail(senderId, tail, log, group.getCommitIndex());
            // Another voter may have given the candidate different entries.
            if (comparison == TailComparison.Result.COVERED
                    && (result.missingEntries().isEmpty()
                            || log.appendSuffix(
                                    requestedIndex, log.getDigest(requestedIndex), result.missingEntries()))) {
                if (!result.unsynced()) {
                    ballot.addVote(senderId, result.granted(), result.confirmed(), result.blank());
                } else if (result.granted()) {
                    ballot.addUnsyncedVote(senderId);
                }
            } else {
                hasFoundDivergence = true;
            }
            if (comparison == TailComparison.Result.DIVERGENT && !result.unsynced()) {
                ballot.addDivergentVote(senderId);
            }
            if (result.learner() && !result.unsynced()) {
                ballot.addLearner(senderId);
            }
            hasFoundAmbiguity = ballot.isAmbiguous(node.getNodeId());
            checkResult(ballot);
        }
    }

    private void checkResult(Ballot round) {
        if (!log.getVoterIds().contains(node.getNodeId())
                || !(round.isWon(log.getLastIndex() > 0) || round.isWonDespiteDivergence())
                || !group.mayWinElection()) {
            return;
        }
        if (round.preVote) {
            startRound(false);
        } else {
            ballot = null;
            group.becomeLeader(log.getVoterIds());
        }
    }

    private boolean hasLiveLeader() {
        return group.isLeader()
                || (group.getLeaderId() != 0 && node.getNowNanos() - leaderContactNanos < leaderTimeoutNanos * 3 / 4);
    }

    /** Lets preferred leaders campaign first, which also avoids split votes. */
    private long computeStaggerNanos() {
        List<Integer> servingIds = group.getTarget().servingIds();
        int rank = servingIds.contains(node.getNodeId()) ? servingIds.indexOf(node.getNodeId()) : servingIds.size();
        return (rank + (node.isStopping() ? 4 : 0)) * timeoutNanos / 20;
    }

    private void setDeadline(long delayNanos) {
        deadlineNanos = node.getNowNanos() + delayNanos;
        node.requestDeadline(deadlineNanos);
    }
}
