package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.differential.QueryComparer.Verdict;
import io.livemirror.distribution.fixture.Sql;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares written and generated queries with PostgreSQL, on one source and on several. The system properties {@code
 * queries.seed}, {@code queries.count} and {@code queries.evaluationCount} choose the generated ones.
 */
class QueryStructureTest {
    private static final long SEED = Long.getLong("queries.seed", 1);
    private static final int QUERY_COUNT = Integer.getInteger("queries.count", 600);
    private static final int EVALUATION_QUERY_COUNT = Integer.getInteger("queries.evaluationCount", 400);
    private static final Map<String, Integer> ROW_COUNTS = Map.of("a", 14, "b", 9, "c", 5, "large", 60, "empty", 0);

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 3"})
    void matchesPostgres(int nodeCount, int sourceCount) throws Exception {
        try (DifferentialDatabases databases = new DifferentialDatabases(nodeCount)) {
            loadTables(databases, sourceCount);
            compareQueries(databases, SEED * 31 + sourceCount, QUERY_COUNT);
            assertHiddenRowsCauseNoError(databases);
            if (nodeCount > 1) {
                // At 0 every exchange runs. At 4 a grouping starts without its exchange, and most then exceed the
                // limit.
                for (int rowCount : List.of(0, 4)) {
                    Sql.execute(databases.livemirror, "SET exchange_min_rows = " + rowCount);
                    compareQueries(databases, SEED * 37 + rowCount, QUERY_COUNT);
                }
            }
            Map<Verdict, Long> counts = databases.checkComparisons();
            System.out.printf("sourceCount=%d: %s%n", sourceCount, counts);
            assertThat(counts.get(Verdict.SAME_ROWS)).isGreaterThan(QUERY_COUNT);
        }
    }

    /** PostgreSQL's views are no barriers by default, so it is no reference here. */
    private static void assertHiddenRowsCauseNoError(DifferentialDatabases databases) throws SQLException {
        Sql.execute(databases.livemirror, "CREATE VIEW lowest AS SELECT l.id FROM large l JOIN c ON l.id + c.id = 0");
        for (String value : List.of("1 / o.id", "(SELECT id FROM a)")) {
            assertThat(Sql.queryRows(
                            databases.livemirror,
                            "SELECT (SELECT id FROM lowest v WHERE v.id < 1 OR v.id < %s ORDER BY v.id + o.id LIMIT 1) FROM c o WHERE id = 0"
                                    .formatted(value)))
                    .containsExactly("0");
        }
    }

    static void compareStructures(DifferentialDatabases databases, long seed, int queryCount)
            throws IOException, SQLException {
        for (String sql : readQueries()) {
            databases.compareQuery(
                    sql,
                    sql.endsWith("-- ordered"),
                    sql.endsWith("-- unsupported")
                            ? Set.of(Verdict.UNSUPPORTED)
                            : Set.of(Verdict.SAME_ROWS, Verdict.SAME_ERROR));
        }
        QueryStructureGenerator generator = new QueryStructureGenerator(seed);
        for (int index = 0; index < queryCount; index++) {
            databases.compareQuery(generator.generateQuery(), false, Set.of(Verdict.SAME_ROWS, Verdict.NO_REFERENCE));
        }
    }

    private static void compareQueries(DifferentialDatabases databases, long seed, int queryCount)
            throws IOException, SQLException {
        compareStructures(databases, seed, queryCount);
        for (int index = 0; index < EVALUATION_QUERY_COUNT; index++) {
            GeneratedQuery query = EvaluationGenerator.generateQuery(seed * 1_000_000 + index);
            databases.compareQuery(query.sql(), query.isOrdered(), Set.of(Verdict.SAME_ROWS));
        }
    }

    /** One row in 12 is in another source than the others of its shard key. */
    static void loadTables(DifferentialDatabases databases, int sourceCount) throws SQLException {
        List<String> sourceNames =
                IntStream.range(0, sourceCount).mapToObj(index -> "s" + index).toList();
        for (String sourceName : sourceNames) {
            Sql.execute(databases.livemirror, "CREATE SOURCE " + sourceName);
        }
        Random random = new Random(SEED);
        for (String tableName : new TreeSet<>(ROW_COUNTS.keySet())) {
            String definition =
                    "CREATE TABLE " + tableName + " (id integer PRIMARY KEY, k integer NOT NULL, x integer, y integer)";
            Sql.execute(databases.livemirror, definition + " SHARD KEY (k)");
            // PostgreSQL resolves alias._source as a call of this function.
            Sql.execute(
                    databases.postgres,
                    definition
                            + "; CREATE FUNCTION _source(%s) RETURNS text IMMUTABLE RETURN 's' || ($1.k + $1.id %% 12 / 11) %% %d"
                                    .formatted(tableName, sourceCount));
            for (int id = 0; id < ROW_COUNTS.get(tableName); id++) {
                Sql.execute(
                        databases.postgres,
                        "INSERT INTO %s VALUES (%d, %d, nullif(%d, 5), nullif(%d, 7))"
                                .formatted(tableName, id, random.nextInt(6), random.nextInt(6), random.nextInt(8)));
            }
        }
        // PostgreSQL 18's self-join elimination merges grouping keys of the two sides, which gives wrong ROLLUP rows.
        Sql.execute(databases.postgres, "ANALYZE; SET enable_self_join_elimination = off");
        databases.applyChanges(sourceNames, sources -> {
            for (String tableName : ROW_COUNTS.keySet()) {
                databases.forEachRow(
                        tableName,
                        "TABLE " + tableName,
                        (row, result) -> sources.get((result.getInt("k") + result.getInt("id") % 12 / 11) % sourceCount)
                                .insert(row));
            }
        });
        databases.executeOnBoth("CREATE VIEW totals (key, total) AS SELECT k, sum(x) FROM a GROUP BY k");
        databases.executeOnBoth(
                "CREATE VIEW visible AS SELECT l.*, c.y AS z FROM large l LEFT JOIN c ON c.id = l.k WHERE l.x > 0");
    }

    private static List<String> readQueries() throws IOException {
        try (InputStream input = QueryStructureTest.class.getResourceAsStream("queries.sql")) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("--"))
                    .toList();
        }
    }
}
