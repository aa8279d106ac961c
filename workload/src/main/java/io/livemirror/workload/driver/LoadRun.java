package io.livemirror.workload.driver;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.workload.history.Acknowledgement;
import io.livemirror.workload.history.FaultWindow;
import io.livemirror.workload.history.History;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import io.livemirror.workload.query.QueryTemplate;
import io.livemirror.workload.query.WorkloadQuery;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** One run of a workload with its queries against a cluster: schema, preload, changes, final audit and history. */
public final class LoadRun implements AutoCloseable {
    public static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);
    /** Changes continue this long after the last query is due, so that it finds no silent source. */
    public static final long END_MARGIN_MICROS = 200 * Timestamps.MICROS_PER_MILLI;

    private static final long ACKNOWLEDGEMENT_INTERVAL_MILLIS = 100;
    private static final long SCHEDULE_LEAD_MICROS = 200 * Timestamps.MICROS_PER_MILLI;
    private static final int AUDIT_ATTEMPT_COUNT = 3;
    private static final long SAMPLED_ROWS_PER_MILLI = 2_000;

    private final ClusterEndpoints endpoints;
    private final Workload workload;
    private final PrintStream progress;
    private final ClusterIngest ingest;
    private final ChangeDriver changes;
    private final QueryDriver queries;
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());
    private final List<Observation> observations = new ArrayList<>();
    private final Queue<Acknowledgement> acknowledgements = new ConcurrentLinkedQueue<>();
    private long startMicros;
    private long endMicros;

    /** Creates the schema, which must not exist, and connects the sources in {@code sourceIndexes}. */
    public LoadRun(
            ClusterEndpoints endpoints,
            Workload workload,
            List<Integer> sourceIndexes,
            QueryMix queryMix,
            Duration tick,
            PrintStream progress)
            throws SQLException {
        this.endpoints = endpoints;
        this.workload = workload;
        this.progress = progress;
        try (Connection connection = endpoints.openConnection(0, DRAIN_TIMEOUT)) {
            ResultReader.executeStatements(connection, workload.formatSchemaStatements());
        }
        this.ingest = new ClusterIngest(endpoints, workload);
        this.changes = new ChangeDriver(workload, ingest.openFeeds(sourceIndexes), tick);
        this.queries = new QueryDriver(endpoints, queryMix, workload, this::recordObservation);
    }

    public ClusterEndpoints getEndpoints() {
        return endpoints;
    }

    public Workload getWorkload() {
        return workload;
    }

    public ClusterIngest getIngest() {
        return ingest;
    }

    public ChangeDriver getChanges() {
        return changes;
    }

    public long getStartMicros() {
        return startMicros;
    }

    /** Sends the preload, waits until every node can query it, and opens the clients' connections. */
    public PreloadMeter loadRows() throws SQLException, InterruptedException {
        long beginMicros = Timestamps.getCurrentMicros();
        PreloadMeter meter = new PreloadMeter(
                workload.countPreloadChanges() * changes.getFeeds().size(), progress);
        changes.sendPreload(meter::recordProgress);
        Waiting.waitUntil("the preload is saved", DRAIN_TIMEOUT, () -> changes.isSavedUntil(workload.epochMicros()));
        for (int nodeIndex = 0; nodeIndex < endpoints.sqlAddresses().size(); nodeIndex++) {
            awaitPreloadVisible(nodeIndex);
        }
        progress.printf(
                "Preloaded %,d rows in %.1f s%n",
                workload.rowCount(), (Timestamps.getCurrentMicros() - beginMicros) / 1e6);
        queries.openConnections();
        return meter;
    }

    /** See {@link QueryDriver#addFreshClients}. It must precede the load. */
    public void addFreshClients(int clientCount, int rate, BiFunction<Integer, Long, QueryDriver.Request> requests) {
        queries.addFreshClients(endpoints, clientCount, rate, requests);
        queries.openConnections();
    }

    /** See {@link QuerySession#enableResending}. */
    public void enableResending() {
        queries.enableResending();
    }

    /** Returns how often a query was sent again after a refused or dropped connection. */
    public int getResendCount() {
        return queries.getResendCount();
    }

    /** Starts changes and queries at {@code agreedStartMicros}, or at once if that is 0. */
    public void startLoad(long agreedStartMicros) {
        startMicros = agreedStartMicros > 0 ? agreedStartMicros : Timestamps.getCurrentMicros() + SCHEDULE_LEAD_MICROS;
        changes.startChanges(startMicros);
        // The oracle scans a table per sample, so the interval grows with the tables and its cost stays constant.
        long sampledRowsPerMilli =
                workload.kind() == WorkloadKind.DIVERSE ? SAMPLED_ROWS_PER_MILLI / 5 : SAMPLED_ROWS_PER_MILLI;
        Duration sampleInterval = Duration.ofMillis(
                Math.clamp(Math.max(workload.rowCount(), 20 * workload.rate()) / sampledRowsPerMilli, 200, 120_000));
        queries.startQueries(startMicros + SCHEDULE_LEAD_MICROS, sampleInterval);
        var _ = sampler.scheduleAtFixedRate(
                () -> changes.getFeeds().forEach(feed -> recordAcknowledgement(feed, false)),
                0,
                ACKNOWLEDGEMENT_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Ends the queries' schedules at {@code queryEndMicros} and the changes shortly afterwards. */
    public void scheduleEnd(long queryEndMicros) {
        endMicros = queryEndMicros + END_MARGIN_MICROS;
        changes.scheduleEnd(endMicros);
        queries.scheduleEnd(queryEndMicros);
    }

    /** Waits until all changes are saved. Returns the time at which they were. */
    public long awaitChanges() throws InterruptedException {
        Timestamps.sleepUntil(endMicros);
        Waiting.waitUntil("all changes are saved", DRAIN_TIMEOUT, () -> changes.isSavedUntil(endMicros));
        return Timestamps.getCurrentMicros();
    }

    /** Waits for the running queries, audits the final tables and returns the history. */
    public History finishRun(List<FaultWindow> faults) throws SQLException, InterruptedException {
        queries.awaitQueries();
        sampler.close();
        long auditStartMicros = Timestamps.getCurrentMicros();
        for (Table table : workload.kind().getTables()) {
            auditTable(table, table.ordinal(), endMicros);
        }
        progress.printf(
                "Read the tables' checksums in %.1f s%n", (Timestamps.getCurrentMicros() - auditStartMicros) / 1e6);
        long anomalyCount;
        try (Connection connection = endpoints.openConnection(0, DRAIN_TIMEOUT)) {
            anomalyCount = WorkloadQuery.sumColumn(
                    ResultReader.queryRows(connection, "SELECT anomaly_count FROM system.sources"), 0);
        }
        return new History(
                History.FORMAT_VERSION,
                workload,
                startMicros,
                endMicros,
                listObservations(0),
                List.copyOf(acknowledgements),
                faults,
                anomalyCount);
    }

    /** Records a checksum of {@code table} at a snapshot at or after {@code minSnapshotMicros}. Returns whether it succeeded. */
    public boolean auditTable(Table table, int nodeIndex, long minSnapshotMicros) throws SQLException {
        for (int attempt = 0; attempt < AUDIT_ATTEMPT_COUNT; attempt++) {
            try (QuerySession session = openSessionAt(nodeIndex + attempt, minSnapshotMicros)) {
                Observation observation = session.executeQuery(
                        QueryTemplate.CHECKSUM, table.ordinal(), Timestamps.getCurrentMicros(), true);
                recordObservation(observation);
                if (observation.answer() != null) {
                    return true;
                }
            }
        }
        return false;
    }

    public synchronized void recordObservation(Observation observation) {
        observations.add(observation);
    }

    /** Returns the observations, in order of completion, from {@code firstIndex}. */
    public synchronized List<Observation> listObservations(int firstIndex) {
        return List.copyOf(observations.subList(firstIndex, observations.size()));
    }

    public void recordAcknowledgement(SourceFeed feed, boolean fromNewConnection) {
        acknowledgements.add(feed.readAcknowledgement(fromNewConnection));
    }

    @Override
    public void close() {
        sampler.shutdownNow();
        queries.close();
        changes.close();
        ingest.close();
    }

    private QuerySession openSessionAt(int nodeIndex, long minSnapshotMicros) throws SQLException {
        QuerySession session =
                new QuerySession(endpoints, nodeIndex, new QuerySession.Settings(DRAIN_TIMEOUT, Duration.ZERO, false));
        ResultReader.executeStatements(
                session.getConnection(),
                List.of("SET min_snapshot_timestamp = '" + Timestamps.toInstant(minSnapshotMicros) + "'"));
        return session;
    }

    private void awaitPreloadVisible(int nodeIndex) throws SQLException, InterruptedException {
        try (QuerySession session = openSessionAt(nodeIndex, workload.epochMicros())) {
            Waiting.waitUntil("the preload is visible", DRAIN_TIMEOUT, () -> {
                Observation probe = session.executeQuery(QueryTemplate.PROBE, 0, Timestamps.getCurrentMicros(), false);
                // 55000 means that a source has no watermark on this node yet.
                if (probe.answer() == null && !"55000".equals(probe.sqlState())) {
                    throw new LivemirrorException(
                            SqlState.CONNECTION_FAILURE,
                            "the first query failed with %s: %s".formatted(probe.sqlState(), probe.errorMessage()));
                }
                return probe.answer() != null;
            });
        }
    }
}
