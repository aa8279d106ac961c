package io.livemirror.connector.postgres.source;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyManager;
import org.postgresql.core.BaseConnection;
import org.slf4j.LoggerFactory;

/** A connection to a source. Any thread may close it, which fails the call that another thread is blocked in. */
public final class SourceConnection implements AutoCloseable {
    /** Converts the current row of a result. */
    @FunctionalInterface
    public interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException;
    }

    private final Connection connection;
    private volatile boolean isClosed;
    private List<String> prefetchedScripts = List.of();
    private final Map<String, String> prefetchedValues = new HashMap<>();

    public SourceConnection(Connection connection) {
        this.connection = connection;
    }

    public static String quoteName(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String quoteLiteral(@Nullable String text) {
        return text == null ? "NULL" : "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
    }

    public int getMajorVersion() throws SQLException {
        return connection.getMetaData().getDatabaseMajorVersion();
    }

    /** Returns the process id that the login reported for cancel requests. */
    int getCancelProcessId() throws SQLException {
        return connection.unwrap(BaseConnection.class).getBackendPID();
    }

    /** {@code seconds} is 0 for no timeout. */
    void setSocketTimeout(int seconds) throws SQLException {
        connection.setNetworkTimeout(Runnable::run, seconds * 1000);
    }

    public int getSocketTimeoutMillis() throws SQLException {
        return connection.getNetworkTimeout();
    }

    public boolean isClosed() {
        return isClosed;
    }

    public CopyManager getCopyManager() throws SQLException {
        return connection.unwrap(BaseConnection.class).getCopyAPI();
    }

    /** Runs COPY TO STDOUT or START_REPLICATION. */
    public CopyStream startCopy(String sql) throws SQLException {
        return new CopyStream(connection.unwrap(BaseConnection.class).getQueryExecutor(), sql);
    }

    /**
     * Makes the next {@link #queryRows} run {@code scripts} after its own statement, in the same round trip. {@link #queryScript} then returns
     * each one's value once, unless another statement has run meanwhile.
     */
    void prefetchScripts(List<String> scripts) {
        prefetchedScripts = scripts;
    }

    public void execute(String sql) throws SQLException {
        prefetchedValues.clear();
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(sql);
        }
    }

    public <T> List<T> queryRows(String sql, RowReader<T> reader, Object... parameters) throws SQLException {
        List<String> scripts = prefetchedScripts;
        prefetchedScripts = List.of();
        prefetchedValues.clear();
        try (PreparedStatement statement =
                connection.prepareStatement(scripts.isEmpty() ? sql : sql + ";" + String.join(";", scripts))) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            List<T> rows = new ArrayList<>();
            statement.execute();
            try (ResultSet result = statement.getResultSet()) {
                while (result.next()) {
                    rows.add(reader.readRow(result));
                }
            }
            for (String script : scripts) {
                prefetchedValues.put(script, readNextValue(statement, false));
            }
            return rows;
        }
    }

    /** Runs several statements in one round trip, and returns the value of the only one that has a row. */
    public String queryScript(String script) throws SQLException {
        String prefetched = prefetchedValues.remove(script);
        if (prefetched != null) {
            return prefetched;
        }
        prefetchedValues.clear();
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            return readNextValue(statement, statement.execute(script));
        }
    }

    private static String readNextValue(Statement statement, boolean hasCurrentRows) throws SQLException {
        for (boolean hasRows = hasCurrentRows || statement.getMoreResults();
                !hasRows && statement.getUpdateCount() >= 0; ) {
            hasRows = statement.getMoreResults();
        }
        try (ResultSet result = statement.getResultSet()) {
            result.next();
            return String.valueOf(result.getString(1));
        }
    }

    /** Returns the first column of a query that has one row. */
    public String queryText(String sql, Object... parameters) throws SQLException {
        return queryRows(sql, row -> String.valueOf(row.getString(1)), parameters)
                .getFirst();
    }

    @Override
    public void close() {
        isClosed = true;
        try {
            connection.abort(Runnable::run);
        } catch (SQLException exception) {
            LoggerFactory.getLogger(SourceConnection.class).debug("Cannot close a source connection", exception);
        }
    }
}
