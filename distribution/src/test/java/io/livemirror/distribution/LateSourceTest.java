package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.CheckedSource;
import io.livemirror.distribution.fixture.CheckedSource.Read;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What queries return while one of three sources is silent. */
class LateSourceTest {
    private TestCluster cluster;
    private List<CheckedSource> sources;
    private long silentMicros;

    @BeforeEach
    void silenceOneSource() throws Exception {
        cluster = new TestCluster();
        cluster.execute(CheckedSource.CREATE_TABLE);
        sources = List.of(
                new CheckedSource(cluster, "east"),
                new CheckedSource(cluster, "west"),
                new CheckedSource(cluster, "silent"));
        CheckedSource.waitUntilCurrent(cluster, 1, sources);
        silentMicros = sources.getLast().setPaused(true);
    }

    @AfterEach
    void stopCluster() throws IOException {
        try (TestCluster _ = cluster) {
            sources.forEach(CheckedSource::close);
        }
    }

    @Test
    void lateSourceIsReadAtItsOwnWatermarkAndNeverGoesBack() throws Exception {
        try (Connection connection = cluster.connect(2)) {
            Sql.execute(connection, "SET max_staleness = '3s'; SET staleness_wait = '1s'");
            waitUntil(() -> assertFails(connection, "72000", "slowest source is \"silent\""));
            Sql.execute(connection, "SET staleness_wait = '1min'");
            assertThat(query(connection, "WHERE _source = 'east'").get("east").timestampMicros())
                    .isGreaterThan(silentMicros);

            Sql.execute(connection, "SET max_late_sources = 1");
            waitUntil(() -> assertThat(query(connection, "").get("silent").timestampMicros())
                    .isEqualTo(silentMicros));
            Map<String, Read> reads = query(connection, "");
            assertThat(reads.values()).extracting(Read::isLate).containsExactly(false, true, false);
            assertThat(reads.get("east").timestampMicros()).isGreaterThan(silentMicros);
            // This query allows its only source to be late, as it can be on a busy machine.
            assertThat(Sql.queryRows(
                            connection, "SELECT late_sources() - 'west' FROM ledger WHERE _source = 'west' LIMIT 1"))
                    .containsExactly("{}");
            waitUntil(() -> assertThat(Sql.queryRows(
                            connection, "SELECT late_sources() FROM ledger WHERE _source = 'west' LIMIT 1"))
                    .containsExactly("{}"));
            assertNoticeNamesLateSources(connection);

            Sql.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL max_staleness = '3s'");
            Map<String, Read> kept = query(connection, "");
            Sql.execute(connection, "SET LOCAL max_staleness = off");
            assertThat(query(connection, "")).isEqualTo(kept);
            Sql.execute(connection, "SET LOCAL max_late_sources = 0");
            assertFails(connection, "72000", "late_sources={\"silent\"");
            Sql.execute(connection, "ROLLBACK; RESET max_staleness");
            assertFails(connection, "55000", "\"silent\" has not caught up");

            Sql.execute(connection, "SET max_staleness = '3s'; RESET staleness_wait");
            sources.getFirst().setPaused(true);
            waitUntil(() -> assertFails(connection, "72000", "2 sources are late, which exceeds max_late_sources=1"));

            Sql.execute(connection, "SET staleness_wait = '1min'");
            sources.forEach(source -> source.setPaused(false));
            while (reads.values().stream().anyMatch(Read::isLate)) {
                Map<String, Read> previous = reads;
                reads = query(connection, "");
                reads.forEach((name, read) -> assertThat(read.timestampMicros())
                        .isGreaterThanOrEqualTo(previous.get(name).timestampMicros()));
            }
        }
    }

    @Test
    void lateSourceTurnsOffNoMaskOfAViewOrPolicy() throws Exception {
        cluster.execute("""
                CREATE ROLE analyst; CREATE VIEW masked AS SELECT id FROM ledger a WHERE NOT EXISTS (SELECT FROM ledger b WHERE b.version > a.version);
                CREATE TABLE account (id bigint PRIMARY KEY); ALTER TABLE account ENABLE ROW LEVEL SECURITY;
                CREATE POLICY unlisted ON account USING (id NOT IN (SELECT id FROM masked));
                GRANT SELECT ON masked, account TO analyst""");
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "SET max_staleness = '3s'; SET max_late_sources = 1");
            String query = "SELECT late_sources() ? 'silent' FROM (SELECT count(*) FROM %s) t";
            waitUntil(() -> assertThat(Sql.queryRows(connection, query.formatted("masked")))
                    .containsExactly("t"));

            Sql.execute(connection, "SET ROLE analyst");
            for (Map.Entry<String, String> entry : Map.of(
                            "masked", "allow_partial_sources", "account", "a policy reads")
                    .entrySet()) {
                assertThatThrownBy(() -> Sql.queryRows(connection, query.formatted(entry.getKey())))
                        .hasMessageContainingAll("\"silent\"", "max_late_sources does not apply", entry.getValue());
            }
            cluster.execute("ALTER VIEW masked SET (allow_partial_sources = true)");
            waitUntil(() -> assertThat(Sql.queryRows(connection, query.formatted("masked")))
                    .containsExactly("t"));
        }
    }

    @Test
    void otherSourcesDiscardTheirHistoryAndTheCommonSnapshotSurvivesARestartAndABackup(@TempDir Path backups)
            throws Exception {
        waitUntil(() -> assertThat(cluster.queryRows(
                        "SELECT DISTINCT (extract(epoch FROM snapshot_timestamp) * 1000000)::bigint FROM system.pins"))
                .containsExactly(String.valueOf(silentMicros)));
        waitUntil(() -> assertThat(
                        cluster.queryRows(
                                "SELECT sum(rewrite_count) > 0 OR max(dead_row_count) < (SELECT min(saved_sequence) * 10 FROM system.sources WHERE name <> 'silent') FROM system.tables WHERE source_name <> 'silent'"))
                .containsExactly("t"));
        assertReadsSilentSnapshot(cluster);

        cluster.getProcesses().kill();
        cluster.startStoppedNodes();
        waitUntil(() -> assertReadsSilentSnapshot(cluster));

        Commands.runLivemirror(
                        "backup", "--server", "127.0.0.1:" + cluster.getNode(1).httpPort(), "--to", backups.toString())
                .requireSuccess();
        Path directory = Files.createTempDirectory("livemirror-test");
        Commands.runLivemirror(
                        "restore",
                        "--from",
                        backups.toString(),
                        "--to",
                        directory.resolve("objects").toString())
                .requireSuccess();
        try (TestCluster restored = new TestCluster(directory, 1, "1g")) {
            waitUntil(() -> assertReadsSilentSnapshot(restored));
        }

        sources.getLast().setPaused(false);
        CheckedSource.waitUntilCurrent(cluster, 3, sources);
        waitUntil(() -> assertThat(cluster.queryRows("TABLE system.pins")).isEmpty());
    }

    private void assertReadsSilentSnapshot(TestCluster target) throws Exception {
        try (Connection connection = target.connect(1)) {
            Sql.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(query(connection, "").values())
                    .extracting(Read::timestampMicros)
                    .containsExactly(silentMicros, silentMicros, silentMicros);
        }
    }

    private static void assertNoticeNamesLateSources(Connection connection) throws SQLException {
        String json = Sql.queryRows(connection, "SELECT late_sources()").getFirst();
        assertThat(json).matches("\\{\"silent\": \"[-0-9]{10}T[:.0-9]+\\+00:00\"}");
        for (String prefix : List.of("", "EXPLAIN ANALYZE ")) {
            try (Statement statement = connection.createStatement()) {
                statement.execute(prefix + "SELECT count(*) FROM ledger");
                SQLWarning timestampNotice = statement.getWarnings();
                assertThat(timestampNotice.getNextWarning().getMessage()).isEqualTo("late_sources=" + json);
            }
        }
    }

    private Map<String, Read> query(Connection connection, String filter) throws SQLException {
        return CheckedSource.queryChecked(connection, filter, sources);
    }

    private void assertFails(Connection connection, String sqlState, String message) {
        assertThatThrownBy(() -> query(connection, ""))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo(sqlState));
    }
}
