package io.livemirror.log.raft;

import io.livemirror.log.wal.LogEntry;

/** Stores the entries of one leader during one term, and acknowledges them as they become durable. */
final class FollowerRole {
    final int leaderId;

    private final RaftGroup group;
    private final GroupLog log;
    private long sequence;
    private boolean resultDue;
    private long verifiedIndex;
    private long leaderLastIndex;
    private long abstentionIndex;
    private long acknowledgedIndex;
    private int acknowledgedFlags;
    private boolean hasDiverged;

    FollowerRole(RaftGroup group, GroupLog log, int leaderId) {
        this.group = group;
        this.log = log;
        this.leaderId = leaderId;
    }

    /** Returns whether the log now matches the leader's up to the end of {@code append}. */
    boolean onAppend(Message.Append append) {
        sequence = Math.max(sequence, append.sequence());
        long divergentIndex =
                log.findDivergence(append.previousIndex(), append.previousTerm(), append.digest(), append.entries());
        if (divergentIndex != GroupLog.NO_DIVERGENCE) {
            if (log.getEntryTerm(divergentIndex) == log.getTerm()) {
                // The other followers may have committed this member's entry, so only an election can choose.
                hasDiverged = true;
                return false;
            }
            checkUncommitted(divergentIndex);
        }
        // The entries of the snapshot are committed, so the leader has nothing to replace them with.
        if (append.previousIndex() >= log.getSnapshot().index()
                && !log.contains(append.previousIndex(), append.previousTerm(), append.digest())) {
            Snapshot snapshot = append.snapshot();
            if (snapshot == null) {
                long index = divergentIndex == append.previousIndex()
                        ? group.getCommitIndex()
                        : log.findLastPossibleMatch(append.previousIndex(), append.previousTerm());
                sendResult(append.sequence(), false, index, log.getEntryTerm(index));
                return false;
            }
            checkUncommitted(snapshot.index());
            log.install(snapshot);
        }
        long index = append.previousIndex();
        for (LogEntry entry : append.entries()) {
            index++;
            if (index > log.getSnapshot().index() && (index == divergentIndex || !log.contains(index, entry.term()))) {
                if (index <= log.getLastIndex()) {
                    checkUncommitted(index);
                    log.removeFrom(index);
                }
                log.append(entry);
            }
        }
        verifiedIndex = Math.max(verifiedIndex, index);
        // New entries are acknowledged when they are durable, and a message that only advances the commit index never.
        resultDue |= append.entries().isEmpty() && append.commitIndex() <= group.getCommitIndex();
        return true;
    }

    /** Returns whether this member and the leader have different entries of this term. */
    boolean hasDiverged() {
        return hasDiverged;
    }

    /** Returns the last entry that is known to equal the leader's, if the leader has one there. */
    long getVerifiedIndex() {
        return log.getDigest(log.getLastIndex()) == 0 ? getReportableIndex() : verifiedIndex;
    }

    /** A log that ends with an entry of this term matches the leader's, also beyond what that has sent, wherever their digests do. */
    private long getReportableIndex() {
        return log.getLastTerm() == log.getTerm() ? log.getLastIndex() : verifiedIndex;
    }

    /** Makes the next call of {@link #acknowledge} respond to the latest append, even while the disk is slow. */
    void requestResult() {
        resultDue = true;
    }

    void acknowledge() {
        long index = Math.min(getReportableIndex(), log.getDurableIndex());
        int flags = group.computeFlags();
        if (resultDue || index > acknowledgedIndex || flags != acknowledgedFlags) {
            sendResult(sequence, true, index, extendAbstention());
            resultDue = false;
            acknowledgedIndex = index;
            acknowledgedFlags = flags;
        }
    }

    Message.Witness createWitness() {
        return new Message.Witness(group.getGroupId(), log.getTerm(), sequence, extendAbstention());
    }

    void onLeaderNotice(Message.Notice notice) {
        // Only logs with digests, which need feature level 2, have abstentions.
        if (notice.digest() != 0) {
            leaderLastIndex = Math.max(leaderLastIndex, notice.lastIndex());
        }
    }

    /** Returns whether this member must not count its own copy when it commits entries. */
    boolean isAbstaining() {
        return verifiedIndex < abstentionIndex;
    }

    /**
     * The leader confirms a restarted peer once this member cannot commit other entries with that peer's earlier process. A member
     * that cannot store the leader's entries ensures that by abstaining until it has them. Returns the last of those, or 0.
     */
    private long extendAbstention() {
        // The election has given the leader every committed entry of an earlier term.
        boolean mayHaveCommittedOthers = log.getDurableIndex() > verifiedIndex
                && log.getEntryTerm(Math.max(
                                log.getDurableIndex(), log.getSnapshot().index()))
                        == log.getTerm();
        if (mayHaveCommittedOthers || !group.isDelayingConfirmation()) {
            return 0;
        }
        abstentionIndex = leaderLastIndex;
        return abstentionIndex;
    }

    private void sendResult(long resultSequence, boolean accepted, long index, long indexTerm) {
        group.send(
                leaderId,
                new Message.AppendResult(
                        group.getGroupId(),
                        log.getTerm(),
                        resultSequence,
                        group.getIncarnation(),
                        accepted,
                        index,
                        indexTerm,
                        accepted ? log.getDigest(index) : 0,
                        group.computeFlags()));
    }

    private void checkUncommitted(long index) {
        if (index <= group.getCommitIndex()) {
            throw new IllegalStateException("leaderId=%d replaces index=%d at or below commitIndex=%d of groupId=%d"
                    .formatted(leaderId, index, group.getCommitIndex(), group.getGroupId()));
        }
    }
}
