package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;

/** SUBSCRIBE through COPY, cursors and the extended protocol. */
@Timeout(120)
class SubscriptionTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new TestCluster(2, "1g");
        cluster.execute(
                "CREATE TABLE t (id int PRIMARY KEY, hub int); CREATE SOURCE a; CREATE USER ana; CREATE SCHEMA w AUTHORIZATION livemirror");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void differencesSumToTheAnswerAtEachProgressRow() throws Exception {
        Random random = new Random(1);
        Map<Integer, Integer> hubsById = new HashMap<>();
        Map<Long, Map<String, Long>> expectedBySecond = new HashMap<>();
        List<String> transactions = new ArrayList<>();
        for (int sequence = 1; sequence <= 8; sequence++) {
            List<String> changes = new ArrayList<>();
            for (int id : random.ints(5000, 0, 8000).toArray()) {
                Integer hub = hubsById.compute(id, (_, _) -> random.nextInt(4) == 0 ? null : random.nextInt(4000));
                changes.add(
                        hub == null
                                ? "{'op':'delete','table':'t','key':{'id':%d}}".formatted(id)
                                : "{'op':'insert','table':'t','row':{'id':%d,'hub':%d}}".formatted(id, hub));
            }
            transactions.add(formatTransaction(sequence, sequence * 1_000_000L, changes.toArray(String[]::new)));
            expectedBySecond.put(
                    (long) sequence,
                    hubsById.values().stream().collect(Collectors.groupingBy(String::valueOf, Collectors.counting())));
        }
        cluster.ingest("a", transactions.removeFirst()).requireSuccess();
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection connection = cluster.connect(2)) {
            var copy = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SUBSCRIBE (SELECT hub FROM t) WITH (interval = '20ms')) TO STDOUT");
            List<? extends Future<?>> writes = transactions.stream()
                    .map(log -> executor.submit(() -> cluster.ingest("a", log).requireSuccess()))
                    .toList();
            Map<String, Long> counts = new HashMap<>();
            int progressCount = 0;
            for (long second = 0; second < 8; ) {
                String[] fields = new String(copy.readFromCopy(), StandardCharsets.UTF_8)
                        .strip()
                        .split("\t", -1);
                if (fields[1].equals("0")) {
                    second = Long.parseLong(fields[0].substring(17, 19));
                    assertThat(fields[2]).isEqualTo("\\N");
                    assertThat(counts).isEqualTo(expectedBySecond.get(second));
                    progressCount++;
                } else {
                    counts.merge(
                            fields[2],
                            Long.valueOf(fields[1]),
                            (count, diff) -> count + diff == 0 ? null : count + diff);
                }
            }
            assertThat(progressCount).isGreaterThan(8);
            for (Future<?> write : writes) {
                write.get();
            }
        }
        waitUntil(() -> assertThat(cluster.queryRows("SELECT query FROM system.queries WHERE query LIKE 'COPY%'"))
                .isEmpty());
    }

    @Test
    void fetchAllReturnsOneStateAndEachRunChecksRights() throws Exception {
        cluster.execute(
                "CREATE TABLE w.u AS SELECT unnest('{1.0,1.0,NULL}'::numeric[]) AS n; GRANT USAGE ON SCHEMA w TO ana; GRANT SELECT ON w.u TO ana");
        try (Connection connection = cluster.connect(2)) {
            Sql.execute(
                    connection,
                    "SET ROLE ana; DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE w.u WITH (interval = '10ms'); DECLARE d CURSOR WITH HOLD FOR SUBSCRIBE w.u");
            assertThat(fetchDifferences(connection, "FETCH 1 c")).containsExactly("2|1.0");
            assertThat(fetchDifferences(connection, "FETCH ALL c")).containsExactly("1|null", "0|null");
            assertThat(fetchDifferences(connection, "FETCH 2 c")).containsExactly("0|null", "0|null");
            cluster.execute("UPDATE w.u SET n = 1.00 WHERE n = 1");
            assertThat(fetchDifferences(connection, "FETCH ALL c")).containsExactly("-2|1.0", "2|1.00", "0|null");
            cluster.execute("ALTER TABLE w.u ADD other int");
            assertThatThrownBy(() -> fetchDifferences(connection, "FETCH ALL c"))
                    .hasMessageContaining("subscribe again");
            cluster.execute("REVOKE SELECT ON w.u FROM ana");
            assertThatThrownBy(() -> fetchDifferences(connection, "FETCH 1 d"))
                    .hasMessageContaining("permission denied");
        }
    }

    @Test
    void nowAdvancesWithEachRun() throws Exception {
        try (Connection connection = cluster.connect(1);
                var statement =
                        connection.prepareStatement("SUBSCRIBE (SELECT now(), ?::int AS n) WITH (interval = '10ms')")) {
            connection.setAutoCommit(false);
            statement.setFetchSize(1);
            statement.setInt(1, 7);
            var result = statement.executeQuery();
            for (int diff : List.of(1, 0, -1, 1, 0)) {
                assertThat(result.next()).isTrue();
                assertThat(List.of(result.getInt("diff"), result.getInt("n"))).containsExactly(diff, diff == 0 ? 0 : 7);
            }
        }
    }

    @Test
    void invalidSubscriptionsFail() {
        Map.of(
                        "SUBSCRIBE (SELECT 1) WITH (interval = '1ms')",
                        "22023",
                        "SUBSCRIBE (SELECT 1) WITH (interval = 'soon')",
                        "22023",
                        "BEGIN ISOLATION LEVEL REPEATABLE READ; SUBSCRIBE (SELECT 1)",
                        "0A000",
                        "CREATE VIEW v AS SUBSCRIBE (SELECT 1)",
                        "42601",
                        "SUBSCRIBE (SELECT generate_series(1, 1000000))",
                        "54000",
                        "SET statement_timeout = 200; SUBSCRIBE (SELECT 1) WITH (interval = '1h')",
                        "57014")
                .forEach((sql, sqlState) -> assertThatThrownBy(() -> cluster.execute(sql))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState())
                                        .as(e.getMessage())
                                        .isEqualTo(sqlState)));
    }

    private static List<String> fetchDifferences(Connection connection, String sql) throws SQLException {
        return Sql.queryRows(connection, sql).stream()
                .map(row -> row.substring(row.indexOf('|') + 1))
                .toList();
    }
}
