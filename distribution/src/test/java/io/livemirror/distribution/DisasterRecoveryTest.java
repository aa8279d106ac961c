package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatHeartbeat;
import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Checkpoints;
import io.livemirror.distribution.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The remedies of docs/operations.md for a corrupt object, on real processes. */
class DisasterRecoveryTest {
    private static final long START_MICROS = 1_600_000_000_000_000L;
    private static final String SCHEMA =
            "CREATE TABLE damaged (id bigint PRIMARY KEY); CREATE TABLE intact (id bigint PRIMARY KEY); CREATE SOURCE shard";

    @Test
    void corruptFileFailsOnlyItsTableUntilThatIsReloaded() throws Exception {
        try (TestCluster cluster = startWithCheckpoint(1)) {
            cluster.getProcesses().kill();
            Path file = listObjects(cluster, ".flush").getFirst();
            Files.write(file, new byte[100]);
            cluster.startStoppedNodes();
            sendTransaction(cluster, 2, formatInsert("damaged", 2), formatInsert("intact", 2));

            waitUntil(
                    () -> assertThat(cluster.queryRows("SELECT id FROM intact")).containsExactly("2"));
            assertCorrupt(cluster, file);

            sendTransaction(cluster, 3, "{\"op\":\"truncate\",\"table\":\"damaged\"}", formatInsert("damaged", 3));
            waitUntil(() ->
                    assertThat(cluster.queryRows("SELECT id FROM damaged")).containsExactly("3"));
            waitUntil(() -> assertThat(cluster.queryRows("SELECT count(error) FROM system.sources"))
                    .containsExactly("0"));
        }
    }

    @Test
    void corruptManifestIsNamedAndCanBeRestoredFromABackup() throws Exception {
        try (TestCluster cluster = startWithCheckpoint(1)) {
            cluster.getProcesses().kill();
            Path manifest = listObjects(cluster, ".checkpoint").getFirst();
            byte[] backup = Files.readAllBytes(manifest);
            Files.write(manifest, new byte[100]);
            cluster.startStoppedNodes();
            assertCorrupt(cluster, manifest);

            Files.write(manifest, backup);

            waitUntil(() ->
                    assertThat(cluster.queryRows("SELECT id FROM damaged")).containsExactly("1"));
        }
    }

    /** The checkpoint has one data file, of the table {@code damaged}. */
    private static TestCluster startWithCheckpoint(int nodeCount) throws Exception {
        TestCluster cluster = new TestCluster(nodeCount, "1g");
        try {
            cluster.execute(SCHEMA);
            sendTransaction(cluster, 1, formatInsert("damaged", 1));
            Checkpoints.waitForCheckpointWithRows(() -> listObjects(cluster, ""));
            // The log entry that names the checkpoint follows it within milliseconds, and this is saved after that.
            cluster.ingest("shard", formatHeartbeat(START_MICROS + 1)).requireSuccess();
            return cluster;
        } catch (Exception | AssertionError e) {
            cluster.close();
            throw e;
        }
    }

    private static void assertCorrupt(TestCluster cluster, Path object) throws IOException, SQLException {
        String name = object.getFileName().toString();
        assertThatThrownBy(() -> cluster.queryRows("SELECT id FROM damaged"))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("XX001"))
                .hasMessageContaining(name);
        assertThat(cluster.queryRows("SELECT error FROM system.sources"))
                .singleElement()
                .asString()
                .contains(name);
    }

    private static void sendTransaction(TestCluster cluster, long sequence, String... changes) throws IOException {
        long micros = START_MICROS + sequence;
        cluster.ingest("shard", formatTransaction(sequence, micros, changes) + formatHeartbeat(micros))
                .requireSuccess();
    }

    private static String formatInsert(String table, long id) {
        return "{\"op\":\"insert\",\"table\":\"%s\",\"row\":{\"id\":%d}}".formatted(table, id);
    }

    private static List<Path> listObjects(TestCluster cluster, String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(cluster.getDirectory().resolve("objects"))) {
            return paths.filter(path -> path.toString().endsWith(suffix)).toList();
        }
    }
}
