package io.livemirror.distribution.client;

import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/** Makes the JDBC calls of a database browser and of a report, and records their results as text. */
final class JdbcTranscript {
    private final StringBuilder text = new StringBuilder();

    private interface ResultCall {
        ResultSet run() throws SQLException;
    }

    private JdbcTranscript() {}

    static String recordCalls(Connection connection) throws SQLException {
        JdbcTranscript transcript = new JdbcTranscript();
        transcript.recordMetadata(connection.getMetaData());
        transcript.recordQueries(connection);
        return transcript.text.toString();
    }

    private void recordMetadata(DatabaseMetaData metadata) throws SQLException {
        appendLine(
                metadata.getDatabaseMajorVersion(),
                metadata.getUserName(),
                metadata.getMaxColumnNameLength(),
                metadata.getMaxColumnsInIndex(),
                metadata.getDefaultTransactionIsolation(),
                metadata.getSQLKeywords().contains("ilike"));
        recordRows("catalogs", metadata::getCatalogs, "TABLE_CAT", "livemirror");
        recordRows("types", metadata::getTypeInfo, "TYPE_NAME", "numeric");
        recordRows("schemas", () -> metadata.getSchemas(null, "sal%"));
        for (List<String> table : List.of(
                List.of("public", "parcel"), List.of("sales", "Order Line"), List.of("public", "stuck_parcel"))) {
            String schemaName = table.getFirst();
            String name = table.getLast();
            recordRows(
                    "tables", () -> metadata.getTables(null, schemaName, "%", new String[] {"TABLE", "VIEW", "INDEX"}));
            recordRows("columns", () -> metadata.getColumns(null, schemaName, name, "%"));
            recordRows("keys", () -> metadata.getPrimaryKeys(null, schemaName, name));
            recordRows("indexes", () -> metadata.getIndexInfo(null, schemaName, name, false, true));
            recordRows("identifier", () -> metadata.getBestRowIdentifier(null, schemaName, name, 0, false));
            recordRows("imported keys", () -> metadata.getImportedKeys(null, schemaName, name));
            recordRows("exported keys", () -> metadata.getExportedKeys(null, schemaName, name));
        }
        recordRows("privileges", () -> metadata.getTablePrivileges(null, "sales", "%"), "PRIVILEGE", "SELECT");
        recordRows("functions", () -> metadata.getFunctions(null, "public", "%"));
        recordRows("procedures", () -> metadata.getProcedures(null, "public", "%"));
        recordRows("user types", () -> metadata.getUDTs(null, "public", "none", null));
    }

    private void recordQueries(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        connection.setClientInfo("ApplicationName", "report");
        appendLine(
                connection.getSchema(),
                connection.getCatalog(),
                connection.getTransactionIsolation(),
                connection.isValid(60));
        String sql =
                "SELECT * FROM parcel WHERE parcel_id = ANY(?) AND (updated_at IS NULL OR updated_at > ?) ORDER BY 1";
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            ResultSetMetaData columns = statement.getMetaData();
            for (int column = 1; column <= columns.getColumnCount(); column++) {
                appendLine(
                        columns.getColumnName(column),
                        columns.getColumnTypeName(column),
                        columns.getPrecision(column),
                        columns.getScale(column));
            }
            statement.setFetchSize(2);
            statement.setArray(1, connection.createArrayOf("int8", new Long[] {1L, 2L, 3L}));
            statement.setTimestamp(2, Timestamp.from(Instant.EPOCH));
            // The driver switches to a named statement and binary results after the fifth execution.
            for (int execution = 0; execution < 7; execution++) {
                recordRows("parcels", statement::executeQuery);
            }
        }
        Savepoint savepoint = connection.setSavepoint();
        try (PreparedStatement statement = connection.prepareStatement("SELECT pg_sleep(600)")) {
            statement.setQueryTimeout(1);
            recordRows("timeout", statement::executeQuery);
        }
        connection.rollback(savepoint);
        connection.commit();
    }

    /** Records the rows or the SQLSTATE. {@code filter} is empty, or a column and the value that it must have. */
    private void recordRows(String label, ResultCall call, String... filter) {
        try (ResultSet result = call.run()) {
            while (result.next()) {
                if (filter.length == 0 || result.getString(filter[0]).equals(filter[1])) {
                    Object[] values = new Object[result.getMetaData().getColumnCount()];
                    for (int index = 0; index < values.length; index++) {
                        boolean isPhysicalSize = List.of("CARDINALITY", "PAGES")
                                .contains(result.getMetaData().getColumnLabel(index + 1));
                        values[index] = isPhysicalSize ? null : result.getObject(index + 1);
                    }
                    appendLine(label, values);
                }
            }
        } catch (SQLException exception) {
            appendLine(label, exception.getSQLState(), exception.getMessage());
        }
    }

    private void appendLine(Object... values) {
        text.append(Arrays.deepToString(values)).append('\n');
    }
}
