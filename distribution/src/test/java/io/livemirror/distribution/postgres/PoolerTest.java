package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestPooler;
import io.livemirror.distribution.fixture.TestPostgres;
import io.livemirror.workload.peer.PostgresPeer;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No connection leaves a setting in a session that a pooler shares with other clients. */
class PoolerTest {
    private static final String SETTINGS_QUERY =
            "SELECT name, setting FROM pg_settings WHERE name <> 'snapshot_timestamp' ORDER BY 1";
    private static final String CREATE_SOURCE = "CREATE SOURCE shard FROM POSTGRES '%s' PUBLICATION 'mirror'";
    private static final String CAUSE = "connection pooler";

    @AutoClose
    private static TestPostgres postgres;

    @AutoClose
    private static TestCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startServers() throws Exception {
        postgres = new TestPostgres();
        cluster = new TestCluster(1, "1g");
        try (Connection connection = postgres.connect()) {
            Sql.execute(
                    connection,
                    "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1); CREATE PUBLICATION mirror FOR TABLE item");
        }
    }

    @Test
    void poolerOfASourceIsRefusedWithoutChangingItsSession() throws Exception {
        try (TestPooler pooler = new TestPooler(directory, postgres.getPort(), "postgres");
                Connection application = pooler.connect()) {
            List<String> expectedSettings = Sql.queryRows(application, SETTINGS_QUERY);
            String url = formatUrl(pooler.getPort());
            assertThat(Commands.runLivemirror("source", "check", url).requireFailure())
                    .contains(CAUSE);
            assertThatThrownBy(() -> cluster.execute(CREATE_SOURCE.formatted(url)))
                    .hasMessageContaining(CAUSE);
            for (SourceServer.Purpose purpose : SourceServer.Purpose.values()) {
                assertThatThrownBy(() -> new SourceServer(url).connect(purpose)).hasMessageContaining(CAUSE);
            }
            assertThatThrownBy(() -> new PostgresPeer(application.getMetaData().getURL(), 1))
                    .hasMessageContaining(CAUSE);
            assertThat(Sql.queryRows(application, SETTINGS_QUERY)).isEqualTo(expectedSettings);
        }
    }

    @Test
    void comparisonThroughAPoolerOfTheMirrorChangesNoSetting() throws Exception {
        String url = formatUrl(postgres.getPort());
        cluster.execute(CREATE_SOURCE.formatted(url));
        try (TestPooler pooler = new TestPooler(directory, cluster.getNode(1).sqlPort(), "livemirror");
                Connection analyst = pooler.connect()) {
            waitUntil(() -> assertThat(cluster.queryRows("TABLE item")).containsExactly("1"));
            List<String> expectedSettings = Sql.queryRows(analyst, SETTINGS_QUERY);
            String command =
                    "source compare --port %d --source shard --publication mirror %s".formatted(pooler.getPort(), url);
            assertThat(Commands.runLivemirror(command.split(" ")).requireSuccess())
                    .contains("public.item: equal");
            assertThat(Sql.queryRows(analyst, SETTINGS_QUERY)).isEqualTo(expectedSettings);
        } finally {
            cluster.execute("DROP SOURCE shard");
        }
    }

    private static String formatUrl(int port) {
        return "postgresql://postgres@127.0.0.1:%d/postgres".formatted(port);
    }
}
