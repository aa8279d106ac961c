package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatHeartbeat;
import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damaged objects of a running cluster. Each case has its own source and table. */
class CorruptObjectTest {
    private static final int ROW_COUNT = 3_000;
    private static final long START_MICROS = 1_600_000_000_000_000L;
    private static TestCluster cluster;
    private static int caseCount;

    private final String name = "case_" + ++caseCount;
    private long sequence;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void writeCheckpoint() throws Exception {
        cluster.execute(
                "CREATE TABLE %s (id bigint PRIMARY KEY, amount bigint); CREATE SOURCE %s".formatted(name, name));
        sendChanges(IntStream.range(0, ROW_COUNT).mapToObj(this::formatInsert));
        waitUntil(() -> assertThat(listObjects(".checkpoint")).isNotEmpty());
        // The log entry that names the checkpoint follows it within milliseconds, and this is saved after that.
        cluster.ingest(name, formatHeartbeat(START_MICROS + 11)).requireSuccess();
    }

    @AfterEach
    void dropSource() throws Exception {
        cluster.execute("DROP SOURCE " + name);
        waitUntil(() -> assertThat(listObjects("")).isEmpty());
    }

    @Test
    void runningReplicaReplacesACorruptManifest() throws Exception {
        Path manifest = listObjects(".checkpoint").getFirst();
        Files.write(manifest, new byte[100]);
        waitUntil(() -> assertThat(listObjects(".checkpoint")).isNotEmpty().doesNotContain(manifest));
        restartCluster();
        waitForRows(IntStream.range(0, ROW_COUNT));
    }

    @Test
    void everyRowReturnsWithTheBackupOfACorruptFile() throws Exception {
        Path file = listObjects(".flush").getFirst();
        byte[] backup = damageFile(file, (int) Files.size(file) - 30, 1);
        restartCluster();
        sendChanges(IntStream.range(ROW_COUNT, 2 * ROW_COUNT).mapToObj(this::formatInsert));
        assertThatThrownBy(this::querySums).hasMessageContaining(file.getFileName() + " is corrupt");

        Files.write(file, backup);
        waitForRows(IntStream.range(0, 2 * ROW_COUNT));
        assertThat(discardUnreadableRows().requireFailure()).contains("can read all its tables");
    }

    @Test
    void operatorDiscardsTheRowsOfAMissingFileAndReloadsTheTable() throws Exception {
        cluster.getProcesses().kill();
        Files.delete(listObjects(".flush").getFirst());
        cluster.startStoppedNodes();
        waitUntil(() -> discardUnreadableRows().requireSuccess());
        waitUntil(() -> assertThatThrownBy(this::querySums).hasMessageContaining("have been discarded"));

        sendChanges(Stream.of("{'op':'truncate','table':'%s'}".formatted(name), formatInsert(7)));
        waitForRows(IntStream.of(7));
    }

    @Test
    void bytesThatAreDamagedAfterAQueryReadThemNeverReachAnAnswer() throws Exception {
        waitForRows(IntStream.range(0, ROW_COUNT));
        Path file = listObjects(".flush").getFirst();
        List<Path> manifests = listObjects(".checkpoint");
        damageFile(file, (int) Files.size(file) / 2, 64);
        sendChanges(IntStream.range(0, ROW_COUNT)
                .filter(id -> id % 3 != 0)
                .mapToObj(id -> "{'op':'delete','table':'%s','key':{'id':%d}}".formatted(name, id)));
        waitUntil(() -> assertThat(listObjects(".checkpoint")).anyMatch(manifest -> !manifests.contains(manifest)));
        restartCluster();
        try {
            assertThat(querySums())
                    .isEqualTo(formatSums(IntStream.range(0, ROW_COUNT).filter(id -> id % 3 == 0)));
        } catch (SQLException e) {
            assertThat(e.getSQLState()).isEqualTo("XX001");
        }
    }

    private CommandResult discardUnreadableRows() throws Exception {
        int leaderId = Integer.parseInt(
                cluster.queryRows("SELECT leader_node_id FROM system.sources").getFirst());
        return Commands.runLivemirror(
                "admin",
                "discard-unreadable-rows",
                "--server",
                "127.0.0.1:" + cluster.getNode(leaderId).httpPort(),
                name);
    }

    private static void restartCluster() throws IOException {
        cluster.getProcesses().kill();
        cluster.startStoppedNodes();
    }

    /** Inverts bytes in place, and returns the former content. */
    private static byte[] damageFile(Path file, int offset, int byteCount) throws IOException {
        byte[] backup = Files.readAllBytes(file);
        byte[] content = backup.clone();
        IntStream.range(offset, offset + byteCount).forEach(index -> content[index] = (byte) ~content[index]);
        Files.write(file, content, StandardOpenOption.WRITE);
        return backup;
    }

    private void waitForRows(IntStream ids) {
        String expected = formatSums(ids);
        waitUntil(() -> assertThat(querySums()).isEqualTo(expected));
    }

    private String querySums() throws IOException, SQLException {
        return cluster.queryRows("SELECT concat_ws('/', count(*), sum(id), sum(amount)) FROM " + name)
                .getFirst();
    }

    private static String formatSums(IntStream ids) {
        var statistics = ids.summaryStatistics();
        return "%d/%d/%d".formatted(statistics.getCount(), statistics.getSum(), 1_000 * statistics.getSum());
    }

    private String formatInsert(int id) {
        return "{'op':'insert','table':'%s','row':{'id':%d,'amount':%d}}".formatted(name, id, 1_000 * id);
    }

    private void sendChanges(Stream<String> changes) throws IOException {
        long micros = START_MICROS + 10 * ++sequence;
        cluster.ingest(
                        name,
                        formatTransaction(sequence, micros, changes.toArray(String[]::new)) + formatHeartbeat(micros))
                .requireSuccess();
    }

    private static List<Path> listObjects(String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(cluster.getDirectory().resolve("objects/sources"))) {
            return paths.filter(
                            path -> Files.isRegularFile(path) && path.toString().endsWith(suffix))
                    .toList();
        }
    }
}
