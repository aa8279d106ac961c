package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Rewrites an aggregation whose DISTINCT calls share one argument as two aggregations: the first also groups by that
 * argument. Both can be split into partial states, so duplicates are removed beside the data.
 */
record DistinctAggregateRewriter(ColumnAllocator allocator) {
    LogicalNode rewritePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(
                node -> node.getOperator() instanceof Aggregate aggregate ? rewriteAggregate(aggregate, node) : node);
    }

    private LogicalNode rewriteAggregate(Aggregate aggregate, LogicalNode node) {
        List<List<Expression>> distinctArguments = aggregate.calls().stream()
                .filter(AggregateInvocation::isDistinct)
                .map(AggregateInvocation::arguments)
                .distinct()
                .toList();
        if (distinctArguments.size() != 1
                || distinctArguments.getFirst().size() != 1
                || !aggregate.calls().stream()
                        .allMatch(call -> call.isDistinct()
                                ? call.filter() == null && call.orderKeys().isEmpty()
                                : AggregateDecomposition.isDecomposable(call))) {
            return node;
        }
        Assignment argument = allocator.createKey(distinctArguments.getFirst().getFirst());
        AggregateDecomposition decomposition = AggregateDecomposition.of(
                aggregate.calls().stream().filter(call -> !call.isDistinct()).toList(), allocator);
        List<AggregateInvocation> upperCalls = new ArrayList<>(decomposition.upperCalls());
        aggregate.calls().stream()
                .filter(AggregateInvocation::isDistinct)
                .forEach(call ->
                        upperCalls.add(AggregateInvocation.of(call.column(), call.name(), List.of(argument.column()))));
        Aggregate lower = new Aggregate(
                Stream.concat(aggregate.keys().stream(), Stream.of(argument))
                        .distinct()
                        .toList(),
                decomposition.lowerCalls());
        Aggregate upper = new Aggregate(
                Assignment.getColumns(aggregate.keys()).stream()
                        .map(allocator::createKey)
                        .toList(),
                upperCalls);
        return LogicalNode.of(upper, LogicalNode.of(lower, node.getInput())).addColumns(decomposition.results());
    }
}
