package io.livemirror.cluster.source.host;

import io.livemirror.cluster.source.replay.ReplayEnvironment;
import io.livemirror.core.error.LivemirrorException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Measures whether the object store answers this node promptly. A checkpoint's duration does not show that, because it
 * depends on its size. For the log thread.
 */
final class StoreProbe {
    static final int TIMEOUT_SECONDS = 3;

    private static final long TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(TIMEOUT_SECONDS);
    /** A write waits for a sync, which a busy disk can delay for seconds. */
    private static final long WRITE_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final long INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(2);

    /** No source has this id, so its listing is one small request. */
    private static final int UNUSED_SOURCE_ID = 0;

    private final ReplayEnvironment environment;
    private long startMicros;
    private boolean isRunning;
    private volatile long timeoutMicros;

    StoreProbe(ReplayEnvironment environment) {
        this.environment = environment;
        startMicros = environment.clock().getMicros() - INTERVAL_MICROS;
    }

    /** Starts a request if one is due, and returns whether the running one has exceeded the timeout. */
    boolean detectStall() {
        long nowMicros = environment.clock().getMicros();
        if (!isRunning && nowMicros - startMicros >= INTERVAL_MICROS) {
            isRunning = true;
            startMicros = nowMicros;
            timeoutMicros = TIMEOUT_MICROS;
            environment.restoreExecutor().execute(this::sendRequest);
        }
        return isStalled();
    }

    boolean isStalled() {
        return isRunning && environment.clock().getMicros() - startMicros > timeoutMicros;
    }

    private void sendRequest() {
        try {
            environment.storage().getInventory(UNUSED_SOURCE_ID).listObjects();
            // A hung mount can answer the listing from the kernel's cache, and its writes have no timeout.
            timeoutMicros = WRITE_TIMEOUT_MICROS;
            environment.storage().getInventory(UNUSED_SOURCE_ID).writeProbe();
        } catch (IOException | LivemirrorException _) {
            // A prompt error is no stall, and the checkpoint reports its own.
        }
        environment.logExecutor().execute(() -> isRunning = false);
    }
}
