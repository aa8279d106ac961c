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
import io.livemirror.workload.peer.DuckDbPeer;
import io.livemirror.workload.query.Query;
import io.livemirror.workload.query.QueryRole;
import io.livemirror.workload.query.QueryTemplate;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times one query of each dashboard and analyst template, one at a time and without the aggregate cache: under the
 * change load, on the idle cluster, and in DuckDB on the same live rows and processors.
 */
final class ScanComparison {
    private static final int REPETITION_COUNT = 7;
    private static final List<QueryTemplate> TEMPLATES = Stream.of(QueryRole.DASHBOARD, QueryRole.ANALYST)
            .flatMap(role -> QueryTemplate.listByRole(role).stream())
            .toList();

    private final LoadRun run;
    private final Report report;
    private final PrintStream progress;
    private final Map<QueryTemplate, List<Observation>> loadedObservations = new ConcurrentHashMap<>();

    ScanComparison(LoadRun run, Report report, PrintStream progress) {
        this.run = run;
        this.report = report;
        this.progress = progress;
    }

    /** Uses the last third of the window, in which the tables are close to their final size. */
    void timeUnderLoad(TimeWindow window) {
        Timestamps.sleepUntil(window.interpolateTime(2.0 / 3));
        try (QuerySession session = openSession()) {
            for (int index = 0; window.containsTime(Timestamps.getCurrentMicros()); index++) {
                QueryTemplate template = TEMPLATES.get(index % TEMPLATES.size());
                Observation observation = session.executeQuery(template, 0, Timestamps.getCurrentMicros(), false);
                run.recordObservation(observation);
                loadedObservations
                        .computeIfAbsent(template, _ -> new ArrayList<>())
                        .add(observation);
            }
        }
    }

    /** Runs after the changes have ended. */
    void compareWithDuckDb(@Nullable ManagedCluster cluster) throws IOException, SQLException, InterruptedException {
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
                double loadedMillis = Distribution.ofLatency(loadedObservations.getOrDefault(entry.getKey(), List.of()))
                        .getPercentile(50);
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
        Query query = reference.createQuery();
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
