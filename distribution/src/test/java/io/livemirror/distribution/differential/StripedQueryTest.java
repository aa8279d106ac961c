package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Sql;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the queries of {@link QueryStructureTest} with PostgreSQL while each row is a stripe, on replicas and on scan workers. */
class StripedQueryTest {
    private static final long SEED = Long.getLong("queries.seed", 1);
    private static final int QUERY_COUNT = Integer.getInteger("queries.count", 300);
    private static final String STRIPED_QUERY = "SELECT id FROM large WHERE x > 0";

    @ParameterizedTest
    @CsvSource({"2, 1, 0", "1, 2, 3"})
    void matchesPostgres(int nodeCount, int sourceCount, int workerCount) throws Exception {
        try (DifferentialDatabases databases = new DifferentialDatabases(nodeCount)) {
            databases.cluster.setScanWorkerCount(workerCount);
            QueryStructureTest.loadTables(databases, sourceCount);
            Sql.execute(
                    databases.livemirror,
                    "SET scan_stripe_rows = 1; SET exchange_min_rows = 0; SET aggregate_cache = off");
            databases.waitForCounter(
                    STRIPED_QUERY,
                    workerCount == 0 ? "Striped fragments: 2" : "Fragments on scan workers: " + workerCount);
            QueryStructureTest.compareStructures(databases, SEED * 41 + sourceCount, QUERY_COUNT);
            assertThat(databases.checkComparisons().get(QueryComparer.Verdict.SAME_ROWS))
                    .isGreaterThan(QUERY_COUNT);
        }
    }
}
