package io.livemirror.distribution.sql;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a server answered to a query.
 *
 * @param sqlState empty if the query succeeded
 * @param columns the name and type of each result column
 */
record QueryOutcome(String sqlState, String message, List<String> columns, List<String> rows) {
    /** How Livemirror's outcome relates to PostgreSQL's. */
    enum Verdict {
        EQUAL,
        UNSUPPORTED,
        /** Only one server failed, with a data error that depends on which rows its plan evaluates. */
        EVALUATION_ORDER,
        DIFFERENT
    }

    private static final Set<String> ROW_DEPENDENT_ERRORS = Set.of("22012", "22003", "21000");

    static QueryOutcome runQuery(Connection connection, String sql, boolean isOrdered) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            ResultSet result = statement.executeQuery(sql);
            ResultSetMetaData metadata = result.getMetaData();
            List<String> columns = new ArrayList<>();
            for (int column = 1; column <= metadata.getColumnCount(); column++) {
                columns.add(metadata.getColumnLabel(column) + " " + metadata.getColumnType(column));
            }
            List<String> rows = Sql.readRows(result);
            return new QueryOutcome(
                    "", "", columns, isOrdered ? rows : rows.stream().sorted().toList());
        } catch (SQLException exception) {
            return new QueryOutcome(exception.getSQLState(), exception.getMessage(), List.of(), List.of());
        }
    }

    Verdict compareWith(QueryOutcome expected) {
        if (sqlState.equals(expected.sqlState) && columns.equals(expected.columns) && rows.equals(expected.rows)) {
            return Verdict.EQUAL;
        } else if (sqlState.equals("0A000")) {
            return Verdict.UNSUPPORTED;
        }
        boolean dependsOnRows = Stream.of(sqlState, expected.sqlState)
                .allMatch(state -> state.isEmpty() || ROW_DEPENDENT_ERRORS.contains(state));
        return dependsOnRows && !sqlState.equals(expected.sqlState) ? Verdict.EVALUATION_ORDER : Verdict.DIFFERENT;
    }

    @Override
    public String toString() {
        return sqlState.isEmpty()
                ? columns + " " + rows.size() + " rows " + rows.subList(0, Math.min(rows.size(), 12))
                : sqlState + " " + message;
    }
}
