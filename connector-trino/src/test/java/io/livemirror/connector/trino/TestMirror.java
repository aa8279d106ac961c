package io.livemirror.connector.trino;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.server.local.FreePorts;
import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.driver.Waiting;
import io.trino.Session;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A cluster of separate processes, and a Trino catalog for it. */
final class TestMirror implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    final ManagedCluster cluster;
    final ClusterEndpoints endpoints;
    final Session session;

    TestMirror(String catalogName, Path directory, int nodeCount) throws IOException, InterruptedException {
        // This builds the jars that the nodes run.
        runCommand("", "--version");
        cluster = new ManagedCluster(
                directory, new LocalClusterOptions(nodeCount, FreePorts.findBasePort(), "1g"), null, false, System.out);
        endpoints = cluster.getEndpoints();
        session = TestTrino.createCatalog(
                catalogName,
                Map.of("livemirror.servers", endpoints.sqlAddresses().getFirst()));
    }

    static ProcessBuilder prepareCommand(String... arguments) {
        String program =
                Path.of(System.getProperty("livemirror.home"), "bin/livemirror").toString();
        return new ProcessBuilder(
                        Stream.concat(Stream.of(program), Stream.of(arguments)).toList())
                .redirectErrorStream(true);
    }

    /** Runs {@code livemirror}, and returns its output. */
    static String runCommand(String input, String... arguments) throws IOException, InterruptedException {
        Process process = prepareCommand(arguments).start();
        try (OutputStream stdin = process.getOutputStream()) {
            stdin.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    Connection connect() throws SQLException {
        return endpoints.openConnection(0, TIMEOUT);
    }

    void executeNative(String sql) throws SQLException {
        try (Connection connection = connect()) {
            ResultReader.executeStatements(connection, List.of(sql));
        }
    }

    List<List<String>> queryNative(String sql) throws SQLException {
        try (Connection connection = connect()) {
            return ResultReader.queryRows(connection, sql);
        }
    }

    /** Waits until a query that returns one boolean succeeds and returns true. */
    void waitUntilTrue(String sql) throws InterruptedException {
        Waiting.waitUntil(sql, TIMEOUT, () -> {
            try {
                return queryNative(sql).equals(List.of(List.of("t")));
            } catch (SQLException _) {
                return false;
            }
        });
    }

    List<String> queryTrino(String sql) {
        return TestTrino.queryRows(session, sql);
    }

    @Override
    public void close() {
        cluster.close();
    }
}
