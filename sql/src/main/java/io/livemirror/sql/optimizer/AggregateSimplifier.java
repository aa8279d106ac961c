package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.Guard;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Moves work from an aggregation's rows to its groups: keys that other keys determine, and sums of a column plus a constant. */
record AggregateSimplifier(ColumnAllocator allocator) {
    /** The shared sum needs a count, a minimum and a maximum. */
    private static final int MIN_SHARED_SUM_COUNT = 4;

    LogicalNode rewritePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> {
            if (!(node.getOperator() instanceof Aggregate aggregate)) {
                return node;
            }
            List<Assignment> results = new ArrayList<>();
            Aggregate simplified =
                    new Aggregate(removeDerivedKeys(aggregate.keys(), results), shareSums(aggregate.calls(), results));
            return results.isEmpty()
                    ? node
                    : LogicalNode.of(simplified, node.getInput()).addColumns(results);
        });
    }

    private static List<Assignment> removeDerivedKeys(List<Assignment> keys, List<Assignment> results) {
        List<Assignment> renamings = keys.stream()
                .filter(key -> key.value() instanceof ColumnReference
                        && EqualValues.hasOneForm(key.value().type()))
                .map(key -> new Assignment((ColumnReference) key.value(), key.column()))
                .toList();
        ColumnSet keyColumns = ColumnSet.of(Assignment.getColumns(renamings));
        List<Assignment> remaining = new ArrayList<>();
        for (Assignment key : keys) {
            if (renamings.isEmpty()
                    || key.value() instanceof ColumnReference
                    || !keyColumns.containsAll(ColumnSet.of(key.value()))
                    || ExpressionProperties.isVolatile(key.value())) {
                remaining.add(key);
            } else {
                results.add(new Assignment(key.column(), Assignment.substituteValues(key.value(), renamings)));
            }
        }
        return remaining;
    }

    private List<AggregateInvocation> shareSums(List<AggregateInvocation> calls, List<Assignment> results) {
        List<AggregateInvocation> remaining = new ArrayList<>(calls);
        calls.stream()
                .filter(AggregateSimplifier::isOffsetSum)
                .collect(Collectors.groupingBy(
                        call -> ((Call) call.arguments().getFirst()).arguments().getFirst(),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .forEach((column, sums) -> {
                    if (sums.size() >= MIN_SHARED_SUM_COUNT) {
                        List<AggregateInvocation> shared = Stream.of("sum", "count", "min", "max")
                                .map(name -> AggregateInvocation.of(
                                        allocator.allocateColumn(
                                                AggregateFunctions.getResultType(name, List.of(column.type()))),
                                        name,
                                        List.of(column)))
                                .toList();
                        remaining.removeAll(sums);
                        remaining.addAll(shared);
                        sums.forEach(sum -> results.add(deriveSum(
                                sum,
                                shared.get(0).column(),
                                shared.get(1).column(),
                                shared.get(2).column(),
                                shared.get(3).column())));
                    }
                });
        return remaining;
    }

    private static boolean isOffsetSum(AggregateInvocation call) {
        return call.name().equals("sum")
                && call.filter() == null
                && AggregateDecomposition.isDecomposable(call)
                && call.arguments().getFirst() instanceof Call addition
                && (addition.name().equals("+") || addition.name().equals("-"))
                && addition.arguments().size() == 2
                && addition.arguments().getFirst() instanceof ColumnReference column
                && column.type().kind().isInteger()
                && addition.arguments().getLast() instanceof Literal offset
                && offset.type().kind().isInteger();
    }

    /** Adding the offset to both extremes fails exactly if adding it to some row would. */
    private static Assignment deriveSum(
            AggregateInvocation call, Expression sum, Expression count, Expression minimum, Expression maximum) {
        Call addition = (Call) call.arguments().getFirst();
        Expression offset = addition.arguments().getLast();
        DataType type = call.column().type();
        Expression hasRows = new Comparison(
                ComparisonOperator.LESS_OR_EQUAL,
                new Call(addition.name(), List.of(minimum, offset), addition.type()),
                new Call(addition.name(), List.of(maximum, offset), addition.type()));
        Expression total = ExpressionResolver.resolveOperator(
                addition.name(),
                sum,
                ExpressionResolver.resolveOperator("*", Coercions.castExplicitly(count, DataType.NUMERIC), offset));
        return new Assignment(call.column(), new Guard(hasRows).createCase(Coercions.castExplicitly(total, type)));
    }
}
