package io.livemirror.sql.binder;

import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionResolver;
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
        GuardedOperands conditions = new GuardedOperands(binder, condition -> condition);
        List<Expression> results = new ArrayList<>();
        for (ExpressionNode.WhenClause when : conditional.clauses()) {
            int index = results.size();
            ExpressionBinder conditionBinder = createBinder(conditions, index);
            conditions.addOperand(
                    operand == null
                            ? conditionBinder.bindCondition(when.condition(), "CASE/WHEN")
                            : ExpressionResolver.resolveOperator(
                                    "=", operand, conditionBinder.bindExpression(when.condition())));
            results.add(binder.withClause(binder.clause().addGuard(() -> conditions.listDecision(index)))
                    .bindExpression(when.result()));
        }
        Expression otherwise = conditional.otherwise() == null
                ? null
                : createBinder(conditions, results.size()).bindExpression(conditional.otherwise());
        List<Expression.When> branches = new ArrayList<>();
        conditions
                .getOperands()
                .forEach(condition -> branches.add(new Expression.When(condition, results.get(branches.size()))));
        return ExpressionResolver.resolveCase(branches, otherwise);
    }

    Expression bindCoalesce(List<ExpressionNode> arguments) {
        GuardedOperands values = new GuardedOperands(binder, value -> new Expression.Not(new Expression.IsNull(value)));
        for (int index = 0; index < arguments.size(); index++) {
            values.addOperand(createBinder(values, index).bindExpression(arguments.get(index)));
        }
        return ExpressionResolver.resolveFunction("coalesce", values.getOperands());
    }

    /** Returns the binder of the operand at {@code index}, which is evaluated if none before it decides the result. */
    private ExpressionBinder createBinder(GuardedOperands operands, int index) {
        return index == 0
                ? binder
                : binder.withClause(binder.clause().addGuard(() -> operands.listContinuations(index)));
    }
}
