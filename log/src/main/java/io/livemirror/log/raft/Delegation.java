package io.livemirror.log.raft;

import io.livemirror.log.wal.LogEntry;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One voter's part in a log that a writer outside the group appends to, during one term; see {@link RaftGroup#setDelegated}.
 * The voters send each other notices of what they have stored, so each finds the commit index without the leader. A voter
 * that the writer reaches is <em>direct</em>, and relays its entries to those that are not.
 */
final class Delegation {
    /** A member asks for relays once it has been behind a peer for this long without receiving an entry from the writer. */
    private static final long DIRECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    /** It asks this soon if its source waits for it, because one connection can stall while the others work. */
    private static final long URGENT_DIRECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(7);

    /** A member that neither serves nor leads needs notices only to free its window. */
    private static final long LAZY_NOTICE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A direct member that has been silent for this long is not left to relay alone. */
    private static final long RELAYER_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** Relays share their connection with the notices of all groups, so little is in flight. */
    private static final int MAX_RELAY_BYTES = 512 << 10;

    /** A relay is repeated after this many heartbeat intervals without an effect. Sooner, it would add to a congestion. */
    private static final int RELAY_TIMEOUT_TICK_COUNT = 10;

    /** A member lags if it takes this many heartbeat intervals to store what all its peers have stored. */
    private static final int LAG_TICK_COUNT = 10;

    /** A member with a nearly full heap can be silent for this long, when its vote on memory matters most. */
    private static final long ALLOCATION_STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    final long term;

    private final RaftGroup group;
    private final ReplicatedLog node;
    private final GroupLog log;
    private final List<Peer> peers;
    private final long membershipIndex;
    private boolean isDirect;
    private boolean isBehind;
    private long behindStartNanos;
    private long catchUpIndex;
    private int catchUpTickCount;

    private final class Peer {
        final int nodeId;
        final EntryReader reader = group.createReader();
        final DigestMatcher digests = new DigestMatcher();
        long durableIndex;
        long lastIndex;
        int flags;
        long contactNanos = node.getNowNanos();
        boolean responsive;
        long relayedIndex;
        long lastIndexAtTick;
        int idleTickCount;
        long noticedIndex;
        int noticedFlags;
        long noticeNanos;
        boolean isNoticeDue = true;

        Peer(int nodeId) {
            this.nodeId = nodeId;
            responsive = !node.isRefusing(nodeId);
        }

        boolean hasFlag(int flag) {
            return MemberFlags.contains(flags, flag);
        }
    }

    Delegation(RaftGroup group, ReplicatedLog node) {
        this.group = group;
        this.node = node;
        log = group.getLog();
        term = log.getTerm();
        membershipIndex = log.getMembershipIndex();
        peers = log.getVoterIds().stream()
                .filter(nodeId -> nodeId != node.getNodeId())
                .map(Peer::new)
                .toList();
    }

    /** Returns whether the term and the voters are still those of the delegating entry. */
    boolean isCurrent() {
        return term == log.getTerm() && membershipIndex == log.getMembershipIndex();
    }

    boolean isDirect() {
        return isDirect && group.isDelegated();
    }

    void onDirectAppend() {
        isDirect = true;
        isBehind = false;
    }

    void requestRelays() {
        isDirect = false;
    }

    /** Returns whether {@code notice} differs from the sender's previous one only in its indexes. */
    boolean hasSameState(int senderId, Message.Notice notice) {
        for (Peer peer : peers) {
            if (peer.nodeId == senderId) {
                return peer.responsive && peer.flags == notice.flags();
            }
        }
        return false;
    }

    void onNotice(int senderId, Message.Notice notice) {
        for (Peer peer : peers) {
            if (peer.nodeId == senderId) {
                peer.durableIndex = notice.durableIndex();
                peer.digests.addReport(notice.durableIndex(), notice.digest(), log);
                peer.lastIndex = notice.lastIndex();
                peer.flags = notice.flags();
                peer.contactNanos = node.getNowNanos();
                peer.responsive = true;
            }
        }
    }

    /** Returns the last entry of this log that a majority of confirmed voters has stored in this term, or 0. */
    long computeCommitIndex(boolean countsOwnCopy) {
        long[] indexes = new long[peers.size() + 1];
        for (int offset = 0; offset < peers.size(); offset++) {
            Peer peer = peers.get(offset);
            indexes[offset] = peer.hasFlag(MemberFlags.CONFIRMED)
                    ? Math.min(peer.durableIndex, peer.digests.computeMatchedIndex(log))
                    : 0;
        }
        indexes[peers.size()] = countsOwnCopy ? log.getDurableIndex() : 0;
        long index = Math.min(Leadership.selectMajorityIndex(indexes), log.getLastIndex());
        return log.contains(index, term) ? index : 0;
    }

    /** Returns the highest index that no responsive peer can need a relay of. */
    long computeReplicatedIndex() {
        long index = log.getLastIndex();
        for (Peer peer : peers) {
            index = peer.responsive ? Math.min(index, peer.lastIndex) : index;
        }
        return index;
    }

    boolean hasUnconfirmedPeer() {
        for (Peer peer : peers) {
            if (!peer.hasFlag(MemberFlags.CONFIRMED)) {
                return true;
            }
        }
        return false;
    }

    int countPeersWithFlag(int flag) {
        int count = 0;
        for (Peer peer : peers) {
            count += peer.responsive && peer.hasFlag(flag) ? 1 : 0;
        }
        return count;
    }

    /** A member that waits alone gets the entries from the others, so these limits stop a writer only together. */
    boolean hasBackpressure() {
        return countPeersWithFlag(MemberFlags.LOG_FULL) > peers.size() / 2
                || countPeersWithFlag(MemberFlags.STOPS_WRITER | MemberFlags.LACKS_MEMORY) > 0
                || log.countBytes(Math.min(group.getCommitIndex(), log.getDurableIndex()), log.getLastIndex())
                        >= group.getWindowBytes();
    }

    /** A leader that lags writes no checkpoint, so the others' logs would fill. */
    boolean isLagging() {
        return catchUpTickCount >= LAG_TICK_COUNT;
    }

    void tick() {
        if (log.getDurableIndex() >= catchUpIndex) {
            catchUpIndex =
                    peers.stream().mapToLong(peer -> peer.durableIndex).min().orElse(0);
            catchUpTickCount = 0;
        } else {
            catchUpTickCount++;
        }
        for (Peer peer : peers) {
            peer.isNoticeDue = true;
            peer.responsive &=
                    node.getNowNanos() - peer.contactNanos < node.getOptions().electionTimeoutNanos();
            peer.idleTickCount = peer.lastIndex == peer.lastIndexAtTick ? peer.idleTickCount + 1 : 1;
            peer.relayedIndex = peer.idleTickCount % RELAY_TIMEOUT_TICK_COUNT == 0 ? 0 : peer.relayedIndex;
            peer.lastIndexAtTick = peer.lastIndex;
        }
    }

    /** Returns whether the leader lacks entries that this member has truncated, so that no relay can help it. */
    boolean isLeaderTooFarBehind() {
        return peers.stream()
                .anyMatch(peer -> peer.nodeId == group.getLeaderId()
                        && needsRelay(peer)
                        && peer.lastIndex < log.getSnapshot().index());
    }

    void sendMessages() {
        updateDirect();
        int flags = group.computeFlags();
        for (Peer peer : peers) {
            // The sender has discarded what is saved, so the leader may need entries that were only relayed to this
            // member.
            boolean mayRelay = isDirect || (peer.nodeId == group.getLeaderId() && group.isDelegated());
            if (mayRelay && !group.isLeader() && needsRelay(peer) && !hasOtherRelayer()) {
                relayEntries(peer);
            }
            if (peer.isNoticeDue
                    || flags != peer.noticedFlags
                    || (log.getDurableIndex() > peer.noticedIndex && awaitsNotice(peer))) {
                peer.isNoticeDue = false;
                peer.noticedIndex = log.getDurableIndex();
                peer.noticedFlags = flags;
                peer.noticeNanos = node.getNowNanos();
                group.send(
                        peer.nodeId,
                        new Message.Notice(
                                group.getGroupId(),
                                term,
                                peer.noticedIndex,
                                log.getDigest(peer.noticedIndex),
                                log.getLastIndex(),
                                flags));
            }
        }
    }

    /** Like {@link Leadership#settleHeldBytes}, for relays. */
    long settleHeldBytes(int nodeId) {
        for (Peer peer : peers) {
            if (peer.nodeId == nodeId) {
                // A peer that is ahead of this member raises relayedIndex beyond the log.
                long relayedIndex = Math.min(peer.relayedIndex, log.getLastIndex());
                boolean isInFlight = peer.responsive && relayedIndex > peer.durableIndex;
                return peer.reader.discardLoadedEntries()
                        + (isInFlight ? log.countBytes(peer.durableIndex, relayedIndex) : 0);
            }
        }
        return 0;
    }

    private boolean awaitsNotice(Peer peer) {
        return group.getTarget().servingIds().contains(peer.nodeId)
                || peer.hasFlag(MemberFlags.SERVING)
                || peer.nodeId == group.getLeaderId()
                || node.getNowNanos() - peer.noticeNanos > LAZY_NOTICE_INTERVAL_NANOS
                || log.countBytes(peer.noticedIndex, log.getDurableIndex()) > group.getWindowBytes() / 4;
    }

    /** Of the direct members, the leader relays, or else the one with the lowest id. */
    private boolean hasOtherRelayer() {
        return peers.stream()
                .anyMatch(peer -> peer.hasFlag(MemberFlags.DIRECT)
                        && (peer.nodeId == group.getLeaderId() || peer.nodeId < node.getNodeId())
                        && (peer.lastIndex >= log.getLastIndex()
                                ? peer.responsive
                                : node.getNowNanos() - peer.contactNanos < RELAYER_SILENCE_NANOS));
    }

    private static boolean needsRelay(Peer peer) {
        return peer.responsive && peer.lastIndex > 0 && !peer.hasFlag(MemberFlags.DIRECT);
    }

    boolean areAllReplicasChecking(boolean isChecking) {
        List<Integer> servingIds = group.getTarget().servingIds();
        return (isChecking
                        || (!servingIds.contains(node.getNodeId())
                                && countPeersWithFlag(MemberFlags.CHECKS_MEMORY) > 0))
                && peers.stream()
                        .filter(peer -> peer.responsive && servingIds.contains(peer.nodeId))
                        .allMatch(peer -> peer.hasFlag(MemberFlags.CHECKS_MEMORY));
    }

    boolean awaitsReservation(boolean includesUnknown) {
        boolean isAwaiting = false;
        for (Peer peer : peers) {
            boolean isVoter = peer.hasFlag(MemberFlags.CHECKS_MEMORY) || (includesUnknown && peer.lastIndex == 0);
            boolean hasReserved = peer.hasFlag(MemberFlags.RESERVED_NEXT_ENTRY) && peer.lastIndex == log.getLastIndex();
            boolean mayBeStalled = peer.hasFlag(MemberFlags.MEMORY_MOSTLY_USED)
                    && node.getNowNanos() - peer.contactNanos < ALLOCATION_STALL_NANOS;
            isAwaiting |= (peer.responsive || mayBeStalled) && isVoter && !hasReserved;
        }
        return isAwaiting && !hasPeerAhead();
    }

    boolean hasPeerAhead() {
        boolean isAhead = false;
        for (Peer peer : peers) {
            isAhead |= peer.lastIndex > log.getLastIndex();
        }
        return isAhead;
    }

    private void updateDirect() {
        boolean wasBehind = isBehind;
        isBehind = hasPeerAhead();
        if (isBehind && !wasBehind) {
            behindStartNanos = node.getNowNanos();
        } else if (isBehind
                && node.getNowNanos() - behindStartNanos
                        > (isAwaited() ? URGENT_DIRECT_TIMEOUT_NANOS : DIRECT_TIMEOUT_NANOS)) {
            isDirect = false;
        }
    }

    /** Returns whether the peers that have the next entry are no majority, or cannot serve it. */
    private boolean isAwaited() {
        int aheadCount = 0;
        boolean isServed = false;
        for (Peer peer : peers) {
            if (peer.lastIndex > log.getLastIndex() && peer.hasFlag(MemberFlags.CONFIRMED)) {
                aheadCount++;
                isServed |= peer.hasFlag(MemberFlags.SERVING);
            }
        }
        return 2 * aheadCount <= peers.size() + 1 || !isServed;
    }

    private void relayEntries(Peer peer) {
        int windowBytes = Math.min(group.getWindowBytes(), MAX_RELAY_BYTES);
        // The leader alone helps a follower that is far behind.
        if (peer.lastIndex < log.getSnapshot().index()
                || (peer.nodeId != group.getLeaderId()
                        && peer.lastIndex < group.getCommitIndex()
                        && log.countBytes(peer.lastIndex, group.getCommitIndex()) > group.getWindowBytes())) {
            return;
        }
        peer.relayedIndex = Math.max(peer.relayedIndex, peer.lastIndex);
        while (peer.relayedIndex < log.getLastIndex()
                && log.countBytes(peer.durableIndex, peer.relayedIndex) < windowBytes) {
            List<LogEntry> entries = group.getSendWindows()
                    .readEntries(
                            peer.nodeId,
                            peer.reader,
                            peer.durableIndex,
                            peer.relayedIndex + 1,
                            log.getLastIndex(),
                            windowBytes);
            if (entries.isEmpty()) {
                return;
            }
            group.send(
                    peer.nodeId,
                    new Message.Relay(
                            group.getGroupId(), term, peer.relayedIndex, log.getDigest(peer.relayedIndex), entries));
            peer.relayedIndex += entries.size();
        }
    }
}
