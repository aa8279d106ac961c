package io.livemirror.workload.driver;

import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.WorkloadQuery;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Converts JDBC results to the text form in which answers are compared. */
public final class ResultReader {
    private ResultReader() {}

    public static List<List<String>> readRows(ResultSet result) throws SQLException {
        ResultSetMetaData metadata = result.getMetaData();
        int[] types = new int[metadata.getColumnCount()];
        for (int index = 0; index < types.length; index++) {
            types[index] = metadata.getColumnType(index + 1);
        }
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            List<String> row = new ArrayList<>(types.length);
            for (int index = 0; index < types.length; index++) {
                row.add(readValue(result, index + 1, types[index]));
            }
            rows.add(row);
        }
        return rows;
    }

    public static List<List<String>> queryRows(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            return readRows(result);
        }
    }

    public static void executeStatements(Connection connection, List<String> statements) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    /**
     * Creates the answer of {@code query} from its result rows, from which it removes the {@code now()} column.
     *
     * @param sentMicros stands for {@code now()} if there are no rows
     */
    public static Observation.Answer createAnswer(
            WorkloadQuery query, List<List<String>> rows, long snapshotMicros, long sentMicros, boolean isSampled) {
        long nowMicros = sentMicros;
        if (query.selectsCurrentTime() && !rows.isEmpty()) {
            nowMicros = Timestamps.toMicros(Instant.parse(rows.getFirst().getLast()));
            rows.forEach(List::removeLast);
        }
        return new Observation.Answer(snapshotMicros, nowMicros, query.computeTotals(rows), isSampled ? rows : null);
    }

    private static String readValue(ResultSet result, int columnNumber, int type) throws SQLException {
        if (type == Types.TIMESTAMP || type == Types.TIMESTAMP_WITH_TIMEZONE) {
            OffsetDateTime time = result.getObject(columnNumber, OffsetDateTime.class);
            return time == null ? WorkloadQuery.NULL_TEXT : time.toInstant().toString();
        }
        return Objects.requireNonNullElse(result.getString(columnNumber), WorkloadQuery.NULL_TEXT);
    }
}
