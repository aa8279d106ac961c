package io.livemirror.cluster.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;

/** A statement cannot use the snapshot that it began with. It has returned nothing, so its session plans it again. */
public final class StatementRestartException extends LivemirrorException {
    public StatementRestartException(String message) {
        super(SqlState.SERIALIZATION_FAILURE, message);
    }
}
