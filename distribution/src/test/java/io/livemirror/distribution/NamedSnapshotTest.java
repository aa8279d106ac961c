package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.cluster.backup.BackupManifest;
import io.livemirror.cluster.backup.BackupProgress;
import io.livemirror.cluster.retention.Holds;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.server.http.AdministrationClient;
import io.livemirror.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A name returns the same rows through changes, garbage collection, DDL, kills and a restore, until it is dropped. */
class NamedSnapshotTest {
    @TempDir
    Path directory;

    @Test
    void snapshotsKeepTheirRowsAndDefinitions() throws Exception {
        String backups = directory.resolve("backups").toString();
        try (TestCluster cluster = new TestCluster()) {
            cluster.execute("""
                    CREATE TABLE t (id int PRIMARY KEY, amount int); CREATE VIEW v AS SELECT sum(amount) FROM t; CREATE SOURCE a; CREATE SOURCE b;
                    CREATE SOURCE idle; CREATE SOURCE unused; CREATE USER ana; GRANT SELECT ON v TO ana""");
            cluster.execute("ALTER SOURCE unused FINISH");
            writeRows(cluster, 1, "a", "b", "idle");
            cluster.ingest("idle", "{\"op\":\"heartbeat\",\"timestamp\":900000000}\n")
                    .requireSuccess();
            cluster.execute("SET statement_timeout = '60s'; CREATE SNAPSHOT first");
            cluster.execute(
                    "CREATE SNAPSHOT second AT to_timestamp(250); CREATE SNAPSHOT later AT 'tomorrow'::timestamptz + '1 day'");
            assertFails(cluster, "CREATE SNAPSHOT first", "42710");
            assertFails(cluster, "CREATE SNAPSHOT past AT to_timestamp(99)", "22023");
            assertFails(cluster, "BEGIN; CREATE SNAPSHOT other", "25001");
            assertFails(cluster, "SET ROLE ana; CREATE SNAPSHOT other", "42501");
            assertFails(cluster, "SET ROLE ana; DROP SNAPSHOT first", "42501");
            assertFails(cluster, "SET snapshot_name = second; TABLE t", "55000");
            assertFails(cluster, "SET snapshot_name = missing; TABLE t", "42704");
            assertFails(cluster, "SET snapshot_name = first; SET max_staleness = '1s'; TABLE t", "72000");

            writeRows(cluster, 2, "a", "b");
            writeRows(cluster, 3, "a", "b");
            cluster.getProcesses().kill();
            cluster.startStoppedNodes();
            writeRows(cluster, 4, "a", "b");
            waitUntil(() -> assertThat(
                            cluster.queryRows(
                                    "SELECT name, state, retained_bytes > 0, error FROM system.snapshots ORDER BY snapshot_timestamp"))
                    .containsExactly("first|ready|t|null", "second|ready|t|null", "later|pending|f|null"));
            checkSnapshots(cluster);
            cluster.execute("ALTER TABLE t SET SHARDED");
            try (Connection ana = cluster.connect(3)) {
                Sql.execute(ana, "SET ROLE ana; SET snapshot_name = second; CREATE TEMP TABLE saved AS TABLE v");
                assertThat(Sql.queryRows(ana, "SELECT * FROM v, saved")).containsExactly("500|500");
            }
            assertFails(cluster, "SET ROLE ana; SET snapshot_name = second; TABLE t", "42501");
            cluster.execute("CREATE OR REPLACE VIEW v AS SELECT 0::bigint AS sum");
            assertFails(cluster, "SET ROLE ana; SET snapshot_name = second; TABLE v", "42501");

            cluster.execute("DROP SOURCE b; DROP TABLE t CASCADE; CREATE TABLE t (name text PRIMARY KEY)");
            checkSnapshots(cluster);
            Commands.runLivemirror(
                            "backup",
                            "--server",
                            "127.0.0.1:" + cluster.getNode(1).httpPort(),
                            "--to",
                            backups)
                    .requireSuccess();
        }
        Path restoredDirectory = directory.resolve("restored");
        Path objects = restoredDirectory.resolve("objects");
        Commands.runLivemirror("restore", "--from", backups, "--to", objects.toString())
                .requireSuccess();
        try (TestCluster restored = new TestCluster(restoredDirectory, 1, "1g")) {
            checkSnapshots(restored);
            assertThat(listKeys(objects)).anyMatch(key -> key.startsWith("sources/5/"));
            dropSnapshotsDuringBackup(restored, restoredDirectory);
            waitUntil(() ->
                    assertThat(listKeys(objects)).noneMatch(key -> key.matches("(holds|snapshots|sources/5)/.*")));
        }
    }

    /** The backup must still hold each object that it has yet to copy. */
    private static void dropSnapshotsDuringBackup(TestCluster cluster, Path clusterDirectory) throws Exception {
        Path objects = clusterDirectory.resolve("objects");
        AdministrationClient node = new AdministrationClient(
                new LocalCluster(clusterDirectory).readCredentials(),
                "127.0.0.1:" + cluster.getNode(1).httpPort());
        Map<String, Object> request = Map.of("backup_id", "running");
        List<String> backupKeys = new ArrayList<>();
        waitUntil(() -> {
            BackupProgress progress = node.performAction("backup-cut", request, BackupProgress.class);
            assertThat(progress.manifest()).as(progress.obstacle()).isNotNull();
            backupKeys.addAll(Objects.requireNonNull(progress.manifest())
                    .withCatalog(node.sendAction(
                            "backup-read",
                            Map.of("backup_id", "running", "key", BackupManifest.CATALOG_KEY, "offset", 0)))
                    .listKeys());
        });
        cluster.execute("DROP SNAPSHOT first, second");
        waitUntil(() -> assertThat(listKeys(objects)).noneMatch(key -> key.matches("holds/\\d+/snapshot-.*")));
        List<String> heldKeys = new ArrayList<>();
        for (String key : listKeys(objects)) {
            if (key.startsWith("holds/")) {
                heldKeys.addAll(Holds.decodeHold(Files.readAllBytes(objects.resolve(key)), key));
            }
        }
        assertThat(backupKeys)
                .anyMatch(key -> key.startsWith("snapshots/"))
                .anyMatch(key -> key.startsWith("sources/5/"))
                .isSubsetOf(heldKeys)
                .isSubsetOf(listKeys(objects));
        node.performAction("backup-end", request, Map.class);
    }

    private static void checkSnapshots(TestCluster cluster) throws Exception {
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "SET snapshot_name = first");
            assertThat(Sql.queryRows(connection, "SELECT *, snapshot_timestamp() = to_timestamp(100) FROM v"))
                    .containsExactly("300|t");
            Sql.execute(connection, "SET snapshot_name = second");
            assertThat(Sql.queryRows(connection, "TABLE v")).containsExactly("500");
            assertThat(Sql.queryRows(connection, "SELECT _source, amount FROM t WHERE id = 7 ORDER BY 1"))
                    .containsExactly("a|2", "b|2", "idle|1");
        }
    }

    private static void writeRows(TestCluster cluster, int sequence, String... sourceNames) throws IOException {
        for (String sourceName : sourceNames) {
            cluster.ingest(
                            sourceName,
                            formatTransaction(
                                    sequence,
                                    sequence * 100_000_000L,
                                    IntStream.range(0, 100)
                                            .mapToObj(id -> "{'op':'insert','table':'t','row':{'id':%d,'amount':%d}}"
                                                    .formatted(id, sequence))
                                            .toArray(String[]::new)))
                    .requireSuccess();
        }
    }

    private static List<String> listKeys(Path objects) throws IOException {
        return new DirectoryObjectStore(objects).list("");
    }

    private static void assertFails(TestCluster cluster, String sql, String sqlState) {
        assertThatThrownBy(() -> cluster.execute(sql), "%s", sql)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(sqlState));
    }
}
