package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;

/** A statement cannot use the snapshot that it began with. It has returned nothing, so its session plans it again. */
public final class StatementRestartException extends LivemirrorException {
    private final boolean interruptsMigrationWait;

    public StatementRestartException(String message) {
        this(message, false);
    }

    StatementRestartException(String message, boolean interruptsMigrationWait) {
        super(SqlState.SERIALIZATION_FAILURE, message);
        this.interruptsMigrationWait = interruptsMigrationWait;
    }

    public boolean interruptsMigrationWait() {
        return interruptsMigrationWait;
    }

    /** Fails if the statement's attempts have together waited too long for a migration. */
    public void checkMigrationTimeout(long waitedNanos) {
        if (interruptsMigrationWait && waitedNanos > GatewayQuery.MIGRATION_TIMEOUT_NANOS) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a table of the query is incomplete at each snapshot so far, because its source keeps altering it or superseding its generated values");
        }
    }
}
