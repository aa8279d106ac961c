package io.livemirror.workload.shards;

import io.livemirror.connector.postgres.ComparedPostgresTable;
import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.connector.runtime.compare.TableComparer;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.workload.model.Timestamps;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;

/** The benchmark's schema and writers on one PostgreSQL database. Closing it removes the schema. */
final class ShardLoad implements AutoCloseable {
    /** The name of the schema and of the publication. */
    static final String NAME = "livemirror_bench";

    static final int WRITER_COUNT = 5;

    private static final int TRANSACTION_CHANGE_COUNT = 4;
    private static final Duration MARKER_INTERVAL = Duration.ofMillis(10);

    final String sourceName;

    private final SourceServer server;
    private final Queue<SourceConnection> connections = new ConcurrentLinkedQueue<>();
    /** Each marker's number by a time on the server's clock at which it had committed. */
    private final NavigableMap<Long, Long> markerNumbers = new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, 0L));

    ShardLoad(String sourceName, String url) throws SQLException, IOException {
        this.sourceName = sourceName;
        server = new SourceServer(url);
        try (InputStream script = Objects.requireNonNull(ShardLoad.class.getResourceAsStream("schema.sql"));
                SourceConnection connection = connect()) {
            connection.execute(new String(script.readAllBytes(), StandardCharsets.UTF_8));
        }
    }

    void preloadRows(int rowCount) throws SQLException {
        SourceConnection connection = connect();
        for (int writer = 0; writer < WRITER_COUNT; writer++) {
            connection.execute("CALL preload(%d, %d)".formatted(writer, rowCount / WRITER_COUNT));
        }
        connection.execute("VACUUM ANALYZE parcel, hub_load");
    }

    /** Returns how far the server's clock is ahead of this process's, from the fastest of several round trips. */
    long measureClockOffsetMicros() throws SQLException {
        SourceConnection connection = connect();
        SortedMap<Long, Long> offsetsByRoundTrip = new TreeMap<>();
        for (int count = 0; count < 50; count++) {
            long sentMicros = Timestamps.getCurrentMicros();
            long serverMicros = HeartbeatEmitter.readClockMicros(connection);
            long roundTripMicros = Timestamps.getCurrentMicros() - sentMicros;
            offsetsByRoundTrip.put(roundTripMicros, serverMicros - sentMicros - roundTripMicros / 2);
        }
        return Objects.requireNonNull(offsetsByRoundTrip.firstEntry()).getValue();
    }

    /** Runs one writer's share of {@code rate} changes a second, and returns the number of its changes. */
    long writeChanges(int writer, int rowCount, long rate, long startMicros, long endMicros) throws SQLException {
        SourceConnection connection = connect();
        // A few sessions that do not wait for their commits stand for an application's many that do.
        connection.execute("SET synchronous_commit = off; SET enable_seqscan = off");
        return TRANSACTION_CHANGE_COUNT
                * Long.parseLong(connection.queryText(
                        "CALL write_changes(?, ?, ?, ?, ?, NULL)",
                        writer,
                        rowCount / WRITER_COUNT,
                        startMicros / 1e6,
                        (double) rate / WRITER_COUNT / TRANSACTION_CHANGE_COUNT,
                        endMicros / 1e6));
    }

    void writeMarkers(long endMicros) throws SQLException, InterruptedException {
        SourceConnection connection = connect();
        for (long number = 1; Timestamps.getCurrentMicros() < endMicros; number++) {
            connection.queryText("UPDATE marker SET number = ?, written_at = now() RETURNING id", number);
            markerNumbers.put(HeartbeatEmitter.readClockMicros(connection), number);
            Thread.sleep(MARKER_INTERVAL);
        }
    }

    /** Returns the lowest marker that a snapshot at {@code micros} may show. */
    long getCommittedMarker(long micros) {
        return Objects.requireNonNull(markerNumbers.floorEntry(micros)).getValue();
    }

    /** Compares every row, and returns the names of the tables that differ. */
    List<String> listDifferentTables(Connection mirror) throws SQLException {
        SourceConnection connection = connect();
        TableComparer comparer = new TableComparer(mirror, sourceName);
        List<String> names = new ArrayList<>();
        for (PublishedTable table : Publication.read(connection, NAME).tables()) {
            TableComparer.Result result = comparer.compareTable(table, new ComparedPostgresTable(connection, table));
            if (result == null || result.differentBucketCount() > 0) {
                names.add(table.name());
            }
        }
        return names;
    }

    @Override
    public void close() throws SQLException {
        connections.forEach(SourceConnection::close);
        try (SourceConnection connection = connect()) {
            connection.execute("DROP PUBLICATION %1$s; DROP SCHEMA %1$s CASCADE".formatted(NAME));
        }
    }

    private SourceConnection connect() throws SQLException {
        SourceConnection connection = server.connect(SourceServer.Purpose.BULK);
        connections.add(connection);
        connection.execute("SET search_path = " + NAME);
        return connection;
    }
}
