package io.livemirror.workload.peer;

import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Vocabulary;
import io.livemirror.workload.model.WorkloadKind;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.agrona.IoUtil;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * An in-process DuckDB database in a temporary file. Low-cardinality text is an enum. A batch is one delete and one
 * append per table. The delete lists its keys, so that it uses an index; a join would scan the table for every batch.
 */
public final class DuckDbPeer implements Peer {
    private final Path directory = Files.createTempDirectory("livemirror-duckdb-");
    private final DuckDBConnection database;
    private final Map<Table, DuckDBAppender> appenders = new EnumMap<>(Table.class);

    public DuckDbPeer() throws IOException, SQLException {
        DuckDbDriver.requireDriver();
        database = DriverManager.getConnection("jdbc:duckdb:" + directory.resolve("mirror.duckdb"))
                .unwrap(DuckDBConnection.class);
        ResultReader.executeStatements(
                database,
                List.of(
                        "SET threads = " + Runtime.getRuntime().availableProcessors(),
                        // An automatic checkpoint would stall the applier for seconds.
                        "SET checkpoint_threshold = '8GB'",
                        "SET index_scan_max_count = 100000"));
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
        for (Table table : WorkloadKind.DEFAULT.getTables()) {
            String columns =
                    table.getColumns().stream().map(DuckDbPeer::formatColumn).collect(Collectors.joining(", "))
                            + ", _source smallint";
            statements.add("CREATE TABLE %s (%s)".formatted(table.getName(), columns));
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

    /** DuckDB scans only an index of one column. */
    @Override
    public void createIndexes() throws SQLException {
        for (Table table : WorkloadKind.DEFAULT.getLargeTables()) {
            ResultReader.executeStatements(
                    database,
                    List.of("CREATE INDEX %1$s_key ON %1$s (%2$s)"
                            .formatted(
                                    table.getName(),
                                    table.getColumns().getFirst().name())));
        }
    }

    @Override
    public StagedChanges stageChanges(NetChanges changes) {
        List<String> deletes = WorkloadKind.DEFAULT.getTables().stream()
                .flatMap(table -> formatDelete(table, changes.getChanges(table)).stream())
                .toList();
        return connection -> {
            ResultReader.executeStatements(connection, deletes);
            for (Table table : WorkloadKind.DEFAULT.getTables()) {
                DuckDBAppender appender = getAppender(connection, table);
                for (NetChanges.Change change : changes.getChanges(table)) {
                    if (!change.isDeleted()) {
                        beginRow(appender, table, change.row(), change.sourceIndex())
                                .endRow();
                    }
                }
                appender.flush();
            }
        };
    }

    private static Optional<String> formatDelete(Table table, Collection<NetChanges.Change> changes) {
        StringJoiner firstValues = new StringJoiner(",");
        StringJoiner keys = new StringJoiner(",");
        for (NetChanges.Change change : changes) {
            if (!change.isNew()) {
                firstValues.add(Long.toString(change.row()[0]));
                keys.add(table.getKeyColumns().stream()
                        .map(column -> Long.toString(change.row()[column.index()]))
                        .collect(Collectors.joining("/", change.sourceIndex() + "/", "")));
            }
        }
        return keys.length() == 0
                ? Optional.empty()
                : Optional.of(
                        "DELETE FROM %s WHERE %s IN (%s) AND concat_ws('/', _source, %s) IN (SELECT unnest(string_split('%s', ',')))"
                                .formatted(
                                        table.getName(),
                                        table.getColumns().getFirst().name(),
                                        firstValues,
                                        table.formatKeyColumnNames(),
                                        keys));
    }

    /** The appenders belong to the connection of the only applier, and are closed with it. */
    private DuckDBAppender getAppender(Connection connection, Table table) throws SQLException {
        DuckDBAppender appender = appenders.get(table);
        if (appender == null) {
            appender = connection.unwrap(DuckDBConnection.class).createAppender(table.getName());
            appenders.put(table, appender);
        }
        return appender;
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
