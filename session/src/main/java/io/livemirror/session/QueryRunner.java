package io.livemirror.session;

import io.livemirror.catalog.AccessControl;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.definition.relation.CatalogLookup;
import io.livemirror.definition.relation.Constants;
import io.livemirror.definition.relation.KnownEnums;
import io.livemirror.definition.relation.PolicySelector;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.definition.security.Authorization;
import io.livemirror.definition.security.Privileges;
import io.livemirror.definition.setting.SessionSettings;
import io.livemirror.definition.setting.Settings;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanRewriter;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.query.QueryRequest;
import io.livemirror.query.QueryResult;
import io.livemirror.query.ResultSnapshot;
import io.livemirror.query.StatementRestartException;
import io.livemirror.query.TransactionSnapshot;
import io.livemirror.sql.ast.ParsedStatement;
import io.livemirror.sql.ast.SessionStatement;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.explain.PlanFormatter;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.planner.PlannedQuery;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.Relation.Column;
import io.livemirror.sql.relation.RelationRead;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans a session's queries, checks their privileges and starts them on the gateway. */
final class QueryRunner {
    /** The errors that a catalog version which this node has not yet loaded could remove. */
    private static final Set<SqlState> STALE_CATALOG_STATES =
            EnumSet.of(SqlState.UNDEFINED_TABLE, SqlState.UNDEFINED_COLUMN, SqlState.INSUFFICIENT_PRIVILEGE);

    private static final int MAX_ATTEMPT_COUNT = 1000;
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(2);

    /** A plan, the catalog in which its names were resolved, and that catalog without the transaction's uncommitted DDL. */
    record Plan(
            PlannedQuery query,
            Catalog catalog,
            Catalog committedCatalog,
            Privileges privileges,
            @Nullable NamedSnapshot namedSnapshot) {}

    /** A running query with its plan. */
    record Execution(Plan plan, RowSource rows) {}

    private final SessionState state;
    private final boolean checksPrivileges;
    private final SessionSnapshots snapshots;

    /** The context of the query that {@link #runWithRestarts} is starting. */
    private @Nullable StatementContext attemptContext;

    /** Without {@code checksPrivileges}, only the owners of views are checked. That suits internal queries, which show no row. */
    QueryRunner(SessionState state, boolean checksPrivileges) {
        this.checksPrivileges = checksPrivileges;
        this.state = state;
        snapshots = new SessionSnapshots(state.service);
    }

    /** Returns the query that a statement runs, or null if it runs none. */
    static Statement.@Nullable Select findSelect(Statement statement) {
        return switch (statement) {
            case Statement.Select select -> select;
            case Statement.Explain explain -> explain.select();
            case Statement.CopyTo copy -> copy.select();
            case SessionStatement.DeclareCursor declare -> declare.select();
            default -> null;
        };
    }

    /** Fails if DDL has changed the columns that the client was told to expect. */
    static void requireSameTypes(@Nullable List<Column> expected, @Nullable List<Column> actual) {
        if (!Objects.equals(expected, actual)) {
            throw new ChangedResultTypeException();
        }
    }

    Plan planQuery(String text, Statement.Select select, List<DataType> declaredTypes) {
        return planQuery(text, select, declaredTypes, null);
    }

    private Plan planQuery(
            String text, Statement.Select select, List<DataType> declaredTypes, @Nullable ZoneId constantTimeZone) {
        state.confirmRights();
        Catalog newestCatalog = state.transaction.getNewestCatalog();
        try {
            return planAndAuthorize(text, select, declaredTypes, constantTimeZone);
        } catch (LivemirrorException exception) {
            if (STALE_CATALOG_STATES.contains(exception.getSqlState()) && loadNewerCatalog(newestCatalog)) {
                return planAndAuthorize(text, select, declaredTypes, constantTimeZone);
            }
            throw exception;
        }
    }

    List<Column> describeSelect(PreparedStatement statement) {
        return planStatement(statement).query.columns();
    }

    /** Starts the statement's query, and returns once its snapshot is chosen. */
    RowSource startQuery(
            PreparedStatement statement, List<Literal> parameters, @Nullable List<Column> expectedColumns) {
        return startExecution(statement, parameters, expectedColumns).rows;
    }

    Execution startExecution(
            PreparedStatement statement, List<Literal> parameters, @Nullable List<Column> expectedColumns) {
        return runWithRestarts(() -> {
            Plan plan = planExecution(statement);
            if (expectedColumns != null) {
                requireSameTypes(expectedColumns, plan.query.columns());
            }
            SnapshotOptions options = createSnapshotOptions(statement, plan);
            Runnable accessCheck = createAccessCheck(plan);
            RowSource rows = startRows(plan, parameters, options);
            rows.setAccessCheck(accessCheck);
            ResultSnapshot snapshot = rows.findSnapshot();
            if (snapshot != null) {
                snapshots.recordSnapshot(snapshot, plan.committedCatalog, options);
            }
            return new Execution(plan, rows);
        });
    }

    /**
     * Evaluates a VALUES list of constants and parameters on the session's thread, which saves a batch of inserts two thread switches
     * per row. Returns null for any other query, or if it must choose the transaction's snapshot.
     */
    @Nullable
    Execution tryEvaluateValues(PreparedStatement statement, List<Literal> parameters) {
        Plan plan = planStatement(statement);
        Transaction transaction = state.transaction;
        if (!(plan.query.plan() instanceof PlanNode.Values values)
                || !plan.query.reads().isEmpty()
                || (transaction.usesOneSnapshot() && !transaction.tables.hasSnapshot())
                || PlanRewriter.containsExpression(
                        values,
                        node -> !(node instanceof Literal
                                || node instanceof Expression.Parameter
                                || node instanceof Expression.Cast))) {
            return null;
        }
        StatementContext context = new StatementContext(state, plan.catalog, parameters);
        BatchBuilder rows = new BatchBuilder(values.types(), values.rows().size());
        for (List<Expression> row : values.rows()) {
            for (int index = 0; index < row.size(); index++) {
                rows.getColumn(index)
                        .appendValue(Literals.toVector(Constants.evaluateExpression(row.get(index), context), 1), 0);
            }
            rows.finishRow();
        }
        transaction.acquireSnapshot(plan.committedCatalog);
        return new Execution(plan, RowSource.ofBatch(rows.build(), OptionalLong.empty()));
    }

    /** Makes {@code pin} hold the newest state of all sources, and returns its timestamp. */
    long pinAllSources(TransactionSnapshot pin) {
        SnapshotOptions options = createSnapshotOptions(List.of());
        if (options.hasAsOfTimestamp()
                || !options.sourceNames().isEmpty()
                || !options.excludedSourceNames().isEmpty()
                || !state.settings.getValue(Settings.SNAPSHOT_NAME).isEmpty()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "this statement applies to the newest state of all sources; reset snapshot_name, as_of_timestamp, snapshot_sources and excluded_sources");
        }
        String sql = "SELECT snapshot_timestamp()";
        return runWithRestarts(() -> {
            try (RowSource rows = openRows(
                    submitQuery(
                            planQuery(sql, SqlParser.parseSelect(sql), List.of()),
                            List.of(),
                            options,
                            false,
                            () -> pin),
                    false)) {
                return rows.getSnapshotMicros().orElseThrow();
            }
        });
    }

    RowSource explainQuery(PreparedStatement statement, List<Literal> parameters, boolean analyze) {
        return runWithRestarts(() -> explainPlan(statement, parameters, analyze));
    }

    private Runnable createAccessCheck(Plan plan) {
        Authorization authorization = state.getAuthorization();
        Privileges privileges = plan.privileges;
        return () -> privileges.recheckRights(state.reauthorizeRole(authorization), state.getRoleCatalog());
    }

    private <T> T runWithRestarts(Supplier<T> execution) {
        long waitStartNanos = 0;
        boolean isWaiting = false;
        Runnable restart = state.transaction.prepareRestart();
        boolean hasEarlierSnapshot = state.transaction.hasChosenSnapshot();
        for (int attempt = 1; ; attempt++) {
            try {
                return execution.get();
            } catch (StatementRestartException exception) {
                if (hasEarlierSnapshot) {
                    throw exception;
                }
                if (attemptContext != null) {
                    attemptContext.undoSideEffects();
                }
                restart.run();
                waitStartNanos = isWaiting ? waitStartNanos : System.nanoTime();
                isWaiting |= exception.interruptsWait();
                exception.checkTimeout(System.nanoTime() - waitStartNanos);
                if (attempt == MAX_ATTEMPT_COUNT) {
                    exception.checkTimeout(Long.MAX_VALUE);
                    throw exception;
                }
            } finally {
                attemptContext = null;
            }
        }
    }

    private RowSource explainPlan(PreparedStatement statement, List<Literal> parameters, boolean analyze) {
        Plan plan = analyze ? planExecution(statement) : planStatement(statement);
        boolean scansHiddenRows = scansHiddenRows(plan);
        PlanStatistics statistics =
                !scansHiddenRows && listTables(plan).stream().allMatch(this::canReadWholeTable)
                        ? plan.query.estimates()
                        : _ -> Map.of();
        OptionalLong snapshotMicros = OptionalLong.empty();
        ResultSnapshot snapshot = null;
        if (analyze) {
            QueryResult result = submitQuery(plan, parameters, createSnapshotOptions(statement, plan), true);
            try (RowSource rows = openRows(result, scansHiddenRows)) {
                long rowCount = 0;
                for (Batch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
                    rowCount += batch.rowCount();
                }
                Map<String, Long> resultCounters = Map.of(PlanStatistics.ROW_COUNT, rowCount);
                statistics = scansHiddenRows
                        ? node -> node.equals(plan.query.plan()) ? resultCounters : Map.of()
                        : statistics.appendCounters(Objects.requireNonNull(result.getStatistics()));
                snapshotMicros = rows.getSnapshotMicros();
                snapshot = rows.findSnapshot();
            }
        }
        List<String> lines = new ArrayList<>(PlanFormatter.formatPlan(plan.query.plan(), statistics));
        if (analyze) {
            lines.add(String.format(Locale.ROOT, "Execution Time: %.3f ms", state.activity.getRunningNanos() / 1e6));
        }
        RowSource text = RowSource.ofText(lines.stream().map(List::of).toList(), 1, snapshotMicros);
        text.setSnapshot(snapshot);
        return text;
    }

    private Plan planAndAuthorize(
            String text, Statement.Select select, List<DataType> declaredTypes, @Nullable ZoneId constantTimeZone) {
        Catalog committed = state.transaction.getCommittedCatalog();
        Catalog catalog = committed;
        LivemirrorException conflict = null;
        if (state.transaction.getDefinitions() != null) {
            try {
                catalog = state.transaction.rebaseDefinitions(committed).catalog();
            } catch (LivemirrorException exception) {
                conflict = exception;
                catalog = state.transaction.getNewestCatalog();
            }
        }
        Catalog transactionCatalog = catalog;
        SnapshotCatalog named = SnapshotCatalog.resolveSetting(state, catalog);
        catalog = named == null ? catalog : named.catalog();
        CatalogLookup lookup =
                named == null ? createLookup(catalog) : createLookup(catalog).withViewTables(named::adaptTable);
        Catalog roleCatalog = state.getRoleCatalog();
        Catalog base = conflict == null
                ? committed
                : Objects.requireNonNull(state.transaction.getDefinitions()).base();
        PolicySelector policies = new PolicySelector(
                catalog, roleCatalog, base.nextId(), checksPrivileges ? state.getCurrentRole() : null);
        PlannedQuery query = state.service.planner.planQuery(
                text.concat(policies.formatPlanVariant()),
                select,
                declaredTypes,
                (state.settings.getValue(Settings.REFERENCE_SOURCES) ? lookup : lookup.ignoreReferenceSources())
                        .withPolicies(policies),
                state.settings.getValue(Settings.EXCHANGE_MIN_ROWS),
                state.service.samples.createSource(committed, state.service.statistics, this::canReadWholeTable),
                constantTimeZone);
        Privileges privileges = Privileges.requireSelect(
                state.getCurrentRole(),
                checksPrivileges
                        ? query.reads()
                        : query.reads().stream()
                                .filter(RelationRead::isThroughView)
                                .toList(),
                state.settings.getValue(Settings.SNAPSHOT_SOURCES),
                catalog,
                transactionCatalog,
                base,
                roleCatalog);
        PolicyRules.checkSettings(
                query.reads(),
                catalog,
                state.settings,
                this::canReadWholeTable,
                new PartialViews(query.reads(), catalog, roleCatalog, state.getCurrentRole(), false));
        state.transaction.requireFirstDefinitions(query.reads(), committed);
        if (conflict != null
                && (!listWritableTables(query, catalog).isEmpty() || !readsSameRelations(query, catalog, committed))) {
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the transaction's changes conflict with what the query reads: " + conflict.getMessage(),
                    conflict);
        }
        return new Plan(query, catalog, committed, privileges, named == null ? null : named.snapshot());
    }

    private boolean scansHiddenRows(Plan plan) {
        return Privileges.scansHiddenRows(state.getCurrentRole(), state.getRoleCatalog(), plan.query.reads());
    }

    private boolean canReadWholeTable(TableSchema table) {
        return Privileges.canReadWholeTable(state.getCurrentRole(), state.getRoleCatalog(), table);
    }

    CatalogLookup createLookup(Catalog catalog) {
        return new CatalogLookup(catalog, state.getSearchPath(), state.service.statistics::getStatistics);
    }

    private boolean loadNewerCatalog(Catalog catalog) {
        // The query's own error is more useful than the object store's.
        return state.service
                        .environment
                        .propagator()
                        .tryConfirmCatalog(CATALOG_TIMEOUT)
                        .version()
                > catalog.version();
    }

    private boolean readsSameRelations(PlannedQuery query, Catalog first, Catalog second) {
        SearchPath searchPath = state.getSearchPath();
        return query.reads().stream()
                .map(RelationRead::relation)
                .allMatch(relation -> Objects.equals(
                        searchPath.findRelation(first, relation.schemaName(), relation.name()),
                        searchPath.findRelation(second, relation.schemaName(), relation.name())));
    }

    private Plan planStatement(PreparedStatement statement) {
        ParsedStatement parsed = Objects.requireNonNull(statement.parsed());
        Statement.Select select = Objects.requireNonNull(findSelect(parsed.statement()));
        ZoneId constantTimeZone = state.getTimeZone().equals(statement.timeZone()) ? null : statement.timeZone();
        Plan plan = planQuery(parsed.text(), select, statement.declaredTypes(), constantTimeZone);
        List<DataType> types = plan.query.parameterTypes();
        // The values were parsed with the types inferred at preparation, which DDL can have changed since.
        return types.equals(statement.parameterTypes().subList(0, types.size()))
                ? plan
                : planQuery(parsed.text(), select, statement.parameterTypes(), constantTimeZone);
    }

    /** Other nodes know only committed definitions, so a query cannot scan a table or source that is still pending. */
    private Plan planExecution(PreparedStatement statement) {
        Plan plan = planOnNewestRows(statement);
        PendingDefinitions definitions = state.transaction.getDefinitions();
        if (definitions == null
                || plan.namedSnapshot != null
                || listTables(plan).stream().noneMatch(table -> isPending(table, plan, definitions))) {
            return plan;
        }
        if (state.transaction.isExplicit() || definitions.changesRows()) {
            throw LivemirrorException.createUnsupported(
                    "reading a table in the transaction that changed its definition or the sources (COMMIT first)");
        }
        state.transaction.commitDefinitions();
        state.transaction.discardSnapshot();
        return planStatement(statement);
    }

    /** A commit on another node can have missed this one, so the catalog is confirmed before it supplies a table's rows. */
    private Plan planOnNewestRows(PreparedStatement statement) {
        Plan plan = planStatement(statement);
        Transaction transaction = state.transaction;
        boolean needsConfirmation = transaction.usesOneSnapshot()
                ? !transaction.tables.hasSnapshot()
                        && !plan.committedCatalog
                                .getWorkspaces()
                                .getPersistentTables()
                                .isEmpty()
                : !listWritableTables(plan.query, plan.catalog).stream().allMatch(WritableTable::isTemporary);
        return needsConfirmation
                        && state.service
                                        .environment
                                        .propagator()
                                        .confirmCatalog()
                                        .version()
                                > plan.committedCatalog.version()
                ? planStatement(statement)
                : plan;
    }

    private static List<WritableTable> listWritableTables(PlannedQuery query, Catalog catalog) {
        List<WritableTable> tables = new ArrayList<>();
        for (RelationRead read : query.reads()) {
            if (read.relation() instanceof Relation.MirroredTable table && table.isWritable()) {
                tables.add(Objects.requireNonNull(
                        catalog.getWorkspaces().tables().get(table.schema().id())));
            }
        }
        return tables;
    }

    /** The plan's catalog extends its committed one, so an id and a version mean the same in both. */
    private static boolean isPending(TableSchema table, Plan plan, PendingDefinitions definitions) {
        TableDefinition committed = plan.committedCatalog.tables().get(table.id());
        return definitions.changesSources()
                || committed == null
                || committed.schema().version() != table.version();
    }

    private static List<TableSchema> listTables(Plan plan) {
        List<TableSchema> tables = new ArrayList<>();
        for (RelationRead read : plan.query.reads()) {
            if (read.relation() instanceof Relation.MirroredTable table && !table.isWritable()) {
                tables.add(table.schema());
            }
        }
        return tables;
    }

    /** Without its reference source, a table would look empty. */
    private void requireReferenceSources(Plan plan) {
        List<String> selectedNames = state.settings.getValue(Settings.SNAPSHOT_SOURCES);
        List<String> excludedNames = state.settings.getValue(Settings.EXCLUDED_SOURCES);
        for (RelationRead read : plan.query.reads()) {
            if (!(read.relation() instanceof Relation.MirroredTable table)) {
                continue;
            }
            String sourceName = table.referenceSourceName();
            if (sourceName != null
                    && (excludedNames.contains(sourceName)
                            || !(selectedNames.isEmpty() || selectedNames.contains(sourceName)))) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "table \"%s\" is read from its reference source \"%s\", which snapshot_sources or excluded_sources leaves out; include that source, or choose another with ALTER TABLE ... SET REFERENCE SOURCE"
                                .formatted(table.schema().formatName(), sourceName));
            }
        }
    }

    private QueryResult submitQuery(Plan plan, List<Literal> parameters, SnapshotOptions options, boolean isAnalyzed) {
        return submitQuery(
                plan, parameters, options, isAnalyzed, () -> state.transaction.acquireSnapshot(plan.committedCatalog));
    }

    private QueryResult submitQuery(
            Plan plan,
            List<Literal> parameters,
            SnapshotOptions options,
            boolean isAnalyzed,
            Supplier<@Nullable TransactionSnapshot> sharedSnapshot) {
        if (options.hasAsOfTimestamp() && !listTables(plan).isEmpty()) {
            snapshots.requireHeldDefinitions(
                    plan.query.reads(),
                    plan.committedCatalog,
                    options,
                    state.settings.getValue(Settings.AS_OF_DEFINITION_VERSION));
        }
        // A client such as Trino unites one such query per source, and would get each row of the table from all of
        // them.
        if (options.hasAsOfTimestamp()
                && !listWritableTables(plan.query, plan.catalog).stream().allMatch(WritableTable::isTemporary)) {
            throw LivemirrorException.createUnsupported(
                    "reading a writable table with as_of_timestamp or through Trino");
        }
        requireReferenceSources(plan);
        if (options.hasStalenessLimit()) {
            // An internal query, such as the check of a unique key, returns no row of a table that it names.
            ViewSnapshots.requireFreshViews(
                    plan.query.reads().stream()
                            .filter(read -> checksPrivileges || read.isThroughView())
                            .toList(),
                    plan.catalog,
                    options.maxStalenessMicros(),
                    state.service.environment.watermarks());
        }
        KnownEnums.requireSameStagedLabels(
                plan.catalog, plan.query.reads(), state.settings.getValue(Settings.SNAPSHOT_SOURCES));
        Transaction transaction = state.transaction;
        if (transaction.usesOneSnapshot()) {
            state.repeatedReads.recordReads(plan.query.reads(), state.settings, transaction);
        }
        for (WritableTable table : listWritableTables(plan.query, plan.catalog)) {
            transaction.tables.retainFiles(table);
            transaction.reads.recordRead(table, plan.committedCatalog.getWorkspaces());
        }
        Map<Integer, WritableTable> writableTables =
                plan.catalog.getWorkspaces().tables();
        StatementContext context =
                new StatementContext(state, plan.catalog, parameters, checksPrivileges ? null : findViewOwner(plan));
        attemptContext = context;
        QueryRequest request = new QueryRequest(
                plan.query.plan(),
                plan.namedSnapshot == null ? plan.committedCatalog : plan.catalog,
                context,
                context::readVirtualTable,
                options,
                tableId -> writableTables.containsKey(tableId)
                        ? writableTables.get(tableId).countRows()
                        : state.service.statistics.getLastRowCount(tableId),
                sharedSnapshot.get(),
                state.settings.getValue(Settings.AGGREGATE_CACHE),
                state.settings.getValue(Settings.QUERY_MEMORY_LIMIT),
                state.activity.getProcessId(),
                isAnalyzed,
                state.settings.getValue(Settings.SCAN_STRIPE_ROWS),
                state.memory
                        .getResources()
                        .createOwner(
                                plan.query.reads().stream()
                                        .anyMatch(read -> read.relation() instanceof Relation.MirroredTable),
                                state.isMonitoring));
        state.service.environment.connectors().checkQuery(request);
        return startUnlessCopied(plan, request);
    }

    /** If a table cannot be compared yet, the query itself waits or has the better error. It must not answer unchecked. */
    private QueryResult startUnlessCopied(Plan plan, QueryRequest request) {
        Supplier<@Nullable LivemirrorException> check =
                () -> state.service.copies.findError(plan, request, comparison -> startCancellable(comparison, false));
        QueryResult result = null;
        try {
            LivemirrorException error;
            try {
                error = check.get();
            } catch (LivemirrorException exception) {
                if (exception.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                    throw exception;
                }
                result = startCancellable(request, scansHiddenRows(plan));
                result.waitForSnapshot();
                error = check.get();
            }
            if (error != null) {
                throw error;
            }
            return result != null ? result : state.service.environment.gateway().startQuery(request);
        } catch (RuntimeException exception) {
            if (result != null) {
                result.close();
            }
            throw exception;
        }
    }

    private QueryResult startCancellable(QueryRequest request, boolean scansHiddenRows) {
        QueryResult result = state.service.environment.gateway().startQuery(request);
        try {
            state.activity.attachQuery(result, scansHiddenRows);
            return result;
        } catch (RuntimeException exception) {
            result.close();
            throw exception;
        }
    }

    /** Returns the owner of the view that the query names, or null if it names none. The first superuser stands for all of them. */
    private static @Nullable RoleDefinition findViewOwner(Plan plan) {
        return plan.query.reads().stream()
                .filter(read -> !read.isThroughView() && read.relation() instanceof Relation.View)
                .findFirst()
                .map(read ->
                        plan.catalog.getAccess().getOwnerId(SearchPath.getRelationId(plan.catalog, read.relation())))
                .flatMap(ownerId -> plan.catalog.roles().values().stream()
                        .filter(role ->
                                ownerId == AccessControl.SUPERUSERS_ID ? role.administrator() : role.id() == ownerId)
                        .findFirst())
                .orElse(null);
    }

    private RowSource openRows(QueryResult result, boolean scansHiddenRows) {
        try {
            state.activity.attachQuery(result, scansHiddenRows);
            RowSource rows =
                    new RowSource(_ -> readBatch(result, scansHiddenRows), result.waitForSnapshot(), result::close);
            rows.setSnapshot(result.findSnapshot());
            rows.setBufferedReadListener(result::recordRead);
            return rows;
        } catch (RuntimeException exception) {
            result.close();
            throw exception;
        }
    }

    private @Nullable Batch readBatch(QueryResult result, boolean scansHiddenRows) {
        state.activity.attachQuery(result, scansHiddenRows);
        return result.readBatch();
    }

    private SnapshotOptions createSnapshotOptions(PreparedStatement statement, Plan plan) {
        Statement.Select select = Objects.requireNonNull(
                findSelect(Objects.requireNonNull(statement.parsed()).statement()));
        SnapshotOptions options = createSnapshotOptions(select.stalenessHints());
        options = options.withLateSources(getMaxLateSourceCount(plan), snapshots.getEarlierReads(options));
        options = select.subscriptionInterval() == null ? options : options.forSubscription();
        return plan.namedSnapshot != null
                ? options.withNamedSnapshot(plan.namedSnapshot)
                : snapshots.addJoinTimestamp(options, plan.committedCatalog);
    }

    /** An internal query, such as the refresh of a materialized view, tells no reader of late sources. */
    private int getMaxLateSourceCount(Plan plan) {
        return checksPrivileges && findLateSourceProblem(plan) == null
                ? Math.clamp(state.settings.getValue(Settings.MAX_LATE_SOURCES), 0, Integer.MAX_VALUE)
                : 0;
    }

    /** Returns why {@code max_late_sources} does not apply to the query, or null if it does or is 0. */
    private @Nullable String findLateSourceProblem(Plan plan) {
        return state.settings.getValue(Settings.MAX_LATE_SOURCES) == 0
                ? null
                : PolicyRules.findLateSourceProblem(new PartialViews(
                        plan.query.reads(), plan.catalog, state.getRoleCatalog(), state.getCurrentRole(), true));
    }

    private RowSource startRows(Plan plan, List<Literal> parameters, SnapshotOptions options) {
        try {
            return openRows(submitQuery(plan, parameters, options, false), scansHiddenRows(plan));
        } catch (LivemirrorException exception) {
            // A late source fails with 55000 if the connection has read a newer snapshot.
            SqlState sqlState = exception.getSqlState();
            String problem =
                    sqlState == SqlState.SNAPSHOT_TOO_OLD || sqlState == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
                            ? findLateSourceProblem(plan)
                            : null;
            throw problem == null
                    ? exception
                    : new LivemirrorException(
                            sqlState,
                            exception.getMessage() + "; max_late_sources does not apply, because " + problem,
                            exception);
        }
    }

    private SnapshotOptions createSnapshotOptions(List<String> stalenessHints) {
        SessionSettings settings = state.settings;
        long maxStalenessMicros = stalenessHints.isEmpty()
                ? settings.getValue(Settings.MAX_STALENESS)
                : stalenessHints.stream()
                        .mapToLong(hint -> Settings.MAX_STALENESS.parseValue(hint, state.getTimeZone()))
                        .filter(limit -> limit != Settings.OFF)
                        .min()
                        .orElse(Settings.OFF);
        long minTimestampMicros = settings.getValue(Settings.MIN_SNAPSHOT_TIMESTAMP);
        long asOfTimestampMicros = settings.getValue(Settings.AS_OF_TIMESTAMP);
        return new SnapshotOptions(
                maxStalenessMicros == Settings.OFF ? SnapshotOptions.NO_STALENESS_LIMIT : maxStalenessMicros,
                settings.getValue(Settings.STALENESS_WAIT),
                minTimestampMicros == Settings.OFF ? SnapshotOptions.NO_MIN_TIMESTAMP : minTimestampMicros,
                settings.getValue(Settings.SNAPSHOT_SOURCES),
                settings.getValue(Settings.EXCLUDED_SOURCES),
                asOfTimestampMicros == Settings.OFF ? SnapshotOptions.NEWEST_TIMESTAMP : asOfTimestampMicros);
    }
}
