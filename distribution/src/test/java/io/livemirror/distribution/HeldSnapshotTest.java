package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatHeartbeat;
import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.time.Clock;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots that outlive a change of the sources or the tables. */
class HeldSnapshotTest {
    private static final String COUNT_ROWS = "SELECT count(*) FROM item";
    private static final long COMMIT_MICROS = 1_700_000_000_000_000L;
    private static final long WATERMARK_MICROS = COMMIT_MICROS + 600_000_000;
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new TestCluster();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void createObjects() throws Exception {
        cluster.execute("CREATE TABLE item (id int PRIMARY KEY, note text); CREATE VIEW report AS SELECT id FROM item");
        loadSource("first", false, WATERMARK_MICROS);
    }

    @AfterEach
    void dropObjects() throws Exception {
        cluster.execute("DROP SOURCE IF EXISTS first, second; DROP TABLE item CASCADE");
        waitUntil(() -> assertThat(cluster.queryRows("TABLE system.pins")).isEmpty());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "true | ALTER SOURCE second ACTIVATE",
                "false | DROP SOURCE second",
                "false | ALTER TABLE item DROP note; ALTER TABLE item ADD note text",
                "false | CREATE OR REPLACE VIEW report AS SELECT id + 1 AS id FROM item"
            })
    void asOfTimestampFailsAfterAChangeOfWhatItReads(boolean isStaged, String statement) throws Exception {
        loadSource("second", isStaged, WATERMARK_MICROS);
        cluster.execute("ALTER TABLE item SET SHARDED");
        String query = "SELECT count(note), sum(report.id) FROM item, report";
        try (Connection holder = cluster.connect(1);
                Connection sharer = cluster.connect(2)) {
            Sql.execute(holder, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            List<String> expectedRows = Sql.queryRows(holder, query);
            Sql.execute(sharer, "SET as_of_timestamp = " + WATERMARK_MICROS);
            cluster.execute("ALTER TABLE item ADD unrelated int");
            assertThat(Sql.queryRows(sharer, query)).isEqualTo(expectedRows);

            cluster.execute(statement);

            assertFails(sharer, query, "40001");
            Sql.execute(sharer, "SET snapshot_sources = 'first'");
            assertThat(Sql.queryRows(sharer, COUNT_ROWS)).containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP SOURCE first", "ALTER SOURCE first FINISH"})
    void snapshotDoesNotDecreaseAcrossActivate(String retirement) throws Exception {
        try (Connection connection = cluster.connect(1)) {
            if (retirement.endsWith("FINISH")) {
                cluster.execute(retirement);
            }
            assertThat(Sql.queryRows(connection, COUNT_ROWS)).containsExactly("1");
            loadSource("second", true, WATERMARK_MICROS + (retirement.endsWith("FINISH") ? 60_000_000 : -60_000_000));
            cluster.execute("ALTER SOURCE second ACTIVATE; " + retirement);

            assertFails(connection, COUNT_ROWS, "55000");

            long nowMicros = Clock.SYSTEM.getWallMicros();
            cluster.ingest("second", formatHeartbeat(nowMicros)).requireSuccess();
            Sql.execute(connection, "SET min_snapshot_timestamp = " + nowMicros);
            waitUntil(() -> assertThat(Sql.queryRows(connection, COUNT_ROWS)).hasSize(1));
        }
    }

    private static void loadSource(String name, boolean isStaged, long watermarkMicros) throws Exception {
        cluster.execute("CREATE SOURCE %s WITH (staged = %s)".formatted(name, isStaged));
        cluster.ingest(
                        name,
                        formatTransaction(1, COMMIT_MICROS, "{'op':'insert','table':'item','row':{'id':1,'note':'a'}}")
                                + formatHeartbeat(watermarkMicros))
                .requireSuccess();
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            try (Connection connection = cluster.connect(nodeId)) {
                Sql.execute(
                        connection,
                        "SET snapshot_sources = '%s'; SET min_snapshot_timestamp = %d"
                                .formatted(name, watermarkMicros));
                waitUntil(
                        () -> assertThat(Sql.queryRows(connection, COUNT_ROWS)).containsExactly("1"));
            }
        }
    }

    private static void assertFails(Connection connection, String query, String expectedState) {
        assertThatThrownBy(() -> Sql.queryRows(connection, query))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo(expectedState));
    }
}
