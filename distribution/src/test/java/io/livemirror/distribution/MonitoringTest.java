package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestTools;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.server.local.FreePorts;
import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.server.security.Credentials;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ManagedCluster;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs Prometheus with the files of deploy/ against a node that requires TLS and a password. */
class MonitoringTest {
    private static final Path DEPLOY_DIRECTORY = Commands.HOME.resolve("deploy");
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final PrintStream PROGRESS = System.out;
    private static final ObjectMapper JSON = new ObjectMapper();

    @TempDir
    Path directory;

    private String prometheusAddress;

    @Test
    void alertsAndDashboardUseMetricsThatANodeHas() throws Exception {
        Path program = TestTools.findProgram("prometheus", "prometheus");
        Commands.runLivemirror("--version").requireSuccess();
        LocalClusterOptions options = new LocalClusterOptions(1, FreePorts.findBasePort(), "1g").withTls(true);
        prometheusAddress = "127.0.0.1:" + options.getSqlPort(2);
        String rules = Files.readString(DEPLOY_DIRECTORY.resolve("prometheus-alerts.yml"));
        List<String> panelQueries = JSON.readTree(
                        DEPLOY_DIRECTORY.resolve("grafana-dashboard.json").toFile())
                .findValuesAsText("expr");
        try (ManagedCluster cluster = new ManagedCluster(directory, options, null, false, PROGRESS)) {
            createLateSource(cluster.getEndpoints());
            Process prometheus = startPrometheus(program, cluster.getEndpoints(), rules);
            try {
                waitUntil(() -> assertThat(queryPrometheus("ALERTS").findValuesAsText("alertname"))
                        .containsExactly("LivemirrorSourceLate"));
                assertThat(fetchData("rules").findValuesAsText("health"))
                        .isNotEmpty()
                        .doesNotContain("err");
                assertThat(fetchData("label/__name__/values").valueStream().map(JsonNode::asText))
                        .containsAll(Pattern.compile("livemirror_\\w+")
                                .matcher(rules)
                                .results()
                                .map(MatchResult::group)
                                .toList());
                assertThat(panelQueries).isNotEmpty();
                for (String query : panelQueries) {
                    waitUntil(() -> assertThat(queryPrometheus(query)).as(query).isNotEmpty());
                }
                cluster.getLocalCluster().kill();
                waitUntil(() -> assertThat(queryPrometheus("ALERTS").findValuesAsText("alertname"))
                        .contains("LivemirrorNodeDown"));
            } finally {
                prometheus.destroyForcibly().waitFor();
            }
        }
    }

    private static void createLateSource(ClusterEndpoints endpoints) throws Exception {
        try (Connection connection = endpoints.openConnection(0, TIMEOUT)) {
            Sql.execute(
                    connection,
                    "CREATE TABLE item (id int PRIMARY KEY); CREATE SOURCE shard; CREATE ROLE prometheus LOGIN PASSWORD 'secret'");
        }
        try (IngestClient client = new IngestClient(endpoints.createClientOptions());
                SourceWriter writer = client.openSource("shard")) {
            ChangeRow row = new ChangeRow(client.getTable("item"));
            row.setLong(0, 1);
            writer.beginTransaction(1, 1_000_000);
            writer.insert(row);
            writer.commit();
            writer.heartbeat(1_000_000);
            assertThat(writer.awaitSaved(TIMEOUT)).isTrue();
        }
    }

    private Process startPrometheus(Path program, ClusterEndpoints endpoints, String rules) throws IOException {
        Files.writeString(directory.resolve("prometheus-alerts.yml"), rules);
        Files.writeString(directory.resolve("livemirror.password"), "secret");
        Files.copy(endpoints.credentials().caCertificate(), directory.resolve("ca.crt"));
        Files.writeString(
                directory.resolve("prometheus.yml"),
                Files.readString(DEPLOY_DIRECTORY.resolve("prometheus.yml"))
                        .replace(
                                "node-1.mirror.example.com:5442",
                                endpoints.httpAddresses().getFirst()));
        return new ProcessBuilder(program.toString(), "--web.listen-address=" + prometheusAddress)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("prometheus.log").toFile())
                .start();
    }

    private JsonNode queryPrometheus(String expression) throws Exception {
        return fetchData("query?query=" + URLEncoder.encode(expression, UTF_8)).path("result");
    }

    private JsonNode fetchData(String path) throws Exception {
        return JSON.readTree(Credentials.INSECURE
                        .sendHttpRequest(prometheusAddress, "/api/v1/" + path, null)
                        .body())
                .path("data");
    }
}
