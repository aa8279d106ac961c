package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Cursors whose rows have been replaced and collected continue through pauses and restarts of real processes. */
class CursorFaultTest {
    private static final int SOURCE_COUNT = 3;
    private static final int ROWS_PER_SOURCE = 60_000;
    private static final int ROW_COUNT = SOURCE_COUNT * ROWS_PER_SOURCE;
    private static final long LOAD_MICROS = 1_700_000_000_000_000L;
    /** Longer than the checkpoint interval and the timeout of an idle fragment. */
    private static final Duration PAUSE = Duration.ofSeconds(Long.getLong("cursor.pauseSeconds", 40));

    @Test
    void cursorsSurvivePausesAndARollingRestart() throws Exception {
        try (TestCluster cluster = new TestCluster();
                Connection first = cluster.connect(1);
                Connection second = cluster.connect(1);
                Connection transaction = cluster.connect(1)) {
            cluster.execute(
                    "CREATE TABLE item (id integer PRIMARY KEY, payload text); CREATE SOURCE source_0; CREATE SOURCE source_1; CREATE SOURCE source_2");
            replaceItems(cluster, 1, ROWS_PER_SOURCE);
            ResultSet firstCursor = openCursor(first);
            ResultSet secondCursor = openCursor(second);
            Sql.execute(transaction, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM item");
            replaceItems(cluster, 2, 1);
            assertThat(Sql.queryRows(
                            transaction, "SELECT count(*) FROM system.pins WHERE process_id = pg_backend_pid()"))
                    .containsExactly("6");

            sendSignal(cluster, 1, "STOP");
            Thread.sleep(PAUSE);
            sendSignal(cluster, 1, "CONT");
            assertHasAllItems(firstCursor);

            replaceItems(cluster, 3, 2);
            sendSignal(cluster, 2, "STOP");
            Thread.sleep(PAUSE.plusSeconds(20));
            sendSignal(cluster, 2, "CONT");
            for (int nodeId : List.of(3, 2)) {
                cluster.getProcesses().stopNode(nodeId);
                cluster.startStoppedNodes();
            }
            cluster.getProcesses().killNode(3);
            assertHasAllItems(secondCursor);
            assertThat(Sql.queryRows(transaction, "SELECT count(payload) FROM item"))
                    .containsExactly(String.valueOf(ROW_COUNT));
            assertThat(Sql.queryRows(transaction, "SELECT count(*) FROM item WHERE id IN (7, 70000, 170000)"))
                    .containsExactly("3");
            assertThat(cluster.queryRows("SELECT count(*) FROM item")).containsExactly("6");

            cluster.startStoppedNodes();
            cluster.getProcesses().killNode(1);
            cluster.startStoppedNodes();
            waitUntil(() -> assertThat(cluster.queryRows("SELECT count(*) FROM system.pins"))
                    .containsExactly("0"));
        }
    }

    private static ResultSet openCursor(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        Statement statement = connection.createStatement();
        statement.setFetchSize(1000);
        return statement.executeQuery("SELECT id, payload FROM item");
    }

    private static void assertHasAllItems(ResultSet rows) throws SQLException {
        BitSet ids = new BitSet();
        int rowCount = 0;
        for (; rows.next(); rowCount++) {
            ids.set(rows.getInt(1));
        }
        assertThat(List.of(rowCount, ids.cardinality(), ids.length())).containsOnly(ROW_COUNT);
    }

    private static void sendSignal(TestCluster cluster, int nodeId, String signal) throws IOException {
        Commands.run(
                        new ProcessBuilder(
                                "sh",
                                "-c",
                                "kill -" + signal + " "
                                        + cluster.getNode(nodeId).pid()),
                        "")
                .requireSuccess();
    }

    private static void replaceItems(TestCluster cluster, int sequence, int rowCount) throws IOException {
        for (int source = 0; source < SOURCE_COUNT; source++) {
            Stream<String> insertions = IntStream.range(source * rowCount, (source + 1) * rowCount)
                    .mapToObj(id -> "{'op':'insert','table':'item','row':{'id':%d,'payload':'%06d%s'}}"
                            .formatted(id, id, "x".repeat(200)));
            String[] changes = Stream.concat(Stream.of("{'op':'truncate','table':'item'}"), insertions)
                    .toArray(String[]::new);
            cluster.ingest(
                            "source_" + source,
                            formatTransaction(sequence, LOAD_MICROS + sequence * 60_000_000L, changes))
                    .requireSuccess();
        }
    }
}
