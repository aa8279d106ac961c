package io.livemirror.execution.executor;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.aggregate.Aggregations;
import io.livemirror.execution.aggregate.GroupTopNSink;
import io.livemirror.execution.exchange.ExchangeOperator;
import io.livemirror.execution.exchange.ExchangePeers;
import io.livemirror.execution.exchange.StageNetwork;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.BlockingOperator;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.FilterSink;
import io.livemirror.execution.operator.GroupingSetSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.KeyFilterSink;
import io.livemirror.execution.operator.LimitOperator;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.PartitionedRows;
import io.livemirror.execution.operator.ProjectSink;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.operator.SinkPool;
import io.livemirror.execution.operator.SplittingSink;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.operator.TableFunctionSink;
import io.livemirror.execution.operator.sort.DistinctOnSink;
import io.livemirror.execution.operator.sort.SetOperationOperator;
import io.livemirror.execution.operator.sort.SortOperator;
import io.livemirror.execution.operator.window.WindowOperator;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.Apply;
import io.livemirror.execution.plan.PlanNode.BindReferences;
import io.livemirror.execution.plan.PlanNode.Broadcast;
import io.livemirror.execution.plan.PlanNode.CteScan;
import io.livemirror.execution.plan.PlanNode.DistinctOn;
import io.livemirror.execution.plan.PlanNode.Exchange;
import io.livemirror.execution.plan.PlanNode.ExpandGroupingSets;
import io.livemirror.execution.plan.PlanNode.Filter;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNode.GroupTopN;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNode.Limit;
import io.livemirror.execution.plan.PlanNode.Project;
import io.livemirror.execution.plan.PlanNode.RecursiveUnion;
import io.livemirror.execution.plan.PlanNode.SetOperation;
import io.livemirror.execution.plan.PlanNode.Sort;
import io.livemirror.execution.plan.PlanNode.TableFunction;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNode.TopN;
import io.livemirror.execution.plan.PlanNode.UnionAll;
import io.livemirror.execution.plan.PlanNode.Values;
import io.livemirror.execution.plan.PlanNode.VirtualScan;
import io.livemirror.execution.plan.PlanNode.Window;
import io.livemirror.execution.plan.PlanNode.With;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.plan.SortKey;
import io.livemirror.execution.scan.GatewayTables;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.TableScans;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs a plan, or a fragment of one, on the calling query thread and its helpers. Each node wraps the sinks of its
 * consumer in its own and runs its input with those, so a pipeline extends from a scan or a blocking operator to the next
 * blocking operator. Runtime filters travel in the same direction as the sinks.
 */
public final class PlanExecutor {
    private static final IdentityHashMap<Exchange, ExchangePeers> NO_PEERS = new IdentityHashMap<>(0);

    private final QueryRuntime runtime;
    private final @Nullable GatewayServices gateway;
    /** Set while the gateway runs the upper part of a fragment itself. */
    private @Nullable FragmentDispatch dispatch;

    private boolean collectsGather;

    /** Empty unless the fragment runs on several nodes. */
    private IdentityHashMap<Exchange, ExchangePeers> peersByExchange = NO_PEERS;

    private @Nullable Fragment fragment;
    /** Sinks that {@link TopGroups} puts before an aggregate, by its identity. */
    private Function<Aggregate, @Nullable UnaryOperator<BatchSink>> aggregateFilters = _ -> null;

    private PlanExecutor(QueryRuntime runtime, @Nullable GatewayServices gateway) {
        this.runtime = runtime;
        this.gateway = gateway;
    }

    public static void executePlan(
            PlanNode plan, QueryRuntime runtime, GatewayServices gateway, Supplier<BatchSink> sinkFactory) {
        ExecutionScope scope = new ExecutionScope(
                runtime.evaluationContext(), List.of(), Map.of(), Map.of(), Map.of(), new IdentityHashMap<>(0));
        new PlanExecutor(runtime, gateway).createProducer(plan, scope).produceRows(List.of(), sinkFactory);
    }

    /** Without {@code network}, this node has all sources, and exchanges move nothing. */
    public static void executeFragment(
            Fragment fragment,
            List<PinnedSource> sources,
            @Nullable StageNetwork network,
            QueryRuntime runtime,
            Supplier<BatchSink> sinkFactory) {
        ExecutionScope scope =
                new ExecutionScope(null, sources, Map.of(), fragment.broadcasts(), Map.of(), new IdentityHashMap<>(0));
        PlanExecutor executor = new PlanExecutor(runtime, null);
        executor.fragment = fragment;
        if (network != null) {
            IdentityHashMap<Exchange, ExchangePeers> peers = new IdentityHashMap<>();
            PlanNodes.visitNodes(fragment.plan(), node -> {
                if (node instanceof Exchange exchange) {
                    peers.put(exchange, network.getPeers(peers.size()));
                }
            });
            executor.peersByExchange = peers;
        }
        executor.createProducer(fragment.plan(), scope).produceRows(fragment.filters(), sinkFactory);
    }

    PlanExecutor withDispatch(FragmentDispatch newDispatch) {
        PlanExecutor executor = new PlanExecutor(runtime, gateway);
        executor.dispatch = newDispatch;
        return executor;
    }

    /** Returns an executor of a {@link Gather} whose consumer keeps all its rows. */
    PlanExecutor forCollectedGather() {
        PlanExecutor executor = new PlanExecutor(runtime, gateway);
        executor.collectsGather = true;
        return executor;
    }

    /** Returns an executor in which the input of {@code aggregate} passes through the sinks of {@code filter}. */
    PlanExecutor withAggregateFilter(Aggregate aggregate, UnaryOperator<BatchSink> filter) {
        PlanExecutor executor = new PlanExecutor(runtime, gateway);
        executor.peersByExchange = peersByExchange;
        executor.fragment = fragment;
        IdentityHashMap<Aggregate, UnaryOperator<BatchSink>> filters = new IdentityHashMap<>(1);
        filters.put(aggregate, filter);
        executor.aggregateFilters = filters::get;
        return executor;
    }

    /** Returns null unless {@code node} is an exchange between several nodes. */
    @Nullable
    ExchangePeers findPeers(PlanNode node) {
        return node instanceof Exchange exchange ? peersByExchange.get(exchange) : null;
    }

    /** Returns whether other nodes wait for this one to run {@code input}, even if it needs none of its rows. */
    boolean isAwaitedByPeers(PlanNode input) {
        Fragment.Stage stage = fragment == null ? null : fragment.stage();
        return stage != null && PlanNodes.hasExchange(input);
    }

    RowProducer createProducer(PlanNode node, ExecutionScope scope) {
        return (filters, sinkFactory) -> {
            try (NodeContext context = createContext(node)) {
                Supplier<BatchSink> sinks = runtime.counters() == null
                        ? sinkFactory
                        : countRows(OperatorProfiler.bindToCurrentOperator(sinkFactory), context);
                NodeRun run = new NodeRun(
                        this,
                        scope,
                        context,
                        filters,
                        mayWidenBatches(node) ? () -> new SplittingSink(sinks.get()) : sinks);
                if (runtime.counters() == null) {
                    executeNode(node, run);
                } else {
                    OperatorProfiler.runAsOperator(context, () -> executeNode(node, run));
                }
            }
        };
    }

    QueryRuntime getRuntime() {
        return runtime;
    }

    NodeContext createContext(PlanNode node) {
        return new NodeContext(runtime, node);
    }

    private void executeNode(PlanNode node, NodeRun run) {
        NodeContext context = run.context();
        switch (node) {
            case TableScan scan -> executeScan(run.scope().bindNode(scan, TableScan.class), run);
            case Values values -> executeValues(values, run);
            case VirtualScan scan ->
                run.outputMorsels(MorselSource.ofBatches(
                        runtime.task().callBlocking(() -> getGateway().readVirtualTable(scan.qualifiedName()))));
            case CteScan scan ->
                context.runPipeline(
                        run.scope().getCte(scan.cteId()).getMorsels(),
                        KeyFilterSink.applyFilters(run.filters(), run.sinks()));
            case TableFunction function -> {
                Expression.Call call =
                        run.scope().bindNode(function, TableFunction.class).call();
                run.evaluateInput(
                        function.input(),
                        List.of(),
                        List.of(call),
                        output -> new TableFunctionSink(call, function.hasOrdinality(), context, output));
            }
            case Filter filter -> {
                Expression predicate = run.scope().bindExpression(filter.predicate());
                run.evaluateInput(
                        filter.input(),
                        run.filters(),
                        List.of(predicate),
                        output -> new FilterSink(run.compileExpression(predicate), output));
            }
            case Project project -> executeProject(run.scope().bindNode(project, Project.class), run);
            case Aggregate aggregate -> executeAggregate(aggregate, run);
            case ExpandGroupingSets expand -> {
                List<DataType> inputTypes = PlanNodes.getOutputTypes(expand.input());
                run.streamInput(expand.input(), List.of(), output -> new GroupingSetSink(expand, inputTypes, output));
            }
            case Join join -> JoinExecution.executeJoin(join, run);
            case Apply apply -> SubqueryExecution.executeApply(apply, run);
            case BindReferences bind -> SubqueryExecution.executeBind(bind, run);
            case Sort sort -> executeSort(sort.input(), sort.keys(), SortOperator.NO_LIMIT, run);
            case TopN topN ->
                executeSort(
                        topN.input(),
                        topN.keys(),
                        RowCounts.evaluate(topN.limit(), topN.offset(), run).endIndex(),
                        run);
            case GroupTopN topN ->
                run.streamInput(topN.input(), List.of(), output -> new GroupTopNSink(topN, context, output));
            case Limit limit -> {
                RowCounts counts = RowCounts.evaluate(limit.limit(), limit.offset(), run);
                KeyColumns ties = KeyColumns.ofInput(PlanNodes.getOutputTypes(limit.input()), limit.tieColumns());
                new LimitOperator(counts.offset(), counts.endIndex(), ties)
                        .produceRows(run.getInput(limit.input()), context, run.sinks());
            }
            case DistinctOn distinct -> {
                KeyColumns keys = KeyColumns.ofInput(PlanNodes.getOutputTypes(distinct.input()), distinct.keyColumns());
                run.streamInput(distinct.input(), List.of(), output -> new DistinctOnSink(keys, output));
            }
            case Window window -> executeWindow(run.scope().bindNode(window, Window.class), run);
            case UnionAll union -> union.inputs().forEach(input -> run.streamInput(input, List.of(), output -> output));
            case SetOperation operation ->
                new SetOperationOperator(operation, context)
                        .produceRows(run.getInput(operation.left()), run.getInput(operation.right()), run.sinks());
            case With with -> CteExecution.executeWith(with, run);
            case RecursiveUnion union -> CteExecution.executeRecursiveUnion(union, run);
            case Gather gather -> new FragmentDispatch(gather, collectsGather, getGateway()).executeGather(run);
            case Exchange exchange -> executeExchange(exchange, run);
            case Broadcast broadcast -> run.streamInput(broadcast.input(), run.filters(), output -> output);
        }
    }

    private void executeScan(TableScan scan, NodeRun run) {
        List<ColumnFilter> filters = run.filters().stream()
                .map(filter -> filter.adaptToScan(scan.filter()))
                .toList();
        List<PinnedSource> sources = gateway == null
                ? run.scope().sources()
                : List.of(new PinnedSource(
                        0,
                        "",
                        runtime.evaluationContext()
                                .getService(GatewayTables.class)
                                .pinTable(scan.table().id())));
        run.outputMorsels(TableScans.open(scan, sources, filters, run.context()));
    }

    private static void executeValues(Values values, NodeRun run) {
        int batchCount = Math.ceilDiv(values.rows().size(), Batch.TARGET_ROW_COUNT);
        run.outputMorsels(MorselSource.ofReader(Math.min(1, batchCount), (_, sink) -> {
            for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
                int start = batchIndex * Batch.TARGET_ROW_COUNT;
                BatchBuilder builder = new BatchBuilder(values.types());
                for (List<Expression> row : values.rows()
                        .subList(
                                start,
                                Math.min(
                                        start + Batch.TARGET_ROW_COUNT,
                                        values.rows().size()))) {
                    for (int column = 0; column < row.size(); column++) {
                        builder.getColumn(column).appendValue(run.evaluateScalar(row.get(column)), 0);
                    }
                    builder.finishRow();
                }
                sink.accept(builder.build());
            }
        }));
    }

    private static void executeProject(Project project, NodeRun run) {
        List<Expression> expressions = project.expressions();
        List<ColumnFilter> filters =
                ColumnFilter.remapColumns(run.filters(), column -> PlanNodes.findInputColumn(project, column));
        run.evaluateInput(
                project.input(),
                filters,
                expressions,
                output -> new ProjectSink(expressions, run.context().getEvaluationContext(), output));
    }

    private void executeAggregate(Aggregate aggregate, NodeRun run) {
        List<Integer> groupColumns = aggregate.groupColumns();
        List<ColumnFilter> filters = ColumnFilter.remapColumns(
                run.filters(), column -> column < groupColumns.size() ? groupColumns.get(column) : -1);
        GroupLimit limit = findGroupLimit(aggregate);
        SinkPool sinks =
                new SinkPool(limit == null ? run.sinks() : StreamingSink.mapBatches(run.sinks(), limit::countOutput));
        PartitionedRows partitions = aggregate.step() == Aggregate.Step.PARTIAL
                ? null
                : tryExchangePartitions(aggregate.input(), groupColumns, filters, run);
        UnaryOperator<BatchSink> inputFilter = aggregateFilters.apply(aggregate);
        MorselSource result = partitions == null
                ? null
                : Aggregations.aggregatePartitions(aggregate, partitions, run.filters(), run.context());
        // Cached partial results ignore the runtime filters, but cost far less than a filtered scan.
        if (result == null
                && inputFilter == null
                && mayUseAggregateCache()
                && !run.scope().sources().isEmpty()
                && run.scope().references().isEmpty()
                && !(TopGroups.skipProjections(aggregate.input()) instanceof TableScan scan
                        && TableScans.isSelective(scan, run.scope().sources().getFirst()))) {
            result = Aggregations.tryRunOverScan(aggregate, run.scope().sources(), run.context());
            if (result == null) {
                result = JoinCacheExecution.tryRunAggregate(aggregate, fragment == null ? null : fragment.stage(), run);
            }
        }
        if (result == null) {
            BlockingOperator operator = Aggregations.create(aggregate, run.context(), sinks);
            UnaryOperator<BatchSink> sinkWrapper =
                    inputFilter != null ? inputFilter : limit != null ? limit::sampleInput : UnaryOperator.identity();
            getAggregateInput(aggregate, sinks, run)
                    .produceRows(filters, () -> sinkWrapper.apply(operator.createSink()));
            result = operator.finishInput();
        }
        run.context().runPipeline(result, sinks);
        sinks.finishSinks(run.context());
    }

    /** The cache would take the second attempt of a query's first run for its second run. */
    boolean mayUseAggregateCache() {
        return fragment == null || fragment.maxGroupCount() != Fragment.GROUP_LIMIT_EXCEEDED;
    }

    /** The only state of a shard key needs no hash table, so the input passes its results to {@code resultSinks} itself. */
    private RowProducer getAggregateInput(Aggregate aggregate, SinkPool resultSinks, NodeRun run) {
        ExchangePeers stage = findPeers(aggregate.input());
        if (stage == null
                || aggregate.step() != Aggregate.Step.FINAL
                || !(aggregate.input() instanceof Exchange exchange)
                || exchange.shardKeyColumns().isEmpty()) {
            return run.getInput(aggregate.input());
        }
        return (filters, sinks) -> {
            try (NodeContext context = createContext(exchange)) {
                ExchangeOperator.of(exchange, stage, context)
                        .separateUniqueRows(
                                run.getInput(exchange.input()),
                                filters,
                                countRows(
                                        () -> Aggregations.createResultSink(aggregate, context, resultSinks.get()),
                                        context),
                                countRows(sinks, context));
            }
        };
    }

    private @Nullable GroupLimit findGroupLimit(Aggregate aggregate) {
        return fragment != null && fragment.maxGroupCount() > 0 && aggregate.step() == Aggregate.Step.PARTIAL
                ? new GroupLimit(aggregate, fragment.maxGroupCount())
                : null;
    }

    private void executeWindow(Window window, NodeRun run) {
        WindowOperator operator = new WindowOperator(window, run.context());
        PartitionedRows partitions = tryExchangePartitions(window.input(), window.partitionColumns(), List.of(), run);
        if (partitions == null) {
            operator.produceRows(run.getInput(window.input()), run.sinks());
        } else {
            operator.produceRows(partitions, run.sinks());
        }
    }

    /**
     * Runs {@code input} into partitions if it is an exchange on {@code groupColumns}, and otherwise returns null. A
     * projection above the exchange runs before it.
     */
    private @Nullable PartitionedRows tryExchangePartitions(
            PlanNode input, List<Integer> groupColumns, List<ColumnFilter> filters, NodeRun run) {
        PlanNode unprojected = input instanceof Project project ? project.input() : input;
        ExchangePeers peers = findPeers(unprojected);
        if (peers == null || !(unprojected instanceof Exchange exchange)) {
            return null;
        }
        List<Integer> exchangedColumns = groupColumns.stream()
                .map(column -> PlanNodes.findInputColumn(input, column))
                .toList();
        if (groupColumns.isEmpty() || !exchangedColumns.equals(exchange.keyColumns())) {
            return null;
        }
        List<DataType> types = PlanNodes.getOutputTypes(input);
        try (NodeContext context = createContext(exchange)) {
            if (!ExchangeOperator.of(exchange, peers, context).canSendPartitions()) {
                return null;
            }
            RowProducer rows = run.getInput(exchange.input());
            PartitionedRows partitions = new ExchangeOperator(
                            types,
                            KeyColumns.ofInput(types, groupColumns),
                            KeyColumns.ofInput(types, List.of()),
                            peers,
                            context)
                    .collectPartitions(
                            input instanceof Project project
                                    ? (_, sinks) -> rows.produceRows(
                                            List.of(),
                                            () -> new ProjectSink(
                                                    run.scope()
                                                            .bindNode(project, Project.class)
                                                            .expressions(),
                                                    context.getEvaluationContext(),
                                                    new SplittingSink(sinks.get())))
                                    : rows,
                            filters,
                            run.context());
            context.addCounter(PlanStatistics.ROW_COUNT, partitions.countRows());
            return partitions;
        }
    }

    private static void executeSort(PlanNode input, List<SortKey> keys, long rowLimit, NodeRun run) {
        RowProducer topGroups = TopGroups.tryCreate(input, keys, rowLimit, run);
        SortOperator sort = new SortOperator(PlanNodes.getOutputTypes(input), keys, rowLimit, run.context());
        if (TopGroups.skipProjections(input) instanceof TableScan) {
            sort.countScannedRows();
        }
        sort.produceRows(topGroups == null ? run.getInput(input) : topGroups, run.sinks());
    }

    private void executeExchange(Exchange exchange, NodeRun run) {
        ExchangePeers peers = findPeers(exchange);
        if (dispatch != null && !PlanNodes.hasExchange(exchange.input())) {
            dispatch.runFragment(exchange.input(), exchange.maxGatheredGroupCount(), run);
        } else if (peers == null) {
            run.outputInput(exchange.input(), run.scope());
        } else {
            ExchangeOperator.of(exchange, peers, run.context())
                    .produceRows(run.getInput(exchange.input()), run.filters(), run.sinks());
        }
    }

    private static boolean mayWidenBatches(PlanNode node) {
        return switch (node) {
            case Project project -> !project.expressions().stream().allMatch(ColumnReference.class::isInstance);
            case TableScan _, Join _, TableFunction _, Aggregate _, Window _ -> true;
            default -> false;
        };
    }

    private static Supplier<BatchSink> countRows(Supplier<BatchSink> sinkFactory, NodeContext context) {
        context.addCounter(PlanStatistics.ROW_COUNT, 0);
        return StreamingSink.mapBatches(sinkFactory, batch -> {
            context.addCounter(PlanStatistics.ROW_COUNT, batch.rowCount());
            return batch;
        });
    }

    private GatewayServices getGateway() {
        return Objects.requireNonNull(gateway, "a fragment has a node that runs only on the gateway");
    }
}
