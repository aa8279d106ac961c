package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestPostgres;
import io.livemirror.distribution.fixture.TestTools;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Runs pgbench on four servers from before their initial loads, while mirror nodes and servers are killed and a migration
 * rolls through. Each transaction adds one amount to an account, a teller and a branch, so at every snapshot the three
 * sums of each source are equal. At the end the mirror has exactly the sources' rows.
 */
class PgbenchFaultTest extends MirrorTestBase {
    private static final int SHARD_COUNT = 4;
    private static final String SUMS_QUERY = """
            SELECT _source, a.total = t.total AND t.total = b.total AND a.n = 100000
            FROM (SELECT _source, sum(abalance) total, count(*) n FROM pgbench_accounts GROUP BY 1) a
            FULL JOIN (SELECT _source, sum(tbalance) total FROM pgbench_tellers GROUP BY 1) t USING (_source)
            FULL JOIN (SELECT _source, sum(bbalance) total FROM pgbench_branches GROUP BY 1) b USING (_source)""";

    private final List<TestPostgres> servers = new ArrayList<>();
    private final List<Shard> shards = new ArrayList<>();
    private final List<Process> benchmarks = new ArrayList<>();
    private final List<String> wrongAnswers = new CopyOnWriteArrayList<>();
    private final AtomicInteger answerCount = new AtomicInteger();
    private volatile boolean isChecking = true;

    @AfterEach
    void stopShards() throws Exception {
        isChecking = false;
        benchmarks.forEach(Process::destroy);
        cluster.startStoppedNodes();
        CloseHelper.closeAll(servers);
    }

    @Test
    void balancesStayEqualThroughFaults() throws Exception {
        for (int index = 0; index < SHARD_COUNT; index++) {
            startShard();
        }
        Thread checker = Thread.ofPlatform().start(this::checkAnswers);
        StringBuilder script = new StringBuilder();
        shards.forEach(
                source -> script.append(source.formatCreateSource()).append(" WITH (load_rows_per_second = 20000);"));
        cluster.execute(script.toString());

        waitForCopy(shards.get(0));
        restartNode(Integer.parseInt(queryStatus(shards.get(0), "coalesce(leader_node_id, log_node_ids[1])")));
        cluster.execute("ALTER SOURCE %s RELOAD TABLE pgbench_accounts"
                .formatted(shards.get(1).name()));
        waitForCopy(shards.get(1));
        restartServer(1);
        waitForAnswers();

        for (int index = 0; index < SHARD_COUNT; index++) {
            shards.get(index)
                    .execute(
                            "ALTER TABLE pgbench_accounts ADD tier int DEFAULT 3, DROP filler",
                            "UPDATE pgbench_accounts SET tier = 4 WHERE aid < 100");
            restartNode(index % 3 + 1);
            restartServer(index);
            waitForAnswers();
        }
        cluster.getProcesses().kill();
        cluster.startStoppedNodes();
        waitForAnswers();

        for (Process benchmark : benchmarks) {
            benchmark.destroy();
            benchmark.waitFor();
        }
        isChecking = false;
        checker.join();
        assertThat(wrongAnswers).isEmpty();
        for (Shard source : shards) {
            assertThat(source.queryRows("SELECT count(*) > 100 FROM pgbench_history"))
                    .containsExactly("t");
            for (String tableName : List.of("pgbench_accounts", "pgbench_tellers", "pgbench_branches")) {
                String query = "TABLE " + tableName + " ORDER BY 1";
                assertThat(queryMirror(source, query)).isEqualTo(source.queryRows(query));
            }
            assertThat(queryStatus(source, "anomaly_count"))
                    .as("changes that were repeated or skipped")
                    .isEqualTo("0");
        }
    }

    private void startShard() throws IOException, SQLException {
        TestPostgres server = new TestPostgres();
        servers.add(server);
        Shard source = Shard.create(server, "bank_" + servers.size());
        shards.add(source);
        source.execute("DROP PUBLICATION mirror");
        Commands.run(preparePgbench(source, "--initialize"), "").requireSuccess();
        source.execute("CREATE PUBLICATION mirror FOR TABLE pgbench_accounts, pgbench_tellers, pgbench_branches");
        benchmarks.add(startBenchmark(source));
    }

    private static ProcessBuilder preparePgbench(Shard source, String... options) {
        List<String> command = new ArrayList<>(
                List.of(TestTools.findProgram("postgresql", "pgbench").toString()));
        command.addAll(List.of(options));
        command.add(source.formatUrl());
        return new ProcessBuilder(command);
    }

    private static Process startBenchmark(Shard source) throws IOException {
        return preparePgbench(source, "--no-vacuum", "--client=2", "--rate=200", "--time=1800")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private void restartServer(int index) throws IOException {
        servers.get(index).kill();
        servers.get(index).start();
        benchmarks.set(index, startBenchmark(shards.get(index))).destroy();
    }

    private static void restartNode(int nodeId) throws IOException {
        cluster.getProcesses().killNode(nodeId);
        cluster.startStoppedNodes();
    }

    private static void waitForCopy(Shard source) {
        waitUntil(() -> assertThat(queryStatus(source, "load_progress")).contains("pgbench_accounts\": copying"));
    }

    /** Waits until every source is current again, and more answers have been checked. */
    private void waitForAnswers() {
        for (Shard source : shards) {
            waitUntil(() -> queryMirror(source, SUMS_QUERY));
        }
        int expectedCount = answerCount.get() + 10;
        waitUntil(() -> assertThat(answerCount).hasValueGreaterThan(expectedCount));
    }

    private void checkAnswers() {
        for (int attemptCount = 0; isChecking; attemptCount++) {
            try (Connection connection = cluster.connect(attemptCount % 3 + 1)) {
                Sql.execute(connection, "SET statement_timeout = '10s'");
                List<String> rows = Sql.queryRows(connection, SUMS_QUERY);
                if (rows.size() != SHARD_COUNT || !rows.stream().allMatch(row -> row.endsWith("|t"))) {
                    wrongAnswers.add(rows.toString());
                }
                answerCount.incrementAndGet();
            } catch (IOException | SQLException _) {
                // A fault or a load may cost an answer, but never makes one wrong.
                LockSupport.parkNanos(20_000_000);
            }
        }
    }
}
