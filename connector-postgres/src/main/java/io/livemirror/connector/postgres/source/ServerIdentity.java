package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.runtime.schema.SourceCheckpoint;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import java.sql.SQLException;

/**
 * The origin of a source's saved positions.
 *
 * @param timeline the server's timeline when this identity was read
 * @param slotGeneration see {@link ReplicationSlot#generation}
 */
public record ServerIdentity(String systemId, int timeline, int slotGeneration) implements SourceCheckpoint {
    private record Status(String systemId, int timeline, long flushedLsn) {}

    public static MappingStore createStore(ObjectStore objectStore, int sourceId) {
        return new MappingStore(objectStore, "postgres", sourceId, ServerIdentity.class);
    }

    public static ServerIdentity fromState(MappingState state) {
        return (ServerIdentity) state.identity();
    }

    /** Reads the identity on a replication connection. */
    public static ServerIdentity read(SourceConnection replication, ReplicationSlot slot) throws SQLException {
        Status status = readStatus(replication);
        return new ServerIdentity(status.systemId, status.timeline, slot.generation());
    }

    static int readTimeline(SourceConnection replication) throws SQLException {
        return readStatus(replication).timeline;
    }

    /** Returns when the server last started. Recovery from a crash keeps the postmaster, but resets the statistics. */
    public static long readStartMicros(SourceConnection connection) throws SQLException {
        return Long.parseLong(
                connection.queryText(
                        "SELECT (extract(epoch FROM greatest(pg_postmaster_start_time(), stats_reset)) * 1000000)::int8 FROM pg_stat_bgwriter"));
    }

    /** Returns an error that only a reload of the source repairs. */
    public static LivemirrorException createHistoryError(String cause) {
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                cause + "; run ALTER SOURCE ... [CONNECTION 'url'] RELOAD to load the source again through a new slot");
    }

    public static LivemirrorException createDivergence(String cause) {
        return createHistoryError("the server's history has diverged from the mirror's: " + cause);
    }

    /** Fails unless the server of {@code replication} is this system, and its WAL has reached {@code savedLsn}. */
    public void requirePosition(SourceConnection replication, long savedLsn) throws SQLException {
        Status current = readStatus(replication);
        if (!current.systemId.equals(systemId)) {
            throw createDivergence("it is PostgreSQL system " + current.systemId + ", not " + systemId);
        }
        if (current.flushedLsn < savedLsn) {
            throw createDivergence("its WAL ends before %s, which the mirror has applied"
                    .formatted(ReplicationSlot.formatLsn(savedLsn)));
        }
    }

    /** Fails if the server left this timeline before {@code savedLsn}. It is the check for a position without a fingerprint. */
    public void requireTimeline(SourceConnection replication, long savedLsn) throws SQLException {
        if (!hasTimelineThrough(replication, savedLsn)) {
            throw createDivergence("it left timeline %d before %s, which the mirror has applied"
                    .formatted(timeline, ReplicationSlot.formatLsn(savedLsn)));
        }
    }

    public boolean hasTimelineThrough(SourceConnection replication, long lsn) throws SQLException {
        int currentTimeline = readStatus(replication).timeline;
        return currentTimeline == timeline
                || (currentTimeline > timeline && findTimelineEnd(replication, currentTimeline) >= lsn);
    }

    /** Returns the position at which a promotion ended this timeline, or 0 if none has. */
    public long findForkLsn(SourceConnection replication) throws SQLException {
        Status current = readStatus(replication);
        return current.systemId.equals(systemId) && current.timeline > timeline
                ? findTimelineEnd(replication, current.timeline)
                : 0;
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

    private static Status readStatus(SourceConnection replication) throws SQLException {
        return replication
                .queryRows(
                        "IDENTIFY_SYSTEM",
                        row -> new Status(row.getString(1), row.getInt(2), ReplicationSlot.parseLsn(row.getString(3))))
                .getFirst();
    }
}
