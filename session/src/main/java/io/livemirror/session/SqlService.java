package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogPropagator;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.ddl.SourceFinisher;
import io.livemirror.definition.ddl.SourceStatements;
import io.livemirror.definition.relation.MetadataCache;
import io.livemirror.definition.relation.ViewBindings;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.sql.planner.CachingQueryPlanner;
import io.livemirror.sql.planner.QueryPlanner;
import io.livemirror.system.ClusterStatistics;
import io.livemirror.system.NodeReporter;
import io.livemirror.system.QueryHistory;
import io.livemirror.system.SessionSignal;
import io.livemirror.system.SourceReadiness;
import io.livemirror.system.SqlEnvironment;
import io.livemirror.system.StatusExchange;
import io.livemirror.system.SystemTables;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node's SQL front end, which the wire protocol server and the HTTP console share. Thread-safe. */
public final class SqlService implements AutoCloseable {
    private static final long ABANDONMENT_CHECK_MILLIS = 1000;
    private static final long TIMEOUT_CHECK_PERIOD_MILLIS = 10;

    final SqlEnvironment environment;
    final QueryPlanner planner = new CachingQueryPlanner();
    final DefinitionHistory definitionHistory = new DefinitionHistory();
    final MetadataCache metadataCache = new MetadataCache();

    /** When the cores that {@link SessionBudget}s share will have paid for the CPU time used so far. */
    final AtomicLong sharedCoresFreeNanos = new AtomicLong(System.nanoTime());

    final SessionRegistry registry;
    final SourceStatements sourceStatements;
    final StatusExchange statusExchange;
    final SystemTables systemTables;
    final ClusterStatistics statistics;
    final UndeclaredCopies copies;
    final SampleCache samples;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("sql-timeouts").daemon().factory());
    private final Future<?> timeoutTask;
    private final QueryMetrics metrics = new QueryMetrics();

    public SqlService(SqlEnvironment environment) {
        this.environment = environment;
        bindStoredViews(environment.catalogService());
        environment.catalogService().addListener(definitionHistory::addCatalog);

        registry = new SessionRegistry(environment.transport().getLocalNodeId(), environment.clock());

        NodeReporter reporter = new NodeReporter(environment, registry);
        statusExchange = new StatusExchange(environment.transport(), environment.catalogService(), reporter);
        SourceReadiness readiness = new SourceReadiness(statusExchange, environment.resources());
        sourceStatements = new SourceStatements(
                environment.connectors(),
                environment.watermarks(),
                readiness::requireReady,
                readiness::findLoadProblem,
                new SourceFinisher(
                        environment.catalogService(),
                        environment.connectors(),
                        environment.watermarks(),
                        readiness::findQueryProblem,
                        readiness::findLoadProblem));
        systemTables = new SystemTables(statusExchange, environment.resources());
        statistics = new ClusterStatistics(statusExchange, environment.clock());
        samples = new SampleCache(environment.gateway());
        copies = new UndeclaredCopies(environment.watermarks(), environment.gateway());
        timeoutTask = timer.scheduleWithFixedDelay(
                registry::enforceTimeouts,
                TIMEOUT_CHECK_PERIOD_MILLIS,
                TIMEOUT_CHECK_PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    private static void bindStoredViews(CatalogService catalogs) {
        if (ViewBindings.hasUnboundViews(catalogs.getCatalog())) {
            catalogs.update(ViewBindings::bindStoredViews);
        }
    }

    public QueryMetrics getMetrics() {
        return metrics;
    }

    public QueryHistory getHistory() {
        return environment.history();
    }

    public int getSessionCount() {
        return registry.getSessionCount();
    }

    /** Returns the catalog that this node knows. It never asks the object store, because unauthenticated clients cause calls. */
    public Catalog getCatalog() {
        return environment.catalogService().getCatalog();
    }

    /**
     * Returns the current definition of a role whose password the caller has checked. It fails if the role or its password was
     * replaced during that check, or before it without this node's knowledge.
     */
    public RoleDefinition confirmLogin(RoleDefinition authenticated) {
        confirmRights();
        RoleDefinition role = getCatalog().roles().get(authenticated.id());
        if (role == null || !Objects.equals(role.scramVerifier(), authenticated.scramVerifier())) {
            throw new LivemirrorException(
                    SqlState.INVALID_PASSWORD,
                    "password authentication failed for user \"%s\"".formatted(authenticated.name()));
        }
        if (!role.canLogin()) {
            throw new LivemirrorException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "role \"%s\" is not permitted to log in".formatted(role.name()));
        }
        return role;
    }

    /** See {@link CatalogPropagator#confirmRights}. */
    void confirmRights() {
        environment.propagator().confirmRights();
    }

    /** Like {@link #confirmRights}, but returns false after {@code timeout}. */
    public boolean tryConfirmRights(Duration timeout) {
        return environment.propagator().tryConfirmRights(timeout);
    }

    /** See {@link CatalogPropagator#getTablesVersion}. */
    public long getTablesVersion(Catalog catalog) {
        return environment.propagator().getTablesVersion(catalog);
    }

    /** See {@link CatalogPropagator#waitForReplicatedTables}. */
    public boolean waitForReplicatedTables(Catalog catalog, Duration timeout) {
        return environment.propagator().waitForReplicatedTables(catalog, timeout);
    }

    /**
     * Opens a session for a role that the caller has authenticated. Only the calling thread may use it.
     *
     * @param settings the initial values of settings, which override the role's
     * @param terminator ends the client's connection without blocking, for {@code pg_terminate_backend}
     */
    public Session openSession(
            RoleDefinition authenticated,
            Map<String, String> settings,
            String clientAddress,
            ResultReceiver receiver,
            Runnable terminator) {
        RoleDefinition role = confirmLogin(authenticated);
        SessionActivity activity = registry.registerSession(role, clientAddress, terminator);
        try {
            return new Session(new SessionState(this, role, settings, activity, receiver));
        } catch (RuntimeException exception) {
            registry.removeSession(activity);
            throw exception;
        }
    }

    /**
     * Runs a script in a new session of an authenticated role, and returns one result per statement.
     *
     * @param maxRowCount the rows to keep of each result; its query stops there
     */
    public ScriptOutcome runScript(RoleDefinition role, Map<String, String> settings, String script, int maxRowCount) {
        return runScript(role, settings, script, maxRowCount, () -> false, outcome -> outcome);
    }

    /**
     * Runs a script, and keeps the memory of its results reserved until {@code encoder} returns.
     *
     * @param isAbandoned cancels the script; a timer calls it, so it must not block
     */
    public <T> T runScript(
            RoleDefinition role,
            Map<String, String> settings,
            String script,
            int maxRowCount,
            BooleanSupplier isAbandoned,
            Function<ScriptOutcome, T> encoder) {
        try (MemoryReservation memory = createReservation(role)) {
            return encoder.apply(collectResults(role, settings, script, maxRowCount, isAbandoned, memory, _ -> {}));
        }
    }

    /** Like {@link #runScript}, but exempt from {@code max_running_queries}. No client may choose the text of {@code query}. */
    public <T> T runMonitoringQuery(
            RoleDefinition role,
            Map<String, String> settings,
            String query,
            int maxRowCount,
            BooleanSupplier isAbandoned,
            Function<ScriptOutcome, T> encoder) {
        try (MemoryReservation memory = createReservation(role)) {
            return encoder.apply(
                    collectResults(role, settings, query, maxRowCount, isAbandoned, memory, Session::markMonitoring));
        }
    }

    /** Runs a query of the node's own, which the query history omits, and discards its result. */
    public void runInternalQuery(RoleDefinition role, Map<String, String> settings, String query) {
        try (MemoryReservation memory = createReservation(role);
                Session session = openSession(role, settings, "", new TextResultCollector(1, memory), () -> {})) {
            session.markInternal();
            session.executeScript(query, 1);
        }
    }

    private MemoryReservation createReservation(RoleDefinition role) {
        return SessionResources.resolve(this, role.id(), role.id()).getMemory().createSessionReservation();
    }

    private ScriptOutcome collectResults(
            RoleDefinition role,
            Map<String, String> settings,
            String script,
            int maxRowCount,
            BooleanSupplier isAbandoned,
            MemoryReservation memory,
            Consumer<Session> initializer) {
        TextResultCollector collector = new TextResultCollector(maxRowCount, memory);
        try (Session session = openSession(role, settings, "", collector, () -> {})) {
            initializer.accept(session);
            session.getTransaction().setChangeListener(collector);
            Future<?> check = timer.scheduleWithFixedDelay(
                    () -> {
                        if (isAbandoned.getAsBoolean()) {
                            session.getActivity()
                                    .cancelStatement(new LivemirrorException(
                                            SqlState.CONNECTION_FAILURE, "connection to client lost"));
                        }
                    },
                    ABANDONMENT_CHECK_MILLIS,
                    ABANDONMENT_CHECK_MILLIS,
                    TimeUnit.MILLISECONDS);
            try {
                session.executeScript(script, maxRowCount + 1L);
            } finally {
                check.cancel(false);
            }
        } catch (LivemirrorException error) {
            return new ScriptOutcome(collector.getResults(), error);
        }
        return new ScriptOutcome(collector.getResults(), null);
    }

    /** Cancels the statement of a session on any node, if {@code secretKey} is that session's. */
    public void cancelStatement(int processId, int secretKey) {
        statusExchange.sendSignal(new SessionSignal(processId, secretKey, null, null, false, null));
    }

    @Override
    public void close() {
        timeoutTask.cancel(false);
        timer.shutdownNow();
    }
}
