package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.operator.ValueFilter;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Aggregates the large input of a join before the join, where that leaves few rows to probe with or to transfer. */
record EagerAggregation(ColumnAllocator allocator, CardinalityEstimator estimator, OperatorCosts costs) {
    /** The least ratio of input rows to groups that pays for a further aggregation. */
    private static final double MIN_REDUCTION = 5;
    /** More groups than this, and than the join's hash table has rows, would be the plan's largest state. */
    private static final double MAX_SMALL_GROUP_COUNT = 100_000;

    /** Fewer rows are joined in less time than the alternatives take to compare. */
    private static final double MIN_DEFERRED_ROW_COUNT = 20_000;

    private static final int MAX_DEFERRED_CALL_COUNT = 200;

    /** Removes duplicates from the subqueries of semi-joins and anti-joins, so that they can be broadcast. */
    LogicalNode deduplicateSubqueries(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> {
            if (!(node.getOperator() instanceof Join join) || join.type().hasRightColumns() || node.isDependentJoin()) {
                return node;
            }
            LogicalNode subquery = node.getSecondInput();
            List<Assignment> keys = createKeys(OperatorRewriter.getExpressions(join), subquery);
            return isReducing(keys, node, subquery, Double.MAX_VALUE)
                    ? node.withInputs(node.getInput(), LogicalNode.of(new Aggregate(keys, List.of()), subquery))
                    : node;
        });
    }

    /** Splits aggregates around their joins. Over a plain scan it ignores the cost, because the aggregate cache can keep the lower one. */
    LogicalNode pushAggregates(LogicalNode node) {
        LogicalNode pushed = node.getOperator() instanceof Aggregate aggregate
                        && node.getInput().getOperator() instanceof Join join
                        && !node.getInput().isDependentJoin()
                        && (join.type() == JoinType.RIGHT
                                || DistinctAggregateRewriter.isRepeatableScan(
                                        node.getInput().getInput()))
                ? pushAggregate(aggregate, join, node.getInput())
                : null;
        return pushed != null ? pushed : deferJoins(node.mapInputs(this::pushAggregates));
    }

    private LogicalNode deferJoins(LogicalNode node) {
        if (!(node.getOperator() instanceof Aggregate aggregate)
                || aggregate.calls().size() > MAX_DEFERRED_CALL_COUNT) {
            return node;
        }
        LogicalNode input = node.getInput();
        while (input.getOperator() instanceof Compute compute
                && OperatorRewriter.getExpressions(aggregate).stream()
                        .allMatch(value -> PredicatePushdown.canSubstitute(value, compute.assignments()))) {
            aggregate = (Aggregate) OperatorRewriter.mapExpressions(
                    aggregate, value -> Assignment.substituteValues(value, compute.assignments()));
            input = input.getInput();
        }
        return input.getOperator() instanceof Join && estimator.estimateRowCount(input) >= MIN_DEFERRED_ROW_COUNT
                ? Objects.requireNonNullElse(
                        new JoinDeferral(aggregate, input, allocator, estimator, costs).findCheaperPlan(), node)
                : node;
    }

    private @Nullable LogicalNode pushAggregate(Aggregate aggregate, Join join, LogicalNode joinNode) {
        LogicalNode probe = joinNode.getInput();
        LogicalNode build = joinNode.getSecondInput();
        boolean padsProbe = join.type() == JoinType.RIGHT;
        if ((join.type() != JoinType.INNER && join.type() != JoinType.LEFT && !padsProbe)
                || !aggregate.calls().stream().allMatch(call -> canPushCall(call, build.getOutputColumns()))
                || Stream.of(aggregate, join)
                        .flatMap(operator -> OperatorRewriter.getExpressions(operator).stream())
                        .anyMatch(ExpressionProperties::isVolatile)) {
            return null;
        }
        List<Assignment> lowerKeys = createKeys(
                Stream.concat(join.conjuncts().stream(), Assignment.getValues(aggregate.keys()).stream())
                        .toList(),
                probe);
        if (!isReducing(
                        lowerKeys,
                        joinNode,
                        probe,
                        Math.max(MAX_SMALL_GROUP_COUNT, 2 * estimator.estimateRowCount(build)))
                || discardsManyUnfilteredKeys(join, probe, build)) {
            return null;
        }
        AggregateDecomposition decomposition = AggregateDecomposition.of(aggregate.calls(), allocator);
        if (padsProbe) {
            decomposition.includePaddedRows(probe.getOutputColumns(), allocator);
        }
        LogicalNode groups =
                pushAggregates(LogicalNode.of(new Aggregate(lowerKeys, decomposition.lowerCalls()), probe));
        return LogicalNode.of(
                        new Aggregate(aggregate.keys(), decomposition.upperCalls()),
                        LogicalNode.of(join, groups, pushAggregates(build)))
                .addColumns(decomposition.results());
    }

    /** A string key has no runtime filter, so the lower aggregate would group all the rows that the join discards. */
    private boolean discardsManyUnfilteredKeys(Join join, LogicalNode probe, LogicalNode build) {
        List<Expression> keys = Assignment.getValues(createKeys(join.conjuncts(), probe)).stream()
                .filter(key -> !ValueFilter.supportsType(key.type()))
                .toList();
        return estimator.estimateGroupCount(probe, keys)
                > Math.max(OperatorCosts.MAX_CODED_GROUP_COUNT, MIN_REDUCTION * estimator.estimateRowCount(build));
    }

    private static boolean canPushCall(AggregateInvocation call, ColumnSet buildColumns) {
        List<Expression> operands = OperatorRewriter.getExpressions(new Aggregate(List.of(), List.of(call)));
        // The operands are also evaluated for the rows that the join discards, so they must not be able to fail.
        return AggregateDecomposition.isDecomposable(call)
                && !ColumnSet.of(operands).intersects(buildColumns)
                && operands.stream().noneMatch(operand -> Expressions.containsNode(operand, EagerAggregation::canFail));
    }

    private static boolean canFail(Expression node) {
        return (node instanceof Expression.Call
                        || node instanceof Expression.Cast
                        || node instanceof Expression.ArrayComparison)
                && !ColumnSet.of(node).isEmpty();
    }

    /** Returns a key for each column of {@code input} that {@code expressions} read. */
    private List<Assignment> createKeys(List<Expression> expressions, LogicalNode input) {
        Set<Assignment> keys = new LinkedHashSet<>();
        expressions.forEach(expression -> Expressions.visitNodes(expression, node -> {
            if (node instanceof ColumnReference column
                    && input.getOutputColumns().contains(column)) {
                keys.add(allocator.createKey(column));
            }
        }));
        return List.copyOf(keys);
    }

    private boolean isReducing(List<Assignment> keys, LogicalNode join, LogicalNode input, double maxGroupCount) {
        if (keys.isEmpty()
                || !keys.stream()
                        .allMatch(key -> EqualValues.hasOneForm(key.column().type()))) {
            return false;
        }
        JoinSelectivity origins = new JoinSelectivity(estimator, join.getInputs());
        for (Expression conjunct : OperatorRewriter.getExpressions(join.getOperator())) {
            estimator.recordEquivalence(JoinConditions.getEqualColumns(conjunct).stream()
                    .map(origins::findOrigin)
                    .toList());
        }
        double groupCount = estimator.estimateGroupCount(input, Assignment.getValues(keys));
        return groupCount <= maxGroupCount && groupCount * MIN_REDUCTION <= estimator.estimateRowCount(input);
    }
}
