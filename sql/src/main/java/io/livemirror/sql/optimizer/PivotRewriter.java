package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.Guard;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Groups by the columns that the FILTER and CASE conditions of an aggregation read, and evaluates the conditions on those groups. Twelve
 * monthly sums then cost one sum per row. A plain scan is not rewritten, because its cached aggregate would have more groups to merge.
 */
record PivotRewriter(ColumnAllocator allocator, CardinalityEstimator estimator) {
    private static final int MIN_CONDITION_COUNT = 2;
    private static final int MAX_CALL_COUNT = 200;
    private static final double MAX_GROUP_COUNT = 20_000;

    /** Each thread of each node outputs its own copy of a group. */
    private static final double MIN_ROWS_PER_GROUP = 200;

    LogicalNode rewritePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(
                node -> node.getOperator() instanceof Aggregate aggregate && isPivot(aggregate, node.getInput())
                        ? rewriteAggregate(aggregate, node)
                        : node);
    }

    static List<Expression> listConditions(Aggregate aggregate) {
        return aggregate.calls().stream()
                .flatMap(PivotRewriter::streamConditions)
                .toList();
    }

    private static Stream<Expression> streamConditions(AggregateInvocation call) {
        return call.filter() == null
                        && call.arguments().size() == 1
                        && call.arguments().getFirst() instanceof Expression.Case conditional
                ? conditional.branches().stream().map(Expression.When::condition)
                : Stream.ofNullable(call.filter());
    }

    private static boolean isPivot(Aggregate aggregate, LogicalNode input) {
        return aggregate.calls().size() <= MAX_CALL_COUNT
                && listConditions(aggregate).size() >= MIN_CONDITION_COUNT
                && aggregate.calls().stream().allMatch(AggregateDecomposition::isDecomposable)
                && OperatorRewriter.getExpressions(aggregate).stream().noneMatch(ExpressionProperties::isVolatile)
                && input.listOperators().stream().anyMatch(Join.class::isInstance);
    }

    private LogicalNode rewriteAggregate(Aggregate aggregate, LogicalNode node) {
        LogicalNode input = node.getInput();
        List<ColumnReference> columns = input.listOutputColumns(ColumnSet.of(listConditions(aggregate)));
        List<Assignment> lowerKeys = Stream.concat(
                        aggregate.keys().stream(), columns.stream().map(allocator::createKey))
                .toList();
        if (columns.isEmpty()
                || !columns.stream().allMatch(column -> EqualValues.hasOneForm(column.type()))
                || estimator.estimateMaxGroupCount(input, Assignment.getValues(lowerKeys))
                        > Math.min(MAX_GROUP_COUNT, estimator.estimateRowCount(input) / MIN_ROWS_PER_GROUP)) {
            return node;
        }
        AggregateDecomposition decomposition = AggregateDecomposition.of(aggregate.calls(), allocator);
        decomposition.deferConditions(ColumnSet.of(columns), allocator);
        // The operands are also evaluated for the rows that their conditions reject.
        return OperatorRewriter.getExpressions(new Aggregate(List.of(), decomposition.lowerCalls())).stream()
                        .anyMatch(Guard::isFallible)
                ? node
                : decomposition.buildPlan(input, lowerKeys, aggregate.keys(), allocator);
    }
}
