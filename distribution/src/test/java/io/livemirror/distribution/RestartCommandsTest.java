package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.ChangeLog;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.server.security.Credentials;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Planned restarts through the command line. */
class RestartCommandsTest {
    @Test
    void preparedNodeFinishesItsQueryAndGetsItsRolesBack() throws Exception {
        try (TestCluster cluster = new TestCluster(3, "1g");
                var executor = Executors.newSingleThreadExecutor()) {
            loadRow(cluster);
            String server = "127.0.0.1:" + cluster.getNode(2).httpPort();
            assertThat(Commands.runLivemirror("admin", "prepare-restart", "--server", server, "2")
                            .requireSuccess())
                    .contains("node 2 can stop; 1 sources have no spare node");
            waitUntil(() -> assertThat(listServingCounts(cluster)).containsExactly("1", "0", "1"));
            assertThat(Commands.runLivemirror("admin", "prepare-restart", "--server", server, "3")
                            .requireFailure())
                    .contains("node 3 cannot stop without a pause");

            try (Connection connection = cluster.connect(2)) {
                Future<List<String>> rows =
                        executor.submit(() -> Sql.queryRows(connection, "SELECT id, pg_sleep(6)::text FROM entry"));
                waitUntil(() -> assertThat(cluster.queryRows("SELECT query FROM system.queries WHERE node_id = 2"))
                        .anyMatch(query -> query.contains("pg_sleep")));
                cluster.getProcesses().stopNode(2);
                assertThat(rows.get()).singleElement().asString().startsWith("7|");
            }

            cluster.startStoppedNodes();
            waitUntil(() -> assertThat(Credentials.INSECURE
                            .sendHttpRequest(server, "/health/warm", null)
                            .statusCode())
                    .isEqualTo(200));
            waitUntil(() -> assertThat(listServingCounts(cluster)).containsExactly("1", "1", "0"));
        }
    }

    @Test
    void clusterRestartReplacesTheProcessOfASingleNode() throws Exception {
        try (TestCluster cluster = new TestCluster(1, "1g")) {
            loadRow(cluster);
            Long previousPid = cluster.getNode(1).pid();
            Commands.runLivemirror(
                            "cluster",
                            "restart",
                            "--data-dir",
                            cluster.getDirectory().toString())
                    .requireSuccess();
            assertThat(cluster.getNode(1).pid()).isNotNull().isNotEqualTo(previousPid);
            assertThat(cluster.queryRows("TABLE entry")).containsExactly("7");
        }
    }

    private static void loadRow(TestCluster cluster) throws Exception {
        cluster.execute("CREATE TABLE entry (id bigint PRIMARY KEY); CREATE SOURCE shard");
        cluster.ingest(
                        "shard",
                        ChangeLog.formatTransaction(1, 1_000_000, "{'op':'insert','table':'entry','row':{'id':7}}"))
                .requireSuccess();
    }

    private static List<String> listServingCounts(TestCluster cluster) throws Exception {
        return cluster.queryRows("SELECT serving_source_count FROM system.nodes ORDER BY node_id");
    }
}
