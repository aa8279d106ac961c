package io.livemirror.workload.tpch;

import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The 22 queries with their validation parameters, from the resources of the data generator's library. */
public final class TpchQueries {
    public static final int QUERY_COUNT = 22;

    private TpchQueries() {}

    /** Returns a query in the SQL that PostgreSQL and DuckDB share. */
    public static String readQuery(int queryNumber, double scaleFactor) throws IOException {
        String resourceName = "queries/q" + queryNumber + ".sql";
        try (InputStream input =
                Objects.requireNonNull(TpchTable.class.getResourceAsStream(resourceName), resourceName)) {
            String sql = new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .replaceAll("date\\(('[^']*')\\)", "DATE $1");
            return switch (queryNumber) {
                // The specification divides this query's fraction by the scale factor.
                case 11 ->
                    sql.replace(
                            "0.0001",
                            BigDecimal.valueOf(0.0001 / scaleFactor)
                                    .round(MathContext.DECIMAL32)
                                    .toPlainString());
                // The specification's variant without a view is a single statement.
                case 15 ->
                    sql.replace("CREATE OR REPLACE VIEW revenue AS", "WITH revenue AS (")
                            .replaceFirst("(?m);$", ")");
                default -> sql;
            };
        }
    }
}
