package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables that can have had a partition or a child only between two readings, whose rows the stream never sent.
 * Their own catalog rows show nothing of it (journal/bugs/b6-transient-partition.md). One thread at a time uses it.
 */
public final class TransientMemberDetector {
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
    private final DroppedMemberFinder droppedMembers = new DroppedMemberFinder();

    public TransientMemberDetector(String slotName) {
        this.slotName = slotName;
    }

    /** Makes the first query of the next reading also run the usual ones of {@link #detectMembers}. */
    public void prefetchQueries(SourceConnection connection) {
        connection.prefetchScripts(droppedMembers.listFirstScripts());
    }

    /** Takes each of a session's readings in order. */
    public List<Detection> detectMembers(SourceConnection connection, Publication publication) throws SQLException {
        CatalogVersion version = publication.version();
        List<Detection> detections = new ArrayList<>();
        boolean hasNewCatalog = previous == null || !version.hasSameCatalog(previous);
        if (previous == null || !version.snapshot().equals(previous.snapshot())) {
            Set<Long> oids = droppedMembers.findParents(connection, publication, hasNewCatalog);
            if (!oids.isEmpty()) {
                detections.add(new Detection(oids, HeartbeatEmitter.readClockMicros(connection)));
            }
            hasNewCatalog |= droppedMembers.hasAlteredRelations();
        }
        if (hasNewCatalog) {
            Set<Trace> traces = Set.copyOf(connection.queryRows(
                    TRACES_QUERY,
                    row -> new Trace(row.getLong(1), row.getLong(2), row.getLong(3)),
                    slotName,
                    publication.listRelationOids()));
            Set<Long> oids = confirmParents(
                    connection,
                    traces.stream()
                            .filter(trace -> !knownTraces.contains(trace))
                            .toList());
            if (!oids.isEmpty()) {
                detections.add(new Detection(oids, HeartbeatEmitter.readClockMicros(connection)));
            }
            knownTraces = traces;
        }
        previous = version;
        return detections;
    }

    /** Other DDL leaves the same traces, but removes no link of the member or of the parent. */
    private static Set<Long> confirmParents(SourceConnection connection, List<Trace> traces) throws SQLException {
        if (!traces.isEmpty()) {
            InheritanceIndexes.skipObsoleteRows(connection);
        }
        Set<Long> memberOids =
                filterUnlinkedOids(connection, "inhrelid", traces.stream().map(Trace::memberOid));
        return filterUnlinkedOids(
                connection,
                "inhparent",
                traces.stream()
                        .filter(trace -> memberOids.contains(trace.memberOid))
                        .map(Trace::parentOid));
    }

    private static Set<Long> filterUnlinkedOids(SourceConnection connection, String columnName, Stream<Long> oids)
            throws SQLException {
        return InheritanceIndexes.countLinks(
                        connection,
                        columnName,
                        oids.mapToLong(Long::longValue).distinct().toArray())
                .keySet();
    }

    /** Returns the published relations that can have had a partition or a child since the stream's position. */
    public Set<Long> readPossibleParents(SourceConnection connection, Publication publication) throws SQLException {
        return filterUnlinkedOids(
                connection,
                "inhparent",
                connection
                        .queryRows(
                                PARENTS + "SELECT oid::int8 FROM parent",
                                row -> row.getLong(1),
                                slotName,
                                publication.listRelationOids())
                        .stream());
    }
}
