package io.livemirror.distribution.differential;

import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;

/** A server's answer: each column's name and type OID with the rows as text, or an error. */
record QueryOutcome(
        List<String> columns,
        List<List<String>> rows,
        @Nullable String sqlState,
        @Nullable String message) {
    /** Java's and the C library's transcendental functions may differ in the last digit. */
    private static final MathContext FLOATING_POINT_DIGITS = new MathContext(13);

    private static final int FIRST_VARIABLE_OID = 10_000;

    static QueryOutcome runQuery(Connection connection, GeneratedQuery query) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            try (ResultSet result = statement.executeQuery(query.sql())) {
                return readResult(result.unwrap(PgResultSet.class));
            }
        } catch (SQLException failure) {
            return new QueryOutcome(List.of(), List.of(), failure.getSQLState(), failure.getMessage());
        }
    }

    private static QueryOutcome readResult(PgResultSet result) throws SQLException {
        List<String> columns = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            columns.add(result.getMetaData().getColumnLabel(column) + ":" + identifyType(result, column));
        }
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int column = 1; column <= columns.size(); column++) {
                String value = result.getString(column);
                row.add(value == null ? "NULL" : "'" + value + "'");
            }
            rows.add(row);
        }
        return new QueryOutcome(columns, rows, null, null);
    }

    /** The servers have their own OIDs for users' types, and Livemirror declares an opaque result as text. */
    private static String identifyType(PgResultSet result, int column) throws SQLException {
        String name = result.getStatement()
                .getConnection()
                .unwrap(BaseConnection.class)
                .getTypeInfo()
                .getPGType(result.getColumnOID(column));
        int oid = SampleColumn.OPAQUE_TYPES.contains(name) ? Oid.TEXT : result.getColumnOID(column);
        return oid >= FIRST_VARIABLE_OID ? name : Integer.toString(oid);
    }

    /** Returns the rows without the differences that {@code query} allows. */
    List<String> normalizeRows(GeneratedQuery query, boolean roundsFloatingPoint) {
        Stream<String> texts = rows.stream()
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(
                                index -> normalizeValue(row.get(index), columns.get(index), query, roundsFloatingPoint))
                        .collect(Collectors.joining(" ")));
        return (query.isOrdered() ? texts : texts.sorted()).toList();
    }

    private static String normalizeValue(
            String value, String column, GeneratedQuery query, boolean roundsFloatingPoint) {
        boolean isDouble = roundsFloatingPoint && column.endsWith(":" + Oid.FLOAT8);
        if (!(isDouble || (!query.hasExactScale() && column.endsWith(":" + Oid.NUMERIC)))
                || !Character.isDigit(value.charAt(value.length() - 2))) {
            return value;
        }
        return new BigDecimal(value.replace("'", ""), isDouble ? FLOATING_POINT_DIGITS : MathContext.UNLIMITED)
                .stripTrailingZeros()
                .toString();
    }
}
