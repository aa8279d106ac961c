package io.livemirror.cluster.source.ingest;

import io.livemirror.log.raft.MemoryVotes;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.storage.memory.MetadataReservation;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a batch out of the log while a replica has no heap for its tables, files and bitmaps, because no restore could open
 * them either. Relays and elections save a batch that any one member has appended. So members wait for each other's
 * reservations before a batch that may add many tables, and after a refusal. A leader that appends for a connector waits while a follower is full.
 * For the log thread.
 */
public final class MemoryAdmission {
    /** The budget's margin holds this many new tables of an epoch, so they wait for no peer. */
    private static final int MAX_UNCONFIRMED_TABLE_COUNT = 32;
    /** The sender may not reach a peer. After this long, the rest of the epoch does not wait for reservations. */
    private static final long PEER_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(5);
    /** The same while a peer has used half of its budget, because a full heap slows its validation. */
    private static final long BUSY_PEER_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(30);
    /** For this long after its start, a member waits for the replicas. Restores may wait for the object store. */
    private static final long RESTORE_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(60);
    /** For this long after a refusal, every batch waits for the peers. A new epoch resets their flags. */
    private static final long SHORTAGE_MICROS = TimeUnit.SECONDS.toMicros(30);
    /** A shorter wait is ordinary backpressure. */
    private static final long MIN_STALL_MICROS = TimeUnit.SECONDS.toMicros(3);

    private static final long NOT_STARTED = Long.MAX_VALUE;

    private final RaftGroup group;
    private final MemoryVotes votes;
    private final LogTail tail;
    private final IngestEnvironment environment;
    private final long restoreDeadlineMicros;
    private final IntHashSet epochTableIds = new IntHashSet();
    private @Nullable MetadataReservation reservation;
    private @Nullable ValidBatch refusedBatch;
    private boolean checksMemory;
    /** Whether all replicas have checked their memory since this member started. */
    private boolean hasSeenCheck;

    private boolean hasTimedOut;
    private long epochId;
    private long reservedIndex;
    private long waitingIndex;
    private long waitStartMicros;
    private long refusalStartMicros = NOT_STARTED;
    private long followerWaitStartMicros = NOT_STARTED;
    private long shortageEndMicros = Long.MIN_VALUE;

    MemoryAdmission(RaftGroup group, LogTail tail, IngestEnvironment environment) {
        this.group = group;
        this.tail = tail;
        this.environment = environment;
        votes = group.getMemoryVotes();
        restoreDeadlineMicros = environment.clock().getMicros() + RESTORE_TIMEOUT_MICROS;
    }

    /**
     * Sets the reservation of this member's store, or null if it has none. While {@code isNodeRestoring}, the node's budget
     * does not count all of its replicas yet.
     */
    public void updateReplica(
            @Nullable MetadataReservation newReservation, long appliedIndex, boolean isNodeRestoring) {
        reservation = newReservation;
        checksMemory = newReservation != null && !isNodeRestoring;
        followEpoch();
        if (newReservation == null) {
            refusedBatch = null;
            reservedIndex = 0;
        } else {
            // A new leader may have removed reserved entries.
            boolean hasAppliedAll = appliedIndex >= Math.max(group.getLog().getLastIndex(), reservedIndex);
            newReservation.releaseThrough(hasAppliedAll ? Long.MAX_VALUE : appliedIndex);
        }
        if (refusedBatch != null) {
            // Members that stop each other do not reach tryAdmit.
            tryReserve(refusedBatch);
        }
        hasSeenCheck = hasSeenCheck || votes.areAllReplicasChecking();
        if (refusedBatch != null || votes.hasPeerWithoutMemory()) {
            waitingIndex = 0;
            shortageEndMicros = environment.clock().getMicros() + SHORTAGE_MICROS;
        }
        publishVote();
    }

    /** Returns whether {@link #updateReplica} can wait for the next heartbeat interval. */
    boolean hasAmpleMemory() {
        return hasSeenCheck && !hasRecentShortage() && (reservation == null || !reservation.isBudgetMostlyUsed());
    }

    private void followEpoch() {
        long currentEpochId = tail.getState().epoch().open().epochId();
        if (epochId != currentEpochId) {
            epochId = currentEpochId;
            epochTableIds.clear();
            refusedBatch = null;
            reservedIndex = 0;
            hasTimedOut = false;
        }
    }

    /** Returns whether {@code batch} may become the next entry of the log. */
    boolean tryAdmit(ValidBatch batch) {
        if (batch.header().getLastSequence() <= tail.getState().progress().sequence()) {
            return true;
        }
        // A batch without rows can free memory.
        if (batch.rowCount() > 0 && !votes.listFullFollowerIds().isEmpty()) {
            followerWaitStartMicros =
                    Math.min(followerWaitStartMicros, environment.clock().getMicros());
            return false;
        }
        followerWaitStartMicros = NOT_STARTED;
        boolean needsVotes = needsVotes(batch);
        if (needsVotes && awaitsRestores()) {
            return false;
        }
        if (!tryReserve(batch) || (needsVotes && votes.awaitsReservation(hasRecentShortage()) && !checkTimeout())) {
            return false;
        }
        for (int tableId : batch.changedTableIds()) {
            epochTableIds.add(tableId);
        }
        return true;
    }

    private boolean tryReserve(ValidBatch batch) {
        long logIndex = group.getLog().getLastIndex() + 1;
        if (reservation == null || reservedIndex == logIndex) {
            return true;
        }
        boolean isReserved = reservation.tryReserve(logIndex, batch.changedTableIds(), batch.rowCount());
        reservedIndex = isReserved ? logIndex : 0;
        refusedBatch = isReserved ? null : batch.withoutDecoded();
        refusalStartMicros = isReserved
                ? NOT_STARTED
                : Math.min(refusalStartMicros, environment.clock().getMicros());
        publishVote();
        return isReserved;
    }

    private void publishVote() {
        votes.setOwnVote(
                checksMemory,
                reservation != null && reservation.isBudgetMostlyUsed(),
                reservation != null && reservation.isBudgetFull(),
                refusedBatch != null,
                reservedIndex);
    }

    private boolean needsVotes(ValidBatch batch) {
        int newTableCount = 0;
        for (int tableId : batch.changedTableIds()) {
            newTableCount += epochTableIds.contains(tableId) ? 0 : 1;
        }
        boolean addsManyTables =
                newTableCount > 0 && epochTableIds.size() + newTableCount > MAX_UNCONFIRMED_TABLE_COUNT;
        return (addsManyTables || hasRecentShortage()) && !hasTimedOut;
    }

    private boolean awaitsRestores() {
        // A leader that appends for a connector decides alone.
        return !hasSeenCheck
                && (group.isDelegated() ? !votes.hasPeerAhead() : !checksMemory)
                && environment.clock().getMicros() < restoreDeadlineMicros;
    }

    private boolean hasRecentShortage() {
        return environment.clock().getMicros() < shortageEndMicros;
    }

    /** Returns whether the next entry has waited too long for the peers. */
    private boolean checkTimeout() {
        long nowMicros = environment.clock().getMicros();
        if (waitingIndex != group.getLog().getLastIndex() + 1) {
            waitingIndex = group.getLog().getLastIndex() + 1;
            waitStartMicros = nowMicros;
        }
        hasTimedOut |= nowMicros - waitStartMicros
                >= (votes.hasMostlyUsedPeer() ? BUSY_PEER_TIMEOUT_MICROS : PEER_TIMEOUT_MICROS);
        return hasTimedOut;
    }

    /** Returns null unless a batch has been waiting for the memory of this member, which is on {@code nodeId}, or of a follower for a while. */
    public @Nullable String findError(int nodeId) {
        long maxStartMicros = environment.clock().getMicros() - MIN_STALL_MICROS;
        List<Integer> fullNodeIds = refusedBatch != null && refusalStartMicros <= maxStartMicros
                ? List.of(nodeId)
                : followerWaitStartMicros <= maxStartMicros ? votes.listFullFollowerIds() : List.of();
        return fullNodeIds.isEmpty()
                ? null
                : "cannot save: node %d has no heap for more tables, files and row bitmaps; raise its memory setting, or add nodes"
                        .formatted(fullNodeIds.getFirst());
    }
}
