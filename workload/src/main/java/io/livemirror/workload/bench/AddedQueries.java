package io.livemirror.workload.bench;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.QueryDriver;
import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Hashing;
import io.livemirror.workload.model.Hubs;
import io.livemirror.workload.model.OrderRows;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import io.livemirror.workload.query.QueryTemplate;
import io.livemirror.workload.query.WorkloadQuery;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** The scheduled clients that the scenarios {@code join-dashboards} and {@code tenant-queries} add, and their latency limits. */
final class AddedQueries {
    private static final double MAX_JOIN_DASHBOARD_MILLIS = 200;
    private static final double MAX_TENANT_QUERY_MILLIS = 100;
    /** Each connection of {@code tenant-queries} sends this many queries a second. */
    private static final int TENANT_QUERY_RATE = 20;

    private static final double ZIPF_POWER = 0.1;
    private static final String REFERENCE_SOURCE_NAME = "hubs";

    private AddedQueries() {}

    /** Runs between the preload and the load. Only the generator of the first source changes definitions. */
    static void addClients(BenchmarkSettings settings, LoadRun run) throws SQLException {
        boolean isFirstGenerator = settings.sourceIndexes().contains(0);
        int clientCount = settings.scenarioClientCount();
        if (settings.scenario() == Scenario.JOIN_DASHBOARDS) {
            if (isFirstGenerator) {
                declareKeys(run);
            }
            run.addFreshClients(
                    clientCount, 1, (index, _) -> new QueryDriver.Request(QueryTemplate.JOIN_DASHBOARD, index));
        } else if (settings.scenario() == Scenario.TENANT_QUERIES) {
            if (isFirstGenerator) {
                executeStatement(
                        run,
                        "CREATE INDEX ON orders (customer_id); CREATE INDEX IF NOT EXISTS parcel_order ON parcel (order_id)");
            }
            long seed = run.getWorkload().seed();
            run.addFreshClients(clientCount, TENANT_QUERY_RATE, (index, ordinal) -> {
                long bits = Hashing.mixBits(Hashing.mixBits(seed + index) + ordinal);
                return new QueryDriver.Request(
                        bits % 2 == 0 ? QueryTemplate.TENANT_ORDERS : QueryTemplate.TENANT_PARCELS,
                        chooseCustomerId(bits));
            });
        }
    }

    /** Inverts the integral of Zipf(0.9). A customer's id is its rank. */
    private static long chooseCustomerId(long bits) {
        double lowerRoot = Math.pow(0.5, ZIPF_POWER);
        double root = lowerRoot
                + (double) (bits >>> 11) * 0x1p-53 * (Math.pow(OrderRows.CUSTOMER_COUNT, ZIPF_POWER) - lowerRoot);
        return Math.max(1, Math.round(Math.pow(root, 1 / ZIPF_POWER)));
    }

    private static void declareKeys(LoadRun run) throws SQLException {
        executeStatement(
                run,
                "ALTER TABLE parcel SET SHARD KEY (order_id); ALTER TABLE orders SET SHARD KEY (order_id); %s; CREATE SOURCE %s"
                        .formatted(Table.HUB.formatCreateStatement(), REFERENCE_SOURCE_NAME));
        try (IngestClient client = new IngestClient(run.getEndpoints().createClientOptions());
                SourceWriter writer = client.openSource(REFERENCE_SOURCE_NAME)) {
            ChangeRow row = new ChangeRow(client.getTable(Table.HUB.getName()));
            writer.beginTransaction(1, Timestamps.getCurrentMicros());
            for (long[] values : Hubs.listRows(0)) {
                for (Column column : Table.HUB.getColumns()) {
                    row.setText(column.index(), WorkloadQuery.formatValue(column, values[column.index()]));
                }
                writer.insert(row);
            }
            writer.commit();
            if (!writer.awaitSaved(LoadRun.DRAIN_TIMEOUT)) {
                throw new SQLException("the rows of hub were not saved within timeout=" + LoadRun.DRAIN_TIMEOUT);
            }
        }
        executeStatement(run, "ALTER SOURCE %s FINISH".formatted(REFERENCE_SOURCE_NAME));
        executeStatement(run, "ALTER TABLE hub SET REFERENCE SOURCE " + REFERENCE_SOURCE_NAME);
    }

    private static void executeStatement(LoadRun run, String sql) throws SQLException {
        try (Connection connection = run.getEndpoints().openConnection(0, Duration.ofHours(1))) {
            ResultReader.executeStatements(connection, List.of(sql));
        }
    }

    /** Runs each template once without a freshness limit, so that the oracle checks it even if the lag had all other runs refused. */
    static List<Observation> runFinalQueries(Scenario scenario, LoadRun run, Report report) {
        List<QueryTemplate> templates = scenario == Scenario.JOIN_DASHBOARDS
                ? List.of(QueryTemplate.JOIN_DASHBOARD)
                : List.of(QueryTemplate.TENANT_ORDERS, QueryTemplate.TENANT_PARCELS);
        try (QuerySession session = new QuerySession(
                run.getEndpoints(), 0, new QuerySession.Settings(LoadRun.DRAIN_TIMEOUT, Duration.ZERO, true))) {
            List<Observation> queries = templates.stream()
                    .map(template -> session.executeQuery(template, 1, Timestamps.getCurrentMicros(), true))
                    .toList();
            queries.forEach(run::recordObservation);
            report.putFigure(getFigurePrefix(scenario) + "_final_answer_count", countAnswers(queries));
            return queries;
        }
    }

    private static String getFigurePrefix(Scenario scenario) {
        return scenario == Scenario.JOIN_DASHBOARDS ? "join_dashboard" : "tenant_query";
    }

    private static long countAnswers(List<Observation> queries) {
        return queries.stream().filter(query -> query.answer() != null).count();
    }

    static void evaluateLatency(Scenario scenario, List<Observation> observations, TimeWindow window, Report report) {
        String name = getFigurePrefix(scenario);
        double limitMillis = scenario == Scenario.JOIN_DASHBOARDS ? MAX_JOIN_DASHBOARD_MILLIS : MAX_TENANT_QUERY_MILLIS;
        List<Observation> queries = window.selectObservations(observations, QueryRole.ADDED);
        Distribution latency = Distribution.ofLatency(queries);
        report.putFigure(name + "_rate", countAnswers(queries) / window.getSeconds());
        report.putFigure(
                name + "_refused_rate",
                queries.stream().filter(Observation::wasRefused).count() / window.getSeconds());
        report.putFigure(name + "_p50_ms", latency.getPercentile(50));
        report.putFigure(name + "_p99_ms", latency.getPercentile(99));
        report.requireCondition(
                !queries.isEmpty() && latency.getPercentile(99) < limitMillis,
                "%s_p99_ms was %.0f over %d queries, expected less than %.0f",
                name,
                latency.getPercentile(99),
                queries.size(),
                limitMillis);
    }
}
