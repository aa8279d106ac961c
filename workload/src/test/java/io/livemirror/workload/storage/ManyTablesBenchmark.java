package io.livemirror.workload.storage;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.model.Timestamps;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Gives every table one change a second in every source of an empty cluster, and measures the lag at a client. The
 * arguments are a node's host and SQL port, and the numbers of sources, tables and seconds.
 */
public final class ManyTablesBenchmark {
    private static final long TICK_MICROS = 4000;
    private static final long PROBE_INTERVAL_MICROS = 5000;
    private static final int PROBE_CONNECTION_COUNT = 20;
    private static final int SOURCES_PER_THREAD = 12;
    private static final int WARM_UP_SECONDS = 60;

    private final String url;
    private final int sourceCount;
    private final int tableCount;
    private final Map<Long, List<Double>> lagsByMinute = new ConcurrentSkipListMap<>();
    private final AtomicLong wrongAnswerCount = new AtomicLong();
    private long startMicros;
    private long endMicros;

    private ManyTablesBenchmark(String[] arguments) {
        url = "jdbc:postgresql://%s:%s/livemirror?user=livemirror".formatted(arguments[0], arguments[1]);
        sourceCount = Integer.parseInt(arguments[2]);
        tableCount = Integer.parseInt(arguments[3]);
    }

    public static void main(String[] arguments) throws Exception {
        ManyTablesBenchmark benchmark = new ManyTablesBenchmark(arguments);
        benchmark.createDefinitions();
        try (IngestClient client =
                IngestClient.connect(List.of(arguments[0] + ":" + (Integer.parseInt(arguments[1]) + 1)))) {
            benchmark.runLoad(client, Integer.parseInt(arguments[4]));
        }
    }

    private void createDefinitions() throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            for (int index = 0; index < tableCount; index++) {
                statement.execute(
                        "CREATE TABLE t%05d (id bigint PRIMARY KEY, status text, amount integer, sequence_number bigint)"
                                .formatted(index));
            }
            connection.setAutoCommit(true);
            for (int index = 0; index < sourceCount; index++) {
                statement.execute("CREATE SOURCE s" + index);
            }
        }
    }

    private void runLoad(IngestClient client, int seconds) throws InterruptedException, ExecutionException {
        List<TableSchema> tables = client.listTables().stream()
                .sorted(Comparator.comparing(TableSchema::name))
                .toList();
        List<Callable<Void>> tasks = new ArrayList<>();
        IntStream.range(0, sourceCount)
                .mapToObj(index -> client.openSource("s" + index))
                .gather(Gatherers.windowFixed(SOURCES_PER_THREAD))
                .forEach(writers -> tasks.add(() -> sendChanges(writers, tables)));
        IntStream.range(0, PROBE_CONNECTION_COUNT).forEach(index -> tasks.add(() -> sendProbes(index)));
        startMicros = Timestamps.getCurrentMicros();
        endMicros = startMicros + (WARM_UP_SECONDS + seconds) * Timestamps.MICROS_PER_SECOND;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Void> result : threads.invokeAll(tasks)) {
                result.get();
            }
        }
        lagsByMinute.forEach((minute, lags) -> {
            lags.sort(null);
            System.out.printf(
                    "%s: lag_p50_ms=%.1f lag_p99_ms=%.1f lag_max_ms=%.1f%n",
                    minute == 0 ? "warm-up" : "minute " + minute,
                    lags.get(lags.size() / 2),
                    lags.get(lags.size() * 99 / 100),
                    lags.getLast());
        });
        System.out.println("wrong_answer_count=" + wrongAnswerCount);
    }

    /** Change {@code number}, from 0, goes to table {@code number % tableCount}. */
    private long getCommitMicros(long number) {
        return startMicros + 1 + number * Timestamps.MICROS_PER_SECOND / tableCount;
    }

    /** Each table gets an insert in one second, and an update of that row in the next. */
    private Void sendChanges(List<SourceWriter> writers, List<TableSchema> tables) {
        List<ChangeRow> rows = tables.stream().map(ChangeRow::new).toList();
        long number = 0;
        for (long tickMicros = startMicros; tickMicros < endMicros; tickMicros += TICK_MICROS) {
            Timestamps.sleepUntil(tickMicros);
            for (; getCommitMicros(number) <= tickMicros; number++) {
                long second = number / tableCount;
                ChangeRow row = rows.get((int) (number % tableCount));
                row.setLong(0, second / 2);
                row.setText(1, second % 2 == 0 ? "created" : "updated");
                row.setLong(2, number * 31 % 1000);
                row.setLong(3, second);
                for (SourceWriter writer : writers) {
                    writer.beginTransaction(number + 1, getCommitMicros(number));
                    if (second % 2 == 0) {
                        writer.insert(row);
                    } else {
                        writer.update(row, row);
                    }
                    writer.commit();
                }
            }
            for (SourceWriter writer : writers) {
                writer.heartbeat(tickMicros);
                writer.flush();
            }
        }
        return null;
    }

    private Void sendProbes(int connectionIndex) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement()) {
            statement.execute("SET max_staleness = '10s'");
            int tableIndex = connectionIndex * tableCount / PROBE_CONNECTION_COUNT;
            for (long micros = startMicros + connectionIndex * PROBE_INTERVAL_MICROS;
                    micros < endMicros;
                    micros += PROBE_CONNECTION_COUNT * PROBE_INTERVAL_MICROS) {
                Timestamps.sleepUntil(micros);
                double lagMillis = measureLag(statement, tableIndex, micros);
                lagsByMinute
                        .computeIfAbsent(
                                TimeUnit.MICROSECONDS.toMinutes(micros - startMicros),
                                _ -> Collections.synchronizedList(new ArrayList<>()))
                        .add(lagMillis);
            }
        }
        return null;
    }

    /** The time by which a probe is late counts as lag, and a probe that fails has infinite lag. */
    private double measureLag(Statement statement, int tableIndex, long scheduledMicros) {
        long sentMicros = Timestamps.getCurrentMicros();
        String query =
                "SELECT (extract(epoch FROM snapshot_timestamp()) * 1000000)::bigint, count(*), sum(sequence_number) FROM t%05d"
                        .formatted(tableIndex);
        try (ResultSet result = statement.executeQuery(query)) {
            result.next();
            long snapshotMicros = result.getLong(1);
            long changeCount =
                    Math.floorDiv(snapshotMicros - getCommitMicros(tableIndex), Timestamps.MICROS_PER_SECOND) + 1;
            long updateCount = changeCount / 2;
            long expectedSum = updateCount * updateCount + changeCount % 2 * (changeCount - 1);
            if (result.getLong(2) != sourceCount * (changeCount - updateCount)
                    || result.getLong(3) != sourceCount * expectedSum) {
                wrongAnswerCount.incrementAndGet();
            }
            return (sentMicros - snapshotMicros + sentMicros - scheduledMicros) / 1e3;
        } catch (SQLException _) {
            return Double.POSITIVE_INFINITY;
        }
    }
}
