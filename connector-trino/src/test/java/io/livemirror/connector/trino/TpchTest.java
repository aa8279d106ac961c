package io.livemirror.connector.trino;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.client.IngestClient;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.suite.SuiteLoader;
import io.livemirror.workload.tpch.TpchData;
import io.livemirror.workload.tpch.TpchQueries;
import io.trino.testing.MaterializedRow;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares results with the native ones. {@code -Dtrino.scaleFactor=1} sets another size. */
class TpchTest {
    private static final double SCALE_FACTOR = Double.parseDouble(System.getProperty("trino.scaleFactor", "0.02"));
    private static final int SOURCE_COUNT = 4;

    private static TestMirror mirror;
    private static Connection connection;

    @BeforeAll
    static void loadTables(@TempDir Path directory) throws Exception {
        mirror = new TestMirror("tpch", directory, 3);
        connection = mirror.connect();
        try (IngestClient client = IngestClient.connect(mirror.endpoints.ingestAddresses())) {
            SuiteLoader.loadCluster(new TpchData(SCALE_FACTOR), connection, client, SOURCE_COUNT, System.out);
        }
        // This connection waits for the last row, and later snapshots of its gateway are no older.
        ResultReader.queryRows(connection, "SELECT count(*) FROM lineitem");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        connection.close();
        mirror.close();
    }

    static IntStream listQueryNumbers() {
        return IntStream.rangeClosed(1, TpchQueries.QUERY_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listQueryNumbers")
    void queryEqualsTheNativeResult(int queryNumber) throws Exception {
        // With the parameter of a smaller scale factor, query 11 returns no row.
        assertEqualResults(TpchQueries.readQuery(queryNumber, Math.max(1, SCALE_FACTOR))
                .strip()
                .replaceFirst(";$", ""));
    }

    @Test
    void scanOfAllColumnsEqualsTheNativeResult() throws Exception {
        String maxima = mirror.queryTrino("DESCRIBE lineitem").stream()
                .map(row -> "max(" + row.substring(0, row.indexOf('|')) + ")")
                .collect(Collectors.joining(", "));
        assertEqualResults("SELECT count(*), " + maxima + " FROM lineitem");
    }

    private static void assertEqualResults(String sql) throws SQLException {
        List<List<String>> expectedRows = ResultReader.queryRows(connection, sql);
        List<MaterializedRow> rows =
                TestTrino.RUNNER.execute(mirror.session, sql).getMaterializedRows();
        assertThat(rows).hasSameSizeAs(expectedRows).isNotEmpty();
        for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
            List<String> expectedValues = expectedRows.get(rowIndex);
            assertThat(rows.get(rowIndex).getFields()).hasSameSizeAs(expectedValues);
            for (int columnIndex = 0; columnIndex < expectedValues.size(); columnIndex++) {
                Object value = rows.get(rowIndex).getField(columnIndex);
                String expected = expectedValues.get(columnIndex);
                // Trino gives a quotient or an average fewer fractional digits than PostgreSQL does.
                assertThat(String.valueOf(value))
                        .as("row %d, column %d", rowIndex, columnIndex)
                        .isEqualTo(
                                value instanceof BigDecimal decimal
                                        ? new BigDecimal(expected)
                                                .setScale(decimal.scale(), RoundingMode.HALF_UP)
                                                .toString()
                                        : expected);
            }
        }
    }
}
