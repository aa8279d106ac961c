package io.livemirror.workload.bench;

import io.livemirror.server.error.ErrorMessages;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import io.livemirror.workload.query.QueryTemplate;
import io.livemirror.workload.query.WorkloadQuery;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** The named snapshots, subscriptions and copies of {@link Scenario#WORKSPACE}. The oracle checks what each of them contains. */
record WorkspaceActivity(int subscriptionCount, LoadRun run, TimeWindow window, Report report) {
    private static final int SNAPSHOT_COUNT = 7;
    private static final Duration DASHBOARD_INTERVAL = Duration.ofMillis(100);
    private static final Duration MEASURED_INTERVAL = Duration.ofMillis(20);
    private static final double MAX_DELAY_MILLIS = 100;
    /** Lets the last measured queries end before the snapshots are read. */
    private static final long CHECK_DELAY_MICROS = 2 * Timestamps.MICROS_PER_SECOND;

    private static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(5);

    /** Starts in the warm-up, and returns after the measurement. */
    void runActivity() throws SQLException {
        try (ExecutorService executor =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
            List<QueryTemplate> templates =
                    QueryTemplate.listByRole(run.getWorkload().kind(), QueryRole.DASHBOARD);
            List<Future<List<Observation>>> clients = new ArrayList<>();
            for (int index : IntStream.range(0, subscriptionCount).toArray()) {
                clients.add(executor.submit(() -> runSubscriber(
                        index,
                        templates.get(index % templates.size()),
                        index / templates.size() % QueryTemplate.PARAMETER_SET_COUNT,
                        DASHBOARD_INTERVAL)));
            }
            // Snapshots of different times keep different files.
            TimeWindow creationPeriod = new TimeWindow(run.getStartMicros(), window.interpolateTime(0.25));
            for (int index : IntStream.range(0, SNAPSHOT_COUNT).toArray()) {
                clients.add(executor.submit(
                        () -> holdSnapshot(index, creationPeriod.interpolateTime((index + 0.5) / SNAPSHOT_COUNT))));
            }
            clients.add(executor.submit(this::measureDelay));
            clients.add(executor.submit(this::copyRepeatedly));
            List<Observation> observations = new ArrayList<>();
            for (Future<List<Observation>> client : clients) {
                observations.addAll(client.get());
            }
            observations.forEach(run::recordObservation);
            report.putFigure(
                    "subscription_states_per_second",
                    window.selectObservations(observations, QueryRole.DASHBOARD).size() / window.getSeconds());

        } catch (ExecutionException | InterruptedException e) {
            throw new IllegalStateException(ErrorMessages.describe(e), e);
        }
    }

    /** Creates a snapshot at {@code creationMicros}, and reads one table of it after the measurement. */
    private List<Observation> holdSnapshot(int index, long creationMicros) throws SQLException {
        List<Table> tables = run.getWorkload().kind().getTables();
        Timestamps.sleepUntil(creationMicros);
        try (QuerySession session = openSession(index)) {
            Connection connection = session.getConnection();
            ResultReader.executeStatements(
                    connection, List.of("CREATE SNAPSHOT bench_" + index, "SET snapshot_name = bench_" + index));
            String timestampText = ResultReader.queryRows(
                            connection,
                            "SELECT snapshot_timestamp FROM system.snapshots WHERE name = 'bench_%d'".formatted(index))
                    .getFirst()
                    .getFirst();
            Timestamps.sleepUntil(window.endMicros() + CHECK_DELAY_MICROS);
            return List.of(readChecksum(
                    session, tables.get(index % tables.size()), Timestamps.toMicros(Instant.parse(timestampText))));
        }
    }

    private List<Observation> runSubscriber(int nodeIndex, QueryTemplate template, long parameter, Duration interval)
            throws SQLException {
        try (QuerySession session = openSession(nodeIndex)) {
            return Subscriber.recordStates(session, template, parameter, interval, window.endMicros(), parameter == 0);
        }
    }

    private List<Observation> measureDelay() throws SQLException {
        List<Observation> states = runSubscriber(0, QueryTemplate.PARCELS_BY_STATUS, 1, MEASURED_INTERVAL);
        Distribution delays = Subscriber.computeDelays(
                states, new TimeWindow(window.startMicros(), window.endMicros() - Timestamps.MICROS_PER_SECOND));
        report.putFigure("subscriber_delay_p50_ms", delays.getPercentile(50));
        report.putFigure("subscriber_delay_p99_ms", delays.getPercentile(99));
        report.requireCondition(
                delays.getPercentile(99) < MAX_DELAY_MILLIS,
                "a subscriber saw commits after %.0f ms at p99",
                delays.getPercentile(99));
        return states;
    }

    /** Checks the row count of each copy, and all values of the last. */
    private List<Observation> copyRepeatedly() throws SQLException {
        List<Observation> copies = new ArrayList<>();
        Timestamps.sleepUntil(window.startMicros());
        try (QuerySession session = openSession(0);
                Statement statement = session.getConnection().createStatement()) {
            statement.execute("CREATE SCHEMA bench AUTHORIZATION CURRENT_USER; SET search_path = bench");
            while (true) {
                long sentMicros = Timestamps.getCurrentMicros();
                long rowCount = statement.executeLargeUpdate("CREATE TABLE parcel AS TABLE public.parcel");
                long snapshotMicros = session.readSnapshotMicros();
                copies.add(session.createObservation(
                        QueryTemplate.CHECKSUM,
                        Table.PARCEL.ordinal(),
                        sentMicros,
                        new Observation.Answer(snapshotMicros, sentMicros, new long[] {rowCount}, null)));
                if (!window.containsTime(Timestamps.getCurrentMicros())) {
                    report.putSeries(
                            "create_table_as_seconds",
                            copies.stream().mapToDouble(copy -> (copy.receivedMicros() - copy.sentMicros()) / 1e6));
                    report.putFigure("create_table_as_row_count", rowCount);
                    copies.add(readChecksum(session, Table.PARCEL, snapshotMicros));
                    return copies;
                }
                ResultReader.executeStatements(
                        session.getConnection(), List.of("TRUNCATE parcel", "VACUUM FULL parcel", "DROP TABLE parcel"));
            }
        }
    }

    private static Observation readChecksum(QuerySession session, Table table, long expectedSnapshotMicros)
            throws SQLException {
        WorkloadQuery query = QueryTemplate.CHECKSUM.createQuery(table.ordinal());
        long sentMicros = Timestamps.getCurrentMicros();
        List<List<String>> rows = ResultReader.queryRows(session.getConnection(), query.formatSql());
        return session.createObservation(
                QueryTemplate.CHECKSUM,
                table.ordinal(),
                sentMicros,
                ResultReader.createAnswer(query, rows, expectedSnapshotMicros, sentMicros, true));
    }

    private QuerySession openSession(int nodeIndex) {
        return new QuerySession(
                run.getEndpoints(), nodeIndex, new QuerySession.Settings(STATEMENT_TIMEOUT, Duration.ZERO, true));
    }
}
