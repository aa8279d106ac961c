package io.livemirror.query;

import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.cluster.snapshot.SnapshotRules;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.executor.Fragment;
import io.livemirror.execution.executor.GatewayServices;
import io.livemirror.execution.executor.PlanExecutor;
import io.livemirror.execution.executor.QueryRuntime;
import io.livemirror.execution.expression.DeferredEffects;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.SplittingSink;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanRewriter;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One query on its gateway: chooses the snapshot, waits for admission, runs the plan and fills the result. */
final class GatewayQuery {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayQuery.class);
    /** A horizon can pass a new snapshot before it is pinned, mainly while sources replay a backlog. */
    private static final int MAX_SNAPSHOT_ATTEMPTS = 20;

    /** A query that ends within this time of its first row, as a key lookup does, needs no lease. */
    private static final long UNLEASED_OUTPUT_MILLIS = 20;

    /** A remote fragment can still be computing for this long after its last report, since the nodes' ticks are not aligned. */
    private static final int REPORT_TIMEOUT_TICKS = 2 * QueryService.TICKS_PER_SECOND;

    static final long MIGRATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Services services;
    private final QueryRequest request;
    private final QueryTask task;
    private final ResultBuffer result;
    private final GroupAdmission groupAdmission;
    private final CostAdmission costAdmission;
    private long sampledCostNanos;
    private int blockedTickCount;
    private int unreportedTickCount = REPORT_TIMEOUT_TICKS;
    private int gatherCount;
    /** The threads that wait for the client to read. */
    private final AtomicInteger outputWaitCount = new AtomicInteger();

    private final CountDownLatch suspendedOrEnded = new CountDownLatch(1);
    /** The snapshot of a query that returns rows while it still reads its sources. */
    private volatile @Nullable QuerySnapshot streamedSnapshot;

    /** The snapshot that a replica could no longer pin, if that has ended the query. */
    private volatile @Nullable QuerySnapshot refusedSnapshot;

    private volatile GatherExecution.@Nullable Query gatherQuery;
    private volatile CostPrediction prediction = CostPrediction.NONE;

    /** Whether the plan is known to have no side effect, which a restart would have to undo. */
    private volatile boolean isRepeatable;

    /** The gateway's components. */
    record Services(
            QueryNode node,
            RemoteFragments remoteFragments,
            SnapshotChooser chooser,
            GatewaySnapshots snapshots,
            QueryCosts costs,
            CostPredictor predictor,
            GatewayAdmission admission,
            ScanWorkers workers) {}

    GatewayQuery(Services services, QueryRequest request, QueryOwner owner, AtomicLong reachedCostNanos) {

        this.services = services;

        this.request = request;
        task = services.node.scheduler().createTask(request.snapshotOptions().needsFreshResult(), owner);
        result = new ResultBuffer(task, services.node.options().spillSpace());
        task.setReleaseHandler(result::requestRelease);
        groupAdmission = new GroupAdmission(services.admission.groupPermits, task);
        costAdmission = new CostAdmission(services.admission, task, reachedCostNanos, result::tryRestart);
    }

    int getGroupId() {
        return task.getOwner().share().groupId();
    }

    private boolean isQueued() {
        return groupAdmission.isQueued() || costAdmission.isQueued();
    }

    private void releasePermits() {
        costAdmission.releasePermit();
        groupAdmission.releaseGroupPermit();
    }

    GroupLoad measureLoad() {
        if (isQueued()) {
            return new GroupLoad(0, 1);
        }
        return task.getOwner().countsAsRunning() && !groupAdmission.isSuspended()
                ? new GroupLoad(1, 0)
                : GroupLoad.NONE;
    }

    void onTick() {
        costAdmission.onTick(isRepeatable && !result.isSpilling());
        groupAdmission.onTick(
                !costAdmission.isQueued() && !result.hasSpace() && !result.isSpilling() && task.isWaitingForSignal());
        boolean isIdle = outputWaitCount.get() > 0 && (task.isWaitingForSignal() || blockedTickCount > 0);
        unreportedTickCount = task.takeCostReport() ? 0 : Math.min(unreportedTickCount + 1, REPORT_TIMEOUT_TICKS);
        // A query that spills runs ahead for another role's sake.
        if (isQueued() || result.isSpilling() || (isIdle && unreportedTickCount == REPORT_TIMEOUT_TICKS)) {
            result.recordTick(false);
        } else if (!isIdle || unreportedTickCount == 0) {
            result.recordTick(true);
        }
        GatherExecution.Query query = gatherQuery;
        if (blockedTickCount >= DownloadMonitor.STALLED_TICKS
                && services.node.downloads().isStalled()
                && query != null
                && query.hasMovableLocalPart()
                && result.tryRestart()) {
            releasePermits();
        }
    }

    QueryResult getResult() {
        return new LeasedResult(result, this::confirmStreamedSnapshot, this::restartIfViewWasStale);
    }

    void start(Runnable completionListener) {
        task.start(createBody(completionListener));
    }

    /** Runs the whole query on the session's thread. Returns false, with no row delivered, if it must run again on a thread of its own. */
    boolean runOnCaller(Runnable completionListener) {
        isRepeatable = true;
        task.runOnCaller(createBody(completionListener));
        if (task.hasAbandonedCallerThread()) {
            result.close();
            services.costs.recordLongRun(request.plan(), request.isAggregateCacheEnabled());
        }
        return !task.hasAbandonedCallerThread();
    }

    private Runnable createBody(Runnable completionListener) {
        return () -> {
            boolean isComplete = false;
            try {
                PlanStatistics statistics = executeQuery();
                isComplete = true;
                task.recordCpuTime();
                services.costs.recordScannedRows(
                        request.plan(),
                        request.isAggregateCacheEnabled(),
                        task.getUsage().scannedRowCount());
                result.finishRows(statistics);
            } catch (RuntimeException | Error e) {
                LivemirrorException error = QueryTask.convertFailure(e);
                if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
                    LOGGER.error("a query failed", e);
                }
                result.cancel(error);
            } finally {
                completionListener.run();
                releasePermits();
                if (isComplete && costAdmission.hasStarted()) {
                    services.costs.recordCost(request.plan(), request.isAggregateCacheEnabled(), task.getCostNanos());
                    services.costs.recordShapeUsage(prediction, task.getCostNanos(), costAdmission.getPeakBytes());
                } else if (costAdmission.hasStarted() && task.getCostNanos() > prediction.costNanos()) {
                    services.costs.recordIncompleteRun(
                            request.plan(), request.isAggregateCacheEnabled(), task.getCostNanos());
                    services.costs.recordShapeUsage(prediction, task.getCostNanos(), costAdmission.getPeakBytes());
                }
                streamedSnapshot = null;
                suspendedOrEnded.countDown();
            }
        };
    }

    /** Returns for how many calls in a row the query has used no CPU time although it waits for no node or client. For the timer. */
    int sampleBlockedTickCount() {
        long previousNanos = sampledCostNanos;
        sampledCostNanos = task.getLocalCostNanos();
        blockedTickCount = sampledCostNanos > previousNanos || task.isWaitingForSignal() ? 0 : blockedTickCount + 1;
        return blockedTickCount;
    }

    /** Ends the query for its client at once, although its threads may stay blocked. */
    void abandonQuery(LivemirrorException cause) {
        result.cancel(cause);
        releasePermits();
    }

    private @Nullable PlanStatistics executeQuery() {
        task.throwIfCancelled();
        groupAdmission.waitForGroup(() -> false);
        // The plan also exists folded, and encoded for other nodes.
        ThreadBudget.holdBytes(3 * PlanNodes.estimateRetainedBytes(request.plan()));
        PlanNodes.visitNodes(request.plan(), node -> {
            gatherCount += node instanceof Gather ? 1 : 0;
        });
        if (gatherCount == 0
                && !PlanRewriter.containsExpression(request.plan(), GatewayQuery::isSnapshotFunctionCall)) {
            return executePlan(null);
        }
        if (!isRepeatable) {
            isRepeatable = !PlanRewriter.containsExpression(request.plan(), ExpressionProperties::isSideEffectNode);
        }
        GatewaySnapshots.Transaction transaction = (GatewaySnapshots.Transaction) request.transactionSnapshot();
        QuerySnapshot kept = transaction == null ? null : transaction.retainSnapshot(request.snapshotOptions());
        NamedSnapshot named = request.snapshotOptions().namedSnapshot();
        if (named != null) {
            List<SourceDefinition> sources = SnapshotRules.selectSources(request.catalog(), request.snapshotOptions());
            SnapshotRules.checkNamedSnapshot(
                    named,
                    sources,
                    request.snapshotOptions(),
                    services.node.watermarks().getView());
            waitForAdmission();
            return executePlan(new QuerySnapshot(
                    new ReadTimestamps(named.timestampMicros()), sources, false, request, services.node));
        }
        if (kept != null) {
            try {
                waitForAdmission();
                services.chooser.checkSnapshot(kept, request.snapshotOptions());
                return executePlan(kept);
            } finally {
                services.snapshots.releaseSnapshot(kept);
            }
        }
        return executeAtNewSnapshot(transaction);
    }

    private @Nullable PlanStatistics executeAtNewSnapshot(GatewaySnapshots.@Nullable Transaction transaction) {
        List<SourceDefinition> selectedSources =
                SnapshotRules.selectSources(request.catalog(), request.snapshotOptions());
        // The later statements of a transaction can read any source.
        List<SourceDefinition> sources = transaction == null ? selectReadSources(selectedSources) : selectedSources;
        for (int attempt = 1; ; attempt++) {
            ReadTimestamps timestamps = chooseTimestamps(selectedSources, sources);
            boolean isStreamed = readsAfterFirstRow(request.plan());
            QuerySnapshot snapshot =
                    services.snapshots.createSnapshot(timestamps, sources, transaction != null || isStreamed, request);
            try {
                if (transaction != null) {
                    transaction.adoptSnapshot(snapshot, request.catalog(), request.snapshotOptions());
                }
                // Another session's lease keeps as_of_timestamp.
                boolean isOwn = !request.snapshotOptions().hasAsOfTimestamp();
                streamedSnapshot = isOwn && isStreamed && transaction == null ? snapshot : null;
                if (isOwn && (transaction != null || attempt > 1)) {
                    task.callBlocking(() -> {
                        snapshot.confirmLease(task::throwIfCancelled);
                        return true;
                    });
                }
                return executePlan(snapshot);
            } catch (LivemirrorException e) {
                if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                    throw e;
                }
                if (result.hasOutput() || attempt >= MAX_SNAPSHOT_ATTEMPTS) {
                    refusedSnapshot = snapshot;
                    throw services.chooser.explainRefusal(
                            timestamps.omitLateSources(sources), timestamps.snapshotMicros(), e);
                }
            } finally {
                services.snapshots.releaseSnapshot(snapshot);
            }
        }
    }

    /** Omits the sources that no gather of the plan names, unless that leaves none to give the snapshot a timestamp. */
    private List<SourceDefinition> selectReadSources(List<SourceDefinition> selectedSources) {
        List<@Nullable List<String>> nameLists = new ArrayList<>();
        PlanNodes.visitNodes(request.plan(), node -> {
            if (node instanceof Gather gather) {
                nameLists.add(gather.sourceNames());
            }
        });
        if (nameLists.contains(null)) {
            return selectedSources;
        }
        List<SourceDefinition> sources = selectedSources.stream()
                .filter(source -> nameLists.stream()
                        .anyMatch(names -> Objects.requireNonNull(names).contains(source.name())))
                .toList();
        return sources.isEmpty() ? selectedSources : sources;
    }

    /** Any other query starts again at a new snapshot if it loses its own. */
    private static boolean readsAfterFirstRow(PlanNode plan) {
        return switch (plan) {
            case Gather gather -> !PlanNodes.hasExchange(gather.input());
            case PlanNode.Aggregate _, PlanNode.Sort _, PlanNode.TopN _ -> false;
            // The gateway itself collects these rows, as a sample that it can do without.
            case PlanNode.Broadcast _ -> false;
            case PlanNode.Project _, PlanNode.Filter _, PlanNode.Limit _ ->
                readsAfterFirstRow(PlanNodes.getInputs(plan).getFirst());
            default -> true;
        };
    }

    private void confirmStreamedSnapshot() {
        QuerySnapshot snapshot = streamedSnapshot;
        try {
            if (snapshot != null) {
                var _ = suspendedOrEnded.await(UNLEASED_OUTPUT_MILLIS, TimeUnit.MILLISECONDS);
                snapshot.confirmLease(result::waitForSnapshot);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new LivemirrorException(SqlState.QUERY_CANCELED, "the session's thread was interrupted", e);
        }
    }

    /** The client has seen no row yet, so the statement can start again once this node knows a newer snapshot than the refused one. */
    private LivemirrorException restartIfViewWasStale(LivemirrorException failure) {
        QuerySnapshot snapshot = refusedSnapshot;
        try {
            return snapshot != null
                            && !(failure instanceof StatementRestartException)
                            && !request.snapshotOptions().hasAsOfTimestamp()
                            && !request.snapshotOptions().hasStalenessLimit()
                            && services.chooser.waitForNewerSnapshot(
                                    snapshot.getSources(), snapshot.getTimestampMicros())
                    ? new StatementRestartException(String.valueOf(failure.getMessage()), failure)
                    : failure;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return failure;
        }
    }

    /** The wait for a snapshot can be long, so it comes before admission and holds no permit. */
    private ReadTimestamps chooseTimestamps(List<SourceDefinition> selectedSources, List<SourceDefinition> sources) {
        Supplier<ReadTimestamps> choice = () -> services.chooser.chooseTimestamps(
                request.catalog(), selectedSources, sources, request.snapshotOptions(), task);
        ReadTimestamps timestamps = choice.get();
        // A migration is in the catalog a moment before its effects are in a snapshot.

        long deadlineNanos = System.nanoTime() + MIGRATION_TIMEOUT_NANOS;
        // The end of a lookup changes the catalog, which restarts the statement.
        boolean isLookupPending = BindingChecker.isLookupPending(request, sources);
        while ((BindingChecker.precedesMigration(request, sources, timestamps) || isLookupPending)
                && !request.snapshotOptions().hasAsOfTimestamp()
                && System.nanoTime() - deadlineNanos < 0) {
            ClusterWatermarks watermarks = services.node.watermarks();
            SnapshotChooser.waitForAdvance(watermarks, watermarks.getView(), MIGRATION_TIMEOUT_NANOS, task);
            try {
                timestamps = choice.get();
            } catch (StatementRestartException restart) {
                throw new StatementRestartException(
                        String.valueOf(restart.getMessage()),
                        new LivemirrorException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "a table of the query is incomplete at each snapshot so far, because its source keeps altering it or superseding its generated values"));
            }
        }
        return waitForAdmission() ? choice.get() : timestamps;
    }

    /** Returns whether the query had to wait. */
    private boolean waitForAdmission() {
        if (costAdmission.hasStarted()) {
            return false;
        }
        prediction = services.predictor.predictCost(request);
        // A dashboard's first run says nothing about the next, which uses the cache.
        boolean isReliable = task.hasFreshnessLimit() ? prediction.shapeHash() != null : prediction.isMeasured();
        task.setPredictedCost(isReliable ? prediction.costNanos() : 0);
        return costAdmission.waitForPermit(GatewayAdmission.chooseLane(request), prediction);
    }

    private @Nullable PlanStatistics executePlan(@Nullable QuerySnapshot snapshot) {
        request.evaluationContext().undoSideEffects();
        QueryNode node = services.node;
        QueryRuntime runtime = node.createRuntime(
                task,
                request.memoryLimitBytes(),
                new SnapshotEvaluationContext(
                        request.evaluationContext(),
                        snapshot == null ? null : snapshot.describeSnapshot(),
                        task,
                        new DeferredEffects()),
                request.isAggregateCacheEnabled() && request.snapshotOptions().namedSnapshot() == null,
                List.of(),
                request.isAnalyzed());
        GatherExecution.Query query = null;
        UnaryOperator<PlanNode> masker = snapshot == null
                ? UnaryOperator.identity()
                : new RowMasks(request.catalog().bindings(), snapshot, request.plan())::getMaskedNode;
        if (snapshot != null) {
            BindingChecker.checkScans(request, snapshot);
            result.setSnapshot(snapshot.describeSnapshot());
            ReplicaChooser replicas = new ReplicaChooser(node, services.remoteFragments, snapshot, task);
            query = new GatherExecution.Query(
                    node,
                    services.remoteFragments,
                    snapshot,
                    replicas,
                    new SplitAssigner(replicas, services.workers, services.remoteFragments, request),
                    services.predictor,
                    runtime,
                    request,
                    estimateScannedRowCount(),
                    services.costs.isCheap(request.plan(), request.isAggregateCacheEnabled()),
                    prediction.costNanos(),
                    readsAfterFirstRow(request.plan()),
                    new CopyOnWriteArrayList<>());
            gatherQuery = query;
        }
        List<DataType> types = PlanNodes.getOutputTypes(request.plan());
        PlanExecutor.executePlan(
                masker.apply(request.plan()),
                runtime,
                new ClusterServices(request, query),
                () -> batch -> outputBatch(types, batch));
        PlanStatistics counters = runtime.counters();
        return counters == null ? null : planned -> counters.getCounters(masker.apply(planned));
    }

    /** The first run of a dashboard must build its cache, however many rows it reads. */
    private long estimateScannedRowCount() {
        long rowCount = services.costs.getScannedRowCount(request.plan(), request.isAggregateCacheEnabled());
        return rowCount == QueryCosts.UNKNOWN_ROW_COUNT && prediction.shapeHash() != null && !task.hasFreshnessLimit()
                ? prediction.rowCount()
                : rowCount;
    }

    private void outputBatch(List<DataType> types, Batch batch) {
        if (batch.rowCount() > 0) {
            long batchBytes = batch.measureBytes();
            batch.splitBySize(
                    result.getCapacityBytes(),
                    (part, partBytes) -> outputPart(
                            types,
                            part,
                            partBytes,
                            Math.min(batchBytes, Math.max(partBytes, SplittingSink.TARGET_BATCH_BYTES))));
        }
    }

    private void outputPart(List<DataType> types, Batch batch, long byteCount, long retainedBytes) {
        if (!result.hasSpace()) {
            // From here the client sets the pace, and an idle cursor must not keep other queries out.
            costAdmission.releasePermit();
            suspendedOrEnded.countDown();
        }
        while (true) {
            outputWaitCount.incrementAndGet();
            try {
                task.waitForConsumer(retainedBytes, () -> result.hasSpace() || result.isSpilling());
            } finally {
                outputWaitCount.decrementAndGet();
            }
            boolean mustSpill = !result.hasSpace();
            // The query that waits for this one's memory can hold the group's last permit.
            groupAdmission.waitForGroup(result::isSpilling);
            ThreadBudget.reserveForVector(byteCount, 2);
            if (!mustSpill) {
                break;
            }
            if (result.isSpilling() && result.trySpillBatch(batch, byteCount)) {
                return;
            }
        }
        BatchBuilder copy = new BatchBuilder(types, batch.rowCount());
        copy.appendAll(batch);
        result.addBatch(copy.build(), copy.getRetainedBytes());
    }

    static boolean isSnapshotFunctionCall(Expression expression) {
        return expression instanceof Expression.Call call
                && (call.name().equals("snapshot_timestamp") || call.name().equals("late_sources"));
    }

    private record ClusterServices(QueryRequest request, GatherExecution.@Nullable Query query)
            implements GatewayServices {
        @Override
        public List<Batch> readVirtualTable(String qualifiedName) {
            return request.virtualTables().apply(qualifiedName);
        }

        @Override
        public List<Integer> listIndexedColumnIds(int tableId) {
            return request.catalog().listIndexedColumnIds(tableId);
        }

        @Override
        public List<String> listSourceNames() {
            return Objects.requireNonNull(query).snapshot().getSources().stream()
                    .map(SourceDefinition::name)
                    .toList();
        }

        @Override
        public void runFragment(
                Gather gather, Fragment fragment, OperatorContext context, Supplier<BatchSink> sinkFactory) {
            new GatherExecution(Objects.requireNonNull(query), gather, fragment, context, sinkFactory).produceRows();
        }
    }
}
