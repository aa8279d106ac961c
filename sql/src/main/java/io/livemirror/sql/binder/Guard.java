package io.livemirror.sql.binder;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.List;
import java.util.function.Predicate;

/** Keeps an operand that a plan computes for all rows from failing on those for which {@code condition} is not true. */
record Guard(Expression condition) {
    Expression protectValue(Expression value) {
        return !condition.equals(Literal.TRUE) && Expressions.canFail(value) ? createCase(value) : value;
    }

    /** Protects each computation of a subquery that reads an outer row. Plain comparisons remain join keys. */
    LogicalNode protectSubquery(LogicalNode subquery) {
        ColumnSet outerColumns = subquery.getFreeColumns();
        return subquery.rewriteBottomUp(node -> new LogicalNode(
                OperatorRewriter.mapExpressions(
                        node.getOperator(),
                        expression -> node.getOperator() instanceof LogicalOperator.TableFunction
                                ? Expressions.mapChildren(
                                        expression, child -> outerColumns.isReadBy(child) ? createCase(child) : child)
                                : protectCalls(expression, outerColumns::isReadBy)),
                node.getInputs()));
    }

    /** Protects the select list of a scalar subquery, which is computed after the join. */
    LogicalNode protectOutputs(LogicalNode subquery) {
        return subquery.getOperator() instanceof LogicalOperator.Compute compute
                ? new LogicalNode(OperatorRewriter.mapExpressions(compute, this::protectValue), subquery.getInputs())
                : subquery;
    }

    private Expression protectCalls(Expression expression, Predicate<Expression> readsOuterRow) {
        if (!readsOuterRow.test(expression) || !Expressions.canFail(expression)) {
            return expression;
        }
        return expression instanceof Expression.Condition && !(expression instanceof Expression.ArrayComparison)
                ? Expressions.mapChildren(expression, child -> protectCalls(child, readsOuterRow))
                : createCase(expression);
    }

    private Expression createCase(Expression value) {
        return new Expression.Case(
                List.of(new Expression.When(condition, value)), Literal.ofNull(value.type()), value.type());
    }
}
