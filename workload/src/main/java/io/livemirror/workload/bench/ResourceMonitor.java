package io.livemirror.workload.bench;

import static io.livemirror.workload.bench.NodeMetricsReader.sumValues;

import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.WorkloadQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Samples the nodes' resource use once a second, from the operating system, the metrics and the system tables. */
final class ResourceMonitor implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final String TABLES_SQL =
            "SELECT sum(live_row_count), sum(dead_row_count), sum(file_bytes), sum(rewrite_count)"
                    + " FROM system.tables WHERE table_name <> 'hub_load' GROUP BY table_name";

    private final @Nullable ManagedCluster cluster;
    private final CounterTotals counters = new CounterTotals();
    private final Map<String, Map<String, Double>> labeledTotals = new HashMap<>();
    private final QuerySession session;
    private final NodeMetricsReader metricsReader;
    private final int nodeCount;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());
    private final List<ResourceSample> samples = new CopyOnWriteArrayList<>();

    /** Starts sampling. Without a local {@code cluster}, processor time and memory come from the nodes' metrics. */
    ResourceMonitor(ClusterEndpoints endpoints, @Nullable ManagedCluster cluster) throws IOException {
        metricsReader = new NodeMetricsReader(endpoints);
        nodeCount = endpoints.httpAddresses().size();
        this.cluster = cluster;
        this.session = new QuerySession(endpoints, 0, new QuerySession.Settings(TIMEOUT, Duration.ZERO, true));
        var _ = executor.scheduleWithFixedDelay(() -> samples.add(takeSample()), 0, 1, TimeUnit.SECONDS);
    }

    /** Returns the measured values of one field of the samples in {@code window}. */
    double[] listValues(TimeWindow window, ToDoubleFunction<ResourceSample> field) {
        return samples.stream()
                .filter(sample -> window.containsTime(sample.timestampMicros()))
                .mapToDouble(field)
                .filter(Double::isFinite)
                .toArray();
    }

    double computeMean(TimeWindow window, ToDoubleFunction<ResourceSample> field) {
        return Arrays.stream(listValues(window, field)).average().orElse(Double.NaN);
    }

    double computeMaximum(TimeWindow window, ToDoubleFunction<ResourceSample> field) {
        return Arrays.stream(listValues(window, field)).max().orElse(Double.NaN);
    }

    /** Returns the increase per second of a cumulative field. */
    double computeRate(TimeWindow window, ToDoubleFunction<ResourceSample> field) {
        return ResourceSample.computeRate(samples, window, field);
    }

    /** Returns the increase per second of a labeled counter, by label. */
    Map<String, Double> computeRatesByLabel(TimeWindow window, String name) {
        Map<String, Double> rates = new TreeMap<>();
        samples.stream()
                .flatMap(sample -> sample.labeledCounters().getOrDefault(name, Map.of()).keySet().stream())
                .distinct()
                .forEach(label -> rates.put(label, computeRate(window, sample -> sample.getCounter(name, label))));
        return rates;
    }

    /** Returns the size of all files of a local cluster, or NaN without one. */
    double measureDiskBytes() {
        return cluster == null ? Double.NaN : cluster.measureDiskBytes();
    }

    @Override
    public void close() {
        executor.shutdownNow();
        metricsReader.close();
        session.close();
    }

    private ResourceSample takeSample() {
        List<List<String>> tables = readTables();
        List<String> metrics =
                cluster == null ? metricsReader.readMetrics() : metricsReader.readMetrics(cluster.listHttpAddresses());
        double[] tableSums = IntStream.range(0, 4)
                .mapToDouble(index -> tables.isEmpty() ? Double.NaN : WorkloadQuery.sumColumn(tables, index))
                .toArray();
        double diskBytes = measureDiskBytes();
        List<ProcessHandle> processes = cluster == null ? List.of() : cluster.listProcesses();
        return new ResourceSample(
                Timestamps.getCurrentMicros(),
                cluster == null
                        ? sumMetric(metrics, "process_cpu_time_ns_total") / 1e9
                        : sumOverProcesses(processes, "cpu", ResourceMonitor::readCpuSeconds),
                readCpuSeconds(ProcessHandle.current()),
                (cluster == null
                                ? metrics.stream()
                                        .mapToDouble(text -> sumValues(text, "livemirror_anonymous_memory_bytes"))
                                : processes.stream()
                                        .mapToDouble(process -> 1024
                                                * sumValues(
                                                        readProcessFile(process, "status"), "(?:RssAnon|RssShmem):")))
                        .max()
                        .orElse(Double.NaN),
                sumMetric(metrics, "livemirror_log_written_bytes_total"),
                sumMetric(metrics, "livemirror_log_stall_seconds_total") / nodeCount,
                sumIoBytes(processes, "write_bytes:"),
                diskBytes,
                tableSums[0],
                tableSums[1],
                tables.isEmpty()
                        ? Double.NaN
                        : tables.stream()
                                .mapToDouble(
                                        row -> Math.max(0, Long.parseLong(row.get(1)) - Long.parseLong(row.get(0)) / 2))
                                .sum(),
                tableSums[2],
                tableSums[3],
                sumIoBytes(processes, "read_bytes:"),
                sumMetric(metrics, "livemirror_buffer_pool_loaded_bytes_total"),
                ResourceSample.LABELED_COUNTER_NAMES.stream()
                        .collect(Collectors.toMap(name -> name, name -> sumMetricByLabel(metrics, name))));
    }

    private double sumMetric(List<String> metrics, String name) {
        for (int nodeIndex = 0; nodeIndex < metrics.size(); nodeIndex++) {
            counters.addReading(name, nodeIndex, sumValues(metrics.get(nodeIndex), name));
        }
        return counters.getTotal(name);
    }

    private Map<String, Double> sumMetricByLabel(List<String> metrics, String name) {
        Map<String, Double> totals = labeledTotals.computeIfAbsent(name, _ -> new HashMap<>());
        for (int nodeIndex = 0; nodeIndex < metrics.size(); nodeIndex++) {
            for (var entry : NodeMetricsReader.sumByLabel(List.of(metrics.get(nodeIndex)), name)
                    .entrySet()) {
                String labeledName = name + ":" + entry.getKey();
                counters.addReading(labeledName, nodeIndex, entry.getValue());
                totals.put(entry.getKey(), counters.getTotal(labeledName));
            }
        }
        return Map.copyOf(totals);
    }

    private double sumIoBytes(List<ProcessHandle> processes, String field) {
        return sumOverProcesses(processes, field, process -> sumValues(readProcessFile(process, "io"), field));
    }

    private double sumOverProcesses(
            List<ProcessHandle> processes, String name, ToDoubleFunction<ProcessHandle> reader) {
        processes.forEach(process -> counters.addReading(name, process.pid(), reader.applyAsDouble(process)));
        return counters.getTotal(name);
    }

    private List<List<String>> readTables() {
        try {
            return ResultReader.queryRows(session.getConnection(), TABLES_SQL);
        } catch (SQLException exception) {
            session.reconnectIfBroken();
            return List.of();
        }
    }

    static double readCpuSeconds(ProcessHandle process) {
        return process.info()
                .totalCpuDuration()
                .map(duration -> duration.toNanos() / 1e9)
                .orElse(Double.NaN);
    }

    private static String readProcessFile(ProcessHandle process, String name) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(process.pid()), name));
        } catch (IOException exception) {
            return "";
        }
    }
}
