package io.livemirror.workload.shards;

import io.livemirror.workload.model.Timestamps;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The benchmark's schema and writers on one database. Closing it removes the schema. */
abstract class ShardLoad implements AutoCloseable {
    /** The name of the schema and of the publication. */
    static final String NAME = "livemirror_bench";

    private static final int TRANSACTION_CHANGE_COUNT = 4;
    private static final Duration MARKER_INTERVAL = Duration.ofMillis(10);

    /** A connection whose default schema is {@link #NAME}. */
    interface Session {
        void execute(String sql) throws SQLException;

        long readClockMicros() throws SQLException;

        /** Calls the procedure write_changes with the input {@code arguments}, and returns its transaction count. */
        long callWriter(String arguments) throws SQLException;
    }

    final String sourceName;
    final String mirroredSchemaName;
    final int writerCount;

    /** Each marker's number by a time on the server's clock at which it had committed. */
    private final NavigableMap<Long, Long> markerNumbers = new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, 0L));

    ShardLoad(String sourceName, String mirroredSchemaName, int writerCount) {
        this.sourceName = sourceName;
        this.mirroredSchemaName = mirroredSchemaName;
        this.writerCount = writerCount;
    }

    abstract Session openSession() throws SQLException;

    /** Returns what follows FROM in CREATE SOURCE. */
    abstract String formatOrigin(String urlLiteral);

    /** Compares every row, and returns one entry for each table that differs. */
    abstract List<String> listDifferentTables(Connection mirror) throws SQLException;

    void preloadRows(int rowCount) throws SQLException {
        Session session = openSession();
        for (int writer = 0; writer < writerCount; writer++) {
            session.execute("CALL preload(%d, %d)".formatted(writer, rowCount / writerCount));
        }
    }

    /** Returns how far the server's clock is ahead of this process's, from the fastest of several round trips. */
    long measureClockOffsetMicros() throws SQLException {
        Session session = openSession();
        SortedMap<Long, Long> offsetsByRoundTrip = new TreeMap<>();
        for (int count = 0; count < 50; count++) {
            long sentMicros = Timestamps.getCurrentMicros();
            long serverMicros = session.readClockMicros();
            long roundTripMicros = Timestamps.getCurrentMicros() - sentMicros;
            offsetsByRoundTrip.put(roundTripMicros, serverMicros - sentMicros - roundTripMicros / 2);
        }
        return Objects.requireNonNull(offsetsByRoundTrip.firstEntry()).getValue();
    }

    /** Runs one writer's share of {@code rate} changes a second, and returns the number of its changes. */
    long writeChanges(int writer, int rowCount, long rate, long startMicros, long endMicros) throws SQLException {
        return TRANSACTION_CHANGE_COUNT
                * openSession()
                        .callWriter("%d, %d, %s, %s, %s"
                                .formatted(
                                        writer,
                                        rowCount / writerCount,
                                        startMicros / 1e6,
                                        (double) rate / writerCount / TRANSACTION_CHANGE_COUNT,
                                        endMicros / 1e6));
    }

    void writeMarkers(long endMicros) throws SQLException, InterruptedException {
        Session session = openSession();
        for (long number = 1; Timestamps.getCurrentMicros() < endMicros; number++) {
            session.execute("UPDATE marker SET number = " + number + ", written_at = current_timestamp(6)");
            markerNumbers.put(session.readClockMicros(), number);
            Thread.sleep(MARKER_INTERVAL);
        }
    }

    /** Returns the lowest marker that a snapshot at {@code micros} may show. */
    long getCommittedMarker(long micros) {
        return Objects.requireNonNull(markerNumbers.floorEntry(micros)).getValue();
    }

    static String readScript(String name) throws IOException {
        try (InputStream script = Objects.requireNonNull(ShardLoad.class.getResourceAsStream(name))) {
            return new String(script.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
