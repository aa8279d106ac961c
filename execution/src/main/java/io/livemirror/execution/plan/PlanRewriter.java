package io.livemirror.execution.plan;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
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
import io.livemirror.execution.plan.WindowFrame.Bound;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Copies a plan node with its inputs and its own expressions replaced. */
public final class PlanRewriter {
    private final UnaryOperator<PlanNode> inputMapper;
    private final UnaryOperator<Expression> expressionMapper;

    /** {@code inputMapper} is called in the order of {@link PlanNodes#getInputs}. */
    public PlanRewriter(UnaryOperator<PlanNode> inputMapper, UnaryOperator<Expression> expressionMapper) {
        this.inputMapper = inputMapper;
        this.expressionMapper = expressionMapper;
    }

    /** Returns {@code root} with the expressions of all its nodes replaced. */
    public static PlanNode rewriteExpressions(PlanNode root, UnaryOperator<Expression> expressionMapper) {
        return new PlanRewriter(input -> rewriteExpressions(input, expressionMapper), expressionMapper)
                .rewriteNode(root);
    }

    /** Returns whether any node of any expression below {@code root} satisfies {@code predicate}. */
    public static boolean containsExpression(PlanNode root, Predicate<Expression> predicate) {
        AtomicBoolean isFound = new AtomicBoolean();
        rewriteExpressions(root, expression -> {
            if (Expressions.containsNode(expression, predicate)) {
                isFound.set(true);
            }
            return expression;
        });
        return isFound.get();
    }

    public PlanNode rewriteNode(PlanNode node) {
        return switch (node) {
            case VirtualScan _, CteScan _ -> node;
            case TableScan scan ->
                new TableScan(
                        scan.table(),
                        scan.columnIds(),
                        scan.outputColumnCount(),
                        mapNullable(scan.filter()),
                        scan.sample() == null ? null : scan.sample().mapExpressions(expressionMapper));
            case Values values ->
                new Values(
                        values.types(), values.rows().stream().map(this::mapAll).toList());
            case TableFunction function ->
                new TableFunction(
                        mapInput(function.input()),
                        (Expression.Call) Expressions.mapChildren(function.call(), expressionMapper),
                        function.functionTypes(),
                        function.hasOrdinality());
            case Filter filter -> new Filter(mapInput(filter.input()), expressionMapper.apply(filter.predicate()));
            case Project project -> new Project(mapInput(project.input()), mapAll(project.expressions()));
            case Aggregate aggregate ->
                new Aggregate(
                        mapInput(aggregate.input()), aggregate.step(), aggregate.groupColumns(), aggregate.calls());
            case ExpandGroupingSets expand ->
                new ExpandGroupingSets(mapInput(expand.input()), expand.groupColumns(), expand.groupingSets());
            case Join join ->
                new Join(
                        mapInput(join.left()),
                        mapInput(join.right()),
                        join.type(),
                        join.keys(),
                        mapNullable(join.condition()),
                        join.outputColumns(),
                        join.isColocated());
            case Apply apply ->
                new Apply(
                        mapInput(apply.input()),
                        mapInput(apply.subquery()),
                        apply.type(),
                        apply.referenceColumns(),
                        apply.referenceIds());
            case BindReferences bind ->
                new BindReferences(mapInput(bind.subquery()), bind.referenceIds(), mapInput(bind.body()));
            case Sort sort -> new Sort(mapInput(sort.input()), sort.keys());
            case TopN topN ->
                new TopN(
                        mapInput(topN.input()),
                        topN.keys(),
                        expressionMapper.apply(topN.limit()),
                        mapNullable(topN.offset()));
            case GroupTopN topN -> new GroupTopN(mapInput(topN.input()), topN.groupColumns(), topN.key(), topN.limit());
            case Limit limit ->
                new Limit(
                        mapInput(limit.input()),
                        mapNullable(limit.limit()),
                        mapNullable(limit.offset()),
                        limit.tieColumns());
            case DistinctOn distinct -> new DistinctOn(mapInput(distinct.input()), distinct.keyColumns());
            case Window window ->
                new Window(
                        mapInput(window.input()),
                        window.partitionColumns(),
                        window.orderKeys(),
                        window.calls().stream().map(this::mapWindowCall).toList());
            case UnionAll union ->
                new UnionAll(union.inputs().stream().map(inputMapper).toList());
            case SetOperation operation ->
                new SetOperation(
                        mapInput(operation.left()), mapInput(operation.right()), operation.kind(), operation.isAll());
            case With with -> new With(with.cteId(), mapInput(with.definition()), mapInput(with.body()));
            case RecursiveUnion union ->
                new RecursiveUnion(union.cteId(), mapInput(union.initial()), mapInput(union.step()), union.isAll());
            case Gather gather ->
                new Gather(mapInput(gather.input()), gather.sourceNames(), gather.requiresSingleSource());
            case Exchange exchange ->
                new Exchange(
                        mapInput(exchange.input()),
                        exchange.keyColumns(),
                        exchange.shardKeyColumns(),
                        exchange.maxGatheredGroupCount(),
                        exchange.maxReplicatedRowCount());
            case Broadcast broadcast ->
                new Broadcast(mapInput(broadcast.input()), broadcast.probeRowCount(), broadcast.maySwapInputs());
        };
    }

    private WindowCall mapWindowCall(WindowCall call) {
        WindowFrame frame = call.frame();
        WindowFrame mapped =
                new WindowFrame(frame.unit(), mapBound(frame.start()), mapBound(frame.end()), frame.exclusion());
        return new WindowCall(call.functionName(), call.argumentColumns(), call.aggregate(), mapped, call.resultType());
    }

    private Bound mapBound(Bound bound) {
        return new Bound(bound.kind(), mapNullable(bound.value()));
    }

    private PlanNode mapInput(PlanNode input) {
        return inputMapper.apply(input);
    }

    private List<Expression> mapAll(List<Expression> expressions) {
        return expressions.stream().map(expressionMapper).toList();
    }

    private @Nullable Expression mapNullable(@Nullable Expression expression) {
        return expression == null ? null : expressionMapper.apply(expression);
    }
}
