package io.livemirror.distribution.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestPostgres;
import io.livemirror.distribution.fixture.TestTools;
import io.livemirror.distribution.fixture.Waits;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs real clients against Livemirror and against PostgreSQL with the same tables and rows. Their output must be equal. */
class ClientCompatibilityTest {
    private static TestPostgres postgres;
    private static TestCluster cluster;

    /** A client program that returns everything that it read from the server on a port. */
    private interface Client {
        String readOutput(int port) throws Exception;
    }

    @BeforeAll
    static void loadBothServers() throws Exception {
        String schema = Files.readString(findResource("schema.sql"));
        List<String> rows = Files.readAllLines(findResource("parcels.jsonl"));
        postgres = new TestPostgres();
        loadPostgres(schema, rows);
        cluster = new TestCluster();
        cluster.execute(schema + "CREATE SOURCE shard");
        String inserts = rows.stream()
                .map("{\"op\":\"insert\",\"table\":\"parcel\",\"row\":%s}\n"::formatted)
                .collect(Collectors.joining());
        cluster.ingest(
                        "shard",
                        "{\"op\":\"begin\",\"sequence\":1,\"commit_timestamp\":1000}\n" + inserts
                                + "{\"op\":\"commit\"}\n")
                .requireSuccess();
        Waits.waitUntil(() ->
                assertThat(cluster.queryRows("SELECT count(*) FROM parcel")).containsExactly("3"));
    }

    @AfterAll
    static void stopBothServers() {
        CloseHelper.closeAll(cluster, postgres);
    }

    @ParameterizedTest
    @ValueSource(strings = {"describe.psql", "copy.psql", "upload.psql", "transactions.psql", "dashboard.psql"})
    void psqlPrintsTheSame(String scriptName) throws Exception {
        Path psql = TestTools.findProgram("postgresql", "psql");
        String script = Files.readString(findResource(scriptName));
        assertSameOutput(port -> {
            ProcessBuilder builder = new ProcessBuilder(
                    psql.toString(), "--no-psqlrc", "--echo-all", "--set=VERBOSITY=sqlstate", formatUrl(port));
            builder.environment().put("PGOPTIONS", "-c client_min_messages=warning");
            CommandResult result = Commands.run(builder, script);
            return result.requireSuccess() + result.stderr();
        });
    }

    @Test
    void psycopgSqlAlchemyAndPandasReadTheSame() throws Exception {
        Path python = TestTools.findProgram("python-clients", "python");
        assertSameOutput(port -> Commands.run(
                        new ProcessBuilder(
                                python.toString(),
                                findResource("python_clients.py").toString(),
                                formatUrl(port)),
                        "")
                .requireSuccess());
    }

    @Test
    void nodePostgresReadsTheSame() throws Exception {
        Path node = TestTools.findProgram("node-clients", "node");
        assertSameOutput(port -> {
            ProcessBuilder builder = new ProcessBuilder(
                    node.toString(), findResource("node_client.js").toString(), formatUrl(port));
            builder.environment()
                    .put(
                            "NODE_PATH",
                            node.getParent().resolveSibling("node_modules").toString());
            return Commands.run(builder, "").requireSuccess();
        });
    }

    @Test
    void pgjdbcReadsTheSame() throws Exception {
        assertSameOutput(port -> {
            try (Connection connection = connect(port)) {
                return JdbcTranscript.recordCalls(connection);
            }
        });
    }

    private static void assertSameOutput(Client client) throws Exception {
        String expected = client.readOutput(postgres.getPort());
        assertThat(expected.lines()).hasSizeGreaterThan(4);
        assertThat(client.readOutput(cluster.getNode(1).sqlPort()).lines().toList())
                .containsExactlyElementsOf(expected.lines().toList());
    }

    private static void loadPostgres(String schema, List<String> rows) throws SQLException {
        try (Connection connection = postgres.connect()) {
            Sql.execute(connection, "CREATE USER livemirror SUPERUSER");
            Sql.execute(connection, "CREATE DATABASE livemirror OWNER livemirror");
        }
        try (Connection connection = connect(postgres.getPort())) {
            Sql.execute(connection, schema);
            // A change log holds json values as text, which populate_record would keep as JSON strings.
            String insert = """
                    INSERT INTO parcel SELECT * FROM jsonb_populate_record(NULL::parcel, ?::jsonb);
                    UPDATE parcel SET raw = (raw #>> '{}')::json, details = (details #>> '{}')::jsonb
                    WHERE parcel_id = (?::jsonb ->> 'parcel_id')::bigint""";
            try (PreparedStatement statement = connection.prepareStatement(insert)) {
                for (String row : rows) {
                    statement.setString(1, row);
                    statement.setString(2, row);
                    statement.execute();
                }
            }
        }
    }

    private static Connection connect(int port) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%d/livemirror?user=livemirror".formatted(port));
    }

    private static String formatUrl(int port) {
        return "postgresql://livemirror@127.0.0.1:%d/livemirror".formatted(port);
    }

    private static Path findResource(String name) throws URISyntaxException {
        return Path.of(ClientCompatibilityTest.class.getResource(name).toURI());
    }
}
