package io.livemirror.cluster.source.replay;

import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.raft.RaftGroup;
import java.util.concurrent.TimeUnit;

/** Decides when the uploader of one source starts a checkpoint. */
final class CheckpointSchedule {
    /** Above this retention, a source writes a checkpoint before the interval has passed. */
    private static final double EARLY_CHECKPOINT_RETENTION = 0.3;

    /** A backup stops the horizon and waits for checkpoints, so they are then at most this far apart. */
    private static final long STOPPED_HORIZON_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(10);

    /**
     * A cursor stops the horizon until a checkpoint has its snapshot, and history grows meanwhile. One early checkpoint
     * follows after one to three times this much log, at random so that the sources do not all write at once.
     */
    private static final long STOPPED_HORIZON_LOG_BYTES = 2 << 20;

    private final ReplayEnvironment environment;
    private final CommittedLog committed;
    private final RaftGroup group;
    private final long intervalMicros;
    private long backupWaitMicros;
    private long catalogVersion;
    /** The commit index when {@link #catalogVersion} was first seen. */
    private long definitionIndex;

    private long checkpointCount;
    private long previousMicros;
    private long earliestMicros;
    private long lastHorizonMicros;
    private long horizonChangeMicros;
    private final long maxStoppedLogBytes;

    /** The last index of the log when the horizon changed, or {@link Long#MAX_VALUE} after the early checkpoint. */
    private long horizonChangeIndex = Long.MAX_VALUE;

    CheckpointSchedule(ReplayEnvironment environment, CommittedLog committed, RaftGroup group) {
        this.environment = environment;
        this.committed = committed;
        this.group = group;
        intervalMicros = TimeUnit.MICROSECONDS.convert(environment.checkpointInterval());
        checkpointCount = committed.getCheckpointCount();
        // A random phase keeps the checkpoints of a node's sources apart.
        long phaseMicros = environment.random().nextLong(intervalMicros);
        previousMicros = environment.clock().getMicros() - phaseMicros;
        maxStoppedLogBytes = (long) (STOPPED_HORIZON_LOG_BYTES * (1 + 2.0 * phaseMicros / intervalMicros));
    }

    void setBackupWait(long waitMicros) {
        backupWaitMicros = waitMicros;
    }

    boolean isDue(long horizonMicros) {
        if (catalogVersion != committed.getState().catalogVersion()) {
            catalogVersion = committed.getState().catalogVersion();
            definitionIndex = group.getCommitIndex();
        }
        long nowMicros = environment.clock().getMicros();
        if (horizonMicros != lastHorizonMicros) {
            lastHorizonMicros = horizonMicros;
            horizonChangeMicros = nowMicros;
            horizonChangeIndex = group.getLog().getLastIndex();
        }
        if (checkpointCount != committed.getCheckpointCount()) {
            checkpointCount = committed.getCheckpointCount();
            previousMicros = nowMicros;
            horizonChangeIndex = hasLongHistory(nowMicros) ? Long.MAX_VALUE : horizonChangeIndex;
            postpone();
        }
        long ageMicros = nowMicros - previousMicros;
        return nowMicros >= earliestMicros
                && committed.hasChangesAfterCheckpoint()
                && (ageMicros >= intervalMicros
                        || Math.min(ageMicros, nowMicros - horizonChangeMicros) >= STOPPED_HORIZON_INTERVAL_MICROS
                        || hasLongHistory(nowMicros)
                        || isBackupWaitingForDefinitions()
                        || group.delaysErasure()
                        || group.computeRetention() > EARLY_CHECKPOINT_RETENTION);
    }

    /** A backup needs a checkpoint of every source after the last DDL, which frequent DDL and random phases would prevent. */
    private boolean isBackupWaitingForDefinitions() {
        return backupWaitMicros > STOPPED_HORIZON_INTERVAL_MICROS + STOPPED_HORIZON_INTERVAL_MICROS / 2
                && committed.getCheckpointCutIndex() < definitionIndex;
    }

    private boolean hasLongHistory(long nowMicros) {
        GroupLog log = group.getLog();
        long afterIndex = Math.max(horizonChangeIndex, log.getSnapshot().index());
        return nowMicros - horizonChangeMicros >= STOPPED_HORIZON_INTERVAL_MICROS / 10
                && afterIndex < log.getLastIndex()
                && log.countBytes(afterIndex, log.getLastIndex()) >= maxStoppedLogBytes;
    }

    void postpone() {
        earliestMicros =
                environment.clock().getMicros() + Math.min(intervalMicros, STOPPED_HORIZON_INTERVAL_MICROS) / 10;
    }
}
