package io.livemirror.connector.postgres.source;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.sql.SQLException;

/** Identifies a WAL history: a PostgreSQL cluster, and the timeline that its latest promotion started. */
public record ServerIdentity(String systemId, int timeline) {
    /** Reads the identity on a replication connection. */
    public static ServerIdentity read(SourceConnection replication) throws SQLException {
        return replication
                .queryRows("IDENTIFY_SYSTEM", row -> new ServerIdentity(row.getString(1), row.getInt(2)))
                .getFirst();
    }

    /** Fails unless the server of {@code replication} has all of this history up to {@code savedLsn}. */
    public void requireContinuation(SourceConnection replication, long savedLsn) throws SQLException {
        ServerIdentity current = read(replication);
        if (!current.systemId.equals(systemId)) {
            throw createDivergence("it is PostgreSQL system " + current.systemId + ", not " + systemId);
        }
        long sharedLsn = current.timeline == timeline
                ? ReplicationSlot.parseLsn(replication
                        .queryRows("IDENTIFY_SYSTEM", row -> row.getString(3))
                        .getFirst())
                : current.timeline < timeline ? 0 : findTimelineEnd(replication, current.timeline);
        if (sharedLsn < savedLsn) {
            throw createDivergence("it has timeline %d up to %s, and the mirror has applied it up to %s"
                    .formatted(timeline, ReplicationSlot.formatLsn(sharedLsn), ReplicationSlot.formatLsn(savedLsn)));
        }
    }

    /** A history file has a line for each ancestor: its number, the position at which it was left, and a reason. */
    private long findTimelineEnd(SourceConnection replication, int currentTimeline) throws SQLException {
        String history = replication
                .queryRows("TIMELINE_HISTORY " + currentTimeline, row -> row.getString(2))
                .getFirst();
        return history.lines()
                .filter(line -> line.startsWith(timeline + "\t"))
                .mapToLong(line -> ReplicationSlot.parseLsn(line.split("\t", -1)[1]))
                .findFirst()
                .orElse(0);
    }

    private static LivemirrorException createDivergence(String cause) {
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the server's history has diverged from the mirror's: " + cause);
    }
}
