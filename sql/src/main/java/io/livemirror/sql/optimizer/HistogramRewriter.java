package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes percentiles of numbers and times, and {@code count(DISTINCT)} of an integer column with a small range, from lists
 * of each group's values. That is exact whatever the values are; outdated statistics only make it slower.
 */
final class HistogramRewriter {
    /** The bitmap of one group then takes at most 4 MiB. */
    private static final int MAX_RANGE = 1 << 25;
    /** The values of a numeric type with at most this precision and scale seldom exceed a long. */
    private static final int MAX_PRECISION = 38;

    private static final int MAX_SCALE = 8;

    private HistogramRewriter() {}

    static LogicalNode rewritePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Aggregate aggregate
                        && !aggregate.calls().stream().allMatch(AggregateDecomposition::isDecomposable)
                ? rewriteAggregate(aggregate, node)
                : node);
    }

    private static LogicalNode rewriteAggregate(Aggregate aggregate, LogicalNode node) {
        CardinalityEstimator estimator = new CardinalityEstimator();
        estimator.estimateRowCount(node.getInput());
        List<AggregateInvocation> calls = new ArrayList<>();
        for (AggregateInvocation call : aggregate.calls()) {
            AggregateInvocation rewritten =
                    call.isDistinct() || !call.orderKeys().isEmpty() ? rewriteCall(call, estimator) : call;
            if (rewritten == null) {
                return node;
            }
            calls.add(rewritten);
        }
        return LogicalNode.of(new Aggregate(aggregate.keys(), calls), node.getInput());
    }

    private static @Nullable AggregateInvocation rewriteCall(AggregateInvocation call, CardinalityEstimator estimator) {
        boolean isSupported = switch (call.name()) {
            case "count" -> call.isDistinct();
            case "percentile_cont", "percentile_disc" ->
                !call.orderKeys().getFirst().isDescending()
                        && isValidFraction(call.arguments().get(1));
            default -> false;
        };
        if (!isSupported) {
            return null;
        }
        List<Expression> arguments = new ArrayList<>(call.arguments());
        if (call.name().equals("percentile_cont")
                && arguments.getFirst() instanceof Expression.Cast cast
                && cast.type().equals(DataType.DOUBLE)
                && cast.operand().type().kind().isInteger()) {
            arguments.set(0, cast.operand());
        }
        boolean hasLongValues = call.isCount()
                ? arguments.getFirst() instanceof ColumnReference column
                        && column.type().kind().isInteger()
                        && estimator.findRangeSize(column) <= MAX_RANGE
                : hasLongOrder(arguments.getFirst().type());
        return hasLongValues
                ? new AggregateInvocation(
                        call.column(), "histogram_" + call.name(), arguments, false, call.filter(), List.of())
                : null;
    }

    private static boolean isValidFraction(Expression fraction) {
        return fraction instanceof Literal literal
                && !literal.isNull()
                && literal.type().equals(DataType.DOUBLE)
                && Double.longBitsToDouble(literal.longValue()) >= 0
                && Double.longBitsToDouble(literal.longValue()) <= 1;
    }

    private static boolean hasLongOrder(DataType type) {
        return switch (type.kind()) {
            case DOUBLE, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
            case NUMERIC ->
                type.getPhysicalType() == PhysicalType.LONG
                        || (type.precision() != DataType.UNSPECIFIED
                                && type.precision() <= MAX_PRECISION
                                && type.scale() >= 0
                                && type.scale() <= MAX_SCALE);
            default -> type.kind().isInteger();
        };
    }
}
