package io.livemirror.connector.trino;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** A session on one node, whose failures are Trino exceptions. */
final class SqlConnection implements AutoCloseable {
    private final Connection connection;

    @FunctionalInterface
    interface RowMapper<T> {
        T mapRow(ResultSet row) throws SQLException;
    }

    SqlConnection(Connection connection) {
        this.connection = connection;
    }

    <T> List<T> queryRows(String sql, RowMapper<T> mapper) {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<T> rows = new ArrayList<>();
            while (result.next()) {
                rows.add(mapper.mapRow(result));
            }
            return rows;
        } catch (SQLException e) {
            throw ConnectorError.convertFailure(e);
        }
    }

    String queryText(String sql) {
        return queryRows(sql, row -> row.getString(1)).getFirst();
    }

    /** The settings end with the transaction, because a pooler can give the session to another client. */
    void beginTransaction(String isolationLevel, Map<String, String> settings) {
        String begin = "BEGIN ISOLATION LEVEL %s READ ONLY; SET LOCAL idle_in_transaction_session_timeout = 0; "
                .formatted(isolationLevel);
        executeStatement(settings.entrySet().stream()
                .map(setting -> "SET LOCAL " + setting.getKey() + " = " + SqlText.quoteLiteral(setting.getValue()))
                .collect(Collectors.joining("; ", begin, "")));
    }

    void executeStatement(String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        } catch (SQLException e) {
            throw ConnectorError.convertFailure(e);
        }
    }

    CopyOut startCopy(String sql) throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql);
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw ConnectorError.convertFailure(e);
        }
    }
}
