package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.differential.QueryComparer.Verdict;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestPostgres;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Compares the values, column names, types and error codes of generated queries with a real PostgreSQL server's. Each
 * query has its own seed. {@code -Ddifferential.firstSeed} and {@code -Ddifferential.queryCount} select the range.
 */
class DifferentialTest {
    private static final long FIRST_SEED = Long.getLong("differential.firstSeed", 0);
    private static final int QUERY_COUNT = Integer.getInteger("differential.queryCount", 3000);

    @Test
    void generatedQueriesReturnPostgresAnswers() throws Exception {
        Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);
        List<String> wrongAnswers = new ArrayList<>();
        try (TestPostgres server = new TestPostgres();
                TestCluster cluster = new TestCluster();
                Connection postgres = server.connect();
                Connection livemirror = cluster.connect(1)) {
            SampleTables.createTables(
                    postgres,
                    livemirror,
                    (sourceName, changeLog) ->
                            cluster.ingest(sourceName, changeLog).requireSuccess());
            QueryComparer comparer = new QueryComparer(postgres, livemirror);
            for (long seed = FIRST_SEED; seed < FIRST_SEED + QUERY_COUNT; seed++) {
                QueryComparer.Comparison comparison = comparer.compareAnswers(GeneratedQuery.generateQuery(seed));
                counts.merge(comparison.verdict(), 1, Integer::sum);
                if (comparison.verdict() == Verdict.WRONG) {
                    wrongAnswers.add("seed " + seed + ": " + comparison.report());
                }
            }
        }
        System.out.println("Verdicts of " + QUERY_COUNT + " queries: " + counts);
        assertThat(wrongAnswers).isEmpty();
        assertThat(counts.get(Verdict.SAME_ROWS))
                .as("queries whose rows were compared")
                .isGreaterThan(QUERY_COUNT * 3 / 4);
    }
}
