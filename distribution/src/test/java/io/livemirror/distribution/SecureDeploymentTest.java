package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestPostgres;
import io.livemirror.distribution.fixture.TestS3;
import io.livemirror.server.local.FreePorts;
import io.livemirror.server.node.NodeMain;
import io.livemirror.server.security.SecurityDirectory;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three {@code livemirror node} processes with TLS, passwords and an S3 object store. */
class SecureDeploymentTest {
    private static final String LOG = formatTransaction(1, 1, "{'op':'insert','table':'item','row':{'id':1}}");

    @TempDir
    static Path directory;

    private static final Process[] nodes = new Process[3];
    private static TestS3 objectStore;
    private static int basePort;
    private static String administratorPassword;

    @BeforeAll
    static void startCluster() throws Exception {
        objectStore = new TestS3();
        basePort = FreePorts.findBasePort();
        Path security = directory.resolve("security");
        Commands.runLivemirror("security", "init", "--directory", security.toString(), "--hosts", "localhost")
                .requireSuccess();
        administratorPassword = new SecurityDirectory(security).readAdministratorPassword();
        for (int nodeId = 1; nodeId <= nodes.length; nodeId++) {
            startNode(nodeId);
        }
        runSql("""
                CREATE TABLE item (id bigint PRIMARY KEY); CREATE SOURCE shard;
                CREATE ROLE sender LOGIN PASSWORD 'sender-secret'; GRANT INGEST ON SOURCE shard TO sender;
                CREATE ROLE analyst LOGIN PASSWORD 'analyst-secret'; GRANT SELECT ON item TO analyst;
                CREATE ROLE passwordless LOGIN""");
        ingest("sender", "sender-secret").requireSuccess();
    }

    @AfterAll
    static void stopCluster() {
        for (Process node : nodes) {
            if (node != null) {
                node.destroyForcibly().onExit().join();
            }
        }
        if (objectStore != null) {
            objectStore.close();
        }
    }

    @Test
    void ingestNeedsTlsAPasswordAndAGrant() {
        assertThat(ingest("sender", "").requireFailure()).contains("password authentication failed");
        assertThat(ingest("sender", "wrong").requireFailure()).contains("password authentication failed");
        assertThat(ingest("passwordless", "").requireFailure()).contains("password authentication failed");
        assertThat(ingest("analyst", "analyst-secret").requireFailure()).contains("may not ingest");
        assertThat(Commands.runLivemirror("ingest", "--servers", "localhost:" + (basePort + 1), "--source", "shard")
                        .requireFailure())
                .contains("TLS");
    }

    @Test
    void lastSuperuserWithAPasswordStays() {
        runSql("CREATE USER without_password SUPERUSER");
        for (String option : List.of("NOSUPERUSER", "NOLOGIN", "PASSWORD NULL", "PASSWORD ''")) {
            assertThat(tryRunSql("livemirror", administratorPassword, "ALTER ROLE livemirror " + option)
                            .requireFailure())
                    .contains("at least one superuser");
        }
        runSql("DROP ROLE without_password");
    }

    @Test
    void removedPasswordStaysRemovedAfterARestart() throws IOException {
        runSql("CREATE USER operator SUPERUSER PASSWORD 'operator-secret'; ALTER ROLE livemirror PASSWORD NULL");
        try {
            nodes[0].destroy();
            nodes[0].onExit().join();
            startNode(1);
            assertThat(tryRunSql("livemirror", administratorPassword, "SELECT 1")
                            .requireFailure())
                    .contains("password authentication failed");
        } finally {
            tryRunSql("operator", "operator-secret", "ALTER ROLE livemirror PASSWORD '" + administratorPassword + "'")
                    .requireSuccess();
        }
        runSql("DROP ROLE operator");
        waitUntil(() ->
                assertThat(sendHttp("GET /health/ready", "Host: localhost", "")).contains("200 OK"));
        waitUntil(() -> assertThat(tryRunSql("livemirror", administratorPassword, "TABLE item")
                        .requireSuccess())
                .contains("1 row"));
    }

    @Test
    void httpNeedsAPasswordAndTheRightOfEachAction() throws IOException {
        String analyst = formatAuthorization("analyst", "analyst-secret");
        assertThat(sendHttp("GET /health/ready", "Host: localhost", "")).contains("200 OK", "\"ready\":true");
        assertThat(sendHttp("GET /metrics", "Host: localhost", "")).contains("401");
        assertThat(sendHttp("GET /metrics", formatAuthorization("analyst", "wrong"), ""))
                .contains("401");
        assertThat(sendHttp("GET /metrics", analyst, "")).contains("livemirror_log_bytes", "livemirror_queries_total");
        String query = "{\"sql\":\"SELECT id FROM item\"}";
        assertThat(sendHttp("POST /api/query", analyst, query)).contains("\"rows\":[[\"1\"]]");
        assertThat(sendHttp("POST /api/query", formatAuthorization("sender", "sender-secret"), query))
                .contains("403", "42501");
        assertThat(sendHttp("POST /api/admin/serving-replicas", analyst, "{\"count\":1}"))
                .contains("403", "not an administrator");
    }

    @Test
    void httpQueryStopsOnlyIfItsClientDisconnects() throws IOException {
        String analyst = formatAuthorization("analyst", "analyst-secret");
        String count = "SELECT 'count=' || count(*) FROM system.queries WHERE application_name = 'abandoned'";
        String body = "{\"sql\":\"SELECT pg_sleep(600)\",\"application_name\":\"abandoned\"}";
        try (Socket socket = connectTls(basePort + 2)) {
            socket.getOutputStream()
                    .write("POST /api/query HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
                            .formatted(analyst, body.length(), body)
                            .getBytes(UTF_8));
            assertThat(sendHttp("POST /api/query", analyst, "{\"sql\":\"SELECT 7 FROM pg_sleep(1.5)\"}"))
                    .contains("\"rows\":[[\"7\"]]");
            waitUntil(() -> assertThat(runSql(count)).contains("count=1"));
        }
        waitUntil(() -> assertThat(runSql(count)).contains("count=0"));
    }

    @Test
    void httpQueryAnswersAClientThatHasClosedOnlyItsOutput() throws IOException {
        String body = "{\"sql\":\"SELECT 7 FROM pg_sleep(3.5)\"}";
        try (Socket socket = connectTls(basePort + 2)) {
            socket.getOutputStream()
                    .write("POST /api/query HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
                            .formatted(formatAuthorization("analyst", "analyst-secret"), body.length(), body)
                            .getBytes(UTF_8));
            socket.shutdownOutput();
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200 OK\r\n")
                    .contains("\"rows\":[[\"7\"]]");
        }
    }

    @Test
    void httpRefusesOtherSites() throws IOException {
        String analyst = formatAuthorization("analyst", "analyst-secret");
        assertThat(sendHttp("GET /", analyst + "\r\nOrigin: https://localhost", ""))
                .contains("200 OK");
        assertThat(sendHttp("GET /", analyst + "\r\nOrigin: https://other.example", ""))
                .contains("403");
        assertThat(sendHttp("GET /", analyst.replace("Host: localhost", "Host: other.example"), ""))
                .contains("403");
    }

    @Test
    void peerPortNeedsACertificate() throws IOException {
        try (Socket socket = connectTls(basePort + 3)) {
            Assertions.assertThatIOException()
                    .isThrownBy(() -> socket.getInputStream().read());
        }
    }

    @Test
    void nodeWithAnEmptyDiskRecoversFromTheOthersAndS3() throws Exception {
        waitUntil(() ->
                assertThat(sendHttp("GET /health/ready", "Host: localhost", "")).contains("200 OK"));
        nodes[0].destroyForcibly().waitFor();
        IoUtil.delete(directory.resolve("node-1").toFile(), false);
        startNode(1);
        waitUntil(() ->
                assertThat(sendHttp("GET /health/ready", "Host: localhost", "")).contains("200 OK"));
        assertThat(runSql("SELECT 'count=' || count(*) FROM item")).contains("count=1");
    }

    @Test
    void failedLoginsAreLogged() throws IOException {
        ingest("passwordless", "wrong").requireFailure();
        sendHttp("GET /metrics", formatAuthorization("mistyped-password", "wrong"), "");
        waitUntil(() -> assertThat(Files.readString(directory.resolve("node-1.log")))
                .containsPattern("Refused an ingest connection from .*127.0.0.1.*role passwordless")
                .containsPattern("Refused an HTTP request from 127.0.0.1.*an unknown role")
                .doesNotContain("mistyped-password"));
    }

    @Test
    void httpBoundsConnectionsAndIncompleteRequests() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        int port = basePort + 4 + 2;
        try (Socket incomplete = connectTls(port)) {
            incomplete.getOutputStream().write("GET /health HTTP/1.1\r\n".getBytes(UTF_8));
            while (sockets.size() < 256) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
            }
            sockets.getLast().setSoTimeout(10_000);
            assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
            incomplete.setSoTimeout(60_000);
            assertThat(incomplete.getInputStream().read()).isEqualTo(-1);
        } finally {
            CloseHelper.closeAll(sockets);
        }
    }

    @Test
    void sourceReconnectsAndLoginsAreAnsweredDuringAnS3Outage() throws Exception {
        String query = "SET snapshot_sources = events; SELECT 'count=' || count(*) FROM event";
        try (TestPostgres postgres = new TestPostgres();
                Connection source = postgres.connect()) {
            Sql.execute(
                    source,
                    "CREATE TABLE event (id int PRIMARY KEY); INSERT INTO event VALUES (1); CREATE PUBLICATION mirror FOR ALL TABLES");
            runSql(
                    "CREATE SOURCE events FROM POSTGRES 'postgresql://postgres@127.0.0.1:%d/postgres' PUBLICATION 'mirror'"
                            .formatted(postgres.getPort()));
            waitUntil(() -> assertThat(runSql(query)).contains("count=1"));
            objectStore.setPaused(true);
            try {
                Sql.execute(
                        source,
                        "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_replication; INSERT INTO event VALUES (2)");
                waitUntil(() -> assertThat(runSql(query)).contains("count=2"));
                assertThat(runAs("nobody", "wrong", "", "sql", "--port", "" + basePort, "-c", "SELECT 1")
                                .requireFailure())
                        .contains("password authentication failed");
            } finally {
                objectStore.setPaused(false);
                runSql("DROP SOURCE events");
            }
        }
    }

    private static void startNode(int nodeId) throws IOException {
        Path config = Files.writeString(directory.resolve("node-%d.toml".formatted(nodeId)), """
                node_id = %d
                data_directory = "node-%d"
                advertised_host = "localhost"
                sql_port = %d
                memory = "1g"
                security_directory = "security"
                %s""".formatted(
                        nodeId, nodeId, basePort + 4 * (nodeId - 1), objectStore.formatConfig()));
        if (nodes[0] == null) {
            Commands.runLivemirror("node", "--config", config.toString(), "--create-cluster")
                    .requireSuccess();
        }
        Path log = directory.resolve("node-%d.log".formatted(nodeId));
        nodes[nodeId - 1] = Commands.prepareLivemirror("node", "--config", config.toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        waitUntil(() -> assertThat(Files.readString(log)).contains(NodeMain.STARTED_MESSAGE));
    }

    private static String runSql(String sql) {
        return tryRunSql("livemirror", administratorPassword, sql).requireSuccess();
    }

    private static CommandResult tryRunSql(String user, String password, String sql) {
        return runAs(user, password, "", "sql", "--port", "" + basePort, "-c", sql);
    }

    private static CommandResult ingest(String user, String password) {
        return runAs(user, password, LOG, "ingest", "--servers", "localhost:" + (basePort + 1), "--source", "shard");
    }

    private static CommandResult runAs(String user, String password, String input, String... arguments) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(List.of(
                "--user",
                user,
                "--ca-certificate",
                directory.resolve("security/ca.crt").toString()));
        ProcessBuilder builder = Commands.prepareLivemirror(command.toArray(String[]::new));
        builder.environment().put("LIVEMIRROR_PASSWORD", password);
        return Commands.run(builder, input);
    }

    private static String formatAuthorization(String user, String password) {
        return "Host: localhost\r\nAuthorization: Basic "
                + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
    }

    /** Writes the request itself, because Java's HTTP client does not let a caller set Host. */
    private static String sendHttp(String methodAndPath, String headers, String body) throws IOException {
        try (Socket socket = connectTls(basePort + 2)) {
            socket.getOutputStream()
                    .write("%s HTTP/1.1\r\n%s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                            .formatted(methodAndPath, headers, body.length(), body)
                            .getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static Socket connectTls(int port) throws IOException {
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .trustManager(directory.resolve("security/ca.crt").toFile())
                .build();
        return tls.context().getSocketFactory().createSocket("localhost", port);
    }
}
