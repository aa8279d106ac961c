package io.livemirror.cluster.source.host;

import io.livemirror.cluster.source.CheckpointReport;
import io.livemirror.cluster.source.RecoveryOrder;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.cluster.source.entry.UploadTerms;
import io.livemirror.cluster.source.replay.CommittedLog;
import io.livemirror.cluster.source.replay.ReplayEnvironment;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.raft.GroupRecovery;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.StoredCheckpoint;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member's part in recovery, on the log thread. If all members have lost data, they would agree on a log that lacks
 * saved transactions. So a restarted member wins no election while the catalog or a checkpoint shows such a loss.
 */
final class ReplicaRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRecovery.class);
    /** A lost log may have named objects after any later index, and a backup or a cache may still have those. */
    private static final long MAX_SKIPPED_INDEX_COUNT = 1L << 32;

    private final SourceNode node;
    private final RaftGroup group;
    private final GroupLog log;
    private final CommittedLog committed;
    private @Nullable SourceSnapshot storedCheckpoint;
    private boolean isReadingCheckpoint;
    private boolean hasReadFailed;
    private long refusedLastIndex = -1;
    private @Nullable Fence fence;
    private int orderedEpoch;

    private record Fence(long requestedTerm, long enteredTerm, MemberReport report) {}

    ReplicaRecovery(SourceNode node, RaftGroup group, CommittedLog committed) {
        this.node = node;
        this.group = group;
        this.committed = committed;
        log = group.getLog();
        group.setElectionGuard(this::mayWinElection);
    }

    @Nullable
    String findError() {
        if (group.getRecovery().hasAmbiguousEntries()) {
            return "its sender gave the nodes different bytes for one batch, and after a restart their logs do not show which version was saved; run `livemirror admin recover`";
        }
        return refusedLastIndex >= 0 && !group.hasJoined() && group.isMember()
                ? "the logs of all its nodes are lost or old; run `livemirror admin recover`"
                : null;
    }

    MemberReport describeLog(boolean isServing) {
        committed.advance();
        long lastIndex = log.getLastIndex();
        SourceState state = committed.getState().applyRange(log, group.getCommitIndex(), lastIndex);
        return new MemberReport(
                group.getGroupId(),
                node.getNodeId(),
                GroupRecovery.computeEpoch(group.getTerm()),
                log.getEntryTerm(lastIndex),
                lastIndex,
                state.progress().sequence(),
                state.progress().watermarkMicros(),
                state.finished(),
                findLastCheckpointName(),
                log.getVoterIds(),
                !group.isConfirmed()
                        && node.getCatalog().identity().hasReplacedDisk(node.getNodeId(), group.getGroupId()),
                group.isLeader(),
                group.hasQuorum(),
                isServing,
                new MemberReport.RaftState(
                        group.getTerm(),
                        group.isConfirmed(),
                        group.getLeaderId(),
                        group.getRecovery().hasFoundDivergence()));
    }

    /**
     * Fences this member in {@code term}, and returns its report from just before. Returns null while the fence is unsaved, or if
     * an election has reached that term since the members were compared. A member of an earlier epoch stays in that, and keeps its log.
     */
    @Nullable
    MemberReport fenceMember(long term, boolean isServing) {
        if (!isFenced(term) && group.getTerm() < term) {
            MemberReport report = describeLog(isServing);
            group.getRecovery()
                    .fenceMember(GroupRecovery.computeEpoch(term) == report.epoch() ? term : group.getTerm() + 1);
            fence = new Fence(term, group.getTerm(), report);
        }
        return isFenced(term) && !hasUnsavedFence()
                ? Objects.requireNonNull(fence).report()
                : null;
    }

    boolean hasUnsavedFence() {
        return fence != null && !group.isConfirmed() && group.getRecovery().hasUnsavedFence();
    }

    private boolean isFenced(long requestedTerm) {
        return fence != null
                && fence.requestedTerm() == requestedTerm
                && fence.enteredTerm() == group.getTerm()
                && !group.isConfirmed();
    }

    /** Returns null unless this member leads, and knows all that is saved. */
    @Nullable
    CheckpointReport describeCheckpoint() {
        if (!group.hasQuorum() || !group.isCaughtUp()) {
            return null;
        }
        committed.advance();
        SourceState saved = committed.getState();
        return new CheckpointReport(
                group.getGroupId(),
                SourceEntryCodec.encodeSnapshot(committed.describeCheckpoint()),
                saved.progress().sequence(),
                saved.progress().watermarkMicros(),
                saved.finished());
    }

    /**
     * Returns whether this member has applied {@code order}, now or before. Unless {@code fenceTerm} is 0, it does so only
     * while it is fenced in that term, because the group may otherwise have saved more since its logs were compared.
     */
    boolean applyOrder(RecoveryOrder order, long fenceTerm) {
        if (order.epoch() <= GroupRecovery.computeEpoch(group.getTerm()) || (fenceTerm != 0 && !isFenced(fenceTerm))) {
            return order.epoch() == orderedEpoch;
        }
        orderedEpoch = order.epoch();
        LOGGER.warn("Recovering sourceId={} in epoch={}; this member had {}", order.sourceId(), order.epoch(), group);
        byte[] snapshot = order.snapshot();
        if (snapshot == null) {
            group.getRecovery().leadEpoch(order.epoch());
        } else {
            long usedIndex = Math.max(
                    log.getLastIndex(),
                    SourceEntryCodec.decodeSnapshot(snapshot).getUploadTerm()
                            - UploadTerms.computeOffset(order.epoch()));
            long skippedCount =
                    node.getReplayEnvironment().random().nextLong(MAX_SKIPPED_INDEX_COUNT / 2, MAX_SKIPPED_INDEX_COUNT);
            group.getRecovery().restartFromSnapshot(order.epoch(), usedIndex + skippedCount, snapshot);
        }
        return true;
    }

    private @Nullable String findLastCheckpointName() {
        String snapshotName =
                SourceEntryCodec.decodeSnapshot(log.getSnapshot().data()).checkpointName();
        for (long index = log.getLastIndex(); index > log.getSnapshot().index(); index--) {
            if (SourceEntryCodec.findEntry(log, index) instanceof SourceEntry.Checkpoint checkpoint) {
                return checkpoint.isSupersededBy(snapshotName) ? snapshotName : checkpoint.name();
            }
        }
        return snapshotName;
    }

    private boolean mayWinElection() {
        if (log.getLastIndex() == refusedLastIndex) {
            return false;
        }
        if (storedCheckpoint == null) {
            startReadingCheckpoint();
            // An intact log is not old, so it need not wait for the end of an outage.
            return hasReadFailed && log.isIntact();
        }
        if ((log.getLastIndex() > 0 || !hasLostMajorityOfDisks())
                && describeLog(false).reachesCheckpoint(storedCheckpoint)) {
            return true;
        }
        refusedLastIndex = log.getLastIndex();
        LOGGER.error("sourceId={} waits, because {}", group.getGroupId(), findError());
        return false;
    }

    private boolean hasLostMajorityOfDisks() {
        long lostCount = log.getVoterIds().stream()
                .filter(nodeId -> node.getCatalog().identity().hasReplacedDisk(nodeId, group.getGroupId()))
                .count();
        return 2 * lostCount > log.getVoterIds().size();
    }

    private void startReadingCheckpoint() {
        if (isReadingCheckpoint) {
            return;
        }
        isReadingCheckpoint = true;
        ReplayEnvironment environment = node.getReplayEnvironment();
        environment.restoreExecutor().execute(() -> {
            SourceSnapshot checkpoint = tryReadCheckpoint(environment.storage());
            environment.logExecutor().execute(() -> {
                isReadingCheckpoint = false;
                storedCheckpoint = checkpoint;
                hasReadFailed = checkpoint == null;
                if (checkpoint != null) {
                    group.getRecovery().retryElection();
                }
            });
        });
    }

    private @Nullable SourceSnapshot tryReadCheckpoint(StorageEngine storage) {
        try {
            StoredCheckpoint checkpoint = storage.findNewestCheckpoint(group.getGroupId());
            return checkpoint == null ? SourceSnapshot.EMPTY : SourceSnapshot.fromCheckpoint(checkpoint);
        } catch (IOException e) {
            LOGGER.debug("Cannot read the checkpoint of sourceId={}: {}", group.getGroupId(), e.toString());
            return null;
        } catch (LivemirrorException e) {
            // The log does not need the position object, so damage to that must not stop the source.
            LOGGER.warn(
                    "Cannot compare the log of sourceId={} with its checkpoint: {}",
                    group.getGroupId(),
                    e.getMessage());
            return SourceSnapshot.EMPTY;
        }
    }
}
