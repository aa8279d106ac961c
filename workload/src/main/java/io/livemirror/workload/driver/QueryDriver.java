package io.livemirror.workload.driver;

import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import io.livemirror.workload.query.QueryRole;
import io.livemirror.workload.query.QueryTemplate;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Runs the probes, dashboards and analysts: one thread and connection each, on a fixed schedule. */
public final class QueryDriver implements AutoCloseable {
    public static final Duration FRESHNESS_LIMIT = Duration.ofMillis(50);
    public static final Duration ANALYST_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration DASHBOARD_TIMEOUT = Duration.ofSeconds(10);

    private static final long MAX_FIRST_SAMPLE_MICROS = 20 * Timestamps.MICROS_PER_SECOND;
    private static final int CONNECTING_THREAD_COUNT = 16;
    private static final long PROBE_PERIOD_MICROS = 100 * Timestamps.MICROS_PER_MILLI;

    /** A client's query with a given ordinal. */
    public record Request(QueryTemplate template, long parameter) {}

    private record Client(
            QuerySession session,
            long offsetMicros,
            long periodMicros,
            long jitterMicros,
            LongFunction<Request> requests) {}

    private final long seed;
    private final WorkloadKind kind;
    private final Consumer<Observation> listener;
    private final List<Client> clients = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicLongArray nextSampleMicros = new AtomicLongArray(QueryTemplate.values().length);
    private volatile long endMicros = Long.MAX_VALUE;
    private long sampleIntervalMicros;

    public QueryDriver(ClusterEndpoints endpoints, QueryMix mix, Workload workload, Consumer<Observation> listener) {
        this.seed = workload.seed();
        this.kind = workload.kind();
        this.listener = listener;
        addProbes(endpoints, mix.probeCount());
        addDashboards(endpoints, mix, mix.dashboardCount(), null);
        if (mix.excludedSourceIndex() != null) {
            int templateCount =
                    QueryTemplate.listByRole(kind, QueryRole.DASHBOARD).size();
            addDashboards(endpoints, mix, Math.min(templateCount, mix.dashboardCount()), mix.excludedSourceIndex());
        }
        addAnalysts(endpoints, mix);
    }

    /** Opens several connections at a time, because each takes a few round trips. */
    public void openConnections() {
        try (ExecutorService executor = Executors.newFixedThreadPool(CONNECTING_THREAD_COUNT)) {
            clients.stream()
                    .map(client -> CompletableFuture.runAsync(() -> openConnection(client.session()), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private static void openConnection(QuerySession session) {
        try {
            session.getConnection();
        } catch (SQLException exception) {
            throw new CompletionException(exception);
        }
    }

    void enableResending() {
        clients.forEach(client -> client.session().enableResending());
    }

    int getResendCount() {
        return clients.stream()
                .mapToInt(client -> client.session().getResendCount())
                .sum();
    }

    /** Starts the schedules. Each template has one answer sampled for the oracle per {@code sampleInterval}. */
    public void startQueries(long startMicros, Duration sampleInterval) {
        sampleIntervalMicros = Timestamps.toMicros(sampleInterval);
        for (int index = 0; index < nextSampleMicros.length(); index++) {
            nextSampleMicros.set(index, startMicros + Math.min(sampleIntervalMicros / 2, MAX_FIRST_SAMPLE_MICROS));
        }
        for (Client client : clients) {
            SplittableRandom random = new SplittableRandom(seed + threads.size());
            threads.add(Thread.ofPlatform()
                    .name("query-client-" + threads.size())
                    .daemon()
                    .start(() -> runClient(client, startMicros, random)));
        }
    }

    /** Cancels the queries that are scheduled at or after {@code endMicros}. */
    public void scheduleEnd(long endMicros) {
        this.endMicros = endMicros;
    }

    /** Waits, after the scheduled end, for the queries that are still running. */
    public void awaitQueries() throws InterruptedException {
        threads.forEach(LockSupport::unpark);
        for (Thread thread : threads) {
            thread.join();
        }
    }

    @Override
    public void close() {
        endMicros = Long.MIN_VALUE;
        threads.forEach(LockSupport::unpark);
        clients.forEach(client -> client.session().close());
    }

    private void addProbes(ClusterEndpoints endpoints, int probeCount) {
        QuerySession.Settings settings = new QuerySession.Settings(PROBE_TIMEOUT, Duration.ZERO, true);
        long spacingMicros = PROBE_PERIOD_MICROS / probeCount;
        for (int index = 0; index < probeCount; index++) {
            // The jitter spreads probes over all phases of the generator's tick.
            clients.add(new Client(
                    new QuerySession(endpoints, index, settings),
                    index * spacingMicros,
                    PROBE_PERIOD_MICROS,
                    spacingMicros,
                    _ -> new Request(QueryTemplate.PROBE, 0)));
        }
    }

    private void addDashboards(
            ClusterEndpoints endpoints, QueryMix mix, int dashboardCount, @Nullable Integer excludedSourceIndex) {
        QuerySession.Settings settings = new QuerySession.Settings(
                DASHBOARD_TIMEOUT, FRESHNESS_LIMIT, mix.usesAggregateCache(), excludedSourceIndex);
        List<QueryTemplate> templates = QueryTemplate.listByRole(kind, QueryRole.DASHBOARD);
        for (int index = 0; index < dashboardCount; index++) {
            Request request = new Request(
                    templates.get(index % templates.size()),
                    index / templates.size() % QueryTemplate.PARAMETER_SET_COUNT);
            clients.add(new Client(
                    new QuerySession(endpoints, index, settings),
                    index * Timestamps.MICROS_PER_SECOND / dashboardCount,
                    Timestamps.MICROS_PER_SECOND,
                    1,
                    _ -> request));
        }
    }

    /** Adds clients with a freshness limit that each send {@code rate} queries a second. {@code requests} takes a client's index and a query's ordinal. */
    void addFreshClients(
            ClusterEndpoints endpoints, int clientCount, int rate, BiFunction<Integer, Long, Request> requests) {
        QuerySession.Settings settings = new QuerySession.Settings(DASHBOARD_TIMEOUT, FRESHNESS_LIMIT, true);
        long periodMicros = Timestamps.MICROS_PER_SECOND / rate;
        for (int index = 0; index < clientCount; index++) {
            int clientIndex = index;
            clients.add(new Client(
                    new QuerySession(endpoints, index, settings),
                    (2L * index + 1) * periodMicros / (2L * clientCount),
                    periodMicros,
                    1,
                    ordinal -> requests.apply(clientIndex, ordinal)));
        }
    }

    private void addAnalysts(ClusterEndpoints endpoints, QueryMix mix) {
        QuerySession.Settings settings =
                new QuerySession.Settings(ANALYST_TIMEOUT, Duration.ZERO, mix.usesAggregateCache());
        List<QueryTemplate> templates = QueryTemplate.listByRole(kind, QueryRole.ANALYST);
        long spacingMicros = (long) (Timestamps.MICROS_PER_SECOND / mix.analystRate());
        for (int index = 0; index < mix.analystCount(); index++) {
            long firstScanNumber = index;
            clients.add(new Client(
                    new QuerySession(endpoints, index, settings),
                    index * spacingMicros,
                    mix.analystCount() * spacingMicros,
                    1,
                    ordinal -> {
                        long scanNumber = firstScanNumber + ordinal * mix.analystCount();
                        return new Request(
                                templates.get((int) (scanNumber % templates.size())), (seed << 32) + scanNumber);
                    }));
        }
    }

    private void runClient(Client client, long startMicros, SplittableRandom random) {
        for (long ordinal = 0; ; ordinal++) {
            long scheduledMicros = startMicros
                    + client.offsetMicros()
                    + ordinal * client.periodMicros()
                    + random.nextLong(client.jitterMicros());
            if (!awaitSchedule(scheduledMicros)) {
                return;
            }
            Request request = client.requests().apply(ordinal);
            int templateIndex = request.template().ordinal();
            long sampleMicros = nextSampleMicros.get(templateIndex);
            boolean isSampled = scheduledMicros >= sampleMicros
                    && nextSampleMicros.compareAndSet(
                            templateIndex, sampleMicros, scheduledMicros + sampleIntervalMicros);
            Observation observation =
                    client.session().executeQuery(request.template(), request.parameter(), scheduledMicros, isSampled);
            if (isSampled && observation.answer() == null) {
                nextSampleMicros.set(templateIndex, sampleMicros);
            }
            listener.accept(observation);
            client.session().returnToHomeNode();
        }
    }

    /** Waits for {@code scheduledMicros}. Returns false if the schedule ends before it. */
    private boolean awaitSchedule(long scheduledMicros) {
        while (scheduledMicros < endMicros) {
            long remainingMicros = scheduledMicros - Timestamps.getCurrentMicros();
            if (remainingMicros <= 0) {
                return true;
            }
            // Timers follow the monotonic clock, from which the wall clock drifts during an analyst's long wait.
            LockSupport.parkNanos(
                    Math.min(remainingMicros, Math.max(Timestamps.MICROS_PER_SECOND, remainingMicros / 2)) * 1_000);
        }
        return false;
    }
}
