package io.livemirror.workload.tpch;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.model.Hashing;
import io.livemirror.workload.model.Timestamps;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** Creates the TPC-H tables and loads their rows. */
public final class TpchLoader {
    private static final Duration SAVE_TIMEOUT = Duration.ofMinutes(10);

    private TpchLoader() {}

    public static String formatSourceName(int sourceIndex) {
        return "tpch_" + (sourceIndex + 1);
    }

    /** Returns the index of the source that holds the rows with {@code shardKey}. */
    public static int findSourceIndex(long shardKey, int sourceCount) {
        return Math.floorMod(Hashing.mixBits(shardKey), sourceCount);
    }

    /** Loads an empty cluster through the change log, and makes {@code connection} wait for a snapshot with all rows. */
    public static void loadCluster(TpchData data, Connection connection, IngestClient client, int sourceCount)
            throws SQLException {
        ResultReader.executeStatements(
                connection,
                TpchData.TABLE_NAMES.stream()
                        .map(name -> TpchData.formatKeyedDefinition(name) + " SHARD KEY ("
                                + TpchData.getKeyColumnNames(name).getFirst() + ")")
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
        for (String tableName : TpchData.TABLE_NAMES) {
            ChangeRow row = new ChangeRow(client.getTable(tableName));
            for (Iterator<List<List<Object>>> chunks =
                            data.generateChunks(tableName).iterator();
                    chunks.hasNext(); ) {
                writeChunk(writers, ++sequence, row, chunks.next());
            }
        }
        Instant end = Instant.now();
        for (SourceWriter writer : writers) {
            writer.heartbeat(Timestamps.toMicros(end));
            if (!writer.awaitSaved(SAVE_TIMEOUT)) {
                throw new LivemirrorException(
                        SqlState.CONNECTION_FAILURE, "the TPC-H rows were not saved within " + SAVE_TIMEOUT);
            }
            writer.close();
        }
        ResultReader.executeStatements(
                connection, List.of("SET min_snapshot_timestamp = '" + end.truncatedTo(ChronoUnit.MICROS) + "'"));
    }

    private static void writeChunk(List<SourceWriter> writers, long sequence, ChangeRow row, List<List<Object>> chunk) {
        long timestampMicros = Timestamps.toMicros(Instant.now());
        writers.forEach(writer -> writer.beginTransaction(sequence, timestampMicros));
        for (List<Object> values : chunk) {
            for (int index = 0; index < values.size(); index++) {
                switch (values.get(index)) {
                    case BigDecimal number ->
                        row.setLong(
                                index,
                                number.movePointRight(TpchData.NUMERIC_SCALE).longValue());
                    case Number number -> row.setLong(index, number.longValue());
                    case LocalDate date -> row.setLong(index, date.toEpochDay());
                    case Object text -> row.setBytes(index, text.toString().getBytes(StandardCharsets.UTF_8));
                }
            }
            writers.get(findSourceIndex((Long) values.getFirst(), writers.size()))
                    .insert(row);
        }
        for (SourceWriter writer : writers) {
            writer.commit();
            writer.heartbeat(timestampMicros);
        }
    }

    static void loadDuckDb(TpchData data, Connection connection) throws SQLException {
        for (String tableName : TpchData.TABLE_NAMES) {
            ResultReader.executeStatements(connection, List.of(TpchData.formatDefinition(tableName)));
            try (DuckDBAppender appender =
                    connection.unwrap(DuckDBConnection.class).createAppender(tableName)) {
                for (Iterator<List<List<Object>>> chunks =
                                data.generateChunks(tableName).iterator();
                        chunks.hasNext(); ) {
                    for (List<Object> values : chunks.next()) {
                        appendRow(appender, values);
                    }
                }
            }
        }
        ResultReader.executeStatements(connection, List.of("CHECKPOINT"));
    }

    private static void appendRow(DuckDBAppender appender, List<Object> values) throws SQLException {
        appender.beginRow();
        for (Object value : values) {
            switch (value) {
                case BigDecimal number -> appender.append(number);
                case Long number -> appender.append(number.longValue());
                case Integer number -> appender.append(number.intValue());
                case LocalDate date -> appender.append(date);
                default -> appender.append(value.toString());
            }
        }
        appender.endRow();
    }
}
