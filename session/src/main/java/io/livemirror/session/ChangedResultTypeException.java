package io.livemirror.session;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;

/** DDL changed the columns of a prepared statement. Drivers prepare it again when an error names {@link #ROUTINE}. */
public final class ChangedResultTypeException extends LivemirrorException {
    public static final String ROUTINE = "RevalidateCachedQuery";

    ChangedResultTypeException() {
        super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    }
}
