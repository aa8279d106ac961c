package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.OperatorRewriter;
import io.livemirror.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites an aggregation with percentiles or modes of one value as two aggregations. The first counts the rows of each
 * distinct value beside the data, and the second receives that count as a weight, so it holds values instead of rows.
 */
record OrderedSetRewriter(ColumnAllocator allocator) {
    LogicalNode rewritePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Aggregate aggregate && isRewritable(aggregate)
                ? rewriteAggregate(aggregate, node.getInput())
                : node);
    }

    private static boolean isRewritable(Aggregate aggregate) {
        List<AggregateInvocation> calls = selectCalls(aggregate, true);
        return calls.stream()
                                .map(call -> call.arguments().getFirst())
                                .distinct()
                                .count()
                        == 1
                && calls.stream().allMatch(OrderedSetRewriter::acceptsWeight)
                && selectCalls(aggregate, false).stream().allMatch(AggregateDecomposition::isDecomposable)
                && OperatorRewriter.getExpressions(aggregate).stream().noneMatch(ExpressionProperties::isVolatile);
    }

    private static boolean acceptsWeight(AggregateInvocation call) {
        DataType type = call.arguments().getFirst().type();
        return call.filter() == null
                && ValueOrder.isComparable(type)
                && call.arguments().stream()
                        .skip(1)
                        .allMatch(fraction -> Expressions.findColumns(fraction).isEmpty());
    }

    private static List<AggregateInvocation> selectCalls(Aggregate aggregate, boolean isOrderedSet) {
        return aggregate.calls().stream()
                .filter(call -> AggregateFunctions.isOrderedSet(call.name()) == isOrderedSet)
                .toList();
    }

    private LogicalNode rewriteAggregate(Aggregate aggregate, LogicalNode input) {
        List<AggregateInvocation> calls = selectCalls(aggregate, true);
        Assignment value = allocator.createKey(calls.getFirst().arguments().getFirst());
        ColumnReference weight = allocator.allocateColumn(DataType.BIGINT);
        AggregateDecomposition decomposition = AggregateDecomposition.of(selectCalls(aggregate, false), allocator);
        decomposition.lowerCalls().add(AggregateInvocation.of(weight, "count", List.of()));
        List<AggregateInvocation> upperCalls = decomposition.upperCalls();
        for (AggregateInvocation call : calls) {
            List<Expression> arguments = new ArrayList<>(call.arguments());
            arguments.set(0, value.column());
            arguments.add(weight);
            OrderKey order = call.orderKeys().getFirst();
            upperCalls.add(new AggregateInvocation(
                    call.column(),
                    call.name(),
                    arguments,
                    false,
                    null,
                    List.of(new OrderKey(value.column(), order.isDescending(), order.isNullsFirst()))));
        }
        List<Assignment> lowerKeys = new ArrayList<>(aggregate.keys());
        lowerKeys.add(value);
        return decomposition.buildPlan(input, lowerKeys, aggregate.keys(), allocator);
    }
}
