package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parents of the relations that were dropped with a link that no reading saw. Their only trace is in {@link
 * InheritanceIndexes}, where a search by ranges finds their OIDs. One thread at a time uses it.
 */
final class DroppedMemberFinder {
    private static final OidRange ALL_OIDS = new OidRange(0, 1L << Integer.SIZE);
    private static final int SUBRANGE_COUNT = 16;

    private static final String LOCKS_QUERY = """
            WITH held AS MATERIALIZED (TABLE pg_locks)
            SELECT r.relation::int8, x.transactionid::text::int8 FROM held r JOIN held x USING (virtualtransaction)
            WHERE r.relation = ANY (?::int8[]::oid[]) AND r.mode = 'AccessExclusiveLock' AND r.granted
              AND r.database = (SELECT oid FROM pg_database WHERE datname = current_database())
              AND x.locktype = 'transactionid' AND x.mode = 'ExclusiveLock'""";

    /** No link of an index or of a temporary table adds rows, and neither does one to a parent that is not published. */
    private static final String HARMLESS_LINKS_QUERY = """
            SELECT inhrelid::int8, count(*) FROM pg_inherits WHERE inhparent NOT IN (SELECT unnest(?::int8[]::oid[])) GROUP BY 1
            UNION ALL
            SELECT oid::int8, 2147483647 FROM pg_class WHERE oid >= 16384 AND (relkind IN ('i', 'I') OR relpersistence = 't')""";

    /** The catalog's checksum omits a relation that is unpublished at both readings. */
    private static final String WATCHED_CHECKSUM_QUERY =
            "SELECT " + CatalogVersion.formatChecksum("pg_attribute WHERE attrelid = ANY ('{%s}')");

    private record OidRange(long first, long size) {
        Stream<OidRange> splitRange() {
            long partSize = size / SUBRANGE_COUNT;
            return IntStream.range(0, SUBRANGE_COUNT)
                    .mapToObj(index -> new OidRange(first + index * partSize, partSize));
        }
    }

    /** The relations whose invisible links have been found. */
    private final NavigableSet<Long> knownOids = new TreeSet<>();

    /** Those of them that exist or are being created, and so can get further links. */
    private final Set<Long> watchedOids = new HashSet<>();

    /** By OID, the number of a relation's links that the previous reading accounts for. */
    private Map<Long, Long> explainedCounts = Map.of();

    private Set<Long> existingOids = Set.of();

    /** Whether a reading has seen each watched relation, so that its drop will change {@link #watchedChecksum}. */
    private boolean hasSeenWatched = true;

    private boolean hasParents;
    private String watchedChecksum = "";
    private boolean hasAlteredRelations;

    /** Takes each of a session's readings in order, and returns the published relations that can have had such a member. */
    Set<Long> findParents(SourceConnection connection, Publication publication, boolean hasNewCatalog)
            throws SQLException {
        hasAlteredRelations = false;
        if (hasNewCatalog) {
            hasParents = !filterOids(connection, publication.listRelationOids(), "relhassubclass")
                    .isEmpty();
        } else if (!hasParents) {
            return Set.of();
        }
        boolean hasNewOids = findNewOids(connection);
        String previousChecksum = watchedChecksum;
        String checksumQuery = formatChecksumQuery();
        watchedChecksum = checksumQuery == null ? "" : connection.queryScript(checksumQuery);
        hasAlteredRelations = !watchedChecksum.equals(previousChecksum);
        boolean hasUnexplainedDrop = (hasNewOids || hasNewCatalog || hasAlteredRelations || !hasSeenWatched)
                && removeDroppedOids(connection);
        if (hasNewCatalog) {
            explainedCounts = readExplainedCounts(connection, publication);
        }
        if (!hasUnexplainedDrop) {
            return Set.of();
        }
        InheritanceIndexes.skipObsoleteRows(connection);
        return InheritanceIndexes.countLinks(connection, "inhparent", publication.listRelationOids())
                .keySet();
    }

    /** Returns whether the last {@link #findParents} found DDL on a relation with an invisible link. */
    boolean hasAlteredRelations() {
        return hasAlteredRelations;
    }

    /** Returns the only queries of the next {@link #findParents} if no DDL precedes it. */
    List<String> listFirstScripts() {
        return !hasParents
                ? List.of()
                : Stream.concat(
                                Stream.of(InheritanceIndexes.formatCountScript(listConditions(List.of(ALL_OIDS)))),
                                Stream.ofNullable(formatChecksumQuery()))
                        .toList();
    }

    private @Nullable String formatChecksumQuery() {
        String oids = watchedOids.stream()
                .filter(knownOids::contains)
                .map(String::valueOf)
                .collect(Collectors.joining(","));
        return oids.isEmpty() ? null : WATCHED_CHECKSUM_QUERY.formatted(oids);
    }

    private List<String> listConditions(List<OidRange> ranges) {
        List<String> rangeConditions = new ArrayList<>();
        for (OidRange range : ranges) {
            // The total comes first, so a concurrent VACUUM can only raise the difference.
            rangeConditions.add("inhrelid BETWEEN '%d' AND '%d'".formatted(range.first, range.first + range.size - 1));
            rangeConditions.add(getKnownOids(range).stream()
                    .map(oid -> "," + oid)
                    .collect(Collectors.joining("", "inhrelid = ANY ('{0", "}')")));
        }
        return rangeConditions;
    }

    private boolean findNewOids(SourceConnection connection) throws SQLException {
        List<OidRange> ranges = filterRanges(connection, List.of(ALL_OIDS));
        if (!ranges.isEmpty()) {
            InheritanceIndexes.skipObsoleteRows(connection);
        }
        while (!ranges.isEmpty() && ranges.getFirst().size > 1) {
            ranges = filterRanges(
                    connection, ranges.stream().flatMap(OidRange::splitRange).toList());
        }
        for (OidRange range : ranges) {
            knownOids.add(range.first);
            watchedOids.add(range.first);
        }
        return !ranges.isEmpty();
    }

    /** Returns the ranges with an invisible link of an unknown relation, and forgets the relations that have none left. */
    private List<OidRange> filterRanges(SourceConnection connection, List<OidRange> ranges) throws SQLException {
        Iterator<Long> counts = InheritanceIndexes.countInvisibleRows(connection, listConditions(ranges))
                .iterator();
        List<OidRange> matches = new ArrayList<>();
        for (OidRange range : ranges) {
            long totalCount = counts.next();
            long knownCount = counts.next();
            if (knownCount == 0) {
                getKnownOids(range).clear();
            }
            if (totalCount > knownCount) {
                matches.add(range);
            }
        }
        return matches;
    }

    private Set<Long> getKnownOids(OidRange range) {
        return knownOids.subSet(range.first, range.first + range.size);
    }

    /** Stops watching the dropped relations, and returns whether one had more links than the previous reading explains. */
    private boolean removeDroppedOids(SourceConnection connection) throws SQLException {
        if (watchedOids.isEmpty()) {
            return false;
        }
        long[] oids = watchedOids.stream().mapToLong(Long::longValue).toArray();
        // The locks are read before pg_class, so a relation whose creation commits meanwhile is in one of them.
        XidSnapshot snapshot = XidSnapshot.read(connection);
        Set<Long> lockedOids = Set.copyOf(connection.queryRows(
                LOCKS_QUERY, row -> snapshot.includesTransaction((int) row.getLong(2)) ? 0L : row.getLong(1), (Object)
                        oids));
        Set<Long> previousOids = existingOids;
        existingOids = filterOids(connection, oids, "true");
        long[] droppedOids = Arrays.stream(oids)
                .filter(oid -> !lockedOids.contains(oid) && !existingOids.contains(oid))
                .toArray();
        Arrays.stream(droppedOids).forEach(watchedOids::remove);
        hasSeenWatched = previousOids.containsAll(watchedOids) && existingOids.containsAll(watchedOids);
        return InheritanceIndexes.countLinks(connection, "inhrelid", droppedOids).entrySet().stream()
                .anyMatch(count -> count.getValue() > explainedCounts.getOrDefault(count.getKey(), 0L));
    }

    private static Map<Long, Long> readExplainedCounts(SourceConnection connection, Publication publication)
            throws SQLException {
        Map<Long, Long> counts = new HashMap<>();
        publication
                .tables()
                .forEach(table -> table.hierarchy().members().keySet().forEach(oid -> counts.put(oid, 1L)));
        connection.queryRows(
                HARMLESS_LINKS_QUERY, row -> counts.merge(row.getLong(1), row.getLong(2), Long::sum), (Object)
                        publication.listRelationOids());
        return counts;
    }

    /** Returns those of the relations {@code oids} whose row in {@code pg_class} matches {@code condition}. */
    private static Set<Long> filterOids(SourceConnection connection, long[] oids, String condition)
            throws SQLException {
        return Set.copyOf(connection.queryRows(
                "SELECT oid::int8 FROM pg_class WHERE oid = ANY (?::int8[]::oid[]) AND " + condition,
                row -> row.getLong(1),
                (Object) oids));
    }
}
