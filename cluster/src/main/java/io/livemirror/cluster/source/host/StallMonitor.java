package io.livemirror.cluster.source.host;

import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.log.raft.RaftGroup;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds why one source's log saves nothing, for {@code system.sources.error}. For the log thread. */
final class StallMonitor {
    /** A shorter wait is ordinary backpressure, or an election. */
    private static final long MIN_STALL_MICROS = TimeUnit.SECONDS.toMicros(3);

    private static final long MAX_SEAL_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    private final RaftGroup group;
    private final SteadyClock clock;
    private long batchCount;
    private long progressMicros;
    private long obstructedMicros;

    StallMonitor(RaftGroup group, SteadyClock clock) {
        this.group = group;
        this.clock = clock;
        progressMicros = clock.getMicros();
        obstructedMicros = progressMicros;
    }

    /** Returns null unless the log, which has committed {@code state}, has been unable to save for a while. */
    @Nullable
    String findError(SourceState state) {
        long nowMicros = clock.getMicros();
        boolean isObstructed = group.getTenure() != 0 && (!group.hasQuorum() || group.isLogFull());
        // A seal makes the leader forget the followers' flags for a moment, so only saved batches end a stall at once.
        obstructedMicros = isObstructed ? nowMicros : obstructedMicros;
        if (state.epoch().batchCount() > batchCount || nowMicros - obstructedMicros > MAX_SEAL_MICROS) {
            progressMicros = nowMicros;
        }
        batchCount = state.epoch().batchCount();
        if (state.finished()) {
            return null;
        }
        if (group.isLeaderless() && group.isMember()) {
            return SourceStatus.NO_LEADER_ERROR;
        }
        if (!isObstructed || nowMicros - progressMicros < MIN_STALL_MICROS) {
            return null;
        }
        return group.isLogFull()
                ? "cannot save: " + group.describeFullLog()
                : "cannot save: fewer than a majority of nodes %s are up and have caught up"
                        .formatted(group.getLog().getVoterIds());
    }
}
