package io.livemirror.workload.suite;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.model.Hashing;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.peer.DuckDbPeer;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Creates a suite's tables and loads their rows. */
public final class SuiteLoader {
    private static final Duration SAVE_TIMEOUT = Duration.ofMinutes(10);
    private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

    private SuiteLoader() {}

    public static String formatSourceName(int sourceIndex) {
        return "shard_" + (sourceIndex + 1);
    }

    /** Returns the index of the source that holds the rows with {@code shardKey}. */
    public static int findSourceIndex(long shardKey, int sourceCount) {
        return Math.floorMod(Hashing.mixBits(shardKey), sourceCount);
    }

    /** Loads an empty cluster through the change log, and makes {@code connection} wait for a snapshot with all rows. */
    public static void loadCluster(
            SuiteData data, Connection connection, IngestClient client, int sourceCount, PrintStream progress)
            throws SQLException {
        ResultReader.executeStatements(
                connection,
                data.getTableNames().stream()
                        .map(name -> data.formatKeyedDefinition(name) + " SHARD KEY ("
                                + data.getKeyColumnNames(name).getFirst() + ")")
                        .toList());
        ResultReader.executeStatements(
                connection,
                IntStream.range(0, sourceCount)
                        .mapToObj(index -> "CREATE SOURCE " + formatSourceName(index))
                        .toList());
        List<SourceWriter> writers = IntStream.range(0, sourceCount)
                .mapToObj(index -> client.openSource(formatSourceName(index)))
                .toList();
        long sequence = 0;
        for (String tableName : data.getTableNames()) {
            long startNanos = System.nanoTime();
            TableSchema table = client.getTable(tableName);
            // Chunks are generated on all cores and arrive in key order.
            Iterator<List<List<ChangeRow>>> chunks = IntStream.range(0, data.getChunkCount(tableName))
                    .boxed()
                    .gather(Gatherers.mapConcurrent(
                            THREAD_COUNT,
                            index -> partitionRows(table, data.generateChunk(tableName, index), sourceCount)))
                    .iterator();
            while (chunks.hasNext()) {
                writeTransactions(writers, ++sequence, chunks.next());
            }
            reportTable(progress, "Livemirror", tableName, startNanos);
        }
        Instant end = Instant.now().truncatedTo(ChronoUnit.MICROS);
        writers.forEach(writer -> writer.heartbeat(Timestamps.toMicros(end)));
        for (SourceWriter writer : writers) {
            if (!writer.awaitSaved(SAVE_TIMEOUT)) {
                throw new LivemirrorException(
                        SqlState.CONNECTION_FAILURE, "the rows were not saved within " + SAVE_TIMEOUT);
            }
            writer.close();
        }
        ResultReader.executeStatements(connection, List.of("SET min_snapshot_timestamp = '" + end + "'"));
    }

    /** Converts generated rows, and returns those of each source. */
    public static List<List<ChangeRow>> partitionRows(
            TableSchema table, List<List<@Nullable Object>> chunk, int sourceCount) {
        List<List<ChangeRow>> rowsBySource = Stream.<List<ChangeRow>>generate(ArrayList::new)
                .limit(sourceCount)
                .toList();
        for (List<@Nullable Object> values : chunk) {
            ChangeRow row = new ChangeRow(table);
            for (int index = 0; index < values.size(); index++) {
                PhysicalType physicalType = table.columns().get(index).type().getPhysicalType();
                switch (values.get(index)) {
                    case null -> row.setNull(index);
                    case BigDecimal number
                    when physicalType == PhysicalType.LONG ->
                        row.setLong(index, number.unscaledValue().longValue());
                    case BigDecimal number ->
                        row.setBytes(index, Numeric.of(number).toBytes());
                    case Number number -> row.setLong(index, number.longValue());
                    case LocalDate date -> row.setLong(index, date.toEpochDay());
                    case Instant time -> row.setLong(index, Timestamps.toMicros(time));
                    case Object value -> row.setText(index, value.toString());
                }
            }
            rowsBySource.get(findSourceIndex(row.getLong(0), sourceCount)).add(row);
        }
        return rowsBySource;
    }

    private static void writeTransactions(
            List<SourceWriter> writers, long sequence, List<List<ChangeRow>> rowsBySource) {
        long timestampMicros = Timestamps.toMicros(Instant.now());
        IntStream.range(0, writers.size()).parallel().forEach(index -> {
            SourceWriter writer = writers.get(index);
            writer.beginTransaction(sequence, timestampMicros);
            rowsBySource.get(index).forEach(writer::insert);
            writer.commit();
            writer.heartbeat(timestampMicros);
        });
    }

    /** Each thread appends one contiguous key range, so that DuckDB's row groups are ordered as a serial load's are. */
    static void loadDuckDb(SuiteData data, DuckDbPeer database, PrintStream progress) throws SQLException {
        try (Connection connection = database.openConnection()) {
            for (String tableName : data.getTableNames()) {
                long startNanos = System.nanoTime();
                ResultReader.executeStatements(connection, List.of(formatDuckDbDefinition(data, tableName)));
                int chunkCount = data.getChunkCount(tableName);
                IntStream.range(0, THREAD_COUNT)
                        .parallel()
                        .forEach(range -> appendChunks(
                                data,
                                database,
                                tableName,
                                chunkCount * range / THREAD_COUNT,
                                chunkCount * (range + 1) / THREAD_COUNT));
                reportTable(progress, "DuckDB", tableName, startNanos);
            }
            ResultReader.executeStatements(connection, List.of("CHECKPOINT"));
        }
    }

    /** Times are in UTC without a zone, because DuckDB's functions of timestamptz are several times slower. */
    private static String formatDuckDbDefinition(SuiteData data, String tableName) {
        return "CREATE TABLE %s (%s)"
                .formatted(
                        tableName,
                        data.formatColumns(tableName).replace(" jsonb", " json").replace(" timestamptz", " timestamp"));
    }

    private static void appendChunks(
            SuiteData data, DuckDbPeer database, String tableName, int startIndex, int endIndex) {
        try (Connection connection = database.openConnection();
                DuckDBAppender appender =
                        connection.unwrap(DuckDBConnection.class).createAppender(tableName)) {
            for (int index = startIndex; index < endIndex; index++) {
                for (List<@Nullable Object> values : data.generateChunk(tableName, index)) {
                    appendRow(appender, values);
                }
            }
        } catch (SQLException exception) {
            throw new LivemirrorException(
                    SqlState.SYSTEM_ERROR,
                    "cannot load " + tableName + " into DuckDB: " + exception.getMessage(),
                    exception);
        }
    }

    private static void appendRow(DuckDBAppender appender, List<@Nullable Object> values) throws SQLException {
        appender.beginRow();
        for (Object value : values) {
            switch (value) {
                case null -> appender.appendNull();
                case BigDecimal number -> appender.append(number);
                case Instant time -> appender.appendEpochMicros(Timestamps.toMicros(time));
                case UUID uuid -> appender.append(uuid);
                case Long number -> appender.append(number.longValue());
                case Integer number -> appender.append(number.intValue());
                case LocalDate date -> appender.appendEpochDays((int) date.toEpochDay());
                default -> appender.append(value.toString());
            }
        }
        appender.endRow();
    }

    private static void reportTable(PrintStream progress, String systemName, String tableName, long startNanos) {
        progress.printf("Loaded %s into %s in %.1f s%n", tableName, systemName, (System.nanoTime() - startNanos) / 1e9);
    }
}
