package io.livemirror.connector.postgres.source;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Counts the versions of {@code pg_inherits} rows that no query sees: deleted, aborted and uncommitted ones. A bitmap index
 * scan reports their entries, and the slot's {@code catalog_xmin} keeps those of all DDL that the stream has not passed.
 */
final class InheritanceIndexes {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int MAX_CONDITION_COUNT = 256;
    private static final String SCRIPT = """
            BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL max_parallel_workers_per_gather = 0;
            SET LOCAL enable_bitmapscan = %s; SET LOCAL enable_indexscan = %s; %s; COMMIT""";

    private InheritanceIndexes() {}

    /** Returns the number of invisible versions for each of {@code conditions}, which compare only one indexed column. */
    static List<Long> countInvisibleRows(SourceConnection connection, List<String> conditions) throws SQLException {
        List<Long> counts = new ArrayList<>();
        for (List<String> group : conditions.stream()
                .gather(Gatherers.windowFixed(MAX_CONDITION_COUNT))
                .toList()) {

            for (JsonNode scan :
                    parsePlan(connection.queryScript(formatCountScript(group))).findParents("Recheck Cond")) {
                counts.add(scan.at("/Plans/0/Actual Rows").asLong()
                        - scan.path("Actual Rows").asLong());
            }
        }
        if (counts.size() != conditions.size()) {
            throw new SQLException("the server ran %d bitmap scans of pg_inherits for %d conditions"
                    .formatted(counts.size(), conditions.size()));
        }
        return counts;
    }

    static String formatCountScript(List<String> conditions) {
        return SCRIPT.formatted(
                true,
                false,
                conditions.stream()
                        .map(condition -> "SELECT inhseqno FROM pg_inherits WHERE " + condition)
                        .collect(Collectors.joining(
                                " UNION ALL ",
                                "EXPLAIN (ANALYZE, TIMING off, BUFFERS off, COSTS off, FORMAT JSON) ",
                                "")));
    }

    /** Returns the number of invisible versions with each of {@code oids} in {@code columnName}, unless it is 0. */
    static Map<Long, Long> countLinks(SourceConnection connection, String columnName, long[] oids) throws SQLException {
        List<Long> counts = countInvisibleRows(
                connection,
                Arrays.stream(oids)
                        .mapToObj(oid -> "%s = '%d'".formatted(columnName, oid))
                        .toList());
        return IntStream.range(0, oids.length)
                .filter(index -> counts.get(index) > 0)
                .boxed()
                .collect(Collectors.toMap(index -> oids[index], counts::get));
    }

    /** Makes later counts omit the versions that no slot or snapshot needs. A plain index scan marks their entries as dead. */
    static void skipObsoleteRows(SourceConnection connection) throws SQLException {
        connection.queryScript(
                SCRIPT.formatted(
                        false,
                        true,
                        "SELECT (SELECT count(inhdetachpending) FROM pg_inherits WHERE inhrelid > 0), (SELECT count(inhdetachpending) FROM pg_inherits WHERE inhparent > 0)"));
    }

    private static JsonNode parsePlan(String json) throws SQLException {
        try {
            return MAPPER.readTree(json);
        } catch (IOException exception) {
            throw new SQLException("EXPLAIN returned invalid JSON", exception);
        }
    }
}
