package io.livemirror.workload.peer;

import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Vocabulary;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.IoUtil;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * An in-process DuckDB database in a temporary file. Low-cardinality text is an enum, and there are no indexes. Changes
 * are appended to one of two sets of staging tables, and applied as one delete and one insert per table.
 */
public final class DuckDbPeer implements Peer {
    private static final int STAGING_SET_COUNT = 2;

    private final Path directory = Files.createTempDirectory("livemirror-duckdb-");
    private final DuckDBConnection database;
    private final Map<String, PreparedStatement> preparedStatements = new HashMap<>();
    private int stagingSet;

    public DuckDbPeer() throws IOException, SQLException {
        database = DriverManager.getConnection("jdbc:duckdb:" + directory.resolve("mirror.duckdb"))
                .unwrap(DuckDBConnection.class);
        ResultReader.executeStatements(
                database,
                List.of(
                        "SET threads = " + Runtime.getRuntime().availableProcessors(),
                        // An automatic checkpoint would stall the applier for seconds.
                        "SET checkpoint_threshold = '8GB'",
                        "ATTACH ':memory:' AS staging"));
    }

    @Override
    public Connection openConnection() throws SQLException {
        Connection connection = database.duplicate();
        ResultReader.executeStatements(connection, List.of("SET TimeZone = 'UTC'"));
        return connection;
    }

    @Override
    public void loadRows(List<SourceGenerator> sources) throws SQLException {
        List<String> statements = new ArrayList<>();
        for (Table table : Table.values()) {
            String columns =
                    table.getColumns().stream().map(DuckDbPeer::formatColumn).collect(Collectors.joining(", "))
                            + ", _source smallint";
            statements.add("CREATE TABLE %s (%s)".formatted(table.getName(), columns));
            for (int set = 0; set < STAGING_SET_COUNT; set++) {
                statements.add("CREATE TABLE staging.%s_%d (%s, is_new boolean, is_deleted boolean)"
                        .formatted(table.getName(), set, columns));
            }
        }
        ResultReader.executeStatements(database, statements);
        ParallelLoad.loadSources(this, sources.size(), (connection, table, sourceIndex) -> {
            try (DuckDBAppender appender =
                    connection.unwrap(DuckDBConnection.class).createAppender(table.getName())) {
                sources.get(sourceIndex).forEachRow(table, row -> {
                    try {
                        beginRow(appender, table, row, sourceIndex).endRow();
                    } catch (SQLException exception) {
                        throw ParallelLoad.wrapFailure(exception);
                    }
                });
            }
        });
        ResultReader.executeStatements(database, List.of("CHECKPOINT"));
    }

    @Override
    public int getApplierCount() {
        return 1;
    }

    @Override
    public StagedChanges stageChanges(NetChanges changes) throws SQLException {
        stagingSet = (stagingSet + 1) % STAGING_SET_COUNT;
        List<String> statements = new ArrayList<>();
        for (Table table : Table.values()) {
            String name = table.getName() + "_" + stagingSet;
            ResultReader.executeStatements(database, List.of("TRUNCATE staging." + name));
            try (DuckDBAppender appender = database.createAppender("staging", "main", name)) {
                for (NetChanges.Change change : changes.getChanges(table)) {
                    beginRow(appender, table, change.row(), change.sourceIndex())
                            .append(change.isNew())
                            .append(change.isDeleted())
                            .endRow();
                }
            }
            statements.add("DELETE FROM %s t USING staging.%s s WHERE NOT s.is_new AND t._source = s._source AND %s"
                    .formatted(
                            table.getName(),
                            name,
                            table.getKeyColumns().stream()
                                    .map(column -> "t.%1$s = s.%1$s".formatted(column.name()))
                                    .collect(Collectors.joining(" AND "))));
            statements.add("INSERT INTO %s SELECT * EXCLUDE (is_new, is_deleted) FROM staging.%s WHERE NOT is_deleted"
                    .formatted(table.getName(), name));
        }
        return connection -> {
            for (String sql : statements) {
                getPreparedStatement(connection, sql).execute();
            }
        };
    }

    /** The statements belong to the connection of the only applier, and are closed with it. */
    private PreparedStatement getPreparedStatement(Connection connection, String sql) throws SQLException {
        PreparedStatement statement = preparedStatements.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            preparedStatements.put(sql, statement);
        }
        return statement;
    }

    @Override
    public void close() throws SQLException {
        ResultReader.executeStatements(database, List.of("PRAGMA disable_checkpoint_on_shutdown"));
        database.close();
        IoUtil.delete(directory.toFile(), false);
    }

    private static String formatColumn(Column column) {
        return column.textEncoder() instanceof Vocabulary vocabulary
                ? "%s ENUM('%s')".formatted(column.name(), String.join("', '", vocabulary.getValues()))
                : column.formatDefinition();
    }

    private static DuckDBAppender beginRow(DuckDBAppender appender, Table table, long[] row, int sourceIndex)
            throws SQLException {
        appender.beginRow();
        for (Column column : table.getColumns()) {
            long value = row[column.index()];
            if (value == Column.NULL) {
                appender.appendNull();
                continue;
            }
            switch (column.type().kind()) {
                case TEXT -> appender.append(column.formatValue(value));
                case BOOLEAN -> appender.append(value != 0);
                case SMALLINT -> appender.append((short) value);
                case INTEGER -> appender.append((int) value);
                case NUMERIC ->
                    appender.append(BigDecimal.valueOf(value, column.type().scale()));
                case TIMESTAMPTZ -> appender.appendEpochMicros(value);
                default -> appender.append(value);
            }
        }
        return appender.append((short) sourceIndex);
    }
}
