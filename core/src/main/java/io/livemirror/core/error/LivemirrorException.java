package io.livemirror.core.error;

import org.jspecify.annotations.Nullable;

/** An error that a user can see. Its message names the cause and is shown without a stack trace. */
public class LivemirrorException extends RuntimeException {
    private final SqlState sqlState;
    private final int position;

    public LivemirrorException(SqlState sqlState, String message) {
        this(sqlState, message, 0, null);
    }

    public LivemirrorException(SqlState sqlState, String message, @Nullable Throwable cause) {
        this(sqlState, message, 0, cause);
    }

    /** Creates an error at a 1-based character {@code position} in the SQL text, or at none if it is 0. */
    public LivemirrorException(SqlState sqlState, String message, int position, @Nullable Throwable cause) {
        super(message, cause);
        this.sqlState = sqlState;
        this.position = position;
    }

    public static LivemirrorException createUnsupported(String feature) {
        return new LivemirrorException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    public boolean isCorruption() {
        return getSqlState() == SqlState.DATA_CORRUPTED;
    }

    public SqlState getSqlState() {
        return sqlState;
    }

    public int getPosition() {
        return position;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
