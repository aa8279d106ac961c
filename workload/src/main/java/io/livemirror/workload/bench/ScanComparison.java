package io.livemirror.workload.bench;

import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.driver.QueryDriver;
import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.driver.SourceFeed;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.WorkloadKind;
import io.livemirror.workload.peer.DuckDbPeer;
import io.livemirror.workload.query.QueryRole;
import io.livemirror.workload.query.QueryTemplate;
import io.livemirror.workload.query.WorkloadQuery;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times one query of each dashboard and analyst template, one at a time and without the aggregate cache: under the
 * change load, on the idle cluster, and in DuckDB on the same live rows and processors. The load also takes processors
 * from the queries, so both are timed again with half of the processors reserved for queries.
 */
final class ScanComparison {
    private static final int REPETITION_COUNT = 7;
    private static final long RESERVED_IDLE_MICROS = 5 * Timestamps.MICROS_PER_SECOND;
    private static final List<QueryTemplate> TEMPLATES = Stream.of(QueryRole.DASHBOARD, QueryRole.ANALYST)
            .flatMap(role -> QueryTemplate.listByRole(WorkloadKind.DEFAULT, role).stream())
            .toList();

    private final LoadRun run;
    private final Report report;
    private final PrintStream progress;
    private final @Nullable ManagedCluster cluster;
    private Map<QueryTemplate, Double> loadedMillisByTemplate = Map.of();
    private Map<QueryTemplate, Double> reservedMillisByTemplate = Map.of();

    ScanComparison(LoadRun run, @Nullable ManagedCluster cluster, Report report, PrintStream progress) {
        this.run = run;
        this.cluster = cluster;
        this.report = report;
        this.progress = progress;
    }

    /** The first third of the window compiles the queries' code, as it is when they are timed on the idle cluster. */
    void timeUnderLoad(TimeWindow window) throws IOException, InterruptedException {
        timeTemplatesUntil(window.interpolateTime(1.0 / 3), run::recordObservation);
        loadedMillisByTemplate = timeTemplatesUntil(window.interpolateTime(2.0 / 3), run::recordObservation);
        if (cluster != null && cluster.reserveQueryCpus(true)) {
            reservedMillisByTemplate = timeTemplatesUntil(window.endMicros(), run::recordObservation);
        }
    }

    /** Runs the templates in turn, and returns their median times. */
    private Map<QueryTemplate, Double> timeTemplatesUntil(long endMicros, Consumer<Observation> listener) {
        List<Observation> observations = new ArrayList<>();
        try (QuerySession session = openSession()) {
            while (Timestamps.getCurrentMicros() < endMicros) {
                QueryTemplate template = TEMPLATES.get(observations.size() % TEMPLATES.size());
                observations.add(session.executeQuery(template, 0, Timestamps.getCurrentMicros(), false));
                listener.accept(observations.getLast());
            }
        }
        return observations.stream()
                .collect(Collectors.groupingBy(
                        Observation::template,
                        Collectors.collectingAndThen(
                                Collectors.toList(),
                                runs -> Distribution.ofLatency(runs).getPercentile(50))));
    }

    private void compareOnReservedCpus(ManagedCluster pinnedCluster) throws IOException, InterruptedException {
        Map<QueryTemplate, Double> idleMillisByTemplate =
                timeTemplatesUntil(Timestamps.getCurrentMicros() + RESERVED_IDLE_MICROS, _ -> {});
        pinnedCluster.reserveQueryCpus(false);
        Map<String, List<Long>> millisByTemplate = new LinkedHashMap<>();
        List<Double> loadFactors = new ArrayList<>();
        for (QueryTemplate template : TEMPLATES) {
            double loadedMillis = reservedMillisByTemplate.getOrDefault(template, Double.NaN);
            double idleMillis = idleMillisByTemplate.getOrDefault(template, Double.NaN);
            millisByTemplate.put(template.getName(), List.of(Math.round(loadedMillis), Math.round(idleMillis)));
            loadFactors.add(loadedMillis / idleMillis);
        }
        report.putFigure("same_cores_loaded_idle_ms_by_template", millisByTemplate);
        report.putFigure("same_cores_loaded_over_idle_geometric_mean", computeGeometricMean(loadFactors));
    }

    /** Runs after the changes have ended. */
    void compareWithDuckDb() throws IOException, SQLException, InterruptedException {
        if (cluster != null && !reservedMillisByTemplate.isEmpty()) {
            compareOnReservedCpus(cluster);
        }
        Map<QueryTemplate, List<Observation>> idleObservations = new EnumMap<>(QueryTemplate.class);
        try (QuerySession session = openSession()) {
            for (QueryTemplate template : TEMPLATES) {
                idleObservations.put(
                        template,
                        Stream.generate(() -> session.executeQuery(template, 0, Timestamps.getCurrentMicros(), true))
                                .limit(REPETITION_COUNT)
                                .toList());
            }
        }
        if (cluster != null) {
            cluster.stopAndTakeOverNodeCpus();
        }
        progress.println("Loading the live rows into DuckDB");
        try (DuckDbPeer duckDb = new DuckDbPeer()) {
            duckDb.loadRows(run.getChanges().getFeeds().stream()
                    .map(SourceFeed::getGenerator)
                    .toList());
            compareTemplates(idleObservations, duckDb);
        }
    }

    private void compareTemplates(Map<QueryTemplate, List<Observation>> idleObservations, DuckDbPeer duckDb)
            throws SQLException {
        Map<String, List<Long>> millisByTemplate = new LinkedHashMap<>();
        List<Double> speedups = new ArrayList<>();
        List<Double> loadFactors = new ArrayList<>();
        progress.printf("%-22s %10s %10s %10s %8s%n", "median ms", "under load", "idle", "DuckDB", "speedup");
        try (Connection connection = duckDb.openConnection()) {
            for (Map.Entry<QueryTemplate, List<Observation>> entry : idleObservations.entrySet()) {
                String name = entry.getKey().getName();
                double loadedMillis = loadedMillisByTemplate.getOrDefault(entry.getKey(), Double.NaN);
                double idleMillis = Distribution.ofLatency(entry.getValue()).getPercentile(50);
                double duckDbMillis = timeInDuckDb(connection, entry.getValue().getLast());
                progress.printf(
                        "%-22s %10.1f %10.1f %10.1f %8.2f%n",
                        name, loadedMillis, idleMillis, duckDbMillis, duckDbMillis / idleMillis);
                millisByTemplate.put(
                        name, List.of(Math.round(loadedMillis), Math.round(idleMillis), Math.round(duckDbMillis)));
                speedups.add(duckDbMillis / idleMillis);
                loadFactors.add(loadedMillis / idleMillis);
            }
        }
        report.putFigure("loaded_idle_duckdb_ms_by_template", millisByTemplate);
        report.putFigure("duckdb_speedup_geometric_mean", computeGeometricMean(speedups));
        report.putFigure("duckdb_speedup_minimum", Collections.min(speedups));
        report.putFigure("loaded_over_idle_geometric_mean", computeGeometricMean(loadFactors));
    }

    /** Returns the median time of the query of {@code reference}, whose rows DuckDB must also return. */
    private double timeInDuckDb(Connection connection, Observation reference) throws SQLException {
        WorkloadQuery query = reference.createQuery();
        double[] millis = new double[REPETITION_COUNT];
        List<List<String>> rows = List.of();
        for (int index = 0; index < millis.length; index++) {
            long startNanos = System.nanoTime();
            rows = ResultReader.queryRows(connection, query.formatSql());
            millis[index] = (System.nanoTime() - startNanos) / 1e6;
        }
        Observation.Answer answer = reference.answer();
        report.requireCondition(
                answer != null
                        && answer.rows() != null
                        && (query.selectsCurrentTime() || Set.copyOf(rows).equals(Set.copyOf(answer.rows()))),
                "%s failed or differs from DuckDB's answer",
                reference.formatDescription());
        Arrays.sort(millis);
        return millis[millis.length / 2];
    }

    private QuerySession openSession() {
        return new QuerySession(
                run.getEndpoints(), 0, new QuerySession.Settings(QueryDriver.ANALYST_TIMEOUT, Duration.ZERO, false));
    }

    private static double computeGeometricMean(List<Double> values) {
        return Math.exp(values.stream().mapToDouble(Math::log).average().orElse(Double.NaN));
    }
}
