package io.livemirror.cluster.source.replay;

import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.log.raft.RaftGroup;
import java.util.concurrent.TimeUnit;

/** Decides when the uploader of one source starts a checkpoint. */
final class CheckpointSchedule {
    /** Above this retention, a source writes a checkpoint before the interval has passed. */
    private static final double EARLY_CHECKPOINT_RETENTION = 0.3;

    /** A backup stops the horizon and waits for checkpoints, so they are then at most this far apart. */
    private static final long STOPPED_HORIZON_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(10);

    private final ReplayEnvironment environment;
    private final CommittedLog committed;
    private final RaftGroup group;
    private final long intervalMicros;
    private long checkpointCount;
    private long previousMicros;
    private long earliestMicros;
    private long lastHorizonMicros;
    private long horizonChangeMicros;

    CheckpointSchedule(ReplayEnvironment environment, CommittedLog committed, RaftGroup group) {
        this.environment = environment;
        this.committed = committed;
        this.group = group;
        intervalMicros = TimeUnit.MICROSECONDS.convert(environment.checkpointInterval());
        checkpointCount = committed.getCheckpointCount();
        // A random phase keeps the checkpoints of a node's sources apart.
        previousMicros = environment.clock().getMicros() - environment.random().nextLong(intervalMicros);
    }

    boolean isDue(long horizonMicros) {
        long nowMicros = environment.clock().getMicros();
        if (horizonMicros != lastHorizonMicros) {
            lastHorizonMicros = horizonMicros;
            horizonChangeMicros = nowMicros;
        }
        if (checkpointCount != committed.getCheckpointCount()) {
            checkpointCount = committed.getCheckpointCount();
            previousMicros = nowMicros;
            postpone();
        }
        long ageMicros = nowMicros - previousMicros;
        return nowMicros >= earliestMicros
                && committed.hasChangesAfterCheckpoint()
                // A log without a watermark may be the successor of a lost one, whose checkpoint must not be replaced.
                && committed.getState().progress().watermarkMicros() != SourceWatermark.NO_WATERMARK
                && (ageMicros >= intervalMicros
                        || Math.min(ageMicros, nowMicros - horizonChangeMicros) >= STOPPED_HORIZON_INTERVAL_MICROS
                        || group.computeRetention() > EARLY_CHECKPOINT_RETENTION);
    }

    void postpone() {
        earliestMicros =
                environment.clock().getMicros() + Math.min(intervalMicros, STOPPED_HORIZON_INTERVAL_MICROS) / 10;
    }
}
