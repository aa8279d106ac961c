package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatHeartbeat;
import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A node whose objects are damaged while it runs, and which is then restarted. Each case has its own source and table. */
class CorruptObjectTest {
    private static final int ROW_COUNT = 3_000;
    private static final long START_MICROS = 1_600_000_000_000_000L;
    private static TestCluster cluster;
    private static Source corruptManifest;
    private static Source corruptFooter;
    private static Source missingFile;
    private static Source overwrittenBlock;

    @BeforeAll
    static void damageObjects() throws Exception {
        cluster = new TestCluster(1, "1g");
        corruptManifest = new Source("corrupt_manifest");
        corruptFooter = new Source("corrupt_footer");
        missingFile = new Source("missing_file");
        overwrittenBlock = new Source("overwritten_block");
        List<Source> sources = List.of(corruptManifest, corruptFooter, missingFile, overwrittenBlock);
        for (Source source : sources) {
            // After all tables exist, because each new one causes another checkpoint of every source.
            source.sendChanges(IntStream.range(0, ROW_COUNT).mapToObj(source::formatInsert));
        }
        for (Source source : sources) {
            source.waitForCheckpoint(".flush");
        }

        List<Path> corruptPaths = corruptManifest.listObjects(".checkpoint");
        for (Path path : corruptPaths) {
            Files.write(path, new byte[100]);
        }
        overwrittenBlock.waitForRows(IntStream.range(0, ROW_COUNT));
        overwrittenBlock.invertBytes(overwrittenBlock.backup.length / 2, 64);
        overwrittenBlock.sendChanges(
                IntStream.range(0, ROW_COUNT).filter(id -> id % 3 != 0).mapToObj(overwrittenBlock::formatDelete));
        overwrittenBlock.waitForCheckpoint(".deletions", ".rewrite");
        // A manifest is deleted only once its replacement is committed.
        waitUntil(() -> assertThat(corruptPaths).noneMatch(Files::exists));

        cluster.getProcesses().kill();
        corruptFooter.invertBytes(corruptFooter.backup.length - 30, 1);
        Files.delete(missingFile.dataFile);
        cluster.startStoppedNodes();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void rowsOfAFinishedSourceAreNotDiscarded() throws Exception {
        cluster.execute("CREATE SOURCE ended; ALTER SOURCE ended FINISH");
        try {
            String server = "127.0.0.1:" + cluster.getNode(1).httpPort();
            assertThat(Commands.runLivemirror("admin", "discard-unreadable-rows", "--server", server, "ended")
                            .requireFailure())
                    .contains("is finished", "DROP SOURCE");
        } finally {
            cluster.execute("DROP SOURCE ended");
        }
    }

    @Test
    void runningNodeHasReplacedACorruptManifest() {
        corruptManifest.waitForRows(IntStream.range(0, ROW_COUNT));
    }

    @Test
    void everyRowReturnsWithTheBackupOfACorruptFile() throws Exception {
        corruptFooter.sendChanges(IntStream.range(ROW_COUNT, 2 * ROW_COUNT).mapToObj(corruptFooter::formatInsert));
        assertThatThrownBy(corruptFooter::querySums)
                .hasMessageContaining(corruptFooter.dataFile.getFileName() + " is corrupt");

        Files.write(corruptFooter.dataFile, corruptFooter.backup);
        corruptFooter.waitForRows(IntStream.range(0, 2 * ROW_COUNT));
        assertThat(corruptFooter.discardUnreadableRows().requireFailure()).contains("can read all its tables");
    }

    @Test
    void operatorDiscardsTheRowsOfAMissingFileAndReloadsTheTable() throws Exception {
        assertThatThrownBy(missingFile::querySums)
                .hasMessageContaining(missingFile.dataFile.getFileName() + " is missing");
        missingFile.discardUnreadableRows().requireSuccess();
        waitUntil(() -> assertThatThrownBy(missingFile::querySums).hasMessageContaining("have been discarded"));

        missingFile.sendChanges(Stream.of("{'op':'truncate','table':'missing_file'}", missingFile.formatInsert(7)));
        missingFile.waitForRows(IntStream.of(7));
    }

    @Test
    void bytesThatAreDamagedAfterAQueryReadThemNeverReachAnAnswer() throws IOException {
        try {
            assertThat(overwrittenBlock.querySums())
                    .isEqualTo(formatSums(IntStream.range(0, ROW_COUNT).filter(id -> id % 3 == 0)));
        } catch (SQLException e) {
            assertThat(e.getSQLState()).isEqualTo("XX001");
        }
    }

    private static String formatSums(IntStream ids) {
        var statistics = ids.summaryStatistics();
        return "%d/%d/%d".formatted(statistics.getCount(), statistics.getSum(), 1_000 * statistics.getSum());
    }

    /** A source and a table of the same name, which starts with one data file. */
    private static final class Source {
        final String name;
        final Path directory;

        Path dataFile;
        byte[] backup;
        long sequence;
        long micros = START_MICROS;

        Source(String name) throws Exception {
            this.name = name;
            cluster.execute(
                    "CREATE TABLE %s (id bigint PRIMARY KEY, amount bigint); CREATE SOURCE %s".formatted(name, name));
            String sourceId = cluster.queryRows(
                            "SELECT source_id FROM system.sources WHERE name = '%s'".formatted(name))
                    .getFirst();
            directory = cluster.getDirectory().resolve("objects/sources/" + sourceId);
        }

        /** Waits for a manifest that was written after the first object with one of {@code suffixes}. */
        void waitForCheckpoint(String... suffixes) throws IOException {
            waitUntil(() -> assertThat(listObjects("").stream()
                            .map(Path::toString)
                            .dropWhile(path -> Arrays.stream(suffixes).noneMatch(path::endsWith)))
                    .anyMatch(path -> path.endsWith(".checkpoint")));
            // The log entry that names the checkpoint follows it within milliseconds, and this is saved after that.
            cluster.ingest(name, formatHeartbeat(++micros)).requireSuccess();
            if (dataFile == null) {
                dataFile = listObjects(".flush").getFirst();
                backup = Files.readAllBytes(dataFile);
            }
        }

        CommandResult discardUnreadableRows() throws IOException {
            return Commands.runLivemirror(
                    "admin",
                    "discard-unreadable-rows",
                    "--server",
                    "127.0.0.1:" + cluster.getNode(1).httpPort(),
                    name);
        }

        /** Damages the data file in place. */
        void invertBytes(int offset, int byteCount) throws IOException {
            byte[] content = backup.clone();
            IntStream.range(offset, offset + byteCount).forEach(index -> content[index] = (byte) ~content[index]);
            Files.write(dataFile, content, StandardOpenOption.WRITE);
        }

        void waitForRows(IntStream ids) {
            String expected = formatSums(ids);
            waitUntil(() -> assertThat(querySums()).isEqualTo(expected));
        }

        String querySums() throws IOException, SQLException {
            try (Connection connection = cluster.connect(1)) {
                Sql.execute(connection, "SET snapshot_sources = '%s'; SET aggregate_cache = off".formatted(name));
                return Sql.queryRows(connection, "SELECT concat_ws('/', count(*), sum(id), sum(amount)) FROM " + name)
                        .getFirst();
            }
        }

        String formatInsert(int id) {
            return "{'op':'insert','table':'%s','row':{'id':%d,'amount':%d}}".formatted(name, id, 1_000 * id);
        }

        String formatDelete(int id) {
            return "{'op':'delete','table':'%s','key':{'id':%d}}".formatted(name, id);
        }

        void sendChanges(Stream<String> changes) throws IOException {
            micros++;
            cluster.ingest(
                            name,
                            formatTransaction(++sequence, micros, changes.toArray(String[]::new))
                                    + formatHeartbeat(micros))
                    .requireSuccess();
        }

        List<Path> listObjects(String suffix) throws IOException {
            try (Stream<Path> paths = Files.list(directory)) {
                return paths.filter(path -> path.toString().endsWith(suffix))
                        .sorted(Comparator.comparing(
                                path -> ObjectName.parseName(path.getFileName().toString())))
                        .toList();
            }
        }
    }
}
