package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.GroupingSets;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Rewrites an aggregation with DISTINCT calls as two aggregations, of which the first also groups by their arguments.
 * Both can be split into partial states, so duplicates are removed beside the data. If there are several arguments,
 * each row is repeated once per argument with the others null.
 */
record DistinctAggregateRewriter(ColumnAllocator allocator) {
    /** The functions for which a null argument is the same as no row. */
    private static final Set<String> NULL_IGNORING_FUNCTIONS = Set.of("count", "sum", "avg", "min", "max");

    LogicalNode rewritePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Aggregate aggregate && isRewritable(aggregate)
                ? rewriteAggregate(aggregate, node.getInput())
                : node);
    }

    private static boolean isRewritable(Aggregate aggregate) {
        return aggregate.calls().stream().anyMatch(AggregateInvocation::isDistinct)
                && aggregate.calls().stream()
                        .allMatch(call -> call.isDistinct()
                                ? NULL_IGNORING_FUNCTIONS.contains(call.name())
                                        && call.orderKeys().isEmpty()
                                : AggregateDecomposition.isDecomposable(call))
                && OperatorRewriter.getExpressions(aggregate).stream().noneMatch(ExpressionProperties::isVolatile);
    }

    private LogicalNode rewriteAggregate(Aggregate aggregate, LogicalNode input) {
        List<AggregateInvocation> distinctCalls = aggregate.calls().stream()
                .filter(AggregateInvocation::isDistinct)
                .toList();
        List<Expression> values = distinctCalls.stream()
                .map(DistinctAggregateRewriter::getFilteredArgument)
                .distinct()
                .toList();
        List<Assignment> arguments = values.stream()
                .map(values.size() == 1 ? allocator::createKey : allocator::createAssignment)
                .toList();
        AggregateDecomposition decomposition = AggregateDecomposition.of(
                aggregate.calls().stream().filter(call -> !call.isDistinct()).toList(), allocator);
        List<AggregateInvocation> upperCalls = decomposition.upperCalls();
        List<Assignment> lowerKeys = new ArrayList<>(aggregate.keys());
        LogicalNode rows = input;
        if (arguments.size() == 1) {
            lowerKeys.addAll(arguments);
        } else {
            GroupingSets sets = new GroupingSets(
                    arguments,
                    IntStream.range(0, arguments.size()).mapToObj(List::of).toList(),
                    allocator.allocateColumn(DataType.INTEGER));
            rows = LogicalNode.of(sets, input);
            OperatorRewriter.getDefinedColumns(sets).forEach(column -> lowerKeys.add(allocator.createKey(column)));
            Expression isFirstCopy =
                    new Comparison(ComparisonOperator.EQUAL, sets.setIndex(), Literal.ofLong(DataType.INTEGER, 0));
            upperCalls.replaceAll(call -> new AggregateInvocation(
                    call.column(), call.name(), call.arguments(), false, isFirstCopy, List.of()));
        }
        distinctCalls.forEach(call -> upperCalls.add(AggregateInvocation.of(
                call.column(),
                call.name(),
                List.of(arguments.get(values.indexOf(getFilteredArgument(call))).column()))));
        return decomposition.buildPlan(rows, lowerKeys, aggregate.keys(), allocator);
    }

    private static Expression getFilteredArgument(AggregateInvocation call) {
        Expression argument = call.arguments().getFirst();
        return call.filter() == null
                ? argument
                : new Expression.Case(
                        List.of(new Expression.When(call.filter(), argument)),
                        Literal.ofNull(argument.type()),
                        argument.type());
    }
}
