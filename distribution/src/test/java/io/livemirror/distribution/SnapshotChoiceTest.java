package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.time.Clock;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Which snapshot real gateways choose when a clock is wrong, a source joins, or the object store is unreachable. */
class SnapshotChoiceTest {
    private static final String TIMESTAMP_QUERY = "SELECT (extract(epoch FROM snapshot_timestamp()) * 1000000)::bigint";
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new TestCluster();
        cluster.execute("CREATE TABLE item (id bigint PRIMARY KEY)");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @AfterEach
    void dropSources() throws Exception {
        for (String name : cluster.queryRows("SELECT name FROM system.sources")) {
            cluster.execute("DROP SOURCE " + name);
        }
    }

    @Test
    void sourceWhoseClockIsAheadIsRefused() throws Exception {
        cluster.execute("CREATE SOURCE ahead");
        try (Heartbeats _ = new Heartbeats("ahead", 1_000_000);
                Connection connection = cluster.connect(2)) {
            waitUntil(() -> assertThat(queryTimestamp(connection)).isGreaterThan(Clock.SYSTEM.getWallMicros()));
            Sql.execute(connection, "SET max_staleness = '50ms'");
            for (int queryCount = 0; queryCount < 200; queryCount++) {
                assertThatThrownBy(() -> Sql.queryRows(connection, "SELECT count(*) FROM item"))
                        .hasMessageContaining("clock skew: the clock of source \"ahead\"")
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                error -> assertThat(error.getSQLState()).isEqualTo("72000"));
            }
        }
    }

    @Test
    void activatingALaggingSourceNeverDecreasesTheSnapshot() throws Exception {
        cluster.execute("CREATE SOURCE live; CREATE SOURCE lagging WITH (staged = true)");
        try (Heartbeats _ = new Heartbeats("live", 0);
                Heartbeats _ = new Heartbeats("lagging", -300_000);
                Connection connection = cluster.connect(2)) {
            waitUntil(() -> assertThat(Sql.queryRows(connection, "SELECT count(watermark) FROM system.sources"))
                    .containsExactly("2"));
            List<Long> timestamps = new ArrayList<>(List.of(queryTimestamp(connection)));
            Sql.execute(connection, "ALTER SOURCE lagging ACTIVATE");
            while (timestamps.size() < 100) {
                timestamps.add(queryTimestamp(connection));
            }
            assertThat(timestamps).isSorted();
        }
    }

    @Test
    void nodeWithoutTheObjectStoreReadsANewSource() throws Exception {
        Path objects = cluster.getDirectory().resolve("objects");
        Path link = Files.createSymbolicLink(cluster.getDirectory().resolve("objects-link"), objects);
        Path configFile = cluster.getDirectory().resolve("run/linked.toml");
        Files.writeString(
                configFile,
                Files.readString(cluster.getDirectory().resolve("run/node-3.toml"))
                        .replace("objects", "objects-link"));
        cluster.getProcesses().stopNode(3);
        Process node = Commands.prepareLivemirror("node", "--config", configFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(cluster.getNode(3).logFile().toFile())
                .start();
        try {
            waitUntil(() -> cluster.connect(3).close());
            cluster.execute("CREATE SOURCE first");
            try (Heartbeats _ = new Heartbeats("first", 0);
                    Connection connection = cluster.connect(3)) {
                waitUntil(() -> queryTimestamp(connection));
                Files.delete(link);
                Files.createFile(link);
                waitUntil(() ->
                        assertThat(cluster.getNode(3).logFile()).content().contains("Cannot refresh the catalog"));

                cluster.execute("CREATE SOURCE second");
                cluster.ingest("second", formatTransaction(1, 1, "{'op':'insert','table':'item','row':{'id':7}}"))
                        .requireSuccess();
                cluster.execute("ALTER SOURCE second FINISH");
                Sql.execute(connection, "SET min_snapshot_timestamp = '%s'".formatted(Instant.now()));
                assertThat(Sql.queryRows(connection, "SELECT _source, id FROM item"))
                        .containsExactly("second|7");
            }
        } finally {
            node.descendants().forEach(ProcessHandle::destroy);
            node.destroy();
            node.waitFor();
            waitUntil(cluster::startStoppedNodes);
        }
    }

    private static long queryTimestamp(Connection connection) throws SQLException {
        return Long.parseLong(Sql.queryRows(connection, TIMESTAMP_QUERY).getFirst());
    }

    /** A live source without transactions, whose clock is {@code offsetMicros} ahead. */
    private static final class Heartbeats implements AutoCloseable {
        private final IngestClient client = cluster.createIngestClient();
        private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

        Heartbeats(String sourceName, long offsetMicros) throws IOException {
            SourceWriter writer = client.openSource(sourceName);
            var _ = timer.scheduleAtFixedRate(
                    () -> writer.heartbeat(Clock.SYSTEM.getWallMicros() + offsetMicros), 0, 5, TimeUnit.MILLISECONDS);
        }

        @Override
        public void close() {
            timer.close();
            client.close();
        }
    }
}
