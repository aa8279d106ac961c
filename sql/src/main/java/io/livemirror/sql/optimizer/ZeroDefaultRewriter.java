package io.livemirror.sql.optimizer;

import io.livemirror.core.type.Numeric;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Case;
import io.livemirror.execution.expression.Expression.Coalesce;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.When;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import java.util.ArrayList;
import java.util.List;

/**
 * Splits {@code sum(CASE ... ELSE 0 END)} and {@code sum(coalesce(x, 0))} of numerics into the sum of the other values and that of the zeros.
 * The zero seldom has the scale of the other values, and a vector of mixed scales cannot hold longs.
 */
record ZeroDefaultRewriter(ColumnAllocator allocator) {
    LogicalNode rewritePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Aggregate aggregate
                        && aggregate.calls().stream().anyMatch(ZeroDefaultRewriter::isRewritable)
                ? rewriteAggregate(aggregate, node.getInput())
                : node);
    }

    private static boolean isRewritable(AggregateInvocation call) {
        return call.name().equals("sum")
                && AggregateDecomposition.isDecomposable(call)
                && (call.filter() == null || !ExpressionProperties.isVolatile(call.filter()))
                && switch (call.arguments().getFirst()) {
                    case Case conditional ->
                        isIntegerZero(conditional.otherwise()) && !ExpressionProperties.isVolatile(conditional);
                    case Coalesce coalesce ->
                        coalesce.operands().size() == 2
                                && isIntegerZero(coalesce.operands().getLast());
                    default -> false;
                };
    }

    private static boolean isIntegerZero(Expression expression) {
        return expression instanceof Literal literal
                && Literals.toObject(literal) instanceof Numeric value
                && value.isZero()
                && value.getScale() == 0;
    }

    private LogicalNode rewriteAggregate(Aggregate aggregate, LogicalNode input) {
        List<AggregateInvocation> calls = new ArrayList<>();
        List<Assignment> results = new ArrayList<>();
        for (AggregateInvocation call : aggregate.calls()) {
            if (!isRewritable(call)) {
                calls.add(call);
                continue;
            }
            List<Expression> sums = new ArrayList<>();
            for (Expression part : splitArgument(call.arguments().getFirst())) {
                ColumnReference sum = allocator.allocateColumn(call.column().type());
                calls.add(new AggregateInvocation(sum, "sum", List.of(part), false, call.filter(), List.of()));
                sums.add(sum);
            }
            results.add(new Assignment(
                    call.column(), new Coalesce(sums, call.column().type())));
        }
        return LogicalNode.of(new Aggregate(aggregate.keys(), calls), input).addColumns(results);
    }

    /** Returns the argument without its default, and an expression that equals the argument wherever the first is null. */
    private static List<Expression> splitArgument(Expression argument) {
        if (!(argument instanceof Case conditional)) {
            return ((Coalesce) argument).operands();
        }
        Literal noValue = Literal.ofNull(conditional.type());
        return List.of(
                new Case(conditional.branches(), noValue, conditional.type()),
                new Case(
                        conditional.branches().stream()
                                .map(branch -> new When(branch.condition(), noValue))
                                .toList(),
                        conditional.otherwise(),
                        conditional.type()));
    }
}
