package io.livemirror.server.export;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.server.export.RowFileWriter.Column;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.PgResultSet;

/** Writes a table or a query, at one snapshot, to a file that appears only when it is complete. */
public final class Exporter {
    private static final int FETCH_ROW_COUNT = 20_000;

    private final Connection connection;
    private final Path file;
    private final boolean isParquet;
    private final boolean escapesFormulas;

    /** Creates an exporter that chooses the format by the extension of {@code file}. */
    public Exporter(Connection connection, Path file, boolean escapesFormulas) throws SQLException {
        String name = file.toString().toLowerCase(Locale.ROOT);
        isParquet = name.endsWith(".parquet");
        if (!isParquet && !name.endsWith(".csv")) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the name of %s ends with neither .parquet nor .csv".formatted(file));
        }
        Path directory = file.toAbsolutePath().resolveSibling("");
        if (!Files.isDirectory(directory)) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "directory %s does not exist".formatted(directory));
        }
        this.connection = connection;
        this.file = file;
        this.escapesFormulas = escapesFormulas;
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TimeZone = 'UTC'");
        }
    }

    public void exportTable(String tableName) throws SQLException, IOException {
        List<String> quotedParts = new ArrayList<>();
        for (String part : tableName.split("\\.", 2)) {
            quotedParts.add(connection.unwrap(PGConnection.class).escapeIdentifier(part));
        }
        String table = String.join(".", quotedParts);
        try (Statement statement = connection.createStatement();
                ResultSet count = statement.executeQuery("SELECT count(*) FROM " + table)) {
            count.next();
            exportRows("SELECT * FROM " + table, new ProgressBar(count.getLong(1)));
        }
    }

    public void exportQuery(String query) throws SQLException, IOException {
        exportRows(query, new ProgressBar(0));
    }

    private void exportRows(String query, ProgressBar progress) throws SQLException, IOException {
        Path partialFile = file.resolveSibling(file.getFileName() + ".partial");
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.setFetchSize(FETCH_ROW_COUNT);
            ResultSet rows = statement.executeQuery(query);
            String snapshot = connection.unwrap(PGConnection.class).getParameterStatus("snapshot_timestamp");
            List<Column> columns = describeColumns(rows);
            long rowCount = 0;
            try (RowFileWriter writer = isParquet
                    ? new ParquetRowWriter(
                            partialFile,
                            columns,
                            snapshot == null ? Map.of() : Map.of("livemirror.snapshot_timestamp", snapshot))
                    : new CsvFileWriter(partialFile, columns, escapesFormulas)) {
                @Nullable String[] values = new String[columns.size()];
                while (rows.next()) {
                    for (int index = 0; index < values.length; index++) {
                        values[index] = rows.getString(index + 1);
                    }
                    writer.writeRow(values);
                    progress.update(++rowCount);
                }
                progress.clear();
            }
            Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
            System.out.printf(
                    "Wrote %,d rows to %s%s%n", rowCount, file, snapshot == null ? "" : " at snapshot " + snapshot);
        } finally {
            Files.deleteIfExists(partialFile);
        }
    }

    private static List<Column> describeColumns(ResultSet rows) throws SQLException {
        ResultSetMetaData metadata = rows.getMetaData();
        List<Column> columns = new ArrayList<>();
        for (int index = 1; index <= metadata.getColumnCount(); index++) {
            int oid = rows.unwrap(PgResultSet.class).getColumnOID(index);
            DataType type = Objects.requireNonNullElse(DataType.findByOid(oid, -1), DataType.TEXT);
            if (type.kind() == TypeKind.NUMERIC && metadata.getPrecision(index) > 0) {
                type = DataType.ofNumeric(metadata.getPrecision(index), metadata.getScale(index));
            }
            columns.add(new Column(metadata.getColumnLabel(index), type));
        }
        return columns;
    }
}
