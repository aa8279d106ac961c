package io.livemirror.distribution.resource;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.Waits;
import io.livemirror.server.local.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Expensive statements and transactions against nodes with the least permitted memory. {@code -Dlivemirror.stressSeconds=1800}
 * lengthens the generated load, and {@code -Dlivemirror.seed} changes it.
 */
class ResourceLimitTest {
    private static final Duration STRESS_DURATION = Duration.ofSeconds(Long.getLong("livemirror.stressSeconds", 20));
    private static final long SEED = Long.getLong("livemirror.seed", 1);
    private static final int NODE_COUNT = 3;
    private static final int STATEMENT_SESSION_COUNT = 9;
    private static final int HEAVY_QUERY_COUNT = 600;

    /** Insufficient resources, a program limit, and the statement timeout. */
    private static final String REFUSAL_STATES = "53...|54...|57014";

    private static TestCluster cluster;

    private final Map<String, Long> outcomeCounts = new ConcurrentSkipListMap<>();

    private interface LoadStep {
        void runStep() throws Exception;
    }

    @BeforeAll
    static void startCluster() throws IOException, SQLException {
        cluster = new TestCluster(NODE_COUNT, "1g");
        ExpensiveChanges.createTables(cluster);
        List<String> sourceNames = List.of("counters", "documents", "revisions");
        for (String sourceName : sourceNames) {
            cluster.execute("CREATE SOURCE " + sourceName);
        }
        for (String sourceName : sourceNames) {
            try (ExpensiveChanges changes = new ExpensiveChanges(cluster, sourceName)) {
                changes.insertWideRows(IntStream.range(0, ExpensiveChanges.WIDE_ROW_COUNT)
                        .filter(id -> id % sourceNames.size() == sourceNames.indexOf(sourceName)));
            }
        }
        // The snapshot then passes the last source's rows.
        for (String sourceName : sourceNames) {
            try (ExpensiveChanges changes = new ExpensiveChanges(cluster, sourceName)) {
                changes.setCounters(1);
            }
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    @AfterEach
    void assertNodesAnswer() throws IOException {
        for (NodeStatus node : cluster.getProcesses().getStatus()) {
            assertThat(node.running()).as("node %d runs", node.id()).isTrue();
            assertThat(Files.readAllLines(node.logFile())).noneMatch(line -> line.contains("OutOfMemoryError"));
            Waits.waitUntil(() -> {
                try (Connection connection = cluster.connect(node.id())) {
                    assertThat(Sql.queryRows(connection, "SELECT count(*) FROM wide"))
                            .containsExactly(String.valueOf(ExpensiveChanges.WIDE_ROW_COUNT));
                }
            });
        }
    }

    private static void assertRefusal(SQLException error, String statementKind) {
        assertThat(error.getSQLState()).as("%s: %s", statementKind, error).matches(REFUSAL_STATES);
        assertThat(error.getMessage()).as(statementKind).doesNotContain("Java heap");
    }

    @Test
    void replaysUpdatesThatOmitALongValueAgainAfterARestart() throws Exception {
        try (ExpensiveChanges changes = new ExpensiveChanges(cluster, "revisions")) {
            changes.insertDocument(1, 1 << 20);
            changes.reviseDocument(1, 2000);
            cluster.getProcesses().kill();
            cluster.startStoppedNodes();
            try (Connection connection = cluster.connect(1)) {
                changes.assertDocuments(connection);
            }
        }
    }

    @Test
    void storesValuesOfMillionsOfElements() throws Exception {
        try (ExpensiveChanges changes = new ExpensiveChanges(cluster, "documents");
                Connection connection = cluster.connect(1)) {
            changes.insertCollection(5_000_000);
            Sql.execute(connection, "SET snapshot_sources = 'documents'");
            Waits.waitUntil(() -> assertThat(Sql.queryRows(connection, "SELECT count(*) FROM collection"))
                    .containsExactly("1"));
        }
    }

    @Test
    void replaysAndAnswersLookupsWhileHeavyQueriesNeverEnd() throws Exception {
        List<Statement> scans = new ArrayList<>();
        List<Future<Boolean>> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool();
                ExpensiveChanges counters = new ExpensiveChanges(cluster, "counters");
                Connection connection = cluster.connect(1)) {
            try {
                while (scans.size() < HEAVY_QUERY_COUNT) {
                    Statement scan = cluster.connect(1).createStatement();
                    scans.add(scan);
                    results.add(executor.submit(
                            () -> scan.execute("SELECT sum(id % x) FROM wide, generate_series(1, 1000000000 + id) x")));
                }
                Waits.waitUntil(() -> assertThat(
                                Sql.queryRows(
                                        connection,
                                        "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SELECT sum%' AND state = 'active'"))
                        .containsExactly(String.valueOf(HEAVY_QUERY_COUNT)));
                Sql.execute(connection, "SET snapshot_sources = 'counters'");
                for (int round = 0; round < 10; round++) {
                    counters.setCounters(2000);
                    Waits.waitUntil(
                            () -> assertThat(Sql.queryRows(connection, "SELECT value FROM counter WHERE id = 1999"))
                                    .containsExactly(String.valueOf(counters.getSequence())));
                }
                assertThat(results).noneMatch(Future::isDone);
            } finally {
                for (Statement scan : scans) {
                    scan.getConnection().abort(Runnable::run);
                }
            }
            Waits.waitUntil(() -> assertThat(Sql.queryRows(
                            connection, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SELECT sum%'"))
                    .containsExactly("0"));
        }
    }

    @Test
    void refusesAConstantThatExceedsTheMemory() {
        String sql = "SELECT cardinality(string_to_array(repeat('a,', 40000000), ','))";
        assertThatThrownBy(() -> cluster.queryRows(sql))
                .isInstanceOfSatisfying(SQLException.class, error -> assertRefusal(error, sql));
    }

    @Test
    void boundsThePlanCacheByTheSizeOfItsConstants() throws Exception {
        try (Connection connection = cluster.connect(1)) {
            for (int index = 0; index < 100; index++) {
                assertThat(Sql.queryRows(
                                connection,
                                "SELECT length(repeat('x', %d) || random()::text) > 0".formatted(5_000_000 + index)))
                        .containsExactly("t");
            }
        }
    }

    @Test
    void boundsTheAggregateCacheByTheSizeOfItsConstants() throws Exception {
        try (Connection connection = cluster.connect(1)) {
            for (int index = 0; index < 200; index++) {
                String sql = "SELECT count(*) FROM wide WHERE id < 3 AND text_1 <> repeat('x', %d)"
                        .formatted(2_000_000 + index);
                assertThat(Sql.queryRows(connection, sql)).containsExactly("3");
            }
        }
    }

    @Test
    void answersOrRefusesViewsThatEachReadThePreviousOneTwice() throws Exception {
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "SET statement_timeout = '5s'");
            Sql.execute(connection, "CREATE VIEW doubled_0 AS SELECT id FROM counter");
            assertThatThrownBy(() -> {
                        for (int level = 0; level < 22; level++) {
                            Sql.execute(
                                    connection,
                                    "CREATE VIEW doubled_%d AS SELECT id FROM doubled_%d UNION ALL SELECT id FROM doubled_%2$d"
                                            .formatted(level + 1, level));
                        }
                        Sql.queryRows(connection, "SELECT count(*) FROM doubled_22");
                    })
                    .isInstanceOfSatisfying(SQLException.class, error -> assertRefusal(error, "nested views"));
        }
    }

    @Test
    void answersOrRefusesTheLargestStatementOfEachKind() throws Exception {
        for (ExpensiveStatements.GeneratedStatement statement :
                new ExpensiveStatements(SEED).generateLargestStatements().toList()) {
            runStatement(1, statement, "700ms");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET application.value_# = '%.8000s'",
                "SET application.first = '%.8000s'; SET application.second = '%<.8000s'; SAVEPOINT point_#",
                "CREATE VIEW long_# AS SELECT '%s' AS value"
            })
    void refusesToKeepEverMoreStateOfATransaction(String template) throws Exception {
        String sql = template.formatted("x".repeat(500_000));
        try (Connection connection = cluster.connect(1)) {
            connection.setAutoCommit(false);
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 1900; index++) {
                            Sql.execute(connection, sql.replace("#", String.valueOf(index)));
                        }
                    })
                    .isInstanceOfSatisfying(SQLException.class, error -> assertRefusal(error, template));
            connection.rollback();
            assertThat(Sql.queryRows(connection, "SELECT 1")).containsExactly("1");
        }
    }

    @Test
    void cancelsPlanningAtTheStatementTimeout() throws Exception {
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "SET statement_timeout = '200ms'");
            assertThatThrownBy(() -> Sql.execute(
                            connection, "SELECT repeat('a', 4000000) LIKE '%' || repeat('a', 2000000) || 'ba%'"))
                    .hasMessageContaining("statement timeout");
        }
    }

    @Test
    void acceptsALongListOfIntegersForABigintColumn() throws Exception {
        String list = IntStream.range(0, 100_000)
                .mapToObj(index -> String.valueOf(2 * index))
                .collect(Collectors.joining(","));
        assertThat(cluster.queryRows("SELECT count(*) FROM wide WHERE id IN (" + list + ")"))
                .containsExactly(String.valueOf(ExpensiveChanges.WIDE_ROW_COUNT / 2));
    }

    @Test
    void keepsOpenCursorsWithinTheirMemory() throws Exception {
        try (OpenCursors cursors = new OpenCursors()) {
            cursors.openCursors(1, 500);
            assertThat(cursors.results).hasSizeGreaterThan(50);
            assertNodesAnswer();
            int rowCount = 1;
            while (cursors.results.getFirst().next()) {
                rowCount++;
            }
            assertThat(rowCount).isEqualTo(ExpensiveChanges.WIDE_ROW_COUNT);
        }
    }

    @Test
    @Timeout(value = 2, unit = TimeUnit.HOURS)
    void answersOrRefusesGeneratedStatementsUnderChangeLoad() throws Exception {
        Random changeRandom = new Random(SEED);
        Random cursorRandom = new Random(SEED);
        AtomicLong peakBytes = new AtomicLong();
        try (ExpensiveChanges counters = new ExpensiveChanges(cluster, "counters");
                ExpensiveChanges revisions = new ExpensiveChanges(cluster, "revisions");
                ExpensiveChanges documents = new ExpensiveChanges(cluster, "documents")) {
            List<LoadStep> steps = new ArrayList<>(List.of(
                    () -> counters.setCounters(2000),
                    () -> revisions.setCounters(1),
                    () -> documents.sendRandomTransaction(changeRandom),
                    () -> holdCursors(cursorRandom),
                    () -> peakBytes.accumulateAndGet(measureLargestNode(), Math::max)));
            for (int index = 0; index < STATEMENT_SESSION_COUNT; index++) {
                ExpensiveStatements statements = new ExpensiveStatements(SEED * STATEMENT_SESSION_COUNT + index);
                int nodeId = 1 + index % NODE_COUNT;
                steps.add(() -> runStatement(nodeId, statements.generateStatement(), "5s"));
            }
            repeatConcurrently(steps);
            try (Connection connection = cluster.connect(1)) {
                documents.assertDocuments(connection);
            }
        } finally {
            System.out.printf(
                    "Statements by outcome: %s. Peak memory of a node: %d MiB%n", outcomeCounts, peakBytes.get() >> 20);
        }
        assertThat(outcomeCounts).containsKey("answered");
    }

    /** Repeats each step on its own thread, until the time is over or one fails. */
    private static void repeatConcurrently(List<LoadStep> steps) throws Exception {
        long startNanos = System.nanoTime();
        AtomicBoolean hasEnded = new AtomicBoolean();
        List<Callable<Void>> loops = steps.stream()
                .<Callable<Void>>map(step -> () -> {
                    try {
                        while (!hasEnded.get() && System.nanoTime() - startNanos < STRESS_DURATION.toNanos()) {
                            step.runStep();
                            Thread.sleep(100);
                        }
                        return null;
                    } finally {
                        hasEnded.set(true);
                    }
                })
                .toList();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<Void> loop : executor.invokeAll(loops)) {
                loop.get();
            }
        }
    }

    private void runStatement(int nodeId, ExpensiveStatements.GeneratedStatement statement, String timeout)
            throws IOException {
        long startNanos = System.nanoTime();
        try (Connection connection = cluster.connect(nodeId)) {
            // A statement that ignores its timeout ends as an I/O error, which is no refusal.
            connection.setNetworkTimeout(Runnable::run, (int) TimeUnit.MINUTES.toMillis(1));
            Sql.execute(connection, "SET statement_timeout = '" + timeout + "'");
            List<String> rows = Sql.queryRows(connection, statement.sql());
            if (statement.expectedRow() != null) {
                assertThat(rows).as(statement.kind()).containsExactly(statement.expectedRow());
            }
            outcomeCounts.merge("answered", 1L, Long::sum);
        } catch (SQLException e) {
            System.out.printf(
                    "Node %d refused after %d ms: %s: %.200s%n",
                    nodeId,
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                    statement.kind(),
                    e.getMessage());
            assertRefusal(e, statement.kind());
            outcomeCounts.merge(e.getSQLState(), 1L, Long::sum);
        }
    }

    private static void holdCursors(Random random) throws Exception {
        try (OpenCursors cursors = new OpenCursors()) {
            cursors.openCursors(1 + random.nextInt(NODE_COUNT), ExpensiveStatements.chooseSize(random, 600));
            Thread.sleep(2000);
        }
    }

    /** Returns the most anonymous and shared memory that a node's process has, or 0 outside Linux. */
    private static long measureLargestNode() throws IOException {
        long maxBytes = 0;
        for (NodeStatus node : cluster.getProcesses().getStatus()) {
            Path status = Path.of("/proc/" + node.pid() + "/status");
            if (Files.exists(status)) {
                maxBytes = Math.max(
                        maxBytes,
                        Files.readAllLines(status).stream()
                                .filter(line -> line.matches("Rss(Anon|Shmem):.*"))
                                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                                .sum());
            }
        }
        return maxBytes;
    }

    /** Sessions that have each read the first row of {@code wide}, or have been refused. */
    private static final class OpenCursors implements AutoCloseable {
        final List<Connection> connections = new ArrayList<>();
        final List<ResultSet> results = new ArrayList<>();

        void openCursors(int nodeId, int count) throws IOException {
            String url = cluster.getNode(nodeId).formatJdbcUrl();
            for (int index = 0; index < count; index++) {
                try {
                    Connection connection = DriverManager.getConnection(url);
                    connections.add(connection);
                    connection.setAutoCommit(false);
                    Statement statement = connection.createStatement();
                    statement.setFetchSize(100);
                    ResultSet result = statement.executeQuery("SELECT * FROM wide");
                    assertThat(result.next()).isTrue();
                    results.add(result);
                } catch (SQLException e) {
                    assertRefusal(e, "a cursor");
                }
            }
        }

        @Override
        public void close() throws SQLException {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }
}
