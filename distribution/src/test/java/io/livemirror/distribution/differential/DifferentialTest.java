package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.differential.QueryComparer.Verdict;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares the values, column names, types and error codes of generated queries with a real PostgreSQL server's. Each
 * query has its own seed. {@code -Ddifferential.firstSeed} and {@code -Ddifferential.queryCount} select the range.
 */
class DifferentialTest {
    private static final long FIRST_SEED = Long.getLong("differential.firstSeed", 0);
    private static final int QUERY_COUNT = Integer.getInteger("differential.queryCount", 3000);
    private static final int NODE_COUNT = 3;

    private final Map<Verdict, Integer> counts = new ConcurrentHashMap<>();
    private final Map<String, Integer> refusalCounts = new ConcurrentHashMap<>();
    private final Queue<String> wrongAnswers = new ConcurrentLinkedQueue<>();

    @Test
    void generatedQueriesReturnPostgresAnswers() throws Exception {
        try (TestPostgres server = new TestPostgres();
                TestCluster cluster = new TestCluster(NODE_COUNT, "1g");
                ExecutorService executor = Executors.newFixedThreadPool(NODE_COUNT)) {
            String barrier;
            try (Connection postgres = server.connect();
                    Connection livemirror = cluster.connect(1)) {
                barrier = SampleTables.createTables(server, postgres, livemirror);
            }
            List<Future<Void>> workers = IntStream.rangeClosed(1, NODE_COUNT)
                    .mapToObj(nodeId -> executor.submit(() -> compareOnNode(server, cluster, nodeId, barrier)))
                    .toList();
            for (Future<Void> worker : workers) {
                worker.get();
            }
        }
        System.out.println("Verdicts of " + QUERY_COUNT + " queries: " + new TreeMap<>(counts));
        System.out.println("Refusals: " + new TreeMap<>(refusalCounts));
        assertThat(wrongAnswers).isEmpty();
        assertThat(counts.get(Verdict.SAME_ROWS))
                .as("queries whose rows were compared")
                .isGreaterThan(QUERY_COUNT * 3 / 4);
    }

    /** Sends this node's share of the queries to it. */
    private Void compareOnNode(TestPostgres server, TestCluster cluster, int nodeId, String barrier)
            throws IOException, SQLException {
        try (Connection postgres = server.connect();
                Connection livemirror = cluster.connect(nodeId)) {
            Sql.execute(livemirror, barrier);
            QueryComparer comparer = new QueryComparer(postgres, livemirror);
            for (long seed = FIRST_SEED + nodeId - 1; seed < FIRST_SEED + QUERY_COUNT; seed += NODE_COUNT) {
                QueryComparer.Comparison comparison = comparer.compareAnswers(GeneratedQuery.generateQuery(seed));
                counts.merge(comparison.verdict(), 1, Integer::sum);
                if (comparison.verdict() == Verdict.UNSUPPORTED) {
                    refusalCounts.merge(
                            comparison
                                    .report()
                                    .replaceFirst("(?s).*0A000 ERROR: ", "")
                                    .replaceFirst(".* is not supported for type .*", "an opaque type"),
                            1,
                            Integer::sum);
                } else if (comparison.verdict() == Verdict.WRONG) {
                    wrongAnswers.add("%nseed %d: %s".formatted(seed, comparison.report()));
                    System.out.println("Seed " + seed + " differs: " + comparison.report());
                }
            }
        }
        return null;
    }
}
