package io.livemirror.distribution.client;

import static io.livemirror.distribution.fixture.Sql.execute;
import static io.livemirror.distribution.fixture.Sql.queryRows;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** The behavior of sessions that needs mirrored rows or several nodes. Transaction N inserts row N at N seconds. */
class ClusterSessionTest {
    private static final String COUNT_ROWS = "SELECT count(*) FROM parcel";

    private static TestCluster cluster;

    private Connection connection;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void loadOneRow() throws Exception {
        connection = cluster.connect(1);
        execute(connection, "CREATE TABLE parcel (id bigint PRIMARY KEY); CREATE SOURCE shard");
        insertRow("shard", 1);
        waitUntil(() -> assertThat(queryRows(connection, COUNT_ROWS)).containsExactly("1"));
    }

    @AfterEach
    void dropObjects() throws Exception {
        connection.close();
        cluster.execute("DROP SOURCE IF EXISTS shard, other; DROP TABLE parcel");
    }

    @Test
    void onlyQueriesOnMirroredTablesReportASnapshot() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SELECT snapshot_timestamp() = '1970-01-01 00:00:01+00' FROM parcel");
            assertThat(statement.getWarnings().getMessage()).isEqualTo("snapshot_timestamp=1970-01-01 00:00:01+00");
            assertThat(connection.unwrap(PGConnection.class).getParameterStatus("snapshot_timestamp"))
                    .isEqualTo("1970-01-01 00:00:01+00");
            for (String sql :
                    new String[] {"SELECT 1", "TABLE system.sources", "SET client_min_messages = warning; TABLE parcel"
                    }) {
                statement.execute(sql);
                assertThat((Throwable) statement.getWarnings()).as(sql).isNull();
            }
        }
    }

    @Test
    void hintOverridesTheFreshnessLimitOfTheSession() throws Exception {
        waitUntil(() ->
                assertFails(() -> queryRows(connection, "/*+ max_staleness(1ms) */ " + COUNT_ROWS), "72000", "shard"));
        execute(connection, "SET max_staleness = '1ms'");
        assertFails(() -> queryRows(connection, COUNT_ROWS), "72000", "shard");
        assertFails(() -> execute(connection, "DECLARE c CURSOR WITH HOLD FOR " + COUNT_ROWS), "72000", "shard");
        assertThat(queryRows(connection, "SELECT /*+ max_staleness(off) */ count(*) FROM parcel"))
                .containsExactly("1");
        execute(connection, "ALTER SOURCE shard FINISH");
        assertThat(queryRows(connection, COUNT_ROWS)).containsExactly("1");
    }

    @Test
    void minimumTimestampWaitsUntilTheStatementTimeout() throws Exception {
        execute(connection, "SET min_snapshot_timestamp = 2000000; SET statement_timeout = '100ms'");
        assertFails(() -> queryRows(connection, COUNT_ROWS), "57014", "statement timeout");
        execute(connection, "RESET statement_timeout");
        insertRow("shard", 2);
        assertThat(queryRows(connection, COUNT_ROWS)).containsExactly("2");
    }

    @Test
    void repeatableReadKeepsItsSnapshotAndItsSources() throws Exception {
        execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(queryRows(connection, COUNT_ROWS)).containsExactly("1");
        insertRow("shard", 2);
        cluster.execute("CREATE SOURCE other");
        insertRow("other", 1);
        cluster.execute("ALTER SOURCE other FINISH");
        waitUntil(() -> assertThat(cluster.queryRows(COUNT_ROWS)).containsExactly("3"));
        assertThat(queryRows(connection, COUNT_ROWS)).containsExactly("1");
        waitUntil(() -> assertThat(cluster.queryRows(
                        "SELECT DISTINCT source_name, extract(epoch FROM snapshot_timestamp)::int FROM system.pins"))
                .containsExactly("shard|1"));
        execute(connection, "COMMIT");
        assertThat(queryRows(connection, COUNT_ROWS)).containsExactly("3");
        waitUntil(() -> assertThat(cluster.queryRows("TABLE system.pins")).isEmpty());
    }

    @Test
    void suspendedPortalKeepsItsSnapshotWhileLaterStatementsAdvance() throws Exception {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(1000);
            ResultSet rows = statement.executeQuery("SELECT id FROM parcel, generate_series(1, 300000)");
            insertRow("shard", 2);
            waitUntil(() -> assertThat(queryRows(connection, COUNT_ROWS)).containsExactly("2"));
            long sum = 0;
            while (rows.next()) {
                sum += rows.getLong(1);
            }
            assertThat(sum).isEqualTo(300_000);
        }
    }

    @Test
    void definitionsAreVisibleAtOnceOnEveryNode() throws Exception {
        try (Connection second = cluster.connect(2);
                Connection third = cluster.connect(3)) {
            for (int index = 0; index < 10; index++) {
                execute(second, "ALTER TABLE parcel ADD COLUMN c%1$d integer DEFAULT %1$d".formatted(index));
                assertThat(queryRows(third, "SELECT * FROM parcel").getFirst()).endsWith("|" + index);
            }
        }
    }

    @Test
    void anyNodeListsAndCancelsAQuery() throws Exception {
        try (Connection other = cluster.connect(2)) {
            FutureTask<Void> query = new FutureTask<>(
                    () -> assertFails(() -> execute(other, "SELECT pg_sleep(3600)"), "57014", "user request"), null);
            Thread.startVirtualThread(query);
            waitUntil(() -> assertThat(queryRows(
                            connection, "SELECT pg_cancel_backend(process_id) FROM system.queries WHERE node_id = 2"))
                    .containsExactly("t"));
            query.get();
        }
    }

    @Test
    void systemTablesCountEachSourceOnceAndTolerateADeadNode() throws Exception {
        String listTables = "SELECT table_name, source_name, live_row_count FROM system.tables";
        waitUntil(() -> assertThat(queryRows(connection, listTables)).containsExactly("parcel|shard|1"));
        cluster.getProcesses().killNode(3);
        try {
            assertThat(queryRows(connection, "SELECT node_id, state, memory_bytes > 0 FROM system.nodes ORDER BY 1"))
                    .containsExactly("1|up|t", "2|up|t", "3|down|null");
            assertThat(queryRows(connection, listTables)).containsExactly("parcel|shard|1");
            waitUntil(() -> assertThat(queryRows(
                            connection, "SELECT name, state, saved_sequence, watermark_micros FROM system.sources"))
                    .containsExactly("shard|active|1|1000000"));
        } finally {
            cluster.startStoppedNodes();
        }
    }

    private static void insertRow(String sourceName, int sequence) throws IOException {
        String changeLog = """
                {"op":"begin","sequence":%1$d,"commit_timestamp":%1$d000000}
                {"op":"insert","table":"parcel","row":{"id":%1$d}}
                {"op":"commit"}
                """.formatted(sequence);
        cluster.ingest(sourceName, changeLog).requireSuccess();
    }

    private static void assertFails(ThrowingCallable call, String sqlStateCode, String messagePart) {
        assertThatThrownBy(call)
                .hasMessageContaining(messagePart)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo(sqlStateCode));
    }
}
