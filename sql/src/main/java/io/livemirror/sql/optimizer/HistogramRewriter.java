package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    static LogicalNode rewritePlan(LogicalNode plan, ColumnAllocator allocator) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Aggregate aggregate
                        && !aggregate.calls().stream().allMatch(AggregateDecomposition::isDecomposable)
                ? rewriteAggregate(aggregate, node, allocator)
                : node);
    }

    private static LogicalNode rewriteAggregate(Aggregate aggregate, LogicalNode node, ColumnAllocator allocator) {
        CardinalityEstimator estimator = new CardinalityEstimator();

        List<AggregateInvocation> calls = new ArrayList<>();
        for (AggregateInvocation call : aggregate.calls()) {
            AggregateInvocation rewritten =
                    call.isDistinct() || !call.orderKeys().isEmpty()
                            ? rewriteCall(call, node.getInput(), estimator)
                            : call;
            if (rewritten == null) {
                return node;
            }
            calls.add(rewritten);
        }
        List<Assignment> elements = new ArrayList<>();
        List<AggregateInvocation> mergedCalls = calls.stream()
                .collect(Collectors.groupingBy(HistogramRewriter::getStateKey, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(sharing ->
                        sharing.size() == 1 ? sharing.getFirst() : mergePercentiles(sharing, elements, allocator))
                .toList();
        return LogicalNode.of(new Aggregate(aggregate.keys(), mergedCalls), node.getInput())
                .addColumns(elements);
    }

    /** Returns a key that is equal for percentiles of the same values. */
    private static Object getStateKey(AggregateInvocation call) {
        List<Expression> operands = Stream.concat(call.arguments().stream().limit(1), Stream.ofNullable(call.filter()))
                .toList();
        return call.name().startsWith("histogram_percentile")
                        && operands.stream().noneMatch(ExpressionProperties::isVolatile)
                ? List.of(call.name(), operands)
                : call;
    }

    /** Returns one call for an array of all {@code percentiles}, and adds the definitions of their columns to {@code elements}. */
    private static AggregateInvocation mergePercentiles(
            List<AggregateInvocation> percentiles, List<Assignment> elements, ColumnAllocator allocator) {
        AggregateInvocation first = percentiles.getFirst();
        List<Expression> arguments = Stream.concat(
                        Stream.of(first.arguments().getFirst()),
                        percentiles.stream().map(call -> call.arguments().getLast()))
                .toList();
        ColumnReference array =
                allocator.allocateColumn(DataType.ofArray(first.column().type()));
        for (int index = 0; index < percentiles.size(); index++) {
            elements.add(new Assignment(
                    percentiles.get(index).column(),
                    ExpressionResolver.resolveSubscript(array, Literal.ofLong(DataType.INTEGER, index + 1L))));
        }
        return new AggregateInvocation(array, first.name(), arguments, false, first.filter(), List.of());
    }

    private static @Nullable AggregateInvocation rewriteCall(
            AggregateInvocation call, LogicalNode input, CardinalityEstimator estimator) {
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
                        && estimator.findRangeSize(input, column) <= MAX_RANGE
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
