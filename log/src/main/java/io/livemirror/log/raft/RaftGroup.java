package io.livemirror.log.raft;

import io.livemirror.log.wal.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's member of one Raft group. Only the log thread uses it.
 *
 * <p>Inputs mark the group as changed. Once per cycle a changed group updates its commit index, runs the application's
 * listener, which may append entries, and sends its messages. If the inputs have only {@linkplain #markProgressed moved
 * entries along}, the application may handle them with a cheaper listener.
 */
public final class RaftGroup {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftGroup.class);

    /** An election takes fewer heartbeat intervals than this. */
    private static final int LEADERLESS_TICK_COUNT = 30;

    private final int groupId;
    private final ReplicatedLog node;
    private final GroupLog log;
    private final Elections elections;
    private final EntryRelocator relocator;
    private final WriterContact writerContact;
    private final SendWindows sendWindows;
    private final List<Runnable> deferredSends = new ArrayList<>();
    private TargetMembership target;
    private Runnable listener = () -> {};
    private BooleanSupplier progressListener = () -> false;
    private BooleanSupplier electionGuard = () -> true;
    private @Nullable Leadership leadership;
    private @Nullable FollowerRole followerRole;
    private boolean leaderKnown;
    private long incarnation;
    private long commitIndex;
    private long leaderCommitIndex;
    private boolean joined;
    private boolean caughtUp;
    private @Nullable CatchUpProgress catchUp;
    private long consumedIndex;
    private boolean hasApplicationBackpressure;
    private final MemoryVotes memoryVotes = new MemoryVotes(this);
    private boolean isConnectorCutOff;
    private ApplicationState applicationState = ApplicationState.ABSENT;
    private @Nullable Delegation delegation;
    /** The leader's request to stop the writer, if it has arrived before the delegating entry. */
    private Message.@Nullable Notice earlyNotice;

    private long confirmedIndex;
    private long delegatedTerm = -1;
    private long delegationIndex;
    private long delegationEndIndex;
    private long sealingTerm;
    private long tenure;
    private @Nullable Leadership sealedLeadership;
    private @Nullable OpenTransaction openTransaction;
    private int leaderlessTickCount;
    private boolean isScheduled;
    private boolean changed;
    private boolean dropped;

    RaftGroup(int groupId, ReplicatedLog node, TargetMembership target, boolean confirmed, DigestFormat digestFormat) {
        this.groupId = groupId;
        this.node = node;
        this.target = target;
        incarnation = node.getRandom().nextLong() | 1;
        log = new GroupLog(groupId, node, target.initialVoterIds(), digestFormat);
        log.setConfirmed(confirmed);
        commitIndex = log.getSnapshot().index();
        elections = new Elections(this, node, log);
        relocator = new EntryRelocator(this, node);
        writerContact = new WriterContact(node.getNowNanos());
        sendWindows = new SendWindows(this, node);
        elections.scheduleCampaign();
    }

    /** Sets the application's callback, which runs after any change and at least once per heartbeat interval. */
    public void setListener(Runnable newListener) {
        listener = newListener;
    }

    /** Sets the callback that runs instead of the listener after {@link #markProgressed}. If it returns false, the listener runs too. */
    public void setProgressListener(BooleanSupplier newListener) {
        progressListener = newListener;
    }

    /** Sets the application's check that this log is not known to be old. An unconfirmed member wins only if it passes. */
    public void setElectionGuard(BooleanSupplier guard) {
        electionGuard = guard;
    }

    public void setTarget(TargetMembership newTarget) {
        if (!newTarget.equals(target)) {
            elections.onTargetChanged(newTarget);
        }
        target = newTarget;
        if (leadership != null) {
            leadership.refreshFollowers();
        }
        markChanged();
    }

    /** Reports the application's state, and the last entry whose body it no longer needs in memory. */
    public void setApplicationState(ApplicationState state, long newConsumedIndex) {
        applicationState = state;
        consumedIndex = newConsumedIndex;
    }

    public void setConsumedIndex(long newConsumedIndex) {
        consumedIndex = newConsumedIndex;
    }

    /** Schedules the listener for this cycle. */
    public void markChanged() {
        changed = true;
        markProgressed();
    }

    /** Schedules the progress listener, for an input that has delivered, stored or applied entries and changed nothing else. */
    public void markProgressed() {
        if (!isScheduled) {
            isScheduled = true;
            node.scheduleGroup(this);
        }
    }

    public int getGroupId() {
        return groupId;
    }

    public GroupLog getLog() {
        return log;
    }

    public long getTerm() {
        return log.getTerm();
    }

    /** Returns the last entry known to be committed. It decreases only when this member discards its log. */
    public long getCommitIndex() {
        return commitIndex;
    }

    /** Returns the commit index of the leader's last message. A slow follower {@linkplain #isCaughtUp catches up} without reaching it. */
    public long getLeaderCommitIndex() {
        return isLeader() ? commitIndex : leaderCommitIndex;
    }

    /** Returns whether the commit index includes every entry that was committed before this member started. */
    public boolean isCaughtUp() {
        return caughtUp;
    }

    /** Returns whether the log has matched a leader's since this member started, so that its snapshot is recent. */
    public boolean hasJoined() {
        return joined || caughtUp;
    }

    /** Returns 0 while no leader is known. */
    public int getLeaderId() {
        if (leadership != null) {
            return node.getNodeId();
        }
        return followerRole != null && leaderKnown ? followerRole.leaderId : 0;
    }

    /** Returns the member that this leader has told to take over, or 0. */
    public int getSuccessorId() {
        return leadership == null ? 0 : leadership.getSuccessorId();
    }

    /** Returns, on a leader, a number that changes when {@code nodeId} restarts, before that is confirmed. Returns 0 if unknown. */
    public long getFollowerIncarnation(int nodeId) {
        return leadership == null ? 0 : leadership.getIncarnation(nodeId);
    }

    /** Like {@link #getLeaderId}, but returns 0 if the leader has been silent, as it may be about to be replaced. */
    public int getResponsiveLeaderId() {
        return leadership == null && elections.hasMissedHeartbeats() ? 0 : getLeaderId();
    }

    public boolean isLeader() {
        return leadership != null;
    }

    /** Returns whether this member leads, and a majority of the voters is confirmed and responds. */
    public boolean hasQuorum() {
        return leadership != null && leadership.hasQuorum();
    }

    /** Returns whether this member leads, and some voter does not respond. */
    public boolean hasAbsentVoter() {
        return leadership != null && leadership.hasAbsentVoter();
    }

    /** Returns whether this member counts in quorums: a restarted one does so only after a leader confirms it. */
    public boolean isConfirmed() {
        return log.isConfirmed();
    }

    /** Returns false once the group has removed this node and its log has been discarded. */
    public boolean isMember() {
        return !log.getVoterIds().isEmpty() || target.memberIds().contains(node.getNodeId());
    }

    /** Returns whether this member may append entries of its own: it leads, is not handing over, and has not delegated. */
    public boolean canAppend() {
        return leadership != null && !leadership.isTransferring() && !isDelegated();
    }

    /** Returns whether the leader may append an entry that delegates the log. The voters must not change after it. */
    public boolean canDelegate() {
        return canAppend() && !hasPendingMembershipChange() && log.getVoterIds().equals(log.findVotersAt(commitIndex));
    }

    /**
     * Sets whether the log, as it ends now, is <em>delegated</em>: an entry of this term has given the choice of the next
     * entries to one writer outside the group, and no later entry has ended that. Any member then appends them by itself,
     * and an entry is committed once a majority has stored it with the same {@linkplain GroupLog#getDigest digest}. The writer
     * starts only after the leader has committed the delegating entry. A new term ends a delegation.
     */
    public void setDelegated(boolean isDelegated) {
        delegationIndex = isDelegated() ? delegationIndex : log.getLastIndex();
        delegationEndIndex = isDelegated() ? log.getLastIndex() : delegationEndIndex;
        delegatedTerm = isDelegated ? getTerm() : -1;
        if (isDelegated && findDelegation() == null && log.getVoterIds().contains(node.getNodeId())) {
            delegation = new Delegation(this, node);
            if (earlyNotice != null && earlyNotice.term() == getTerm()) {
                delegation.onNotice(getLeaderId(), earlyNotice);
            }
            earlyNotice = null;
        }
    }

    public boolean isDelegated() {
        return delegatedTerm == getTerm();
    }

    /** Asks the other members for the next entries of a delegated log, until this member appends one by itself again. */
    public void requestRelays() {
        if (delegation != null) {
            delegation.requestRelays();
        }
    }

    /** Ends a delegation without its writer: the leader stands for election in the next term. */
    public void sealTerm() {
        sealingTerm = getTerm() + 1;
        sealedLeadership = leadership;
        elections.startRound(false);
    }

    /** Returns a number that stays the same while this member leads or seals, so that no other has led; otherwise 0. */
    public long getTenure() {
        return leadership != null || (sealingTerm == getTerm() && followerRole == null) ? tenure : 0;
    }

    /** Returns whether the leader waits for the end of the delegation to change the voters. */
    public boolean hasPendingMembershipChange() {
        return leadership != null && leadership.hasPendingMembershipChange();
    }

    /**
     * Passes on the leader's requests for the index of an entry that follows all those that the writer has chosen so far. A
     * restarted member may have acknowledged any of these, although the leader has never seen it.
     */
    public void drainBarrierRequests(Consumer<LongConsumer> handler) {
        if (leadership != null) {
            leadership.drainBarrierRequests(handler);
        }
    }

    /** Sets whether this member, while it leads, delays new data for a reason of its application. */
    public void setApplicationBackpressure(boolean isApplied) {
        hasApplicationBackpressure = isApplied;
    }

    public MemoryVotes getMemoryVotes() {
        return memoryVotes;
    }

    /** Sets whether another member would lead better, because this node's connector cannot reach its database. */
    public void setConnectorCutOff(boolean isCutOff) {
        isConnectorCutOff = isCutOff;
    }

    /** Returns whether this member should delay new data. It may still append the entries that free space. */
    public boolean hasBackpressure() {
        if (node.hasBackpressure(this) || (hasApplicationBackpressure && leadership != null)) {
            return true;
        }
        Delegation current = isDelegated() ? findDelegation() : null;
        return current != null ? current.hasBackpressure() : leadership != null && leadership.hasBackpressure();
    }

    /** Returns, on a leader, whether the members that have no room in their logs stop new data. */
    public boolean isLogFull() {
        return leadership != null && leadership.isBlockedBy(MemberFlags.LOG_FULL, 0);
    }

    /** Returns whether this member accepts no data until a larger transaction of another group has ended. */
    public boolean isDeferred() {
        return node.isDeferred(this);
    }

    /** Returns why {@link #isLogFull} holds. */
    public String describeFullLog() {
        return leadership == null || node.isFull(this)
                ? node.describeFullLog(this)
                : "the logs of nodes %s are full, by their log_budget, memory or disk space"
                        .formatted(leadership.listFollowersWithFlag(MemberFlags.LOG_FULL));
    }

    /**
     * Reports that the committed entries after {@code startIndex} are of the incomplete transaction {@code id}.
     *
     * @param blocksCheckpoint whether the earlier entries cannot be truncated either until it ends
     */
    public void setOpenTransaction(long id, long startIndex, boolean blocksCheckpoint) {
        if (openTransaction == null || openTransaction.startIndex != startIndex) {
            openTransaction = new OpenTransaction(log, id, startIndex);
        }
        openTransaction.blocksCheckpoint = blocksCheckpoint;
    }

    public void clearOpenTransaction() {
        openTransaction = null;
    }

    public @Nullable OpenTransaction findOpenTransaction() {
        // A snapshot can have replaced the log since the application's last report.
        return openTransaction != null
                        && openTransaction.startIndex >= log.getSnapshot().index()
                        && openTransaction.startIndex < log.getLastIndex()
                ? openTransaction
                : null;
    }

    /** Returns, on a leader, the members' most severe verdict on the open transaction, if enough of them have one to stop it. */
    public TransactionVerdict findVerdict() {
        OpenTransaction transaction = findOpenTransaction();
        if (leadership == null
                || transaction == null
                || !leadership.isBlockedBy(MemberFlags.RETRY_TRANSACTION, transaction.startIndex + 1)) {
            return TransactionVerdict.CONTINUE;
        }
        return TransactionVerdict.fromFlags(
                transaction.verdict.flags | leadership.combineFlags(transaction.startIndex + 1));
    }

    /** Reports a message of the writer to which the log is delegated, or of one that may become it. */
    public void recordWriterMessage() {
        writerContact.recordMessage(node.getNowNanos());
    }

    /** Returns whether this member has known no leader for longer than an election takes. */
    public boolean isLeaderless() {
        return leaderlessTickCount >= LEADERLESS_TICK_COUNT && getLeaderId() == 0;
    }

    /** Appends an entry and returns its index. It is lost if another leader replaces it before it is committed. */
    public long append(byte[] header, byte[] body) {
        if (!canAppend() && !isDelegated()) {
            throw new IllegalStateException(
                    "nodeId=%d cannot append to groupId=%d in term=%d".formatted(node.getNodeId(), groupId, getTerm()));
        }
        log.append(new LogEntry(getTerm(), false, header, body));
        if (isDelegated() && delegation != null) {
            delegation.onDirectAppend();
        }
        markProgressed();
        return log.getLastIndex();
    }

    public EntryReader createReader() {
        return new EntryReader(this, node.getWal());
    }

    /** Returns the most that this group may have uncommitted, in flight to one consumer, or cached once durable. */
    public int getWindowBytes() {
        return node.getWindowBytes();
    }

    /** Returns the fraction of the node's log budget, on disk or on the heap, that this group's oldest entry holds. */
    public double computeRetention() {
        return node.computeRetention(log);
    }

    /** Returns whether the other groups have filled a segment since this one's last entry, which keeps all later segments live. */
    public boolean isIdleInOldSegment() {
        long durableIndex = log.getDurableIndex();
        return durableIndex > log.getSnapshot().index()
                && node.getWal().countBytesSince(log.getEntries().getPosition(durableIndex))
                        > node.getOptions().segmentBytes();
    }

    /** Returns whether an erasure of the write-ahead log waits for this group to truncate. */
    public boolean delaysErasure() {
        return node.getWal().awaitsRelease(log.getFirstPosition());
    }

    /** Returns the fraction of the node's log budget, on disk or on the heap, that this group's own entries take. */
    public double computeOwnShare() {
        LogOptions options = node.getOptions();
        return Math.max(
                (double) log.countAllBytes() / options.budgetBytes(),
                (double) log.getEntryCount() / options.maxEntryCount());
    }

    /** Returns the highest index that no responsive member needs from this one any more. */
    public long computeReplicatedIndex() {
        if (leadership != null) {
            return Math.min(commitIndex, leadership.computeReplicatedIndex());
        }
        Delegation current = findDelegation();
        return current == null ? commitIndex : Math.min(commitIndex, current.computeReplicatedIndex());
    }

    /** Replaces the committed entries up to {@code index} with the application's {@code snapshotData}. */
    public void compact(long index, byte[] snapshotData) {
        if (index > commitIndex) {
            throw new IllegalArgumentException(
                    "index=%d is above commitIndex=%d of groupId=%d".formatted(index, commitIndex, groupId));
        }
        log.compact(index, snapshotData);
    }

    public GroupRecovery getRecovery() {
        return new GroupRecovery(this, elections, node);
    }

    @Override
    public String toString() {
        return "groupId=%d term=%d leaderId=%d confirmed=%s voterIds=%s snapshotIndex=%d commitIndex=%d lastIndex=%d"
                .formatted(
                        groupId,
                        getTerm(),
                        getLeaderId(),
                        isConfirmed(),
                        log.getVoterIds(),
                        log.getSnapshot().index(),
                        commitIndex,
                        log.getLastIndex());
    }

    void onMessage(int senderId, Message message) {
        if (!reportsOnlyProgress(senderId, message)) {
            markChanged();
        } else if (!reportsOnlyCommittedEntries(message)) {
            markProgressed();
        }
        if (message instanceof Message.VoteRequest request) {
            if (leadership != null && leadership.hasRemoved(senderId)) {
                send(senderId, new Message.Remove(groupId, getTerm(), commitIndex));
            }
            elections.onVoteRequest(senderId, request);
            return;
        }
        if (message.term() > getTerm()) {
            enterTerm(message.term(), false);
        }
        boolean current = message.term() == getTerm();
        switch (message) {
            case Message.VoteResult result -> elections.onVoteResult(senderId, result);
            case Message.Append append when current -> onAppend(senderId, append);
            case Message.Append _ ->
                send(senderId, new Message.AppendResult(groupId, getTerm(), -1, incarnation, false, 0, 0, 0, 0));
            case Message.AppendResult result
            when current && leadership != null -> leadership.onAppendResult(senderId, result);
            case Message.Witness witness when current && leadership != null -> leadership.onWitness(senderId, witness);
            case Message.Notice notice when current -> onNotice(senderId, notice);
            case Message.Relay relay
            when current && log.getLastTerm() == getTerm() ->
                log.appendSuffix(relay.previousIndex(), relay.digest(), relay.entries());
            case Message.TakeLeadership _ when current -> elections.startRound(false);
            case Message.Remove remove when current -> onRemove(remove);
            default -> {}
        }
    }

    private boolean reportsOnlyProgress(int senderId, Message message) {
        return message.term() == getTerm()
                && switch (message) {
                    case Message.Append append ->
                        leaderKnown
                                && caughtUp
                                && isConfirmed()
                                && append.entries().isEmpty()
                                && append.snapshot() == null;
                    case Message.Notice notice -> delegation != null && delegation.hasSameState(senderId, notice);
                    case Message.AppendResult result -> leadership != null && leadership.hasSameState(senderId, result);
                    default -> false;
                };
    }

    /** The third member's report of a batch changes no decision, if the writer supplies that member and none awaits confirmation. */
    private boolean reportsOnlyCommittedEntries(Message message) {
        return isDelegated()
                && switch (message) {
                    case Message.Notice notice ->
                        MemberFlags.contains(notice.flags(), MemberFlags.DIRECT)
                                && notice.durableIndex() <= commitIndex
                                && notice.lastIndex() <= log.getLastIndex();
                    case Message.AppendResult result ->
                        MemberFlags.contains(result.flags(), MemberFlags.DIRECT)
                                && result.index() <= commitIndex
                                && delegation != null
                                && !delegation.hasUnconfirmedPeer();
                    default -> false;
                };
    }

    void onDisconnected(int nodeId) {
        if (leadership != null) {
            leadership.onDisconnected(nodeId);
        } else {
            elections.onDisconnected(nodeId);
        }
    }

    /** Runs once per heartbeat interval. */
    void tick() {
        markChanged();
        leaderlessTickCount = getLeaderId() == 0 ? Math.min(leaderlessTickCount + 1, LEADERLESS_TICK_COUNT) : 0;
        Delegation current = findDelegation();
        if (current != null) {
            current.tick();
            if (current.isLeaderTooFarBehind()) {
                elections.startRound(false);
            }
        }
        List<Integer> divergedIds =
                leadership == null ? List.of() : leadership.listFollowersWithFlag(MemberFlags.DIVERGED);
        if (!divergedIds.isEmpty() && !node.isDiskStalled()) {
            LOGGER.warn(
                    "The sender of sourceId={}, or its network, gave nodeIds={} other bytes for a batch than this node. An election chooses one copy.",
                    groupId,
                    divergedIds);
            sealTerm();
        }
        if (leadership != null && !leadership.tick()) {
            resign();
        }
        if (followerRole != null && leaderKnown) {
            followerRole.requestResult();
            if (sendsUnsyncedResults()) {
                node.getOutbox().send(followerRole.leaderId, followerRole.createWitness());
            }
        }
    }

    void checkElectionDeadline() {
        if (leadership == null) {
            elections.checkDeadline();
        }
    }

    void processChanges() {
        if (leadership != null) {
            long quorumIndex = leadership.computeCommitIndex();
            if (quorumIndex > 0) {
                commitIndex = Math.max(commitIndex, quorumIndex);
                caughtUp = true;
            }
        }
        Delegation current = findDelegation();
        if (current != null) {
            boolean countsOwnCopy = isConfirmed() && (followerRole == null || !followerRole.isAbstaining());
            commitIndex = Math.max(commitIndex, current.computeCommitIndex(countsOwnCopy));
        }
        long previousTerm = getTerm();
        boolean isHandled = !changed && progressListener.getAsBoolean();
        // The progress listener can itself mark the group as changed.
        if (!isHandled || changed) {
            listener.run();
        }
        changed = false;
        isScheduled = false;
        if (getTerm() != previousTerm || (leadership != null && leadership.resumeMembershipChange())) {
            markChanged();
        }
        if (log.arePromisesDurable()) {
            deferredSends.forEach(Runnable::run);
            deferredSends.clear();
            current = findDelegation();
            if (current != null) {
                current.sendMessages();
            }
            if (leadership != null) {
                leadership.replicate();
            } else if (followerRole != null) {
                followerRole.acknowledge();
            }
        }
        relocator.continueCopying();
        sendWindows.shrinkShares(this::settleHeldBytes);
        log.evictBodies(Math.min(consumedIndex, computeReplicatedIndex()), getWindowBytes());
    }

    private long settleHeldBytes(int peerId) {
        Delegation current = findDelegation();
        return (leadership == null ? 0 : leadership.settleHeldBytes(peerId))
                + (current == null ? 0 : current.settleHeldBytes(peerId));
    }

    SendWindows getSendWindows() {
        return sendWindows;
    }

    /** Returns, on a leader, whether the writer may have chosen entries that this log lacks. */
    boolean hasActiveWriter() {
        return isDelegated() && commitIndex >= delegationIndex;
    }

    /**
     * Returns, on a leader, whether it has no writer and has committed the entries of the last one. Until then the other voters
     * can have committed different ones, which a change of voters could lose.
     */
    boolean isDelegationCommitted() {
        return !isDelegated() && commitIndex >= delegationEndIndex;
    }

    /** Returns null unless this voter's log is or was delegated, in this term and with these voters. */
    @Nullable
    Delegation findDelegation() {
        if (delegation != null && !delegation.isCurrent()) {
            delegation = null;
        }
        return delegation;
    }

    /** Returns whether {@code follower} gets the next entries from the writer, or from a member that is nearer to it. */
    boolean isSuppliedByWriter(FollowerProgress follower) {
        Delegation current = findDelegation();
        if (current == null
                || !isDelegated()
                || follower.matchIndex < delegationIndex
                || !log.getVoterIds().contains(follower.nodeId)) {
            return false;
        }
        return follower.hasFlag(MemberFlags.DIRECT)
                || (!current.isDirect() && !follower.lagging && current.countPeersWithFlag(MemberFlags.DIRECT) > 0);
    }

    boolean mayWinElection() {
        return isConfirmed() || electionGuard.getAsBoolean();
    }

    /** Returns whether the confirmation of a peer may be waiting for this member's disk. */
    boolean isDelayingConfirmation() {
        Delegation current = findDelegation();
        return current == null
                ? node.isDiskStalled()
                : (node.isDiskStalled() || current.isLagging()) && current.hasUnconfirmedPeer();
    }

    boolean hasLostWriter() {
        return writerContact.isLost(node.getNowNanos());
    }

    EntryRelocator getRelocator() {
        return relocator;
    }

    void markDropped() {
        dropped = true;
        sendWindows.releaseShares();
    }

    boolean isDropped() {
        return dropped;
    }

    /** Sends {@code message} as soon as the term in it is durable. */
    void send(int nodeId, Message message) {
        if (log.arePromisesDurable()) {
            node.getOutbox().send(nodeId, message);
        } else if (!node.isDiskStalled()) {
            deferredSends.add(() -> node.getOutbox().send(nodeId, message));
        }
    }

    boolean sendsUnsyncedResults() {
        return node.sendsUnsyncedResults() && !log.arePromisesDurable();
    }

    void enterTerm(long term, boolean startsHistory) {
        resign();
        forgetLeader();
        followerRole = null;
        boolean entersEpoch = GroupRecovery.computeEpochTerm(term) > getTerm();
        log.setTerm(term, startsHistory);
        elections.discardBallot();
        if (entersEpoch) {
            // A forced leader may lack entries that this member has committed.
            discardLog(GroupRecovery.computeEpochTerm(term), 0);
        }
    }

    void becomeLeader(List<Integer> voterIds) {
        log.setConfirmed(true);
        commitIndex = Math.max(commitIndex, log.getSnapshot().index());
        followerRole = null;
        delegationEndIndex = 0;
        tenure = sealingTerm == getTerm() ? tenure : getTerm();
        leadership = new Leadership(this, node, log, voterIds);
        if (sealingTerm == getTerm() && sealedLeadership != null) {
            leadership.inheritPendingChanges(sealedLeadership);
        }
        sealedLeadership = null;
        markChanged();
    }

    void forgetLeader() {
        leaderKnown = false;
        markChanged();
    }

    /** Returns the voters and the target members, without this node. */
    public List<Integer> listPeerIds() {
        return Stream.concat(log.getVoterIds().stream(), target.memberIds().stream())
                .filter(nodeId -> nodeId != node.getNodeId())
                .distinct()
                .toList();
    }

    TargetMembership getTarget() {
        return target;
    }

    long getIncarnation() {
        return incarnation;
    }

    /** Returns the responsive followers that have {@code flag}, if this member leads. */
    List<Integer> listResponsiveFollowers(int flag) {
        return leadership == null ? List.of() : leadership.listResponsiveFollowers(flag);
    }

    int computeFlags() {
        Delegation current = findDelegation();
        return applicationState.flags
                | node.computeFlags(this)
                | (openTransaction == null ? 0 : openTransaction.verdict.flags)
                | (writerContact.isSteady(node.getNowNanos()) ? MemberFlags.HEARS_WRITER : MemberFlags.LACKS_WRITER)
                | (current != null && current.isDirect() ? MemberFlags.DIRECT : 0)
                | (current != null && current.isLagging() ? MemberFlags.AVOIDS_LEADERSHIP : 0)
                | memoryVotes.computeFlags()
                | (hasApplicationBackpressure && leadership != null ? MemberFlags.STOPS_WRITER : 0)
                | (isConnectorCutOff ? MemberFlags.CONNECTOR_CUT_OFF : 0)
                | (followerRole != null && followerRole.hasDiverged() ? MemberFlags.DIVERGED : 0)
                | (log.isBlank() ? MemberFlags.BLANK : 0)
                | (log.isIntact() ? MemberFlags.INTACT : 0)
                | (isConfirmed() ? MemberFlags.CONFIRMED : 0);
    }

    void resign() {
        if (leadership != null) {
            leadership = null;
            elections.onLeaderContact();
        }
    }

    private void onNotice(int senderId, Message.Notice notice) {
        if (followerRole != null && senderId == followerRole.leaderId) {
            followerRole.onLeaderNotice(notice);
        }
        Delegation current = findDelegation();
        if (current != null) {
            current.onNotice(senderId, notice);
        } else if (senderId == getLeaderId()) {
            earlyNotice = MemberFlags.contains(notice.flags(), MemberFlags.STOPS_WRITER) ? notice : null;
        }
    }

    private void onAppend(int senderId, Message.Append append) {
        if (followerRole == null) {
            followerRole = new FollowerRole(this, log, senderId);
        }
        leaderKnown = true;
        elections.onLeaderContact();
        if (!followerRole.onAppend(append)) {
            return;
        }
        joined = true;
        if (!isConfirmed() && append.confirmedIncarnation() == incarnation) {
            log.setConfirmed(true);
            // Two followers can have committed more than their leader knows.
            confirmedIndex = log.getLastIndex();
        }
        leaderCommitIndex = append.commitIndex();
        long verifiedCommitIndex = Math.min(append.commitIndex(), followerRole.getVerifiedIndex());
        commitIndex = Math.max(
                commitIndex, Math.max(verifiedCommitIndex, log.getSnapshot().index()));
        // Only a confirmed member knows that its leader is not obsolete.
        if (isConfirmed() && !caughtUp) {
            catchUp = catchUp == null ? new CatchUpProgress(log) : catchUp;
            caughtUp = catchUp.finishCatchUp(commitIndex, append.commitIndex(), node.getNowNanos())
                    && commitIndex >= Math.min(confirmedIndex, log.getLastIndex());
        }
    }

    private void onRemove(Message.Remove remove) {
        boolean obsolete = log.getLastTerm() == remove.term() && log.getLastIndex() > remove.commitIndex();
        if (!obsolete && isMember() && !target.memberIds().contains(node.getNodeId())) {
            discardLog(remove.term(), remove.commitIndex());
        }
    }

    void revokeConfirmation() {
        log.distrustLog();
        catchUp = null;
        incarnation = node.getRandom().nextLong() | 1;
    }

    private void discardLog(long committedTerm, long committedIndex) {
        log.discard(committedTerm, committedIndex);
        followerRole = null;
        revokeConfirmation();
        commitIndex = 0;
        joined = false;
        caughtUp = false;
        elections.discardBallot();
        // The application must see the empty log before later messages of this cycle refill it.
        listener.run();
    }
}
