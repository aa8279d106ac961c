package io.livemirror.sql.logical;

import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.LogicalOperator.Join;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Keeps an operand that a plan computes for all rows from failing on those for which {@code condition} is not true. */
public record Guard(Expression condition) {
    /** These overflow only at 131,072 digits. */
    private static final Set<String> NUMERIC_OPERATORS = Set.of("+", "-", "*");

    /**
     * Returns whether {@code expression} can fail on some row. A reference to an initial query that has failed does too. A side effect
     * needs the same guard, whatever its arguments are.
     */
    public static boolean isFallible(Expression expression) {
        return ExpressionProperties.hasSideEffect(expression)
                || Expressions.containsNode(expression, node -> switch (node) {
                    case Expression.OuterReference _ -> true;
                    case Expression.Call call -> !isInfallible(call) && Expressions.canNodeFail(call);
                    default -> Expressions.canNodeFail(node);
                });
    }

    public static boolean isFallible(LogicalOperator operator) {
        return operator instanceof LogicalOperator.TableFunction
                || (operator instanceof Join join && join.type() == JoinType.SINGLE)
                || OperatorRewriter.getExpressions(operator).stream().anyMatch(Guard::isFallible);
    }

    public static boolean isFallible(LogicalNode plan) {
        return plan.listOperators().stream().anyMatch(Guard::isFallible);
    }

    private static boolean isInfallible(Expression.Call call) {
        return call.type().kind() == TypeKind.NUMERIC
                && (NUMERIC_OPERATORS.contains(call.name())
                        || (call.name().equals("/")
                                && call.arguments().getLast() instanceof Literal divisor
                                && Literals.toObject(divisor) instanceof Numeric value
                                && !value.isZero()));
    }

    public Expression protectValue(Expression value) {
        return !condition.equals(Literal.TRUE) && isFallible(value) ? createCase(value) : value;
    }

    /** Protects each computation of a subquery that reads an outer row, or has a side effect for one. Plain comparisons remain join keys. */
    public LogicalNode protectSubquery(LogicalNode subquery) {
        ColumnSet outerColumns = subquery.getFreeColumns();
        Predicate<Expression> readsOuterRow = expression -> outerColumns.isReadBy(expression)
                || (!outerColumns.isEmpty() && ExpressionProperties.hasSideEffect(expression));
        return subquery.rewriteBottomUp(node -> new LogicalNode(
                OperatorRewriter.mapExpressions(
                        node.getOperator(),
                        expression -> node.getOperator() instanceof LogicalOperator.TableFunction
                                ? Expressions.mapChildren(
                                        expression, child -> readsOuterRow.test(child) ? createCase(child) : child)
                                : protectCalls(expression, readsOuterRow)),
                node.getInputs()));
    }

    /** Protects the select list of a scalar subquery, which is computed after the join. */
    public LogicalNode protectOutputs(LogicalNode subquery) {
        return switch (subquery.getOperator()) {
            case LogicalOperator.Compute _, LogicalOperator.Values _ ->
                new LogicalNode(
                        OperatorRewriter.mapExpressions(subquery.getOperator(), this::protectValue),
                        subquery.mapInputs(this::protectOutputs).getInputs());
            default -> subquery;
        };
    }

    private Expression protectCalls(Expression expression, Predicate<Expression> readsOuterRow) {
        if (!readsOuterRow.test(expression) || !isFallible(expression)) {
            return expression;
        }
        return expression instanceof Expression.Condition && !(expression instanceof Expression.ArrayComparison)
                ? Expressions.mapChildren(expression, child -> protectCalls(child, readsOuterRow))
                : createCase(expression);
    }

    /** Returns {@code value} for the rows that pass the guard, and null for the others. */
    public Expression createCase(Expression value) {
        return new Expression.Case(
                List.of(new Expression.When(condition, value)), Literal.ofNull(value.type()), value.type());
    }
}
