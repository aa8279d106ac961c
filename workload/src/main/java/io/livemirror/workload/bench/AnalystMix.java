package io.livemirror.workload.bench;

import io.livemirror.server.security.Credentials;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.QueryDriver;
import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.query.MixQueries;
import io.livemirror.workload.query.QueryTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Many analysts, each with its own role, send new texts without pauses. Their throughput is compared with the best that a few clients reach in
 * earlier phases. A completed query counts with its template's mean CPU time in those phases, so repeated or spilled work earns nothing.
 */
final class AnalystMix {
    private static final List<Integer> REFERENCE_CLIENT_COUNTS = List.of(4, 8, 16);
    private static final List<QueryTemplate> TEMPLATES =
            List.of(QueryTemplate.MIX_RANGE, QueryTemplate.MIX_JOIN, QueryTemplate.MIX_WINDOW);

    private static final double REFERENCE_PHASE_FRACTION = 0.125;
    private static final double RAMP_FRACTION = 0.15;
    private static final double MIN_THROUGHPUT_RATIO = 0.85;
    private static final double MAX_SHORT_QUERY_MILLIS = 500;
    private static final String ROLE_PREFIX = "mix_analyst_";

    private final LoadRun run;
    private final int clientCount;
    private final Report report;
    private final String password = UUID.randomUUID().toString();
    private final AtomicInteger queryCount = new AtomicInteger();
    private final Set<QueryTemplate> sampledTemplates = ConcurrentHashMap.newKeySet();

    /** The queries of one phase, and the part of it in which all its clients were running. */
    private record Phase(List<Observation> queries, TimeWindow measured) {
        List<Observation> listCompleted() {
            return queries.stream()
                    .filter(query -> query.answer() != null && measured.containsTime(query.receivedMicros()))
                    .toList();
        }

        double computeUsefulCores(Map<QueryTemplate, Double> cpuMillisByTemplate) {
            double cpuMillis = listCompleted().stream()
                    .mapToDouble(query -> cpuMillisByTemplate.getOrDefault(query.template(), Double.NaN))
                    .sum();
            return cpuMillis / 1000 / measured.getSeconds();
        }
    }

    AnalystMix(LoadRun run, int clientCount, Report report) {
        this.run = run;
        this.clientCount = clientCount;
        this.report = report;
    }

    void runPhases(TimeWindow window) throws SQLException {
        createRoles();
        // The reference phases must not run code that the JVM has yet to compile.
        TimeWindow warmUp = new TimeWindow(run.getStartMicros(), window.startMicros());
        runPhase(warmUp.selectPart(0.5, 1), REFERENCE_CLIENT_COUNTS.getFirst());
        List<Phase> references = new ArrayList<>();
        for (int count : REFERENCE_CLIENT_COUNTS) {
            double start = references.size() * REFERENCE_PHASE_FRACTION;
            references.add(runPhase(window.selectPart(start, start + REFERENCE_PHASE_FRACTION), count));
        }
        Map<QueryTemplate, Double> cpuMillis = readCpuMillis(window.startMicros());
        Phase mix = runPhase(window.selectPart(references.size() * REFERENCE_PHASE_FRACTION, 1), clientCount);
        reportThroughput(references, mix, cpuMillis);
        reportLatencies(mix);
    }

    private void createRoles() throws SQLException {
        String option = run.getEndpoints().credentials().password() == null ? "" : " PASSWORD '" + password + "'";
        String creations = IntStream.range(0, Math.max(clientCount, REFERENCE_CLIENT_COUNTS.getLast()))
                .mapToObj(index -> "CREATE USER %s%d%s IN ROLE mix_readers".formatted(ROLE_PREFIX, index, option))
                .collect(Collectors.joining("; "));
        try (Connection connection = run.getEndpoints().openConnection(0, LoadRun.DRAIN_TIMEOUT)) {
            ResultReader.executeStatements(
                    connection,
                    List.of("CREATE ROLE mix_readers; GRANT SELECT ON parcel, orders TO mix_readers; " + creations));
        }
    }

    private Phase runPhase(TimeWindow window, int phaseClientCount) {
        List<Observation> queries = ConcurrentScans.runInParallel(phaseClientCount, index -> {
            Timestamps.sleepUntil(window.interpolateTime(RAMP_FRACTION / 2 * index / phaseClientCount));
            return runClient(index, window);
        });
        queries.forEach(run::recordObservation);
        new ConcurrentScans(run, window, phaseClientCount, report).requireAnswers(queries);
        // The previous phase's last queries can delay this one's start.
        long startMicros =
                queries.stream().mapToLong(Observation::sentMicros).min().orElse(window.startMicros());
        return new Phase(queries, new TimeWindow(startMicros, window.endMicros()).selectPart(RAMP_FRACTION, 1));
    }

    private List<Observation> runClient(int clientIndex, TimeWindow window) {
        ClusterEndpoints all = run.getEndpoints();
        Credentials credentials = new Credentials(
                ROLE_PREFIX + clientIndex,
                all.credentials().password() == null ? null : password,
                all.credentials().caCertificate());
        Workload workload = run.getWorkload();
        long parcelCount = workload.getPreloadedRowCount(Table.PARCEL) * workload.sourceCount();
        List<Observation> queries = new ArrayList<>();
        try (QuerySession session = new QuerySession(
                new ClusterEndpoints(all.sqlAddresses(), all.ingestAddresses(), all.httpAddresses(), credentials),
                clientIndex,
                new QuerySession.Settings(LoadRun.DRAIN_TIMEOUT, Duration.ZERO, true))) {
            session.getConnection();
            while (Timestamps.getCurrentMicros() < window.endMicros()
                    && (queries.isEmpty() || queries.getLast().answer() != null)) {
                int queryNumber = queryCount.incrementAndGet();
                QueryTemplate template = chooseTemplate(new SplittableRandom(workload.seed() + queryNumber));
                queries.add(session.executeQuery(
                        template,
                        MixQueries.createParameter(parcelCount, queryNumber),
                        Timestamps.getCurrentMicros(),
                        sampledTemplates.add(template)));
            }
        } catch (SQLException e) {
            throw new IllegalStateException("client %d failed: %s".formatted(clientIndex, e.getMessage()), e);
        }
        return queries;
    }

    private static QueryTemplate chooseTemplate(SplittableRandom random) {
        int percentile = random.nextInt(100);
        return TEMPLATES.get(percentile < 80 ? 0 : percentile < 97 ? 1 : 2);
    }

    private Map<QueryTemplate, Double> readCpuMillis(long startMicros) throws SQLException {
        String sql = """
                SELECT CASE WHEN query LIKE '%%OVER%%' THEN 2 WHEN query LIKE '%%JOIN%%' THEN 1 ELSE 0 END, avg(cpu_ms)
                FROM system.query_history
                WHERE role_name LIKE '%s%%' AND query LIKE 'SELECT%%' AND sqlstate = '00000' AND started_at >= '%s'
                GROUP BY 1""".formatted(ROLE_PREFIX, Timestamps.toInstant(startMicros));
        Map<QueryTemplate, Double> cpuMillis = new EnumMap<>(QueryTemplate.class);
        try (Connection connection = run.getEndpoints().openConnection(0, LoadRun.DRAIN_TIMEOUT)) {
            ResultReader.queryRows(connection, sql)
                    .forEach(row -> cpuMillis.put(
                            TEMPLATES.get(Integer.parseInt(row.getFirst())), Double.parseDouble(row.getLast())));
        }
        return cpuMillis;
    }

    private void reportThroughput(List<Phase> references, Phase mix, Map<QueryTemplate, Double> cpuMillis) {
        Map<String, Double> cpuMillisByName = new LinkedHashMap<>();
        cpuMillis.forEach((template, millis) -> cpuMillisByName.put(template.getName(), millis));
        report.putQuotients("mix_cpu_ms_by_template", cpuMillisByName, 1);
        double[] referenceCores = references.stream()
                .mapToDouble(phase -> phase.computeUsefulCores(cpuMillis))
                .toArray();
        double ratio = mix.computeUsefulCores(cpuMillis)
                / Arrays.stream(referenceCores).max().orElseThrow();
        report.putSeries("mix_reference_useful_cores", Arrays.stream(referenceCores));
        report.putFigure("mix_useful_cores", mix.computeUsefulCores(cpuMillis));
        report.putFigure("mix_queries_per_second", ConcurrentScans.computeAnswerRate(mix.queries, mix.measured));
        report.putFigure("mix_throughput_ratio", ratio);
        report.requireCondition(
                ratio >= MIN_THROUGHPUT_RATIO,
                "mix_throughput_ratio was %.2f, expected at least %.2f",
                ratio,
                MIN_THROUGHPUT_RATIO);
    }

    private void reportLatencies(Phase mix) {
        for (QueryTemplate template : TEMPLATES) {
            Distribution latency = Distribution.ofLatency(mix.queries.stream()
                    .filter(query -> query.template() == template)
                    .toList());
            long completedCount = mix.listCompleted().stream()
                    .filter(query -> query.template() == template)
                    .count();
            String name = template == QueryTemplate.MIX_RANGE ? "short_query" : template.getName();
            report.putFigure(name + "_count", completedCount);
            report.putFigure(name + "_p50_ms", latency.getPercentile(50));
            report.putFigure(name + "_p99_ms", latency.getPercentile(99));
            // Each client starts with four short queries on average, a backlog that can outlast the ramp.
            TimeWindow secondHalf = mix.measured.selectPart(0.5, 1);
            Distribution steadyLatency = Distribution.ofLatency(mix.queries.stream()
                    .filter(query -> query.template() == template && secondHalf.containsTime(query.sentMicros()))
                    .toList());
            report.putFigure(name + "_second_half_p50_ms", steadyLatency.getPercentile(50));
            report.putFigure(name + "_second_half_p99_ms", steadyLatency.getPercentile(99));
            report.requireCondition(completedCount > 0, "no query of template %s completed", template.getName());
            report.requireCondition(
                    template != QueryTemplate.MIX_RANGE
                            || (latency.getPercentile(99) < MAX_SHORT_QUERY_MILLIS
                                    && latency.getPercentile(100) <= QueryDriver.ANALYST_TIMEOUT.toMillis()),
                    "short queries took %.0f ms at p99 and up to %.0f ms, expected less than %.0f ms at p99",
                    latency.getPercentile(99),
                    latency.getPercentile(100),
                    MAX_SHORT_QUERY_MILLIS);
        }
    }
}
