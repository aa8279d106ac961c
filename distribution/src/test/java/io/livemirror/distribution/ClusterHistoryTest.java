package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What {@code system.query_history} records on one node, as another node reads it. */
class ClusterHistoryTest {
    @Test
    void historyHasEachStatementOnceAndNoPassword() throws Exception {
        try (TestCluster cluster = new TestCluster()) {
            cluster.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE SOURCE a; CREATE SOURCE b; CREATE SOURCE c");
            for (String source : List.of("a", "b", "c")) {
                cluster.ingest(
                                source,
                                formatTransaction(
                                        1,
                                        1_000_000,
                                        IntStream.range(0, 100)
                                                .mapToObj("{'op':'insert','table':'t','row':{'id':%d}}"::formatted)
                                                .toArray(String[]::new)))
                        .requireSuccess();
            }
            String url = "jdbc:postgresql://127.0.0.1:%d/livemirror"
                    .formatted(cluster.getNode(2).sqlPort());
            try (Connection connection = cluster.connect(2)) {
                Sql.execute(connection, "CREATE USER ana /* secret0 */ PASSWORD 'secret1'; GRANT SELECT ON t TO ana");
                assertThatThrownBy(() -> Sql.execute(connection, "ALTR USER ana PASWORD 'secret2'"))
                        .isInstanceOf(SQLException.class);
            }
            for (String user : List.of("ana", "secret3")) {
                assertThatThrownBy(() -> DriverManager.getConnection(url, user, "secret4"))
                        .isInstanceOf(SQLException.class);
            }
            try (Connection ana = DriverManager.getConnection(url, "ana", "secret1");
                    var statement = ana.createStatement()) {
                ana.setAutoCommit(false);
                statement.setFetchSize(7);
                int rowCount = 0;
                for (var result = statement.executeQuery("TABLE t"); result.next(); ) {
                    rowCount++;
                }
                assertThat(rowCount).isEqualTo(300);
                ana.setAutoCommit(true);
                for (String sql : List.of("TABLE missing", "SELECT 1 / 0")) {
                    assertThatThrownBy(() -> Sql.execute(ana, sql)).isInstanceOf(SQLException.class);
                }
                assertThat(Sql.queryRows(ana, "SELECT DISTINCT role_name FROM system.query_history"))
                        .containsExactly("ana");
            }
            checkHistory(cluster);
            cluster.getProcesses().kill();
            cluster.startStoppedNodes();
            waitUntil(() -> checkHistory(cluster));
            try (Stream<Path> files =
                    Files.walk(cluster.getNode(2).dataDirectory().resolve("query-history"))) {
                assertThat(files.filter(Files::isRegularFile))
                        .isNotEmpty()
                        .allSatisfy(file -> assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
                                .doesNotContain("secret"));
            }
        }
    }

    private static void checkHistory(TestCluster cluster) throws Exception {
        assertThat(cluster.queryRows("""
                SELECT kind, role_name, query, sqlstate FROM system.query_history
                WHERE node_id = 2 AND (kind <> 'statement' OR sqlstate <> '00000') ORDER BY started_at"""))
                .containsExactly(
                        "definition|livemirror|CREATE USER ana PASSWORD '***'|00000",
                        "definition|livemirror|GRANT SELECT ON t TO ana|00000",
                        "statement|livemirror|null|42601",
                        "login|ana|null|28P01",
                        "login|null|null|28000",
                        "statement|ana|TABLE missing|42P01",
                        "statement|ana|SELECT 1 / 0|22012");
        assertThat(cluster.queryRows("""
                SELECT scanned_row_count, cpu_ms > 0, duration_ms > 0, queued_ms, snapshot_timestamp = to_timestamp(1), client_address
                FROM system.query_history WHERE query = 'TABLE t'""")).containsExactly("300|t|t|0|t|127.0.0.1");
        assertThat(cluster.queryRows("SELECT query FROM system.query_history WHERE application_name = 'warm-up'"))
                .isEmpty();
        assertThat(cluster.queryRows("SELECT count(*) = count(DISTINCT query_id) FROM system.query_history"))
                .containsExactly("t");
    }
}
