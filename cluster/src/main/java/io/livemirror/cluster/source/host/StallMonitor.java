package io.livemirror.cluster.source.host;

import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.cluster.source.replay.ReplaySession;
import io.livemirror.log.raft.RaftGroup;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds why one source's log saves nothing, for {@code system.sources.error}. For the log thread. */
final class StallMonitor {
    /** A shorter wait is ordinary backpressure, or an election. */
    private static final long MIN_STALL_MICROS = TimeUnit.SECONDS.toMicros(3);

    private static final long MAX_SEAL_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    /** A busy machine can delay a sync or a replay for seconds. */
    private static final long MIN_DELAY_MICROS = TimeUnit.SECONDS.toMicros(10);

    private final RaftGroup group;
    private final SteadyClock clock;
    private long batchCount;
    private long progressMicros;
    private long obstructedMicros;
    private long commitIndex;
    private long commitMicros;
    private long appliedIndex;
    private long appliedMicros;

    StallMonitor(RaftGroup group, SteadyClock clock) {
        this.group = group;
        this.clock = clock;
        progressMicros = clock.getMicros();
        obstructedMicros = progressMicros;
        commitMicros = progressMicros;
        appliedMicros = progressMicros;
    }

    /** Returns null unless the log, which has committed {@code state}, has been unable to save for a while. */
    @Nullable
    String findError(SourceState state, @Nullable ReplaySession session) {
        long nowMicros = clock.getMicros();
        boolean isObstructed = group.getTenure() != 0 && (!group.hasQuorum() || group.isLogFull());
        recordProgress(state, session, isObstructed, nowMicros);
        if (state.finished()) {
            return null;
        } else if (group.isLeaderless() && group.isMember()) {
            return SourceStatus.NO_LEADER_ERROR;
        } else if (isObstructed && nowMicros - progressMicros >= MIN_STALL_MICROS) {
            return group.isLogFull()
                    ? "cannot save: " + group.describeFullLog()
                    : "cannot save: fewer than a majority of nodes %s are up and have caught up"
                            .formatted(group.getLog().getVoterIds());
        } else if (nowMicros - commitMicros >= MIN_DELAY_MICROS) {
            return "cannot save: the disks of a majority of nodes %s do not complete their writes"
                    .formatted(group.getLog().getVoterIds());
        } else if (nowMicros - appliedMicros >= MIN_DELAY_MICROS) {
            return "cannot save: replay on node %d waits for memory or for the object store"
                    .formatted(group.getLeaderId());
        }
        return null;
    }

    private void recordProgress(
            SourceState state, @Nullable ReplaySession session, boolean isObstructed, long nowMicros) {
        boolean hasSavedBatch = state.epoch().batchCount() > batchCount;
        batchCount = state.epoch().batchCount();
        // A seal makes the leader forget the followers' flags for a moment, so only saved batches end a stall at once.
        obstructedMicros = isObstructed ? nowMicros : obstructedMicros;
        if (hasSavedBatch || nowMicros - obstructedMicros > MAX_SEAL_MICROS) {
            progressMicros = nowMicros;
        }
        if (group.getTenure() == 0
                || commitIndex != group.getCommitIndex()
                || commitIndex == group.getLog().getLastIndex()) {
            commitIndex = group.getCommitIndex();
            commitMicros = nowMicros;
        }
        // A sender's batches are acknowledged after their replay.
        if (hasSavedBatch
                || !group.isLeader()
                || session == null
                || session.findCurrentStore() == null
                || session.getBacklogBytes() == 0
                || appliedIndex != session.getAppliedIndex()) {
            appliedIndex = session == null ? 0 : session.getAppliedIndex();
            appliedMicros = nowMicros;
        }
    }
}
