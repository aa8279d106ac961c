package io.livemirror.system;

import org.jspecify.annotations.Nullable;

/**
 * A request to cancel a session's statement, and optionally to end the session.
 *
 * @param secretKey if not null, the key that the session must have
 * @param roleName if not null, the role that must have opened the session
 * @param roleId if not null, the id of that role; release 0.3.0 sends and compares only the name
 * @param statementStartMicros if not null, the time at which the statement must have started
 */
public record SessionSignal(
        int processId,
        @Nullable Integer secretKey,
        @Nullable String roleName,
        @Nullable Integer roleId,
        boolean terminatesSession,
        @Nullable Long statementStartMicros) {
    /** The outcome on the session's node. */
    public enum Result {
        DELIVERED,
        NOT_FOUND,
        DENIED
    }
}
