package io.livemirror.cluster.source.replay;

import io.livemirror.log.raft.GroupLog;
import java.util.concurrent.TimeUnit;

/** Decides when the uploader of one source starts a checkpoint. */
final class CheckpointSchedule {
    /** A source with only heartbeats writes a checkpoint after this many intervals. */
    private static final int IDLE_INTERVAL_COUNT = 6;

    private final ReplayEnvironment environment;
    private final CommittedLog committed;
    private final GroupLog log;
    private final long intervalMicros;
    private long checkpointCount;
    private long previousMicros;
    private long earliestMicros;

    CheckpointSchedule(ReplayEnvironment environment, CommittedLog committed, GroupLog log) {
        this.environment = environment;
        this.committed = committed;
        this.log = log;
        intervalMicros = TimeUnit.MICROSECONDS.convert(environment.checkpointInterval());
        checkpointCount = committed.getCheckpointCount();
        // A random phase keeps the checkpoints of a node's sources apart.
        previousMicros = environment.clock().getMicros() - environment.random().nextLong(intervalMicros);
    }

    boolean isDue() {
        long nowMicros = environment.clock().getMicros();
        if (checkpointCount != committed.getCheckpointCount()) {
            checkpointCount = committed.getCheckpointCount();
            previousMicros = nowMicros;
            postpone();
        }
        long ageMicros = nowMicros - previousMicros;
        return nowMicros >= earliestMicros
                && committed.hasProgressAfterCheckpoint()
                && (ageMicros >= intervalMicros * (committed.hasChangesAfterCheckpoint() ? 1 : IDLE_INTERVAL_COUNT)
                        || log.getRetainedWalBytes() > environment.retainedLogBytes());
    }

    void postpone() {
        earliestMicros = environment.clock().getMicros() + intervalMicros / 10;
    }
}
