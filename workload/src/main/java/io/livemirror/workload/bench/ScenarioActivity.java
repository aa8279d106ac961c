package io.livemirror.workload.bench;

import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.driver.QueryDriver;
import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.driver.SlowScan;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import io.livemirror.workload.query.QueryTemplate;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** What a scenario does beside the ordinary load, and the criteria that it adds. */
final class ScenarioActivity {
    private static final int CURSOR_PAGE_ROW_COUNT = 100;
    /** Differs from the limit of ordinary dashboards, whose figures therefore exclude the added ones. */
    private static final Duration OVERLOAD_FRESHNESS_LIMIT = Duration.ofMillis(100);

    private static final long UNCACHED_SCAN_INTERVAL_MICROS = 5 * Timestamps.MICROS_PER_SECOND;
    private static final double MAX_UNCACHED_SCAN_MILLIS = 1_000;
    private static final long RELEASE_WAIT_MICROS = 45 * Timestamps.MICROS_PER_SECOND;
    private static final double MAX_GROWTH_FACTOR = 1.2;
    /** The lag limit is suspended for this long after a bulk transaction, plus 2 microseconds per change. */
    private static final long BULK_WINDOW_MICROS = 10 * Timestamps.MICROS_PER_SECOND;

    /** A bulk transaction is its source's first one after the scheduled time, so it commits slightly later. */
    private static final long BULK_COMMIT_SLACK_MICROS = 100_000;

    private static final double MAX_BULK_DELAY_MILLIS_PER_MILLION_CHANGES = 1_000;

    private final Scenario scenario;
    private final int clientCount;
    private final LoadRun run;
    private final TimeWindow window;
    private final ResourceMonitor monitor;
    private final Report report;
    private final ConcurrentScans clients;
    private final List<TimeWindow> disruptions = new CopyOnWriteArrayList<>();

    ScenarioActivity(
            Scenario scenario,
            int clientCount,
            LoadRun run,
            TimeWindow window,
            ResourceMonitor monitor,
            Report report) {
        this.scenario = scenario;
        this.clientCount = clientCount;
        this.run = run;
        this.window = window;
        this.monitor = monitor;
        this.report = report;
        clients = new ConcurrentScans(run, window, clientCount, report);
    }

    /** Returns the intervals in which the scenario delays visibility on purpose, so that the lag limit does not apply. */
    List<TimeWindow> getDisruptions() {
        return disruptions;
    }

    /** Returns whether {@code query} has a dashboard's template but was sent by this scenario. */
    boolean isAddedDashboard(Observation query) {
        return (scenario == Scenario.UNCACHED_SCAN
                        || scenario == Scenario.DASHBOARD_OVERLOAD
                        || scenario == Scenario.WORKSPACE)
                && query.template().getRole() == QueryRole.DASHBOARD
                && query.maxStalenessMicros() != Timestamps.toMicros(QueryDriver.FRESHNESS_LIMIT);
    }

    /** Runs during the measurement, and returns when its work is complete. */
    void runActivity(@Nullable ManagedCluster cluster) throws IOException, SQLException {
        // These scenarios prepare during the warm-up.
        switch (scenario) {
            case WORKSPACE -> new WorkspaceActivity(clientCount, run, window, report).runActivity();
            case ANALYST_MIX -> new AnalystMix(run, clientCount, report).runPhases(window);
            case SLOW_NODE -> SlowNode.pauseRepeatedly(Objects.requireNonNull(cluster), window);
            default -> runAfterWarmUp();
        }
    }

    private void runAfterWarmUp() throws SQLException {
        Timestamps.sleepUntil(window.startMicros());
        switch (scenario) {
            case LONG_SCAN -> runSlowScans(1);
            case OVERLAPPING_SCANS -> runSlowScans(clientCount);
            case CONCURRENT_SCANS ->
                runConcurrentScans(
                        QueryRole.ANALYST, new QuerySession.Settings(LoadRun.DRAIN_TIMEOUT, Duration.ZERO, true));
            case DASHBOARD_OVERLOAD ->
                runConcurrentScans(
                        QueryRole.DASHBOARD,
                        new QuerySession.Settings(LoadRun.DRAIN_TIMEOUT, OVERLOAD_FRESHNESS_LIMIT, false));
            case OPEN_CURSORS -> ConcurrentScans.runInParallel(clientCount, this::holdCursor);
            case UNCACHED_SCAN -> runUncachedScans();
            case REWRITE_RACE -> auditRepeatedly();
            case JOIN_DASHBOARDS, TENANT_QUERIES -> {
                Timestamps.sleepUntil(window.endMicros());
                clients.requireAnswers(AddedQueries.runFinalQueries(scenario, run, report));
            }
            default -> {}
        }
    }

    /** Applies the criteria that need the whole run's observations and samples. */
    void evaluateRun(List<Observation> observations) {
        switch (scenario) {
            case HOT_ROWS -> evaluateGrowth(observations);
            case JOIN_DASHBOARDS, TENANT_QUERIES ->
                AddedQueries.evaluateLatency(scenario, observations, window, report);
            case LARGE_TRANSACTION -> evaluateBulkDelay(observations);
            case REWRITE_RACE ->
                report.requireCondition(
                        monitor.computeRate(window, ResourceSample::rewriteCount) > 0,
                        "no file was rewritten; use fewer --rows or a longer --duration");
            default -> {}
        }
    }

    /** Scans start throughout the first half of the window, and all end with it. */
    private void runSlowScans(int scanCount) {
        double initialBytes = monitor.measureDiskBytes();
        report.putFigure("snapshot_disk_gib", initialBytes / (1 << 30));
        CompletableFuture<Void> retentionReport = CompletableFuture.runAsync(
                () -> {
                    Timestamps.sleepUntil(window.interpolateTime(0.9));
                    report.putFigure("retained_disk_gib", (monitor.measureDiskBytes() - initialBytes) / (1 << 30));
                },
                Thread::startVirtualThread);
        List<Observation> scans = ConcurrentScans.runInParallel(scanCount, index -> {
            Timestamps.sleepUntil(window.interpolateTime(0.5 * index / scanCount));
            return List.of(SlowScan.runExport(run, index, window.endMicros()));
        });
        report.putFigure("longest_scan_seconds", Distribution.ofLatency(scans).getPercentile(100) / 1000);
        clients.requireAnswers(scans);
        retentionReport.join();
        Timestamps.sleepUntil(Timestamps.getCurrentMicros() + RELEASE_WAIT_MICROS);
        report.putFigure("retained_disk_after_scans_gib", (monitor.measureDiskBytes() - initialBytes) / (1 << 30));
    }

    private void runConcurrentScans(QueryRole role, QuerySession.Settings settings) {
        report.putFigure(
                "concurrent_scans_per_second",
                ConcurrentScans.computeAnswerRate(clients.runClients(role, settings, List.of()), window));
    }

    /** Reads one page of a cursor, and the next when the measurement ends. */
    private List<Observation> holdCursor(int clientIndex) {
        clients.waitForConnectionTurn(clientIndex);
        try (QuerySession session = new QuerySession(
                        run.getEndpoints(),
                        clientIndex,
                        new QuerySession.Settings(QueryDriver.ANALYST_TIMEOUT, Duration.ZERO, true));
                Statement statement = session.getConnection().createStatement()) {
            session.getConnection().setAutoCommit(false);
            statement.setFetchSize(CURSOR_PAGE_ROW_COUNT);
            ResultSet rows = statement.executeQuery("SELECT * FROM parcel");
            Set<Long> parcelIds = new HashSet<>();
            while (parcelIds.size() < 2 * CURSOR_PAGE_ROW_COUNT) {
                if (!rows.next() || !parcelIds.add(rows.getLong("parcel_id"))) {
                    throw new SQLException("it ended or repeated a row after rowCount=" + parcelIds.size());
                }
                if (parcelIds.size() == CURSOR_PAGE_ROW_COUNT) {
                    Timestamps.sleepUntil(window.endMicros());
                }
            }
            return List.of();
        } catch (SQLException e) {
            throw new IllegalStateException("cursor %d failed: %s".formatted(clientIndex, e.getMessage()), e);
        }
    }

    private void runUncachedScans() {
        List<Observation> scans = new ArrayList<>();
        try (QuerySession session = new QuerySession(
                run.getEndpoints(), 0, new QuerySession.Settings(QueryDriver.ANALYST_TIMEOUT, Duration.ZERO, false))) {
            for (long micros = window.startMicros();
                    window.containsTime(micros);
                    micros += UNCACHED_SCAN_INTERVAL_MICROS) {
                Timestamps.sleepUntil(micros);
                scans.add(session.executeQuery(QueryTemplate.STUCK_PARCELS, 0, micros, false));
            }
        }
        scans.forEach(run::recordObservation);
        Distribution latency = Distribution.ofLatency(scans);
        report.putFigure("uncached_scan_p50_ms", latency.getPercentile(50));
        report.putFigure("uncached_scan_max_ms", latency.getPercentile(100));
        report.requireCondition(
                latency.getPercentile(100) < MAX_UNCACHED_SCAN_MILLIS,
                "the stuck-parcel query took %.0f ms without the cache",
                latency.getPercentile(100));
    }

    private void auditRepeatedly() throws SQLException {
        int auditCount = 15;
        for (int index = 0; index < auditCount && window.containsTime(Timestamps.getCurrentMicros()); index++) {
            Timestamps.sleepUntil(window.interpolateTime((double) index / auditCount));
            run.auditTable(
                    run.getWorkload()
                            .kind()
                            .getLargeTables()
                            .get(index
                                    % run.getWorkload().kind().getLargeTables().size()),
                    index / run.getWorkload().kind().getLargeTables().size(),
                    run.getStartMicros());
        }
    }

    private void evaluateBulkDelay(List<Observation> observations) {
        ChangeMix mix = run.getWorkload().mix();
        List<Observation> probes = new ArrayList<>();
        for (long micros = run.getStartMicros() + ChangeMix.FIRST_BULK_MICROS;
                micros < window.endMicros();
                micros += mix.bulkIntervalMicros()) {
            disruptions.add(new TimeWindow(micros, micros + BULK_WINDOW_MICROS + 2L * mix.bulkChangeCount()));
            if (window.containsTime(micros)) {
                probes.addAll(disruptions.getLast().selectObservations(observations, QueryRole.PROBE));
                requireVisibility(probes, micros);
            }
        }
        double delayMillis = Distribution.ofLag(probes).getPercentile(100);
        report.putFigure("bulk_visibility_delay_ms", delayMillis);
        report.requireCondition(
                !probes.isEmpty(), "no bulk transaction fell in the measurement; use a --duration of 1m or more");
        report.requireCondition(
                delayMillis < MAX_BULK_DELAY_MILLIS_PER_MILLION_CHANGES * Math.max(1, mix.bulkChangeCount() / 1e6),
                "a transaction of %d changes delayed visibility by %.0f ms",
                mix.bulkChangeCount(),
                delayMillis);
    }

    /** A run that ends before the transaction is visible has measured only a part of its delay. */
    private void requireVisibility(List<Observation> probes, long bulkMicros) {
        report.requireCondition(
                probes.stream()
                        .map(Observation::answer)
                        .anyMatch(answer ->
                                answer != null && answer.snapshotMicros() > bulkMicros + BULK_COMMIT_SLACK_MICROS),
                "no probe saw a bulk transaction: it was too late, or --duration is too short");
    }

    /** Compares the last minute with the second, or with the first if the run has only two. */
    private void evaluateGrowth(List<Observation> observations) {
        List<TimeWindow> minutes = window.splitIntoMinutes();
        TimeWindow early = minutes.get(minutes.size() > 2 ? 1 : 0);
        Map<String, ToDoubleFunction<TimeWindow>> measures = new LinkedHashMap<>();
        measures.put(
                "dashboard_latency",
                minute -> Distribution.ofLatency(minute.selectObservations(observations, QueryRole.DASHBOARD))
                        .getPercentile(50));
        measures.put("memory", minute -> monitor.computeMean(minute, ResourceSample::memoryBytes));
        measures.put("disk", minute -> monitor.computeMean(minute, ResourceSample::diskBytes));
        measures.forEach((name, measure) -> {
            double factor = measure.applyAsDouble(minutes.getLast()) / measure.applyAsDouble(early);
            report.putFigure(name + "_growth_factor", factor);
            report.requireCondition(
                    Double.isNaN(factor) || factor <= MAX_GROWTH_FACTOR, "%s grew by a factor of %.2f", name, factor);
        });
    }
}
