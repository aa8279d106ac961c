package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** A statement cannot use the snapshot that it began with. It has returned nothing, so its session plans it again. */
public final class StatementRestartException extends LivemirrorException {
    /** What the statement fails with if such restarts continue, or null if this one interrupts no wait. */
    private final @Nullable LivemirrorException timeoutError;

    public StatementRestartException(String message) {
        this(message, null);
    }

    StatementRestartException(String message, @Nullable LivemirrorException timeoutError) {
        super(SqlState.SERIALIZATION_FAILURE, message);
        this.timeoutError = timeoutError;
    }

    public boolean interruptsWait() {
        return timeoutError != null;
    }

    /** Fails if the statement's attempts have together waited too long for a migration or for a readable snapshot. */
    public void checkTimeout(long waitedNanos) {
        if (timeoutError != null && waitedNanos > GatewayQuery.MIGRATION_TIMEOUT_NANOS) {
            throw timeoutError;
        }
    }
}
