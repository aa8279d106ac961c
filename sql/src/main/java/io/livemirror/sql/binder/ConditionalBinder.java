package io.livemirror.sql.binder;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.ast.ExpressionNode;
import java.util.ArrayList;
import java.util.List;

/** Binds CASE and COALESCE, and tells each operand for which rows it is evaluated. */
record ConditionalBinder(ExpressionBinder binder) {
    Expression bindCase(ExpressionNode.Case conditional) {
        Expression operand = conditional.operand() == null
                ? null
                : Coercions.resolveUnknown(binder.bindExpression(conditional.operand()));
        if (operand != null && conditional.clauses().size() > 1) {
            RowComparisons.checkRepeatable(List.of(operand));
        }
        List<Expression.When> branches = new ArrayList<>();
        for (ExpressionNode.WhenClause when : conditional.clauses()) {
            ExpressionBinder conditionBinder = createBinder(branches, Literal.TRUE);
            Expression condition = operand == null
                    ? conditionBinder.bindCondition(when.condition(), "CASE/WHEN")
                    : ExpressionResolver.resolveOperator(
                            "=", operand, conditionBinder.bindExpression(when.condition()));
            branches.add(new Expression.When(
                    condition, createBinder(branches, condition).bindExpression(when.result())));
        }
        return ExpressionResolver.resolveCase(
                branches,
                conditional.otherwise() == null
                        ? null
                        : createBinder(branches, Literal.TRUE).bindExpression(conditional.otherwise()));
    }

    Expression bindCoalesce(List<ExpressionNode> arguments) {
        List<Expression.When> branches = new ArrayList<>();
        for (ExpressionNode argument : arguments) {
            Expression value = createBinder(branches, Literal.TRUE).bindExpression(argument);
            branches.add(new Expression.When(new Expression.Not(new Expression.IsNull(value)), value));
        }
        return ExpressionResolver.resolveFunction(
                "coalesce", branches.stream().map(Expression.When::result).toList());
    }

    /** Returns the binder of an operand that is evaluated if none of {@code earlierBranches} applies and {@code condition} holds. */
    private ExpressionBinder createBinder(List<Expression.When> earlierBranches, Expression condition) {
        return binder.withClause(
                earlierBranches.isEmpty() && condition.equals(Literal.TRUE)
                        ? binder.clause()
                        : binder.clause()
                                .addGuard(() -> earlierBranches.isEmpty()
                                        ? condition
                                        : new Expression.Case(
                                                earlierBranches.stream()
                                                        .map(branch ->
                                                                new Expression.When(branch.condition(), Literal.FALSE))
                                                        .toList(),
                                                condition,
                                                DataType.BOOLEAN)));
    }
}
