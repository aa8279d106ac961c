package io.livemirror.workload.bench;

import io.livemirror.server.error.ErrorMessages;
import io.livemirror.workload.driver.ChangeDriver;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.driver.PreloadMeter;
import io.livemirror.workload.driver.ProgressMeter;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.history.History;
import io.livemirror.workload.history.HistoryChecker;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Runs the benchmark against a started cluster and fills its report. */
public final class Benchmark {
    private static final int SERVING_REPLICA_COUNT = 2;
    private static final long PROGRESS_INTERVAL_MICROS = 10 * Timestamps.MICROS_PER_SECOND;

    private final BenchmarkSettings settings;
    private final ClusterEndpoints endpoints;
    private final @Nullable ManagedCluster cluster;
    private final PrintStream progress;
    private final Report report = new Report();

    /** {@code changeRate} is the changes since the warm-up began, divided by the time until all were saved */
    private record Load(double changeRate, GeneratorDelays delays, long backpressureCount) {}

    /** Creates a run against {@code endpoints}, which belong to {@code cluster} if it is local. */
    public Benchmark(
            BenchmarkSettings settings,
            ClusterEndpoints endpoints,
            @Nullable ManagedCluster cluster,
            PrintStream progress) {
        this.settings = settings;
        this.endpoints =
                settings.scenario() == Scenario.SLOW_NODE ? SlowNode.selectOtherGateways(endpoints) : endpoints;
        this.cluster = cluster;
        this.progress = progress;
    }

    /** A run that {@code defersCheck} never passes, because its answers are unchecked. */
    public Report runBenchmark(boolean defersCheck) throws IOException, SQLException, InterruptedException {
        report.putFigure("scenario", settings.scenario().toString());
        boolean evictsPageCache = settings.evictsPageCache() && cluster != null;
        report.putFigure("evicts_page_cache", evictsPageCache);
        if (settings.workload().kind() == WorkloadKind.LARGE) {
            reportScale();
        }
        History history;
        try (var _ = cluster != null && evictsPageCache ? new PageCacheEvictor(cluster) : null) {
            history = recordHistory();
        }
        if (settings.historyFile() != null) {
            history.writeFile(settings.historyFile());
        }
        if (defersCheck) {
            report.requireCondition(
                    false, "the answers are unchecked; run `livemirror verify --check` on the --history file");
            return report;
        }
        if (cluster != null) {
            // The oracle gets the nodes' processors and memory.
            cluster.close();
        }
        progress.printf("Checking %,d answers%n", history.observations().size());
        report.addChecks(HistoryChecker.checkHistory(history));
        return report;
    }

    /** States the ratios of a run of the large workload, which may be scaled down. */
    private void reportScale() {
        Workload workload = settings.workload();
        report.putFigure("payload_length", workload.payloadLength());
        report.putFigure("has_narrow_rows", workload.payloadLength() < Workload.DEFAULT_PAYLOAD_LENGTH);
        int nodeCount = endpoints.sqlAddresses().size();
        double rowCountPerNode = (double) workload.rowCount() * Math.min(SERVING_REPLICA_COUNT, nodeCount) / nodeCount;
        report.putFigure(
                "million_rows_per_memory_gib",
                settings.memoryLimitBytes() == Long.MAX_VALUE
                        ? Double.NaN
                        : rowCountPerNode / 1e6 * (1 << 30) / settings.memoryLimitBytes());
    }

    private void createIndexes() throws SQLException {
        long startNanos = System.nanoTime();
        try (Connection connection = endpoints.openConnection(0, Duration.ofHours(1))) {
            ResultReader.executeStatements(
                    connection, List.of("CREATE INDEX ON parcel (tracking_code); CREATE INDEX ON parcel (order_id)"));
        }
        report.putFigure("index_build_seconds", (System.nanoTime() - startNanos) / 1e9);
    }

    private History recordHistory() throws IOException, SQLException, InterruptedException {
        try (LoadRun run = new LoadRun(
                        endpoints,
                        settings.workload(),
                        settings.sourceIndexes(),
                        settings.queryMix(),
                        settings.tick(),
                        progress);
                ResourceMonitor monitor = new ResourceMonitor(endpoints, cluster)) {
            PreloadMeter preload = run.loadRows();
            report.putFigure("preload_seconds", preload.getSeconds());
            if (settings.createsIndexes()) {
                createIndexes();
            }
            AddedQueries.addClients(settings, run);
            report.putFigure("preload_rate_by_tenth", preload.listRatesByTenth());
            if (settings.scenario().hasEvent()) {
                run.getChanges().setPeakRateFactor(ChangeMix.OVERLOAD_FACTOR);
            }
            boolean stopsNodes =
                    settings.scenario().hasMaintenance() || settings.scenario().killsNodes();
            // Others can stop the nodes of --servers. Such a run fails, but its latencies are those of a connection
            // pool.
            if (cluster == null || stopsNodes) {
                run.enableResending();
            }
            run.startLoad(settings.startMicros());
            long measurementStartMicros = run.getStartMicros() + Timestamps.toMicros(settings.warmUp());
            TimeWindow window = new TimeWindow(
                    measurementStartMicros, measurementStartMicros + Timestamps.toMicros(settings.duration()));
            run.scheduleEnd(window.endMicros());
            if (settings.defect() != null) {
                run.getChanges().getFeeds().getFirst().injectDefect(settings.defect(), window.interpolateTime(0.25));
            }
            ScenarioActivity activity = new ScenarioActivity(
                    settings.scenario(), settings.scenarioClientCount(), run, window, monitor, report);
            ScanComparison comparison = new ScanComparison(run, cluster, report, progress);
            ScenarioEvent event =
                    settings.scenario().hasEvent() ? new ScenarioEvent(settings.scenario(), window, report) : null;
            MaintenanceEvent maintenance = settings.scenario().hasMaintenance()
                    ? new MaintenanceEvent(settings.scenario(), window, report, progress)
                    : null;
            FutureTask<Boolean> background = new FutureTask<>(() -> {
                activity.runActivity(cluster);
                if (maintenance != null) {
                    maintenance.runEvent(Objects.requireNonNull(cluster));
                }
                if (event != null) {
                    event.runEvent(run.getChanges().getFeeds(), cluster);
                }
                if (settings.scenario() == Scenario.SCAN_COMPARISON) {
                    comparison.timeUnderLoad(window);
                }
                if (settings.scenario() == Scenario.SCAN_SCALING) {
                    new ScanScaling(run, settings.scenarioClientCount(), report)
                            .runPhases(window, Objects.requireNonNull(cluster));
                }
                return true;
            });
            Thread.ofPlatform().name("scenario").daemon().start(background);
            PassCriteria criteria = new PassCriteria(window, report);
            Load load = measureLoad(run, window);
            awaitActivity(background);
            History history = run.finishRun(List.of());
            activity.evaluateRun(history.observations());
            List<Observation> ordinaryQueries = history.observations().stream()
                    .filter(query -> !activity.isAddedDashboard(query) && query.excludedSourceIndex() == null)
                    .toList();
            List<TimeWindow> disruptions = new ArrayList<>(activity.getDisruptions());
            double changeRate = load.changeRate();
            if (maintenance != null) {
                maintenance.reportSteps(ordinaryQueries);
            }
            if (event != null) {
                disruptions.add(event.evaluateRecovery(ordinaryQueries));
                event.reportCosts(disruptions.getLast(), history.acknowledgements(), monitor);
                changeRate = ScenarioEvent.computeSavedRate(history.acknowledgements(), window);
            }
            List<Observation> observations = ordinaryQueries.stream()
                    .filter(query -> event == null || !event.hasInterrupted(query))
                    .filter(query -> disruptions.stream()
                            .noneMatch(disruption -> disruption.containsTime(query.scheduledMicros())))
                    .toList();
            criteria.evaluateGenerator(
                    settings.workload().rate(),
                    load.changeRate(),
                    load.delays().mergeDelaysOutside(disruptions),
                    load.backpressureCount());
            criteria.evaluateExcludingDashboards(history.observations());
            criteria.evaluateResends(run.getResendCount(), stopsNodes);
            criteria.evaluateLag(observations);
            criteria.reportLagStages(monitor);
            criteria.evaluateQueries(observations);
            criteria.evaluateResources(monitor, changeRate, settings.memoryLimitBytes());
            criteria.evaluateRewriteBacklog(monitor);
            if (settings.scenario() == Scenario.SCAN_COMPARISON) {
                comparison.compareWithDuckDb();
            }
            return history;
        }
    }

    /** Reports progress until the window ends and all its changes are saved. */
    private Load measureLoad(LoadRun run, TimeWindow window) throws InterruptedException {
        ChangeDriver changes = run.getChanges();
        ProgressMeter meter = new ProgressMeter(run);
        progress.println("Latencies are p50/p99. The first %d s are warm-up."
                .formatted(settings.warmUp().toSeconds()));
        reportProgressUntil(meter, window.startMicros(), () -> {});
        GeneratorDelays delays = new GeneratorDelays(changes);
        long warmUpBackpressureCount = changes.getBackpressureCount();
        reportProgressUntil(meter, window.endMicros(), delays::finishInterval);
        long savedMicros = run.awaitChanges();
        delays.finishInterval();
        Workload workload = settings.workload();
        double localShare = settings.sourceIndexes().stream()
                .mapToDouble(workload::getSourceShare)
                .sum();
        double changeRate = changes.getChangeCount() / localShare * 1e6 / (savedMicros - run.getStartMicros());
        return new Load(changeRate, delays, changes.getBackpressureCount() - warmUpBackpressureCount);
    }

    private void reportProgressUntil(ProgressMeter meter, long endMicros, Runnable perSecondAction) {
        while (Timestamps.getCurrentMicros() < endMicros) {
            long nowMicros = Timestamps.getCurrentMicros();
            long nextMicros = nowMicros + PROGRESS_INTERVAL_MICROS;
            TimeWindow interval = new TimeWindow(
                    nowMicros, endMicros - nextMicros < Timestamps.MICROS_PER_SECOND ? endMicros : nextMicros);
            for (TimeWindow second : interval.splitIntoParts(Timestamps.MICROS_PER_SECOND)) {
                Timestamps.sleepUntil(second.endMicros());
                perSecondAction.run();
            }
            meter.finishInterval();
            progress.println(meter.formatProgress());
        }
    }

    private void awaitActivity(Future<Boolean> activity) throws InterruptedException {
        try {
            activity.get();
        } catch (ExecutionException exception) {
            report.requireCondition(false, "the scenario failed: %s", ErrorMessages.describe(exception));
        }
    }
}
