package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the cluster directory of each release, which {@code compatibility/generate-cluster} wrote. Each has data files,
 * index runs, a checkpoint and a last transaction that only the log holds. If a format change fails this test, keep a
 * reader for the old format; do not regenerate the archive.
 */
class StoredFormatTest {
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
    void releasedDirectoryKeepsItsRowsAndAcceptsChanges(String version) throws Exception {
        try (TestCluster cluster = new TestCluster(extractArchive("cluster-" + version), 1, "1g")) {
            boolean hasIdentityAndBackup = !List.of("0.1.0", "0.2.0").contains(version);
            if (hasIdentityAndBackup) {
                // These releases record inode numbers, so an extracted directory is a copy, whose log needs the
                // operator's consent.
                Commands.runLivemirror(
                                "admin",
                                "recover",
                                "--server",
                                "127.0.0.1:" + cluster.getNode(1).httpPort())
                        .requireSuccess();
            }
            waitUntil(
                    () -> assertThat(cluster.queryRows("SELECT id FROM stuck")).containsExactly("7"));
            assertThat(cluster.queryRows("SELECT * FROM parcel ORDER BY id")).isEqualTo(listExpectedParcels());
            assertThat(cluster.queryRows("SELECT * FROM scan ORDER BY substr(code, 2)::integer"))
                    .isEqualTo(IntStream.rangeClosed(1, 24_000)
                            .filter(id -> id != 7)
                            .mapToObj(id -> "P" + id + "|" + id % 4)
                            .toList());
            assertThat(
                            cluster.queryRows(
                                    "SELECT id, a, b, c, d, e, f, g, h, i, j, k, l AT TIME ZONE 'UTC', m, n, o, p FROM typed ORDER BY id"))
                    .containsExactly(
                            "00000000-0000-4000-8000-000000000001|t|-2|3|1.5|2.25|12345678901234567890.123|Zürich|x  "
                                    + "|2027-01-06|10:11:12.5|2027-01-06 10:11:12|2027-01-06 08:11:12"
                                    + "|1 mon 2 days 03:00:00|\\x00ff|{\"b\":1}|{\"b\": [1, null]}",
                            "00000000-0000-4000-8000-000000000002" + "|null".repeat(16));
            assertThat(cluster.queryRows("SELECT name, state, saved_sequence FROM system.sources ORDER BY name"))
                    .containsExactly("active|active|3", "finished|finished|1");
            assertThat(cluster.queryRows(
                            "SELECT privilege, object_name FROM system.grants WHERE role_name = 'analyst'"))
                    .containsExactly("SELECT|parcel");

            assertChangesFindStoredKeys(cluster);
            if (hasIdentityAndBackup) {
                assertKeysAreComparedByValue(cluster, 5);
                assertBackupRestores(cluster.getDirectory());
            }
        }
    }

    /** {@code compatibility/generate-feature-cluster} wrote this directory. Its sources' databases no longer exist. */
    @ParameterizedTest
    @ValueSource(strings = {"0.5.0", "0.6.0"})
    void releasedDirectoryAndBackupKeepEveryKindOfObject(String version) throws Exception {
        Path directory = extractArchive("features-" + version);
        Commands.runLivemirror("restore", "--from", directory + "/backups", "--to", directory + "/restored/objects")
                .requireSuccess();
        try (TestCluster restored = new TestCluster(directory.resolve("restored"), 1, "1g")) {
            assertEveryKindOfObject(restored);
        }
        try (TestCluster cluster = new TestCluster(directory, 1, "1g")) {
            Commands.runLivemirror(
                            "admin",
                            "recover",
                            "--server",
                            "127.0.0.1:" + cluster.getNode(1).httpPort())
                    .requireSuccess();
            assertEveryKindOfObject(cluster);
        }
    }

    private static void assertEveryKindOfObject(TestCluster cluster) throws Exception {
        String hubs =
                "SELECT hub FROM (TABLE from_postgres UNION ALL TABLE from_mysql UNION ALL TABLE from_kafka UNION ALL TABLE from_push) t";
        waitUntil(() -> assertThat(cluster.queryRows(hubs + " ORDER BY 1"))
                .containsExactly("20", "20", "20", "20", "30", "30", "30", "30"));
        assertThat(cluster.queryRows("SELECT name, state FROM system.snapshots ORDER BY 1"))
                .containsExactly("distant|pending", "settlement|ready");
        assertThat(cluster.queryRows("SELECT count(*) FROM pg_indexes WHERE indexdef LIKE '%from_push%(hub)'"))
                .containsExactly("1");
        assertThat(cluster.queryRows("SELECT from_push_id FROM from_push WHERE hub = 30"))
                .containsExactly("3");
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "SET snapshot_name = settlement");
            assertThat(Sql.queryRows(connection, "SELECT count(*), sum(hub) FROM (" + hubs + ") t"))
                    .containsExactly("12|240");
            Sql.execute(connection, "SET ROLE ana");
            assertThat(Sql.queryRows(connection, "TABLE from_postgres")).containsExactly("2|20");
            Sql.execute(connection, "RESET snapshot_name; INSERT INTO reports.note (id) VALUES (0)");
            assertThat(Sql.queryRows(
                            connection, "SELECT body, count(*), sum(id) FROM reports.note GROUP BY 1 ORDER BY 1"))
                    .containsExactly("changed|1|7", "none|999|500485");
            assertThat(Sql.queryRows(connection, "TABLE reports.total")).containsExactly("999");
            Sql.execute(connection, "REFRESH MATERIALIZED VIEW reports.total");
            assertThat(Sql.queryRows(connection, "TABLE reports.total")).containsExactly("1000");
        }
    }

    private static void assertBackupRestores(Path directory) throws Exception {
        Commands.runLivemirror("restore", "--from", directory + "/backups", "--to", directory + "/restored/objects")
                .requireSuccess();
        try (TestCluster restored = new TestCluster(directory.resolve("restored"), 1, "1g")) {
            waitUntil(() ->
                    assertThat(restored.queryRows("SELECT count(*) FROM scan")).containsExactly("24000"));
            assertThat(restored.queryRows("SELECT * FROM parcel ORDER BY id"))
                    .isEqualTo(listExpectedParcels().stream()
                            .map(row -> row.startsWith("7|") ? "7|s1|P7|7.250|5" : row)
                            .toList());
            assertThat(restored.queryRows("TABLE stuck")).isEmpty();
            assertKeysAreComparedByValue(restored, 3);
        }
    }

    /** Release 0.3.0 compared citext and array keys as text. */
    private static void assertKeysAreComparedByValue(TestCluster cluster, int sequence) throws Exception {
        cluster.ingest(
                        "active",
                        formatTransaction(
                                sequence,
                                sequence * 1_000_000L,
                                "{'op':'delete','table':'account','key':{'name':'NAME1'}}",
                                "{'op':'delete','table':'route','key':{'stops':'{1.00}'}}"))
                .requireSuccess();
        waitUntil(() -> assertThat(cluster.queryRows("TABLE account"))
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(2, 1000)
                        .mapToObj(id -> "Name" + id)
                        .toList()));
        assertThat(cluster.queryRows("TABLE route"))
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(2, 1000)
                        .mapToObj(id -> "{" + id + ".0}")
                        .toList());
    }

    /** A changed key code or hash function would make these changes miss their rows in the index runs. */
    private static void assertChangesFindStoredKeys(TestCluster cluster) throws Exception {
        cluster.ingest(
                        "active",
                        formatTransaction(
                                4,
                                4_000_000,
                                "{'op':'update','table':'parcel','key':{'id':11},'row':{'status':'stuck'}}",
                                "{'op':'delete','table':'scan','key':{'code':'P11','step':3}}"))
                .requireSuccess();
        waitUntil(() -> assertThat(cluster.queryRows("SELECT id FROM stuck ORDER BY id"))
                .containsExactly("7", "11"));
        assertThat(cluster.queryRows("SELECT count(*) FROM scan")).containsExactly("23998");
        assertThat(cluster.queryRows("SELECT sum(anomaly_count) FROM system.sources"))
                .containsExactly("0");
    }

    private static List<String> listExpectedParcels() {
        return IntStream.rangeClosed(1, 40_000)
                .filter(id -> id % 100 != 0)
                .mapToObj(id -> String.join(
                        "|",
                        Integer.toString(id),
                        id == 7 ? "stuck" : "s" + id % 3,
                        "P" + id,
                        id % 5 == 0 ? "null" : id % 100 + ".250",
                        id == 7 ? "1" : "5"))
                .toList();
    }

    private static Path extractArchive(String name) throws Exception {
        Path archive = Path.of(
                Objects.requireNonNull(StoredFormatTest.class.getResource("compatibility/%s.tar.gz".formatted(name)))
                        .toURI());
        Path directory = Files.createTempDirectory("livemirror-test");
        Commands.run(new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString()), "")
                .requireSuccess();
        return directory;
    }
}
