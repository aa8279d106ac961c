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
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs queries that outlive a node, and queries that exceed their memory limit, on real processes. */
class LongQueryTest {
    private static final int SOURCE_COUNT = 3;
    private static final int ROWS_PER_SOURCE = 60_000;
    private static final int ROW_COUNT = SOURCE_COUNT * ROWS_PER_SOURCE;
    private static final String PADDING = "x".repeat(200);
    private static final long LOAD_MICROS = 1_700_000_000_000_000L;

    @ParameterizedTest
    @ValueSource(strings = {"KILL", "STOP"})
    void cursorKeepsItsSnapshotWhenNodeFails(String signal) throws Exception {
        try (TestCluster cluster = new TestCluster();
                Connection connection = cluster.connect(1);
                Statement statement = connection.createStatement()) {
            loadItems(cluster);
            connection.setAutoCommit(false);
            statement.setFetchSize(1000);
            ResultSet rows = statement.executeQuery("SELECT id, payload FROM item");
            waitUntil(() -> assertThat(cluster.queryRows("SELECT count(*) FROM system.pins"))
                    .containsExactly(String.valueOf(2 * SOURCE_COUNT)));
            for (int source = 0; source < SOURCE_COUNT; source++) {
                String truncation = formatTransaction(2, LOAD_MICROS + 60_000_000, "{'op':'truncate','table':'item'}");
                cluster.ingest("source_" + source, truncation).requireSuccess();
            }
            waitUntil(() ->
                    assertThat(cluster.queryRows("SELECT count(*) FROM item")).containsExactly("0"));

            String processId = String.valueOf(cluster.getNode(2).pid());
            Commands.run(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processId), "")
                    .requireSuccess();
            BitSet ids = new BitSet();
            int rowCount = 0;
            for (; rows.next(); rowCount++) {
                ids.set(rows.getInt(1));
            }
            assertThat(List.of(rowCount, ids.cardinality(), ids.length())).containsOnly(ROW_COUNT);
        }
    }

    @Test
    void joinAggregateAndSortSpill() throws Exception {
        try (TestCluster cluster = new TestCluster();
                Connection connection = cluster.connect(1)) {
            loadItems(cluster);
            // The table has about 40 MB.
            Sql.execute(connection, "SET query_memory_limit = '2MB'");
            assertSpills(
                    connection,
                    "SELECT count(*) FROM item a JOIN item b ON a.payload = b.payload AND a.id = b.id",
                    ROW_COUNT);
            assertSpills(
                    connection, "SELECT sum(n) FROM (SELECT count(*) n FROM item GROUP BY payload) counts", ROW_COUNT);
            assertSpills(
                    connection,
                    "SELECT count(*) FROM (SELECT id, row_number() OVER (PARTITION BY id % 1000 ORDER BY payload) n FROM item) numbered WHERE n = id / 1000 + 1",
                    ROW_COUNT);
        }
    }

    private static void assertSpills(Connection connection, String query, long expectedValue) throws SQLException {
        assertThat(Sql.queryRows(connection, query)).containsExactly(String.valueOf(expectedValue));
        assertThat(Sql.queryRows(connection, "EXPLAIN ANALYZE " + query))
                .anyMatch(line -> line.contains("Spilled bytes"));
    }

    private static void loadItems(TestCluster cluster) throws IOException, SQLException {
        cluster.execute("CREATE TABLE item (id integer PRIMARY KEY, payload text)");
        for (int source = 0; source < SOURCE_COUNT; source++) {
            cluster.execute("CREATE SOURCE source_" + source);
        }
        for (int source = 0; source < SOURCE_COUNT; source++) {
            String[] insertions = IntStream.range(source * ROWS_PER_SOURCE, (source + 1) * ROWS_PER_SOURCE)
                    .mapToObj(id -> "{'op':'insert','table':'item','row':{'id':%d,'payload':'%06d%s'}}"
                            .formatted(id, id, PADDING))
                    .toArray(String[]::new);
            cluster.ingest("source_" + source, formatTransaction(1, LOAD_MICROS, insertions))
                    .requireSuccess();
        }
    }
}
