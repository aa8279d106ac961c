package io.livemirror.sql.physical;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.plan.SortKey;
import io.livemirror.execution.plan.WindowCall;
import io.livemirror.execution.plan.WindowFrame;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.BindReference;
import io.livemirror.sql.logical.LogicalOperator.Broadcast;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.DistinctOn;
import io.livemirror.sql.logical.LogicalOperator.Exchange;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Gather;
import io.livemirror.sql.logical.LogicalOperator.GroupTopN;
import io.livemirror.sql.logical.LogicalOperator.GroupingSets;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.RecursiveUnion;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.LogicalOperator.TopN;
import io.livemirror.sql.logical.LogicalOperator.Values;
import io.livemirror.sql.logical.LogicalOperator.VirtualScan;
import io.livemirror.sql.logical.LogicalOperator.Window;
import io.livemirror.sql.logical.LogicalOperator.With;
import io.livemirror.sql.logical.OperatorRewriter;
import io.livemirror.sql.logical.WindowInvocation;
import io.livemirror.sql.optimizer.CardinalityEstimator;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts a distributed logical plan. Each operator carries only the columns that its parents read. */
public final class PhysicalPlanner {
    private final CardinalityEstimator estimator;
    private final IdentityHashMap<PlanNode, Long> rowCounts = new IdentityHashMap<>();

    public PhysicalPlanner(CardinalityEstimator estimator) {
        this.estimator = estimator;
    }

    /** Returns the estimated row counts of the converted nodes. It does not retain the logical plan. */
    public PlanStatistics getEstimates() {
        IdentityHashMap<PlanNode, Long> estimates = rowCounts;
        return node -> estimates.containsKey(node) ? Map.of("Estimated rows", estimates.get(node)) : Map.of();
    }

    /** Returns a plan whose columns are exactly {@code values}. */
    public PlanNode convertPlan(LogicalNode node, List<Expression> values) {
        ProjectionBuilder projection = new ProjectionBuilder(convertNode(node, ColumnSet.of(values)), ColumnSet.EMPTY);
        values.forEach(value -> projection.addValue(value, Layout.TEMPORARY_COLUMN_ID));
        return projection.buildPlan();
    }

    /** Returns a plan that has at least those outputs of {@code node} that are in {@code required}. */
    Layout convertNode(LogicalNode node, ColumnSet required) {
        long rowCount = Math.round(estimator.estimateRowCount(node));
        Layout layout = convertOperator(node, required);
        rowCounts.put(layout.plan(), rowCount);
        return layout;
    }

    private Layout convertOperator(LogicalNode node, ColumnSet required) {
        return switch (node.getOperator()) {
            case Scan scan -> convertScan(scan, List.of(), required);
            case Filter filter
            when node.getInput().getOperator() instanceof Scan scan -> convertScan(scan, filter.conjuncts(), required);
            case VirtualScan scan ->
                Layout.of(new PlanNode.VirtualScan(scan.qualifiedName(), getTypes(scan.columns())), scan.columns());
            case CteScan scan ->
                Layout.of(new PlanNode.CteScan(scan.cteId(), getTypes(scan.columns())), scan.columns());
            case Values values ->
                Layout.of(
                        new PlanNode.Values(
                                getTypes(values.columns()),
                                values.rows().stream()
                                        .map(row -> row.stream()
                                                .map(PhysicalPlanner::resolveConstant)
                                                .toList())
                                        .toList()),
                        values.columns());
            case Join join -> new JoinConverter(this).convertJoin(node, join, required);
            case Aggregate aggregate -> convertAggregate(node, aggregate);
            case SetOperation operation ->
                Layout.of(
                        convertSetOperation(operation, convertInputs(node, operation.inputValues())),
                        operation.columns());
            case RecursiveUnion union -> {
                List<PlanNode> inputs = convertInputs(node, union.inputValues());
                yield Layout.of(
                        new PlanNode.RecursiveUnion(union.cteId(), inputs.getFirst(), inputs.getLast(), union.isAll()),
                        union.columns());
            }
            case With with -> {
                Layout body = convertNode(node.getSecondInput(), required);
                yield body.withPlan(
                        new PlanNode.With(with.cteId(), convertPlan(node.getInput(), with.values()), body.plan()));
            }
            case BindReference bind -> {
                Layout body = convertNode(node.getSecondInput(), required);
                yield body.withPlan(new PlanNode.BindReferences(
                        convertPlan(node.getInput(), List.of(bind.value())), List.of(bind.referenceId()), body.plan()));
            }
            default ->
                convertUnaryNode(node, convertNode(node.getInput(), node.findRequiredInputColumns(required)), required);
        };
    }

    private static Layout convertUnaryNode(LogicalNode node, Layout input, ColumnSet required) {
        ProjectionBuilder projection = new ProjectionBuilder(input, required);
        return switch (node.getOperator()) {
            case Filter filter ->
                input.withPlan(new PlanNode.Filter(
                        input.plan(),
                        Layout.resolveColumns(Expressions.combineConjuncts(filter.conjuncts()), input.columnIds())));
            case Compute compute -> {
                compute.assignments()
                        .forEach(assignment -> projection.addValue(
                                assignment.value(), assignment.column().index()));
                yield projection.buildLayout();
            }
            case TableFunction function -> {
                Expression.Call call = (Expression.Call) Layout.resolveColumns(function.call(), input.columnIds());
                yield input.appendColumns(
                        new PlanNode.TableFunction(
                                input.plan(), call, getTypes(function.columns()), function.ordinality() != null),
                        OperatorRewriter.getDefinedColumns(function));
            }
            case GroupingSets sets -> {
                List<Integer> keys = projection.findOrAddValues(Assignment.getValues(sets.keys()));
                List<List<Integer>> keySets = sets.sets().stream()
                        .map(set -> set.stream().map(keys::get).toList())
                        .toList();
                Layout projected = projection.buildLayout();
                yield projected.appendColumns(
                        new PlanNode.ExpandGroupingSets(projected.plan(), keys, keySets),
                        OperatorRewriter.getDefinedColumns(sets));
            }
            case Window window -> convertWindow(window, projection);
            case Sort sort -> addOperator(projection, projection.findOrAddKeys(sort.keys()), PlanNode.Sort::new);
            case TopN topN ->
                addOperator(
                        projection,
                        projection.findOrAddKeys(topN.keys()),
                        (plan, keys) -> new PlanNode.TopN(
                                plan, keys, resolveConstant(topN.limit()), resolveOptionalConstant(topN.offset())));
            case GroupTopN topN -> {
                SortKey key = topN.key().toSortKey(projection::findOrAddValue);
                yield addOperator(
                        projection,
                        projection.findOrAddValues(topN.groupKeys()),
                        (plan, keys) -> new PlanNode.GroupTopN(plan, keys, key, topN.limit()));
            }
            case Limit limit ->
                addOperator(
                        projection,
                        projection.findOrAddValues(limit.tieKeys()),
                        (plan, keys) -> new PlanNode.Limit(
                                plan,
                                resolveOptionalConstant(limit.limit()),
                                resolveOptionalConstant(limit.offset()),
                                keys));
            case DistinctOn distinct ->
                addOperator(projection, projection.findOrAddValues(distinct.keys()), PlanNode.DistinctOn::new);
            case Exchange exchange -> addExchange(exchange, projection);
            case Gather gather -> projection.buildLayout().withPlan(createGather(gather, projection.buildPlan()));
            case Broadcast broadcast ->
                projection
                        .buildLayout()
                        .withPlan(new PlanNode.Broadcast(
                                projection.buildPlan(), broadcast.probeRowCount(), broadcast.maySwapInputs()));
            default ->
                throw new IllegalArgumentException("operator=" + node.getOperator() + " does not have one input");
        };
    }

    static Layout addExchange(Exchange exchange, ProjectionBuilder projection) {
        List<Integer> shardKeys = projection.findOrAddValues(exchange.shardKeys());
        return addOperator(
                projection,
                projection.findOrAddValues(exchange.keys()),
                (plan, keys) -> new PlanNode.Exchange(plan, keys, shardKeys, 0, exchange.maxReplicatedRowCount()));
    }

    private static <K> Layout addOperator(
            ProjectionBuilder projection, List<K> keys, BiFunction<PlanNode, List<K>, PlanNode> operatorFactory) {
        Layout projected = projection.buildLayout();
        return projected.withPlan(operatorFactory.apply(projected.plan(), keys));
    }

    private static Layout convertScan(Scan scan, List<Expression> conjuncts, ColumnSet required) {
        List<ColumnReference> outputs =
                scan.columns().stream().filter(required::contains).toList();
        List<ColumnReference> columns = Stream.concat(
                        outputs.stream(),
                        scan.columns().stream().filter(ColumnSet.of(conjuncts).subtract(required)::contains))
                .toList();
        TableSchema schema = scan.table().schema();
        List<Integer> columnIds = columns.stream()
                .map(column -> column.equals(scan.getSourceColumn())
                        ? PlanNode.TableScan.SOURCE_COLUMN_ID
                        : schema.columns().get(scan.columns().indexOf(column)).id())
                .toList();
        Expression filter = conjuncts.isEmpty()
                ? null
                : Layout.resolveColumns(
                        Expressions.combineConjuncts(conjuncts),
                        columns.stream().map(ColumnReference::index).toList());
        return Layout.of(new PlanNode.TableScan(schema, columnIds, outputs.size(), filter, scan.sample()), outputs);
    }

    private Layout convertAggregate(LogicalNode node, Aggregate aggregate) {
        LogicalNode input = aggregate.isTwoPhase() ? node.getInput().getInput() : node.getInput();
        Layout inputLayout = convertNode(input, node.getUsedColumns());
        ProjectionBuilder projection = new ProjectionBuilder(
                inputLayout,
                ColumnSet.of(OperatorRewriter.getExpressions(aggregate).stream()
                        .filter(ColumnReference.class::isInstance)
                        .toList()));
        List<Integer> keys = projection.findOrAddValues(Assignment.getValues(aggregate.keys()));
        List<AggregateCall> calls = aggregate.calls().stream()
                .map(call -> call.toCall(projection::findOrAddValue))
                .toList();
        PlanNode plan = new PlanNode.Aggregate(
                projection.buildPlan(),
                aggregate.isTwoPhase() ? PlanNode.Aggregate.Step.PARTIAL : PlanNode.Aggregate.Step.SINGLE,
                keys,
                calls);
        if (aggregate.isTwoPhase()) {
            List<Integer> stateKeys = IntStream.range(0, keys.size()).boxed().toList();
            LogicalOperator transfer = node.getInput().getOperator();
            PlanNode states = transfer instanceof Exchange exchange
                    ? new PlanNode.Exchange(
                            plan,
                            stateKeys,
                            exchange.shardKeys().stream()
                                    .map(Assignment.getValues(aggregate.keys())::indexOf)
                                    .toList(),
                            exchange.maxGatheredGroupCount(),
                            0)
                    : createGather((Gather) transfer, plan);
            plan = new PlanNode.Aggregate(states, PlanNode.Aggregate.Step.FINAL, stateKeys, calls);
        }
        return Layout.of(plan, OperatorRewriter.getDefinedColumns(aggregate));
    }

    private static Layout convertWindow(Window window, ProjectionBuilder projection) {
        List<Integer> partitionKeys = projection.findOrAddValues(window.partitionKeys());
        List<SortKey> orderKeys = projection.findOrAddKeys(window.orderKeys());
        List<WindowCall> calls = new ArrayList<>();
        for (WindowInvocation invocation : window.calls()) {
            AggregateInvocation call = invocation.call();
            WindowFrame frame = OperatorRewriter.mapFrame(
                    invocation.frame(),
                    bound -> invocation.frame().unit() == WindowFrame.Unit.RANGE
                            ? new ColumnReference(projection.findOrAddValue(bound), bound.type())
                            : bound);
            calls.add(new WindowCall(
                    call.name(),
                    projection.findOrAddValues(call.arguments()),
                    invocation.isAggregate() ? call.toCall(projection::findOrAddValue) : null,
                    frame,
                    call.column().type()));
        }
        Layout projected = projection.buildLayout();
        return projected.appendColumns(
                new PlanNode.Window(projected.plan(), partitionKeys, orderKeys, calls),
                OperatorRewriter.getDefinedColumns(window));
    }

    private List<PlanNode> convertInputs(LogicalNode node, List<List<Expression>> inputValues) {
        return IntStream.range(0, inputValues.size())
                .mapToObj(index -> convertPlan(node.getInputs().get(index), inputValues.get(index)))
                .toList();
    }

    private static PlanNode convertSetOperation(SetOperation operation, List<PlanNode> inputs) {
        return operation.kind() == SetOperator.UNION
                ? new PlanNode.UnionAll(inputs)
                : new PlanNode.SetOperation(
                        inputs.getFirst(),
                        inputs.getLast(),
                        PlanNode.SetOperation.Kind.valueOf(operation.kind().name()),
                        operation.isAll());
    }

    private static PlanNode createGather(Gather gather, PlanNode input) {
        return new PlanNode.Gather(input, gather.sourceNames(), gather.requiresSingleSource());
    }

    private static Expression resolveConstant(Expression expression) {
        return Layout.resolveColumns(expression, List.of());
    }

    private static @Nullable Expression resolveOptionalConstant(@Nullable Expression expression) {
        return expression == null ? null : resolveConstant(expression);
    }

    private static List<DataType> getTypes(List<ColumnReference> columns) {
        return columns.stream().map(ColumnReference::type).toList();
    }
}
