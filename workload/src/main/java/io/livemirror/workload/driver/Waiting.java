package io.livemirror.workload.driver;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Polls a condition with a timeout. */
public final class Waiting {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private Waiting() {}

    /** Waits until {@code condition} holds, or throws an error that names {@code description}. */
    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new LivemirrorException(
                        SqlState.QUERY_CANCELED,
                        "timed out after %d s waiting until %s".formatted(timeout.toSeconds(), description));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
