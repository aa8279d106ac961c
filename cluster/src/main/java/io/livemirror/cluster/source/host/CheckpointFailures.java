package io.livemirror.cluster.source.host;

import io.livemirror.cluster.source.replay.ReplayEnvironment;
import io.livemirror.cluster.source.replay.ReplaySession;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.log.raft.RaftGroup;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that this member could not write one source's checkpoints, also after it has stopped leading, so that a member
 * that can takes over. For the log thread.
 */
final class CheckpointFailures {
    /** A new leader restarts the source's connector, so failures count only at this retention or after this long. */
    private static final double MAX_RETENTION = 0.25;

    private static final long MAX_FAILURE_MICROS = TimeUnit.SECONDS.toMicros(30);
    private static final long PROBE_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(5);
    /** A store can allow reads and refuse writes, so the wait for the first probe doubles each time that one was wrong. */
    private static final long MAX_BACKOFF_MICROS = 32 * PROBE_INTERVAL_MICROS;

    /** After a checkpoint has been due for this long, the store is tested for a stall. */
    private static final long SLOW_CHECKPOINT_MICROS = TimeUnit.SECONDS.toMicros(2);

    private final RaftGroup group;
    private final StoreProbe storeProbe;
    private final ReplayEnvironment environment;
    private @Nullable String error;
    private long healthyMicros;
    private long nextProbeMicros;
    private long backoffMicros = PROBE_INTERVAL_MICROS;
    private boolean wasFailing;
    private boolean isProbing;

    CheckpointFailures(RaftGroup group, ReplayEnvironment environment, StoreProbe storeProbe) {
        this.group = group;
        this.storeProbe = storeProbe;
        this.environment = environment;
        healthyMicros = environment.clock().getMicros();
    }

    /** Returns the last failure while it should keep this member from leading, or else null. */
    @Nullable
    String findError() {
        return error;
    }

    void followSession(@Nullable ReplaySession session) {
        long nowMicros = environment.clock().getMicros();
        if (session != null
                && session.getCheckpointError() == null
                && session.getCheckpointDelayMicros() > SLOW_CHECKPOINT_MICROS
                && storeProbe.detectStall()) {
            session.recordCheckpointFailure(new IOException(
                    "the object store has not answered this node for %d s".formatted(StoreProbe.TIMEOUT_SECONDS)));
        }
        String current = session == null ? null : session.getCheckpointError();
        if (current == null) {
            healthyMicros = nowMicros;
            if (wasFailing && session != null && session.isUploader()) {
                error = null;
                backoffMicros = PROBE_INTERVAL_MICROS;
            } else if (error != null && !isProbing && !storeProbe.isStalled() && nowMicros >= nextProbeMicros) {
                startProbe();
            }
        } else if (error != null
                || nowMicros - healthyMicros > MAX_FAILURE_MICROS
                || group.computeRetention() > MAX_RETENTION) {
            error = current;
            nextProbeMicros = nowMicros + backoffMicros;
        }
        wasFailing = current != null;
    }

    private void startProbe() {
        isProbing = true;
        long deadlineMicros = environment.clock().getMicros() + TimeUnit.SECONDS.toMicros(StoreProbe.TIMEOUT_SECONDS);
        environment.restoreExecutor().execute(() -> {
            boolean isReadable = canListObjects();
            environment.logExecutor().execute(() -> {
                isProbing = false;
                nextProbeMicros = environment.clock().getMicros() + PROBE_INTERVAL_MICROS;
                if (isReadable && environment.clock().getMicros() <= deadlineMicros && !wasFailing && error != null) {
                    error = null;
                    backoffMicros = Math.min(2 * backoffMicros, MAX_BACKOFF_MICROS);
                }
            });
        });
    }

    private boolean canListObjects() {
        try {
            environment.storage().getInventory(group.getGroupId()).listObjects();
            return true;
        } catch (IOException | LivemirrorException _) {
            return false;
        }
    }
}
