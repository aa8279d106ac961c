package io.livemirror.log.raft;

import io.livemirror.log.wal.LogEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replicates and commits entries during one term in which this member leads. */
final class Leadership {
    private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);

    private final RaftGroup group;
    private final ReplicatedLog node;
    private final GroupLog log;
    private final List<FollowerProgress> followers = new ArrayList<>();
    private final MembershipController controller;
    private final LeadershipTransfer transfer;
    private final long firstIndex;
    private final List<LongConsumer> barrierRequests = new ArrayList<>();
    private boolean hasPendingMembershipChange;
    private boolean hasUnloggedChange;
    private long lastSequence;
    private long previousTickCommitIndex;

    /** Starts the term with a membership entry, whose commit also commits all earlier entries. */
    Leadership(RaftGroup group, ReplicatedLog node, GroupLog log, List<Integer> voterIds) {
        this.group = group;
        this.node = node;
        this.log = log;
        controller = new MembershipController(group, followers);
        transfer = new LeadershipTransfer(group, node, followers);
        firstIndex = log.getLastIndex() + 1;
        refreshFollowers();
        appendMembership(voterIds);
    }

    /** Makes the followers equal to the voters and the target members. Those that are not voters only catch up. */
    void refreshFollowers() {
        List<Integer> peerIds = group.listPeerIds();
        followers.removeIf(follower -> !peerIds.contains(follower.nodeId));
        for (int peerId : peerIds) {
            if (findFollower(peerId) == null) {
                followers.add(
                        new FollowerProgress(peerId, group.createReader(), log.getLastIndex(), node.getNowNanos()));
            }
        }
    }

    /** A seal must not restart the waits before a transfer or a change of voters, or frequent seals would prevent them. */
    void inheritPendingChanges(Leadership previous) {
        hasPendingMembershipChange = previous.hasPendingMembershipChange;
        for (FollowerProgress follower : followers) {
            FollowerProgress old = previous.findFollower(follower.nodeId);
            if (old != null) {
                follower.currentTickCount = old.currentTickCount;
                follower.servingTickCount = old.servingTickCount;
                follower.absentTickCount = old.absentTickCount;
            }
        }
    }

    boolean isTransferring() {
        return transfer.isInProgress();
    }

    int getSuccessorId() {
        return transfer.getNotifiedSuccessorId();
    }

    boolean hasQuorum() {
        return hasWorkingMajority(log.getVoterIds()) && hasWorkingMajority(findVotersForPendingChange());
    }

    boolean hasAbsentVoter() {
        return followers.stream().anyMatch(follower -> !follower.responsive && isVoter(follower));
    }

    boolean hasPendingMembershipChange() {
        return hasPendingMembershipChange;
    }

    /** Makes the change that has waited for the end of a delegation, and returns whether there was one. */
    boolean resumeMembershipChange() {
        if (!hasPendingMembershipChange || !group.isDelegationCommitted() || !isMembershipCommitted()) {
            return false;
        }
        changeMembership();
        return true;
    }

    void drainBarrierRequests(Consumer<LongConsumer> handler) {
        barrierRequests.forEach(handler);
        barrierRequests.clear();
    }

    boolean hasBackpressure() {
        return isBlockedBy(MemberFlags.LOG_FULL, 0)
                || log.countBytes(group.getCommitIndex(), log.getLastIndex()) >= group.getWindowBytes();
    }

    /**
     * Returns whether the members that have {@code flag} and the entry at {@code index} stop new data: they leave no majority,
     * one of them stops the writer alone, or this leader is one of them and appends by itself.
     */
    boolean isBlockedBy(int flag, long index) {
        int blockingCount = 0;
        int ownFlags = group.computeFlags();
        if (MemberFlags.contains(ownFlags, flag)) {
            if (!group.isDelegated() || MemberFlags.contains(ownFlags, MemberFlags.STOPS_WRITER)) {
                return true;
            }
            blockingCount++;
        }
        for (FollowerProgress follower : followers) {
            if (follower.hasFlag(flag) && isCurrentVoter(follower, index)) {
                if (follower.hasFlag(MemberFlags.STOPS_WRITER)) {
                    return true;
                }
                blockingCount++;
            }
        }
        return blockingCount > log.getVoterIds().size() - computeMajority();
    }

    /** Returns the flags of all responsive followers that vote and have the entry at {@code index}. */
    int combineFlags(long index) {
        return followers.stream()
                .filter(follower -> isCurrentVoter(follower, index))
                .mapToInt(follower -> follower.flags)
                .reduce(0, (left, right) -> left | right);
    }

    List<Integer> listFollowersWithFlag(int flag) {
        return followers.stream()
                .filter(follower -> follower.hasFlag(flag))
                .map(follower -> follower.nodeId)
                .toList();
    }

    List<Integer> listResponsiveFollowers(int flag) {
        return followers.stream()
                .filter(follower -> follower.responsive && follower.hasFlag(flag))
                .map(follower -> follower.nodeId)
                .toList();
    }

    /** Returns the highest index that all responsive followers have stored. */
    long computeReplicatedIndex() {
        long index = log.getLastIndex();
        for (FollowerProgress follower : followers) {
            if (follower.responsive) {
                index = Math.min(index, follower.matchIndex);
            }
        }
        return index;
    }

    /** Returns whether the committed membership excludes {@code nodeId}. */
    boolean hasRemoved(int nodeId) {
        return findFollower(nodeId) == null && isMembershipCommitted();
    }

    /** Returns whether {@code result} differs from the sender's previous one only in its indexes. */
    boolean hasSameState(int senderId, Message.AppendResult result) {
        FollowerProgress follower = findFollower(senderId);
        return follower != null
                && follower.responsive
                && result.accepted()
                && follower.incarnation == result.incarnation()
                && follower.flags == result.flags();
    }

    void onAppendResult(int senderId, Message.AppendResult result) {
        FollowerProgress follower = findFollower(senderId);
        if (follower == null || result.sequence() < follower.acknowledgedSequence) {
            return;
        }
        if (result.incarnation() != follower.incarnation) {
            startIncarnation(follower, result);
        }
        follower.acknowledgedSequence = result.sequence();
        follower.contactNanos = node.getNowNanos();
        follower.responsive = true;
        follower.flags = result.flags();
        follower.abstentionIndex = result.accepted() ? result.indexTerm() : 0;
        if (result.accepted()) {
            // In a delegated log, a follower can be ahead.
            long index = Math.min(result.index(), log.getLastIndex());
            follower.matchIndex = Math.max(follower.matchIndex, index);
            follower.digests.addReport(result.index(), result.digest(), log);
            follower.windowStartIndex = Math.max(follower.windowStartIndex, index);
            follower.nextIndex = Math.max(follower.nextIndex, index + 1);
        } else if (result.sequence() >= follower.rewindSequence) {
            long index = log.findLastPossibleMatch(result.index(), result.indexTerm());
            boolean needsSnapshot = index == log.getSnapshot().index() && log.getEntryTerm(index) > result.indexTerm();
            follower.nextIndex = needsSnapshot ? index : index + 1;
            follower.windowStartIndex = follower.nextIndex - 1;
            follower.rewindSequence = lastSequence + 1;
            follower.heartbeatDue = true;
        }
    }

    /** The follower does not become responsive, because it could only queue further entries in its memory. */
    void onWitness(int senderId, Message.Witness witness) {
        FollowerProgress follower = findFollower(senderId);
        if (follower != null && witness.sequence() >= follower.acknowledgedSequence) {
            follower.acknowledgedSequence = witness.sequence();
            follower.abstentionIndex = witness.abstentionIndex();
            follower.contactNanos = node.getNowNanos();
            follower.responsive = false;
        }
    }

    long getIncarnation(int nodeId) {
        FollowerProgress follower = findFollower(nodeId);
        return follower == null ? 0 : follower.incarnation;
    }

    void onDisconnected(int nodeId) {
        FollowerProgress follower = findFollower(nodeId);
        if (follower != null) {
            follower.responsive = false;
        }
    }

    /** Returns the last entry of this term that a majority of confirmed voters has stored, or 0. */
    long computeCommitIndex() {
        List<Integer> voterIds = log.getVoterIds();
        long index = computeQuorumIndex(voterIds);
        if (index >= log.getMembershipIndex() && !isMembershipCommitted()) {
            index = Math.min(index, computeQuorumIndex(findVotersForPendingChange()));
        }
        return index >= firstIndex ? index : 0;
    }

    void replicate() {
        for (FollowerProgress follower : followers) {
            replicateTo(follower);
        }
        transfer.continueTransfer();
    }

    /** Frees what was loaded for a follower and not sent, and returns the bytes in flight to it or being read for it. */
    long settleHeldBytes(int nodeId) {
        FollowerProgress follower = findFollower(nodeId);
        if (follower == null) {
            return 0;
        }
        return follower.reader.discardLoadedEntries()
                + (follower.responsive ? log.countBytes(follower.windowStartIndex, follower.nextIndex - 1) : 0);
    }

    /** Runs the timers, and returns false if this member must resign. */
    boolean tick() {
        long nowNanos = node.getNowNanos();
        long timeoutNanos = node.getOptions().electionTimeoutNanos();
        long commitIndex = group.getCommitIndex();
        int reachableVoterCount = 1;
        for (FollowerProgress follower : followers) {
            long silenceNanos = nowNanos - follower.contactNanos;
            follower.heartbeatDue = true;
            follower.responsive &= silenceNanos < timeoutNanos;
            boolean current = follower.responsive
                    && follower.hasFlag(MemberFlags.CONFIRMED)
                    && follower.matchIndex >= previousTickCommitIndex;
            follower.currentTickCount = current ? Math.min(follower.currentTickCount + 1, Short.MAX_VALUE) : 0;
            follower.servingTickCount = follower.hasFlag(MemberFlags.SERVING)
                    ? Math.min(follower.servingTickCount + 1, follower.currentTickCount)
                    : 0;
            follower.absentTickCount =
                    follower.responsive ? 0 : Math.min(follower.absentTickCount + 1, Short.MAX_VALUE);
            follower.lagging = follower.matchIndex < previousTickCommitIndex;
            if (follower.lagging) {
                node.getCatchUpWindows().addLaggingMember(follower.nodeId);
            }
            reachableVoterCount += isVoter(follower) && silenceNanos < timeoutNanos * 5 / 4 ? 1 : 0;
        }
        previousTickCommitIndex = commitIndex;
        changeMembership();
        transfer.considerTransfer();

        return reachableVoterCount >= computeMajority();
    }

    private boolean isMembershipCommitted() {
        return group.getCommitIndex() >= log.getMembershipIndex();
    }

    private void changeMembership() {
        if (!isMembershipCommitted()) {
            return;
        }
        if (hasUnloggedChange) {
            hasUnloggedChange = false;
            LOGGER.info(
                    "sourceId={} has voterIds={}",
                    group.getGroupId(),
                    log.getVoterIds().stream().sorted().toList());
        }
        List<Integer> voterIds = transfer.isInProgress() ? null : controller.chooseNextVoters();
        hasPendingMembershipChange = voterIds != null && !group.isDelegationCommitted();
        if (voterIds != null && !hasPendingMembershipChange) {
            hasUnloggedChange = true;
            appendMembership(voterIds);
        }
    }

    private long computeQuorumIndex(List<Integer> voterIds) {
        long[] indexes = new long[voterIds.size()];
        int voterCount = 0;
        if (voterIds.contains(node.getNodeId())) {
            indexes[voterCount++] = log.getDurableIndex();
        }
        for (FollowerProgress follower : followers) {
            if (voterIds.contains(follower.nodeId) && follower.hasFlag(MemberFlags.CONFIRMED)) {
                indexes[voterCount++] = computeVerifiedIndex(follower);
            }
        }
        return selectMajorityIndex(indexes);
    }

    private long computeVerifiedIndex(FollowerProgress follower) {
        return Math.min(follower.matchIndex, follower.digests.computeMatchedIndex(log));
    }

    /** Returns the highest index that a majority of {@code indexes} has reached. */
    static long selectMajorityIndex(long[] indexes) {
        Arrays.sort(indexes);
        return indexes[(indexes.length - 1) / 2];
    }

    /**
     * Two of the previous voters must store a change, so that one of them knows of it if the other loses its disk. A
     * majority of the new voters includes two, except when the change is from two voters to three.
     */
    private List<Integer> findVotersForPendingChange() {
        List<Integer> voterIds = log.getVoterIds();
        if (isMembershipCommitted()) {
            return voterIds;
        }
        List<Integer> previousIds = log.findVotersAt(group.getCommitIndex());
        return previousIds.size() == 2 && voterIds.size() == 3 && voterIds.containsAll(previousIds)
                ? previousIds
                : voterIds;
    }

    private boolean hasWorkingMajority(List<Integer> voterIds) {
        int workingCount = 0;
        for (int voterId : voterIds) {
            FollowerProgress follower = findFollower(voterId);
            workingCount +=
                    follower == null || (follower.responsive && follower.hasFlag(MemberFlags.CONFIRMED)) ? 1 : 0;
        }
        return 2 * workingCount > voterIds.size();
    }

    private void appendMembership(List<Integer> voterIds) {
        log.append(new LogEntry(log.getTerm(), true, Snapshot.encodeVoters(voterIds), LogEntry.NO_BYTES));
        refreshFollowers();
    }

    private void startIncarnation(FollowerProgress follower, Message.AppendResult result) {
        follower.currentTickCount = follower.incarnation == 0 ? follower.currentTickCount : 0;
        follower.incarnation = result.incarnation();
        follower.matchIndex = 0;
        follower.digests = new DigestMatcher();
        follower.confirmationIndex = log.getLastIndex();
        follower.confirmationSequence = lastSequence + 1;
        if (!MemberFlags.contains(result.flags(), MemberFlags.CONFIRMED)) {
            followers.forEach(peer -> peer.heartbeatDue = true);
            if (group.hasActiveWriter()) {
                follower.confirmationIndex = Long.MAX_VALUE;
                barrierRequests.add(index -> {
                    if (follower.incarnation == result.incarnation()) {
                        follower.confirmationIndex = Math.min(follower.confirmationIndex, index);
                    }
                });
            }
        }
    }

    /**
     * A restarted follower may have forgotten entries that it acknowledged and votes that it granted. It has the entries
     * once it reaches {@code confirmationIndex}. The votes cannot matter once every majority that includes it has
     * another member that was still in this term after the restart. If a writer can have given the members different entries,
     * that member must also have this leader's or abstain, or it could have committed others with the follower's earlier process.
     * Two blank members are no witnesses for each other, because they may have saved entries under a later leader.
     *
     * <p>An intact follower is its own witness. Five voters tolerate a second old disk, which can be that of any witness that is not intact.
     */
    private boolean canConfirm(FollowerProgress follower) {
        if (follower.incarnation == 0
                || follower.hasFlag(MemberFlags.CONFIRMED)
                || computeVerifiedIndex(follower) < follower.confirmationIndex) {
            return false;
        }
        long witnessIndex = log.getDigest(follower.confirmationIndex) == 0 ? 0 : follower.confirmationIndex;
        // A fourth voter would still count the copy of a member that abstains.
        boolean acceptsAbstention = log.getVoterIds().size() == 3;
        boolean isIntact = follower.hasFlag(MemberFlags.INTACT);
        int witnessCount = isIntact && isVoter(follower) ? 2 : 1;
        int otherOldDiskCount = (log.getVoterIds().size() - 1) / 2 - 1;
        for (FollowerProgress other : followers) {
            if (other.nodeId != follower.nodeId
                    && isVoter(other)
                    && !(follower.hasFlag(MemberFlags.BLANK) && other.hasFlag(MemberFlags.BLANK))
                    && other.acknowledgedSequence >= follower.confirmationSequence
                    && Math.max(computeVerifiedIndex(other), acceptsAbstention ? other.abstentionIndex : 0)
                            >= witnessIndex) {
                boolean mayBeOld = !other.responsive || !other.hasFlag(MemberFlags.CONFIRMED | MemberFlags.INTACT);
                if (mayBeOld && otherOldDiskCount > 0) {
                    otherOldDiskCount--;
                } else {
                    witnessCount++;
                }
            }
        }
        return witnessCount > log.getVoterIds().size() - computeMajority();
    }

    private void replicateTo(FollowerProgress follower) {
        boolean confirms = canConfirm(follower);
        Snapshot snapshot = log.getSnapshot();
        if (follower.nextIndex <= snapshot.index()) {
            follower.nextIndex = snapshot.index() + 1;
            follower.windowStartIndex = snapshot.index();
            // An unresponsive follower gets the snapshot after it rejects a heartbeat.
            if (follower.responsive) {
                sendAppend(follower, snapshot, List.of(), confirms);
            }
        }
        // A member that stored its own uncommitted removal could have the longest log and be unable to campaign.
        boolean isSupplied = group.isSuppliedByWriter(follower);
        long lastIndex = isVoter(follower) ? log.getLastIndex() : group.getCommitIndex();
        int windowBytes = follower.lagging
                ? Math.min(group.getWindowBytes(), node.getCatchUpWindows().getWindowBytes(follower.nodeId))
                : group.getWindowBytes();
        while (follower.responsive
                && !isSupplied
                && follower.nextIndex <= lastIndex
                && log.countBytes(follower.windowStartIndex, follower.nextIndex - 1) < windowBytes) {
            List<LogEntry> entries = group.getSendWindows()
                    .readEntries(
                            follower.nodeId,
                            follower.reader,
                            follower.windowStartIndex,
                            follower.nextIndex,
                            lastIndex,
                            windowBytes);
            if (entries.isEmpty()) {
                break;
            }
            sendAppend(follower, null, entries, confirms);
        }
        if (follower.heartbeatDue
                || (follower.responsive
                        && (confirms || (!isSupplied && follower.sentCommitIndex < group.getCommitIndex())))) {
            sendAppend(follower, null, List.of(), confirms);
        }
    }

    private void sendAppend(
            FollowerProgress follower, @Nullable Snapshot snapshot, List<LogEntry> entries, boolean confirms) {
        long previousIndex = follower.nextIndex - 1;
        group.send(
                follower.nodeId,
                new Message.Append(
                        group.getGroupId(),
                        log.getTerm(),
                        ++lastSequence,
                        previousIndex,
                        log.getEntryTerm(previousIndex),
                        log.getDigest(previousIndex),
                        group.getCommitIndex(),
                        confirms ? follower.incarnation : 0,
                        snapshot,
                        entries));
        follower.nextIndex += entries.size();
        follower.sentCommitIndex = group.getCommitIndex();
        follower.heartbeatDue = false;
    }

    private int computeMajority() {
        return log.getVoterIds().size() / 2 + 1;
    }

    private boolean isCurrentVoter(FollowerProgress follower, long index) {
        return follower.responsive && follower.matchIndex >= index && isVoter(follower);
    }

    private boolean isVoter(FollowerProgress follower) {
        return log.getVoterIds().contains(follower.nodeId);
    }

    private @Nullable FollowerProgress findFollower(int nodeId) {
        for (FollowerProgress follower : followers) {
            if (follower.nodeId == nodeId) {
                return follower;
            }
        }
        return null;
    }
}
