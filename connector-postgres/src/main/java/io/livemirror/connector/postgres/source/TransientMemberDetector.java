package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables that can have had a partition or a child only between two readings, whose rows the stream never sent.
 * Their own catalog rows show nothing of it (journal/b6-transient-partition.md). One thread at a time uses it.
 */
public final class TransientMemberDetector {
    /** Above the interval of the periodic readings, so only a mirror that was stopped or blocked has such a gap. */
    private static final long MIN_GAP_MICROS = 1_000_000;

    private static final long MAX_STATISTICS_LAG_MICROS = 11_000_000;

    /** ANALYZE resets {@code relhassubclass}, with a new row version. The slot's horizon precedes all DDL that the stream has not passed. */
    private static final String PARENTS = """
            WITH horizon AS (SELECT age(catalog_xmin) AS max_age FROM pg_replication_slots WHERE slot_name = ?),
            parent AS MATERIALIZED (
                SELECT c.oid, c.relkind, ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) AS names
                FROM horizon, pg_class c
                WHERE c.oid = ANY (?::int8[]::oid[])
                  AND (c.relkind = 'p' OR c.relhassubclass OR (NOT c.relispartition AND age(c.xmin) BETWEEN 0 AND max_age
                       AND pg_stat_get_analyze_count(c.oid) + pg_stat_get_autoanalyze_count(c.oid) > 0)))
            """;

    /** DETACH and NO INHERIT replace the row of each inherited column. Later DDL can have renamed or dropped some of those. */
    private static final String TRACES_QUERY = PARENTS + """
            , altered AS MATERIALIZED (
                SELECT a.attrelid AS oid, array_agg(a.attname) AS names, count(DISTINCT a.xmin || '/' || a.cmin) AS command_count,
                       sum(a.xmin::text::int8) AS version
                FROM horizon, pg_attribute a JOIN pg_attribute s ON s.attrelid = a.attrelid AND s.attnum = -1
                WHERE a.attrelid >= 16384 AND a.attnum > 0 AND age(a.xmin) BETWEEN 0 AND max_age
                  AND NOT (a.xmin = s.xmin AND a.cmin = s.cmin)
                GROUP BY 1)
            SELECT p.oid::int8, m.oid::int8, m.version::int8 FROM parent p JOIN altered m ON m.oid <> p.oid
            JOIN pg_class c ON c.oid = m.oid AND c.relpersistence <> 't'
            WHERE (m.names @> p.names OR (m.command_count > 1 AND cardinality(m.names) >= cardinality(p.names)))
              AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = m.oid AND inhparent = p.oid)""";

    /** The relations {@code parentOids} can have had an unseen member until the source's time {@code untilMicros}. */
    public record Detection(Set<Long> parentOids, long untilMicros) {}

    private record Trace(long parentOid, long memberOid, long version) {}

    private final String slotName;
    private Set<Trace> knownTraces = Set.of();
    private @Nullable CatalogVersion previous;
    private @Nullable Long removedLinkCount;
    private long gapEndMicros;

    /** {@code removedLinkCount} is that of the previous session's last reading, if it is known. */
    public TransientMemberDetector(String slotName, @Nullable Long removedLinkCount) {
        this.slotName = slotName;
        this.removedLinkCount = removedLinkCount;
    }

    /** Takes each of a session's readings in order. */
    public List<Detection> detectMembers(SourceConnection connection, Publication publication) throws SQLException {
        CatalogVersion version = publication.version();
        List<Detection> detections = new ArrayList<>();
        if (previous == null || version.endMicros() - previous.endMicros() > MIN_GAP_MICROS) {
            gapEndMicros = version.endMicros();
        }
        // A member that was dropped leaves only this count, which names no parent.
        if (removedLinkCount != null
                && removedLinkCount != version.removedLinkCount()
                && version.startMicros() - gapEndMicros < MAX_STATISTICS_LAG_MICROS) {
            detections.add(new Detection(readPossibleParents(connection, publication), gapEndMicros));
        }
        if (previous == null || !version.hasSameCatalog(previous)) {
            Set<Trace> traces = Set.copyOf(connection.queryRows(
                    TRACES_QUERY,
                    row -> new Trace(row.getLong(1), row.getLong(2), row.getLong(3)),
                    slotName,
                    listOids(publication)));
            Set<Long> oids = traces.stream()
                    .filter(trace -> !knownTraces.contains(trace))
                    .map(Trace::parentOid)
                    .collect(Collectors.toSet());
            if (!oids.isEmpty()) {
                detections.add(new Detection(oids, HeartbeatEmitter.readClockMicros(connection)));
            }
            knownTraces = traces;
        }
        previous = version;
        removedLinkCount = version.removedLinkCount();
        return detections;
    }

    /** Returns the published relations that can have had a partition or a child since the stream's position. */
    public Set<Long> readPossibleParents(SourceConnection connection, Publication publication) throws SQLException {
        return Set.copyOf(connection.queryRows(
                PARENTS + "SELECT oid::int8 FROM parent", row -> row.getLong(1), slotName, listOids(publication)));
    }

    private static long[] listOids(Publication publication) {
        return publication.tables().stream()
                .flatMapToLong(table -> Arrays.stream(table.listRelationOids()))
                .toArray();
    }
}
