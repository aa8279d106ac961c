package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatHeartbeat;
import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.server.local.FreePorts;
import io.livemirror.server.local.LocalCluster;
import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.server.local.NodeStatus;
import io.livemirror.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/recovery.md for lost, old and copied state. Each case leaves the shared cluster healthy. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClusterRecoveryTest {
    private static final long START_MICROS = 1_600_000_000_000_000L;

    private TestCluster cluster;
    private long sequence;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = new TestCluster();
        cluster.execute("CREATE TABLE parcel (id bigint PRIMARY KEY); CREATE SOURCE shard");
        sendTransactions("parcel", 10);
        waitForCheckpoint();
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    @Order(1)
    void emptyNodesRefuseTheObjectStoreOfARunningCluster(@TempDir Path directory) throws Exception {
        List<Path> expectedObjects = listObjects("catalog");
        Files.createSymbolicLink(directory.resolve("objects"), getObjectDirectory());
        LocalClusterOptions options = new LocalClusterOptions(3, FreePorts.findBasePort(), "1g").withStopsWithCaller();

        assertThatThrownBy(() -> new LocalCluster(directory).start(options))
                .hasMessageContaining("belongs to a cluster whose node 1 is running");

        Files.delete(directory.resolve("objects"));
        assertThat(listObjects("catalog")).isEqualTo(expectedObjects);
        assertAllRows();
    }

    @Test
    @Order(2)
    void recoveryTakesTheLongestLogAndDoesNotIgnoreAStoppedNode() throws Exception {
        cluster.getProcesses().killNode(3);
        sendTransactions("parcel", 10);
        cluster.getProcesses().kill();
        eraseDisks(1);
        cluster.getProcesses().startNode(3);
        assertThat(recoverSources(3).requireFailure()).contains("--lost-nodes 1,2");

        cluster.getProcesses().startNode(2);
        assertThat(recoverSources(3).requireFailure().strip()).endsWith("--lost-nodes 1");
        assertThat(recoverSources(3, "--lost-nodes", "1").requireSuccess())
                .contains("from the log of node 2, at sequence 20");
        cluster.startStoppedNodes();
        assertAllRows();
    }

    @Test
    @Order(3)
    void erasedDisksRefuseQueriesAndKeepTheCheckpoint() throws Exception {
        cluster.getProcesses().kill();
        List<Path> expectedObjects = listObjects("sources");
        eraseDisks(1, 2, 3);
        cluster.startStoppedNodes();

        assertThatThrownBy(() -> cluster.queryRows("SELECT count(*) FROM parcel"))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("55000"));
        assertThat(cluster.queryRows("SELECT error FROM system.sources").getFirst())
                .contains("livemirror admin recover");
        assertThat(listObjects("sources")).isEqualTo(expectedObjects);

        assertThat(recoverSources(2).requireSuccess()).contains("from checkpoint", "send again from sequence");
        waitUntil(() -> assertThat(cluster.queryRows("SELECT count(*) FROM parcel WHERE id <= 10"))
                .containsExactly("10"));
        cluster.ingest("shard", formatTransactions("parcel", 11, sequence)).requireSuccess();
        assertAllRows();
    }

    @Test
    @Order(4)
    void removedCatalogVersionIsRestoredAndItsIdsAreNotReused() throws Exception {
        cluster.execute("CREATE TABLE secret (id bigint PRIMARY KEY)");
        sendTransactions("secret", 1);
        cluster.getProcesses().kill();
        Files.delete(listObjects("catalog").getLast());
        cluster.startStoppedNodes();

        cluster.execute("CREATE TABLE other (id bigint PRIMARY KEY)");
        waitUntil(() -> assertThat(cluster.queryRows("SELECT id FROM secret")).hasSize(1));
        assertThat(cluster.queryRows("SELECT id FROM other")).isEmpty();
    }

    @Test
    @Order(5)
    void runningNodesRepairTheCatalogForANodeWithAnEmptyDisk() throws Exception {
        cluster.getProcesses().killNode(3);
        eraseDisks(3);
        Files.write(listObjects("catalog").getLast(), new byte[100]);
        cluster.startStoppedNodes();

        assertAllRows();
    }

    @Test
    @Order(6)
    void oldCopyOfTheWholeObjectStoreIsCompletedByTheSender(@TempDir Path directory) throws Exception {
        cluster.getProcesses().kill();
        copyDirectory(getObjectDirectory(), directory.resolve("objects"));
        List<Path> oldCheckpoints = listCheckpoints();
        cluster.startStoppedNodes();
        cluster.execute("CREATE TABLE later (id bigint PRIMARY KEY)");
        sendTransactions("parcel", 5);
        waitUntil(() -> assertThat(listCheckpoints()).doesNotContainAnyElementsOf(oldCheckpoints));
        cluster.getProcesses().kill();
        IoUtil.delete(getObjectDirectory().toFile(), false);
        copyDirectory(directory.resolve("objects"), getObjectDirectory());
        cluster.startStoppedNodes();

        assertThat(recoverSources(1, "--from-checkpoint").requireSuccess()).contains("from checkpoint");
        cluster.ingest("shard", formatTransactions("parcel", 11, sequence)).requireSuccess();
        assertAllRows();
        assertThat(cluster.queryRows("SELECT id FROM later")).isEmpty();
    }

    @Test
    @Order(7)
    void survivorThatOnlyHeldTheLogServesAndGetsNewPeers() throws Exception {
        String servingNodeIds =
                cluster.queryRows("SELECT serving_node_ids FROM system.sources").getFirst();
        List<String> lostNodeIds =
                List.of(servingNodeIds.replaceAll("[^0-9,]", "").split(","));
        int survivorId = IntStream.rangeClosed(1, 3)
                .filter(id -> !lostNodeIds.contains(Integer.toString(id)))
                .sum();
        for (String nodeId : lostNodeIds) {
            cluster.getProcesses().killNode(Integer.parseInt(nodeId));
            eraseDisks(Integer.parseInt(nodeId));
        }

        recoverSources(survivorId, "--lost-nodes", String.join(",", lostNodeIds))
                .requireSuccess();
        sendTransactions("parcel", 1);
        waitUntil(() ->
                assertThat(cluster.queryRows("SELECT max(id) FROM parcel")).containsExactly(Long.toString(sequence)));
        cluster.startStoppedNodes();
        assertAllRows();
    }

    @Test
    @Order(8)
    void onlyASilentNodeIsFencedAndItCanRejoin() throws Exception {
        String[] command = {
            "admin",
            "replace-node",
            "3",
            "--server",
            "127.0.0.1:" + cluster.getNode(1).httpPort()
        };
        assertThat(Commands.runLivemirror(command).requireFailure()).contains("node 3 is running");

        cluster.getProcesses().killNode(3);
        assertThat(Commands.runLivemirror(command).requireSuccess()).contains("the disk of node 3 is fenced");
        sendTransactions("parcel", 1);
        cluster.startStoppedNodes();
        assertAllRows();
    }

    /** Waits until every node holds the log and is ready, and checks the rows. */
    private void assertAllRows() throws Exception {
        for (NodeStatus node : cluster.getProcesses().getStatus()) {
            waitUntil(() -> assertThat(cluster.queryRows("SELECT log_node_ids FROM system.sources")
                            .getFirst())
                    .contains(Integer.toString(node.id())));
        }
        for (NodeStatus node : cluster.getProcesses().getStatus()) {
            waitUntil(() -> assertThat(Credentials.INSECURE
                            .sendHttpRequest("127.0.0.1:" + node.httpPort(), "/health/ready", null)
                            .statusCode())
                    .isEqualTo(200));
        }
        waitUntil(() -> assertThat(cluster.queryRows("SELECT count(*), max(id) FROM parcel"))
                .containsExactly(sequence + "|" + sequence));
    }

    private CommandResult recoverSources(int nodeId, String... options) throws IOException {
        String server = "127.0.0.1:" + cluster.getNode(nodeId).httpPort();
        return Commands.runLivemirror(
                Stream.concat(Stream.of("admin", "recover", "--server", server), Stream.of(options))
                        .toArray(String[]::new));
    }

    /** Each transaction inserts its sequence into {@code parcel} and {@code table}. */
    private void sendTransactions(String table, int transactionCount) throws IOException {
        cluster.ingest("shard", formatTransactions(table, sequence + 1, sequence + transactionCount))
                .requireSuccess();
        sequence += transactionCount;
    }

    private static String formatTransactions(String table, long firstSequence, long lastSequence) {
        return LongStream.rangeClosed(firstSequence, lastSequence)
                        .mapToObj(id -> formatTransaction(
                                id,
                                START_MICROS + id,
                                Stream.of("parcel", table)
                                        .distinct()
                                        .map(name -> "{'op':'insert','table':'%s','row':{'id':%d}}".formatted(name, id))
                                        .toArray(String[]::new)))
                        .collect(Collectors.joining())
                + formatHeartbeat(START_MICROS + lastSequence);
    }

    private void waitForCheckpoint() {
        waitUntil(() -> assertThat(listObjects("sources"))
                .anyMatch(path -> path.toString().endsWith(".flush")));
    }

    private void eraseDisks(int... nodeIds) throws IOException {
        for (int nodeId : nodeIds) {
            IoUtil.delete(cluster.getNode(nodeId).dataDirectory().toFile(), false);
        }
    }

    private Path getObjectDirectory() {
        return cluster.getDirectory().resolve("objects");
    }

    private List<Path> listCheckpoints() throws IOException {
        return listObjects("sources").stream()
                .filter(path -> path.toString().endsWith(".checkpoint"))
                .toList();
    }

    private List<Path> listObjects(String prefix) throws IOException {
        try (Stream<Path> paths = Files.walk(getObjectDirectory().resolve(prefix))) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private static void copyDirectory(Path source, Path target) {
        Commands.run(new ProcessBuilder("cp", "-r", source.toString(), target.toString()), "")
                .requireSuccess();
    }
}
