package io.livemirror.system;

import org.jspecify.annotations.Nullable;

/**
 * One session and its current or latest statement.
 *
 * @param processId its node's id times {@link #PROCESS_IDS_PER_NODE}, plus a number within the node
 * @param roleId is null from a node of release 0.3.0
 * @param state as in {@code pg_stat_activity}
 */
public record SessionStatus(
        int processId,
        String roleName,
        @Nullable Integer roleId,
        String applicationName,
        String clientAddress,
        String state,
        String statementText,
        long connectedMicros,
        long startMicros,
        long elapsedMicros,
        @Nullable Long snapshotMicros) {
    public static final int PROCESS_IDS_PER_NODE = 50_000;
    public static final String ACTIVE = "active";
}
