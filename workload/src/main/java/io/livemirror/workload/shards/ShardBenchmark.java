package io.livemirror.workload.shards;

import io.livemirror.workload.bench.NodeMetricsReader;
import io.livemirror.workload.bench.Report;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.shards.MirrorClients.Sample;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.CloseHelper;

/** Mirrors PostgreSQL servers under a fixed change rate, and measures the lag and the mirror's CPU time. */
public final class ShardBenchmark {
    private static final long SECOND_MICROS = 1_000_000;
    private static final int PROBE_CLIENT_COUNT = 10;
    private static final long PROBE_INTERVAL_MICROS = 50_000;
    private static final double MAX_LAG_MILLIS = 50;
    private static final double MAX_DASHBOARD_MILLIS = 2000;
    private static final long MAX_CLOCK_OFFSET_MICROS = 3000;
    private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(10);

    /** {@code rate} and {@code rowCount} are those of each shard. */
    public record Settings(
            List<String> urls, long rate, int rowCount, int dashboardCount, Duration warmUp, Duration duration) {}

    private final Settings settings;
    private final ClusterEndpoints endpoints;
    private final PrintStream progress;
    private final List<ShardLoad> shards = new ArrayList<>();
    private final List<String> createdTableNames = new ArrayList<>();
    private final Report report = new Report();
    private final ExecutorService executor =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    public ShardBenchmark(Settings settings, ClusterEndpoints endpoints, PrintStream progress) {
        this.settings = settings;
        this.endpoints = endpoints;
        this.progress = progress;
    }

    public static boolean isMysqlUrl(String url) {
        return url.startsWith("mysql:");
    }

    public Report runBenchmark() throws SQLException, IOException, InterruptedException {
        try {
            prepareShards();
            measureLoad();
            compareShards();
            return report;
        } finally {
            executor.shutdownNow();
            // The slots would otherwise retain the servers' WAL.
            try (Connection connection = endpoints.openConnection(0, SETUP_TIMEOUT);
                    Statement statement = connection.createStatement()) {
                for (ShardLoad shard : shards) {
                    statement.execute("DROP SOURCE IF EXISTS " + shard.sourceName);
                }
                for (String name : createdTableNames) {
                    statement.execute("DROP TABLE IF EXISTS " + name);
                }
                statement.execute("DROP SCHEMA IF EXISTS " + ShardLoad.NAME + " CASCADE");
            } finally {
                CloseHelper.closeAll(shards);
            }
        }
    }

    private void prepareShards() throws SQLException, IOException, InterruptedException {
        List<Future<Long>> preloads = new ArrayList<>();
        for (String url : settings.urls) {
            String name = "shard_%02d".formatted(shards.size() + 1);
            ShardLoad shard = isMysqlUrl(url) ? new MysqlLoad(name, url) : new PostgresLoad(name, url);
            shards.add(shard);
            preloads.add(executor.submit(() -> {
                shard.preloadRows(settings.rowCount);
                return shard.measureClockOffsetMicros();
            }));
        }
        long offsetMicros =
                collectResults(preloads).stream().mapToLong(Math::abs).max().orElseThrow();
        report.putFigure("max_clock_offset_ms", offsetMicros / 1000.0);
        report.requireCondition(
                offsetMicros <= MAX_CLOCK_OFFSET_MICROS,
                "a shard's clock is %d us from this machine's, so the lag is inexact",
                offsetMicros);
        try (Connection connection = endpoints.openConnection(0, SETUP_TIMEOUT);
                Statement statement = connection.createStatement()) {
            List<String> names = Stream.of("hub_load", "marker", "parcel", "scan_event")
                    .map(name -> shards.getFirst().mirroredSchemaName + "." + name)
                    .toList();
            for (String name : names) {
                try (ResultSet rows =
                        statement.executeQuery("SELECT 1 WHERE to_regclass('" + name + "') IS NOT NULL")) {
                    if (rows.next()) {
                        throw new SQLException(
                                "the benchmark creates and drops table " + name + ", which the cluster already has");
                    }
                }
            }
            createdTableNames.addAll(names);
            for (int index = 0; index < shards.size(); index++) {
                String urlLiteral = "'" + settings.urls.get(index).replace("'", "''") + "'";
                statement.execute("CREATE SOURCE %s FROM %s"
                        .formatted(
                                shards.get(index).sourceName, shards.get(index).formatOrigin(urlLiteral)));
            }
            waitForLoads(statement);
        }
    }

    private void waitForLoads(Statement statement) throws SQLException, InterruptedException {
        long deadlineNanos = System.nanoTime() + SETUP_TIMEOUT.toNanos();
        for (String table : createdTableNames) {
            while (true) {
                try {
                    statement.execute("SELECT count(*) FROM " + table);
                    break;
                } catch (SQLException exception) {
                    if (!"55000".equals(exception.getSQLState()) || System.nanoTime() - deadlineNanos > 0) {
                        throw exception;
                    }
                    Thread.sleep(100);
                }
            }
        }
    }

    private void measureLoad() throws IOException, SQLException, InterruptedException {
        long startMicros = Timestamps.getCurrentMicros() + SECOND_MICROS;
        long measuredMicros = startMicros + settings.warmUp.toSeconds() * SECOND_MICROS;
        long endMicros = measuredMicros + settings.duration.toSeconds() * SECOND_MICROS;
        progress.printf(
                "Loaded %d shards; the measurement starts at %s%n",
                shards.size(), Instant.ofEpochMilli(measuredMicros / 1000));
        List<Future<Long>> writers = new ArrayList<>();
        for (ShardLoad shard : shards) {
            IntStream.range(0, shard.writerCount)
                    .forEach(writer -> writers.add(executor.submit(() ->
                            shard.writeChanges(writer, settings.rowCount, settings.rate, startMicros, endMicros))));
            writers.add(executor.submit(() -> {
                shard.writeMarkers(endMicros);
                return 0L;
            }));
        }
        MirrorClients clients = new MirrorClients(endpoints, shards);
        List<Future<List<Sample>>> probes = startClients(
                clients, PROBE_CLIENT_COUNT, startMicros, PROBE_INTERVAL_MICROS, endMicros, clients::measureLag);
        List<Future<List<Sample>>> dashboards = startClients(
                clients, settings.dashboardCount, startMicros, SECOND_MICROS, endMicros, clients::measureDashboard);
        double cpuSeconds;
        try (NodeMetricsReader metrics = new NodeMetricsReader(endpoints)) {
            Timestamps.sleepUntil(measuredMicros);
            cpuSeconds = -metrics.readCpuSeconds();
            Timestamps.sleepUntil(endMicros);
            cpuSeconds += metrics.readCpuSeconds();
        }
        double rate =
                collectResults(writers).stream().mapToLong(Long::longValue).sum() * 1e6 / (endMicros - startMicros);
        long offeredRate = settings.rate * shards.size();
        report.putFigure("offered_rate", offeredRate);
        report.putFigure("achieved_rate", Math.round(rate));
        report.requireCondition(rate >= 0.99 * offeredRate, "the shards committed only %.0f changes/s", rate);
        report.putFigure("cpu_seconds_per_million_changes", cpuSeconds * 1e6 / rate / settings.duration.toSeconds());
        reportLag(collectSamples(probes, measuredMicros), measuredMicros);
        double dashboardMillis =
                summarizeSamples(collectSamples(dashboards, measuredMicros)).getPercentile(99);
        report.putFigure("dashboard_p99_ms", dashboardMillis);
        report.requireCondition(
                dashboardMillis < MAX_DASHBOARD_MILLIS, "the dashboards' p99 latency is %.0f ms", dashboardMillis);
        report.putFigure("query_error_states", List.copyOf(clients.errors));
        report.putFigure("checked_answer_count", clients.checkedAnswerCount.sum());
        report.putFigure("wrong_answer_count", clients.wrongAnswerCount.sum());
        report.requireCondition(clients.wrongAnswerCount.sum() == 0, "some answers were wrong");
    }

    private void reportLag(List<Sample> samples, long measuredMicros) {
        Distribution lag = summarizeSamples(samples);
        report.putFigure("lag_p50_ms", lag.getPercentile(50));
        report.putFigure("lag_p99_ms", lag.getPercentile(99));
        report.putFigure("lag_p999_ms", lag.getPercentile(99.9));
        double[] minutes = splitSamples(samples, measuredMicros, 60).values().stream()
                .mapToDouble(minute -> minute.getPercentile(99))
                .toArray();
        report.putSeries("lag_p99_ms_by_minute", Arrays.stream(minutes));
        report.requireCondition(
                Arrays.stream(minutes).allMatch(millis -> millis < MAX_LAG_MILLIS),
                "p99 lag reached %.0f ms in a minute",
                MAX_LAG_MILLIS);
        Map<Long, Long> slowSeconds = new TreeMap<>();
        splitSamples(
                        samples.stream()
                                .filter(sample -> Double.isFinite(sample.millis()) && sample.millis() >= MAX_LAG_MILLIS)
                                .toList(),
                        measuredMicros,
                        1)
                .forEach((second, slow) -> slowSeconds.put(second, Math.round(slow.getPercentile(100))));
        report.putFigure("max_lag_ms_by_slow_second", slowSeconds);
    }

    private void compareShards() throws SQLException, InterruptedException {
        List<String> differentTables = new ArrayList<>();
        collectResults(shards.stream()
                        .map(shard -> executor.submit(() -> {
                            try (Connection mirror = endpoints.openConnection(0, SETUP_TIMEOUT)) {
                                return shard.listDifferentTables(mirror);
                            }
                        }))
                        .toList())
                .forEach(differentTables::addAll);
        report.putFigure("different_table_count", differentTables.size());
        report.requireCondition(differentTables.isEmpty(), "the tables %s differ from their shards", differentTables);
    }

    private List<Future<List<Sample>>> startClients(
            MirrorClients clients,
            int count,
            long startMicros,
            long intervalMicros,
            long endMicros,
            MirrorClients.Measurement measurement) {
        return IntStream.range(0, count)
                .mapToObj(index -> executor.submit(() -> clients.runClient(
                        index, startMicros + index * intervalMicros / count, intervalMicros, endMicros, measurement)))
                .toList();
    }

    private static SortedMap<Long, Distribution> splitSamples(
            List<Sample> samples, long startMicros, int periodSeconds) {
        return samples.stream()
                .collect(Collectors.groupingBy(
                        sample -> (sample.scheduledMicros() - startMicros) / SECOND_MICROS / periodSeconds,
                        TreeMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), ShardBenchmark::summarizeSamples)));
    }

    private static Distribution summarizeSamples(List<Sample> samples) {
        return Distribution.ofMillis(samples.stream().mapToDouble(Sample::millis));
    }

    private static List<Sample> collectSamples(List<Future<List<Sample>>> clients, long startMicros)
            throws SQLException, InterruptedException {
        return collectResults(clients).stream()
                .flatMap(List::stream)
                .filter(sample -> sample.scheduledMicros() >= startMicros)
                .toList();
    }

    private static <T> List<T> collectResults(List<Future<T>> tasks) throws SQLException, InterruptedException {
        List<T> results = new ArrayList<>();
        for (Future<T> task : tasks) {
            try {
                results.add(task.get());
            } catch (ExecutionException exception) {
                throw new SQLException(String.valueOf(exception.getCause()), exception);
            }
        }
        return results;
    }
}
