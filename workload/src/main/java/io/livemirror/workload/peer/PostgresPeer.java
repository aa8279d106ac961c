package io.livemirror.workload.peer;

import io.livemirror.connector.postgres.source.PoolerCheck;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.WorkloadKind;
import io.livemirror.workload.query.WorkloadQuery;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * A PostgreSQL database that the caller provides. Its tables are in the schema {@code livemirror_peer}, which must not
 * exist and is dropped at the end. Each batch is one array-valued delete and one upsert per table.
 */
public final class PostgresPeer implements Peer {
    private static final String SCHEMA = "livemirror_peer";
    private static final int COPY_BUFFER_LENGTH = 1 << 16;

    private final String url;
    private final int applierCount;

    public PostgresPeer(String url, int applierCount) throws SQLException {
        this.url = url;
        this.applierCount = applierCount;
        executeStatements(List.of("CREATE SCHEMA " + SCHEMA));
    }

    @Override
    public Connection openConnection() throws SQLException {
        Connection connection = DriverManager.getConnection(url);
        try {
            PoolerCheck.requireDedicatedSession(new SourceConnection(connection));
        } catch (SQLException exception) {
            connection.close();
            throw exception;
        }
        // Without the planner settings, a cached generic plan may hash-join a whole table with each small batch.
        ResultReader.executeStatements(
                connection,
                List.of(
                        "SET search_path = " + SCHEMA,
                        "SET TimeZone = 'UTC'",
                        "SET jit = off",
                        "SET enable_hashjoin = off",
                        "SET enable_mergejoin = off"));
        return connection;
    }

    @Override
    public void loadRows(List<SourceGenerator> sources) throws SQLException {
        executeStatements(WorkloadKind.DEFAULT.getTables().stream()
                .map(table -> "CREATE TABLE %s (%s, _source smallint) WITH (fillfactor = %d)"
                        .formatted(table.getName(), table.formatColumnDefinitions(), table == Table.HUB_LOAD ? 50 : 90))
                .toList());
        ParallelLoad.loadSources(
                this,
                sources.size(),
                (connection, table, sourceIndex) -> copyRows(connection, table, sources.get(sourceIndex), sourceIndex));
    }

    @Override
    public void createIndexes() throws SQLException {
        executeStatements(WorkloadKind.DEFAULT.getTables().stream()
                .flatMap(table -> Stream.of(
                        "ALTER TABLE %s ADD PRIMARY KEY (_source, %s)"
                                .formatted(table.getName(), table.formatKeyColumnNames()),
                        "VACUUM ANALYZE " + table.getName()))
                .toList());
    }

    @Override
    public int getApplierCount() {
        return applierCount;
    }

    @Override
    public StagedChanges stageChanges(NetChanges changes) {
        List<String> statements = new ArrayList<>();
        List<String> arrays = new ArrayList<>();
        for (Table table : WorkloadKind.DEFAULT.getTables()) {
            Map<Boolean, List<NetChanges.Change>> byDeletion =
                    changes.getChanges(table).stream().collect(Collectors.partitioningBy(NetChanges.Change::isDeleted));
            String keys = "_source, " + table.formatKeyColumnNames();
            statements.add("DELETE FROM %s WHERE (%s) IN (SELECT * FROM %s)"
                    .formatted(
                            table.getName(),
                            keys,
                            addArrays(table.getKeyColumns(), byDeletion.getOrDefault(true, List.of()), arrays)));
            List<Column> otherColumns = table.getColumns()
                    .subList(table.getKeyColumnCount(), table.getColumns().size());
            statements.add("INSERT INTO %s (%s, %s) SELECT * FROM %s ON CONFLICT (%s) DO UPDATE SET %s"
                    .formatted(
                            table.getName(),
                            keys,
                            otherColumns.stream().map(Column::name).collect(Collectors.joining(", ")),
                            addArrays(table.getColumns(), byDeletion.getOrDefault(false, List.of()), arrays),
                            keys,
                            otherColumns.stream()
                                    .map(column -> "%1$s = excluded.%1$s".formatted(column.name()))
                                    .collect(Collectors.joining(", "))));
        }
        return connection -> {
            // The driver sends the statements in one round trip.
            try (PreparedStatement statement = connection.prepareStatement(String.join("; ", statements))) {
                for (int index = 0; index < arrays.size(); index++) {
                    statement.setObject(index + 1, arrays.get(index), Types.OTHER);
                }
                statement.execute();
            }
        };
    }

    @Override
    public void close() throws SQLException {
        executeStatements(List.of("DROP SCHEMA " + SCHEMA + " CASCADE"));
    }

    /** Adds one array literal for the source and one per column, and returns the call that turns them into rows. */
    private static String addArrays(List<Column> columns, List<NetChanges.Change> changes, List<String> arrays) {
        StringJoiner call = new StringJoiner(", ", "unnest(", ")").add("?::smallint[]");
        arrays.add(formatArray(changes, change -> Integer.toString(change.sourceIndex())));
        for (Column column : columns) {
            call.add("?::" + column.type().kind().getSqlName() + "[]");
            arrays.add(formatArray(changes, change -> WorkloadQuery.formatValue(column, change.row()[column.index()])));
        }
        return call.toString();
    }

    private static String formatArray(
            List<NetChanges.Change> changes, Function<NetChanges.Change, String> formatElement) {
        return changes.stream().map(formatElement).collect(Collectors.joining(",", "{", "}"));
    }

    private static void copyRows(Connection connection, Table table, SourceGenerator source, int sourceIndex)
            throws SQLException {
        CopyIn copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY %s FROM STDIN (NULL '%s')".formatted(table.getName(), WorkloadQuery.NULL_TEXT));
        StringBuilder text = new StringBuilder();
        source.forEachRow(table, row -> {
            table.getColumns()
                    .forEach(column -> text.append(WorkloadQuery.formatValue(column, row[column.index()]))
                            .append('\t'));
            if (text.append(sourceIndex).append('\n').length() >= COPY_BUFFER_LENGTH) {
                drainText(text, copy);
            }
        });
        drainText(text, copy);
        copy.endCopy();
    }

    private static void drainText(StringBuilder text, CopyIn copy) {
        try {
            copy.writeToCopy(text.toString().getBytes(StandardCharsets.US_ASCII), 0, text.length());
            text.setLength(0);
        } catch (SQLException exception) {
            throw ParallelLoad.wrapFailure(exception);
        }
    }

    private void executeStatements(List<String> statements) throws SQLException {
        try (Connection connection = openConnection()) {
            ResultReader.executeStatements(connection, statements);
        }
    }
}
