package io.livemirror.sql.logical;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.plan.WindowFrame;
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
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rebuilds operators with each expression that they evaluate, and each column that they define, replaced. */
public record OperatorRewriter(
        UnaryOperator<Expression> expressionMapper, UnaryOperator<ColumnReference> definitionMapper) {
    public static LogicalOperator mapExpressions(LogicalOperator operator, UnaryOperator<Expression> mapper) {
        return new OperatorRewriter(mapper, column -> column).rewriteOperator(operator);
    }

    public static List<Expression> getExpressions(LogicalOperator operator) {
        List<Expression> expressions = new ArrayList<>();
        mapExpressions(operator, expression -> {
            expressions.add(expression);
            return expression;
        });
        return expressions;
    }

    public static List<ColumnReference> getDefinedColumns(LogicalOperator operator) {
        List<ColumnReference> columns = new ArrayList<>();
        new OperatorRewriter(expression -> expression, column -> {
                    columns.add(column);
                    return column;
                })
                .rewriteOperator(operator);
        return columns;
    }

    public LogicalOperator rewriteOperator(LogicalOperator operator) {
        ThreadBudget.checkCancellation();
        return switch (operator) {
            case Scan scan -> new Scan(scan.table(), scan.statistics(), mapColumns(scan.columns()), scan.sample());
            case VirtualScan scan -> new VirtualScan(scan.qualifiedName(), mapColumns(scan.columns()));
            case CteScan scan -> new CteScan(scan.cteId(), mapColumns(scan.columns()));
            case Values values -> new Values(mapColumns(values.columns()), mapLists(values.rows()));
            case TableFunction function ->
                new TableFunction(
                        expressionMapper.apply(function.call()),
                        mapColumns(function.columns()),
                        mapOptionalColumn(function.ordinality()));
            case Filter filter -> new Filter(mapList(filter.conjuncts()));
            case Compute compute -> new Compute(mapAssignments(compute.assignments()));
            case Aggregate aggregate ->
                new Aggregate(
                        mapAssignments(aggregate.keys()),
                        aggregate.calls().stream().map(this::mapCall).toList(),
                        aggregate.isTwoPhase());
            case GroupingSets sets ->
                new GroupingSets(mapAssignments(sets.keys()), sets.sets(), definitionMapper.apply(sets.setIndex()));
            case Join join ->
                new Join(
                        join.type(),
                        mapList(join.conjuncts()),
                        mapList(join.membershipTests()),
                        mapOptionalColumn(join.mark()),
                        join.isColocated());
            case BindReference bind -> new BindReference(bind.referenceId(), expressionMapper.apply(bind.value()));
            case Sort sort -> new Sort(mapKeys(sort.keys()));
            case Limit limit ->
                new Limit(mapOptional(limit.limit()), mapOptional(limit.offset()), mapList(limit.tieKeys()));
            case TopN topN ->
                new TopN(mapKeys(topN.keys()), expressionMapper.apply(topN.limit()), mapOptional(topN.offset()));
            case GroupTopN topN ->
                new GroupTopN(
                        mapList(topN.groupKeys()), mapKeys(List.of(topN.key())).getFirst(), topN.limit());
            case DistinctOn distinct -> new DistinctOn(mapList(distinct.keys()));
            case Window window ->
                new Window(
                        mapList(window.partitionKeys()),
                        mapKeys(window.orderKeys()),
                        window.calls().stream().map(this::mapWindowCall).toList());
            case SetOperation set ->
                new SetOperation(set.kind(), set.isAll(), mapColumns(set.columns()), mapLists(set.inputValues()));
            case RecursiveUnion union ->
                new RecursiveUnion(
                        union.cteId(), union.isAll(), mapColumns(union.columns()), mapLists(union.inputValues()));
            case With with -> new With(with.cteId(), mapList(with.values()), with.materialized(), with.isPairwise());
            case Exchange exchange ->
                new Exchange(
                        mapList(exchange.keys()),
                        mapList(exchange.shardKeys()),
                        exchange.maxGatheredGroupCount(),
                        exchange.maxReplicatedRowCount());
            case Gather _, Broadcast _ -> operator;
        };
    }

    private AggregateInvocation mapCall(AggregateInvocation call) {
        return new AggregateInvocation(
                definitionMapper.apply(call.column()),
                call.name(),
                mapList(call.arguments()),
                call.isDistinct(),
                mapOptional(call.filter()),
                mapKeys(call.orderKeys()));
    }

    private WindowInvocation mapWindowCall(WindowInvocation invocation) {
        return new WindowInvocation(
                mapCall(invocation.call()), invocation.isAggregate(), mapFrame(invocation.frame(), expressionMapper));
    }

    public static WindowFrame mapFrame(WindowFrame frame, UnaryOperator<Expression> mapper) {
        UnaryOperator<WindowFrame.Bound> boundMapper = bound ->
                bound.value() == null ? bound : new WindowFrame.Bound(bound.kind(), mapper.apply(bound.value()));
        return new WindowFrame(
                frame.unit(), boundMapper.apply(frame.start()), boundMapper.apply(frame.end()), frame.exclusion());
    }

    private List<Assignment> mapAssignments(List<Assignment> assignments) {
        return assignments.stream()
                .map(assignment -> new Assignment(
                        definitionMapper.apply(assignment.column()), expressionMapper.apply(assignment.value())))
                .toList();
    }

    private List<OrderKey> mapKeys(List<OrderKey> keys) {
        return keys.stream()
                .map(key -> key.withValue(expressionMapper.apply(key.value())))
                .toList();
    }

    private List<ColumnReference> mapColumns(List<ColumnReference> columns) {
        return columns.stream().map(definitionMapper).toList();
    }

    private List<Expression> mapList(List<Expression> expressions) {
        return expressions.stream().map(expressionMapper).toList();
    }

    private List<List<Expression>> mapLists(List<List<Expression>> lists) {
        return lists.stream().map(this::mapList).toList();
    }

    private @Nullable Expression mapOptional(@Nullable Expression expression) {
        return expression == null ? null : expressionMapper.apply(expression);
    }

    private @Nullable ColumnReference mapOptionalColumn(@Nullable ColumnReference column) {
        return column == null ? null : definitionMapper.apply(column);
    }
}
