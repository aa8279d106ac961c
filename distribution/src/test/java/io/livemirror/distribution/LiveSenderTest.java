package io.livemirror.distribution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.distribution.fixture.ChangeLog;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.Waits;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.server.load.CsvOptions;
import io.livemirror.server.load.FileLoader;
import io.livemirror.server.local.NodeStatus;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Senders that keep running while definitions change, other senders start, nodes fail and large rows arrive. */
class LiveSenderTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static TestCluster cluster;
    private static IngestClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new TestCluster();
        client = cluster.createIngestClient();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @BeforeEach
    void createDefinitions() throws Exception {
        cluster.execute("CREATE TABLE item (id bigint PRIMARY KEY, amount numeric(7,2) NOT NULL); CREATE SOURCE shard");
    }

    @AfterEach
    void dropDefinitions() throws Exception {
        for (String sourceName : cluster.queryRows("SELECT name FROM system.sources")) {
            cluster.execute("DROP SOURCE " + sourceName);
        }
        cluster.execute("DROP TABLE item");
    }

    @Test
    void ingestStoresEachRowUnderTheDefinitionsOfItsTime() throws Exception {
        String create = "CREATE TABLE item (id bigint PRIMARY KEY, amount %s)";
        List<List<String>> steps = List.of(
                List.of("SELECT 1", "1.25"),
                List.of("ALTER TABLE item ALTER amount TYPE numeric(12,5)", "1.23456"),
                List.of("ALTER TABLE item ALTER amount DROP NOT NULL", "null"),
                List.of("DROP TABLE item; " + create.formatted("real"), "1.5"),
                List.of("ALTER TABLE item ALTER amount TYPE double precision", "0.1234567890123"),
                List.of("ALTER TABLE item DROP amount; ALTER TABLE item ADD amount numeric", "7"),
                List.of("ALTER TABLE item RENAME amount TO old_amount; ALTER TABLE item ADD amount numeric", "8"),
                List.of("ALTER TABLE item RENAME TO old_item; " + create.formatted("numeric"), "9"));
        Process ingest = Commands.prepareLivemirror(
                        "ingest", "--servers", cluster.getIngestAddresses().getFirst(), "--source", "shard")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (Writer input = ingest.outputWriter()) {
            for (int id = 1; id <= steps.size(); id++) {
                String amount = steps.get(id - 1).getLast();
                cluster.execute(steps.get(id - 1).getFirst());
                if (steps.get(id - 1).getFirst().matches(".*(CREATE TABLE item|ADD amount).*")) {
                    cluster.execute("ALTER TABLE item SET SOURCE shard MIGRATED AT SEQUENCE " + id);
                }
                input.write(ChangeLog.formatTransaction(
                                id,
                                id,
                                "{'op':'insert','table':'item','row':{'id':%d,'amount':%s}}".formatted(id, amount))
                        + ChangeLog.formatHeartbeat(id));
                input.flush();
                String query = "SELECT amount FROM item WHERE id = " + id;
                Waits.waitUntil(() -> assertThat(cluster.queryRows(query)).containsExactly(amount));
            }
            input.write("not JSON\n");
        }
        assertThat(ingest.errorReader().lines()).anyMatch(line -> line.contains("line 33: invalid JSON"));
    }

    @Test
    void writerWithAnOldDefinitionIsRefusedOnlyIfItLosesSomething() throws Exception {
        ChangeRow oldRow = new ChangeRow(client.getTable("item"));
        try (SourceWriter first = client.openSource("shard")) {
            cluster.execute("ALTER TABLE item ALTER amount TYPE numeric(12,5); ALTER TABLE item ADD note text");
            saveRow(first, oldRow, "1.250");
            assertThatThrownBy(() -> saveRow(first, oldRow, "1.23456")).hasMessageContaining("rounded to numeric(7,2)");

            SourceWriter second = first.reopenSource();
            ChangeRow row = new ChangeRow(client.getTable("item"));
            saveRow(second, row, "1.23456");
            Waits.waitUntil(() -> assertThat(cluster.queryRows("SELECT amount FROM item ORDER BY id"))
                    .containsExactly("1.25000", "1.23456"));
            cluster.execute("ALTER TABLE item DROP amount; ALTER TABLE item ADD amount numeric");
            assertThatThrownBy(() -> saveRow(second, row, "3")).hasMessageContaining("belongs to another column");

            SourceWriter third = second.reopenSource();
            cluster.execute("DROP TABLE item; CREATE TABLE item (id bigint PRIMARY KEY, amount numeric(12,5))");
            assertThatThrownBy(() -> saveRow(third, row, "3")).hasMessageContaining("has been dropped");
            assertThat(third.getSavedSequence()).isEqualTo(2);
        }
    }

    @Test
    void loadFailsIfItsTableWasReplaced(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("item.csv"), "id,amount\n1,1.5\n");
        FileLoader loader = new FileLoader(client, "item", new CsvOptions(null, null));
        cluster.execute("DROP TABLE item; CREATE TABLE item (id bigint PRIMARY KEY, amount numeric)");
        assertThatThrownBy(() -> loader.loadFiles("shard", List.of(file))).hasMessageContaining("has been dropped");
    }

    @Test
    void loadDoesNotTruncateARenamedTableOrEndTheWriterIfRefused(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("item.csv"), "id,amount\n9,1.5\n");
        Path invalidFile = Files.writeString(directory.resolve("invalid.csv"), "id,amount\n9,x\n");
        ChangeRow row = new ChangeRow(client.getTable("item"));
        try (SourceWriter writer = client.openSource("shard")) {
            FileLoader loader = new FileLoader(client, "item", new CsvOptions(null, null));
            assertThatThrownBy(() -> loader.loadFiles("shard", List.of(invalidFile)))
                    .hasMessageContaining("line 2");
            saveRow(writer, row, "1");
            cluster.execute("ALTER TABLE item RENAME TO archive; CREATE TABLE item (id bigint PRIMARY KEY)");
            assertThatThrownBy(() -> loader.loadFiles("shard", List.of(file))).hasMessageContaining("renamed");
            saveRow(writer, row, "2");
            Waits.waitUntil(() -> assertThat(cluster.queryRows("SELECT id FROM archive ORDER BY id"))
                    .containsExactly("1", "2"));
        } finally {
            cluster.execute("DROP TABLE IF EXISTS archive");
        }
    }

    @Test
    void nologinEndsAnOpenStream() throws Exception {
        cluster.execute("CREATE USER agent; GRANT INGEST ON SOURCE shard TO agent");
        Process ingest = Commands.prepareLivemirror(
                        "ingest",
                        "--servers",
                        cluster.getIngestAddresses().getFirst(),
                        "--source",
                        "shard",
                        "--user",
                        "agent")
                .start();
        try (Writer input = ingest.outputWriter()) {
            input.append(ChangeLog.formatHeartbeat(1)).flush();
            assertThat(ingest.inputReader().lines().anyMatch(line -> line.contains("\"watermark\":1}")))
                    .isTrue();
            cluster.execute("ALTER ROLE agent NOLOGIN");
            input.append(ChangeLog.formatHeartbeat(2));
        } finally {
            ingest.waitFor();
            cluster.execute("DROP ROLE agent");
        }
        assertThat(ingest.errorReader().lines()).anyMatch(line -> line.contains("revoked"));
    }

    @Test
    void writerIsRefusedIfItRoundedElementsOfAWidenedArray() throws Exception {
        cluster.execute("ALTER TABLE item ADD times timestamp(0)[]");
        ChangeRow row = new ChangeRow(client.getTable("item"));
        try (SourceWriter writer = client.openSource("shard")) {
            cluster.execute("ALTER TABLE item ALTER times TYPE timestamp(6)[]");
            row.setText(2, "{\"2027-01-06 10:00:00\",NULL}");
            saveRow(writer, row, "1");
            row.setText(2, "{\"2027-01-06 10:00:00.654321\"}");
            assertThatThrownBy(() -> saveRow(writer, row, "2")).hasMessageContaining("was rounded");
        }
    }

    @Test
    void ingestSkipsItsOwnRedeliveryAfterARenameAndFindsANewTableByItsExactName() throws Exception {
        Process ingest = Commands.prepareLivemirror(
                        "ingest", "--servers", cluster.getIngestAddresses().getFirst(), "--source", "shard")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        String insert = "{'op':'insert','table':'%s','row':{'id':%d,'amount':1}}";
        String first = ChangeLog.formatTransaction(1, 1, insert.formatted("item", 1));
        try (Writer input = ingest.outputWriter()) {
            input.append(first).append(ChangeLog.formatHeartbeat(1)).flush();
            Waits.waitUntil(
                    () -> assertThat(cluster.queryRows("SELECT id FROM item")).containsExactly("1"));
            cluster.execute("CREATE TABLE \"Item\" (id bigint PRIMARY KEY, amount integer)");
            input.append(ChangeLog.formatTransaction(2, 2, insert.formatted("Item", 2)))
                    .append(ChangeLog.formatHeartbeat(2))
                    .flush();
            Waits.waitUntil(() ->
                    assertThat(cluster.queryRows("SELECT id FROM \"Item\"")).containsExactly("2"));
            cluster.execute("DROP TABLE \"Item\"; ALTER TABLE item RENAME TO article");
            input.append(ChangeLog.formatTransaction(3, 3, insert.formatted("article", 3)))
                    .append(first)
                    .append(ChangeLog.formatTransaction(4, 4, insert.formatted("article", 4)));
        }
        assertThat(ingest.errorReader().lines()).noneMatch(line -> line.contains("does not exist"));
        assertThat(ingest.waitFor()).isZero();
        cluster.execute("ALTER TABLE article RENAME TO item");
        Waits.waitUntil(() ->
                assertThat(cluster.queryRows("SELECT id FROM item ORDER BY id")).containsExactly("1", "3", "4"));
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void callsFailAfterTheClientIsClosed() throws Exception {
        IngestClient closed = cluster.createIngestClient();
        SourceWriter writer = closed.openSource("shard");
        closed.close();
        assertThatThrownBy(() -> closed.getTable("item")).hasMessageContaining("is closed");
        assertThatThrownBy(() -> closed.openSource("shard")).hasMessageContaining("is closed");
        assertThatThrownBy(writer::reopenSource).hasMessageContaining("is closed");
    }

    @Test
    void idleIngestKeepsNoSavedHeartbeats() throws Exception {
        Process ingest = Commands.prepareLivemirror(
                        "ingest", "--servers", cluster.getIngestAddresses().getFirst(), "--source", "shard")
                .start();
        try (Writer input = ingest.outputWriter()) {
            for (int timestamp = 1; timestamp <= 100; timestamp++) {
                input.append(" ".repeat(1 << 20)).append(ChangeLog.formatHeartbeat(timestamp));
            }
            input.flush();
            assertThat(ingest.inputReader().lines().anyMatch(line -> line.contains("\"watermark\":100}")))
                    .isTrue();
            try (Stream<Path> descriptors = Files.list(Path.of("/proc/%d/fd".formatted(ingest.pid())))) {
                for (Path descriptor : descriptors.toList()) {
                    if (descriptor.toFile().length() > 1 << 20) {
                        assertThat(Files.readSymbolicLink(descriptor).toString())
                                .doesNotEndWith("(deleted)");
                    }
                }
            }
        }
        assertThat(ingest.waitFor()).isZero();
    }

    @Test
    void supersededWriterStaysFencedAfterAllNodesRestart() throws Exception {
        ChangeRow row = new ChangeRow(client.getTable("item"));
        try (SourceWriter first = client.openSource("shard")) {
            saveRow(first, row, "1");
            try (SourceWriter second = client.openSource("shard")) {
                saveRow(second, row, "2");
                cluster.getProcesses().kill();
                cluster.startStoppedNodes();
                assertThatThrownBy(first::reopenSource).hasMessageContaining("taken over");
                saveRow(second, row, "3");
            }
        }
    }

    @Test
    void manySourcesSendRowsNearTheLimitToTheSmallestNodes() throws Exception {
        int sourceCount = 6;
        byte[] value = new byte[28 << 20];
        new SplittableRandom(1).nextBytes(value);
        cluster.execute("DROP SOURCE shard; CREATE TABLE document (id bigint PRIMARY KEY, content bytea)");
        List<Callable<Boolean>> senders = new ArrayList<>();
        for (int index = 0; index < sourceCount; index++) {
            String sourceName = "shard_" + index;
            cluster.execute("CREATE SOURCE " + sourceName);
            byte[] content = index % 2 == 0 ? value : new byte[value.length];
            senders.add(() -> {
                try (SourceWriter writer = client.openSource(sourceName)) {
                    ChangeRow row = new ChangeRow(client.getTable("document"));
                    row.setBytes(1, content);
                    for (int id = 1; id <= 2; id++) {
                        row.setLong(0, id);
                        writer.beginTransaction(id, id);
                        writer.insert(row);
                        writer.commit();
                    }
                    writer.heartbeat(2);
                    return writer.awaitSaved(TIMEOUT);
                }
            });
        }
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            assertThat(executor.invokeAll(senders)).allMatch(Future::resultNow);
        }
        Waits.waitUntil(() -> assertThat(cluster.queryRows("SELECT count(*) FROM document"))
                .containsExactly(String.valueOf(2 * sourceCount)));
        assertThat(cluster.getProcesses().getStatus()).allMatch(NodeStatus::running);
    }

    private static void saveRow(SourceWriter writer, ChangeRow row, String amount) {
        long sequence = writer.getSavedSequence() + 1;
        row.setLong(0, sequence);
        row.setText(1, amount);
        writer.beginTransaction(sequence, sequence);
        writer.insert(row);
        writer.commit();
        writer.heartbeat(sequence);
        assertThat(writer.awaitSaved(TIMEOUT)).isTrue();
    }
}
