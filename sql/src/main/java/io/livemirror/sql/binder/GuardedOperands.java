package io.livemirror.sql.binder;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.Guard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The operands of CASE, COALESCE, AND, OR or FILTER, which are evaluated in order until one of them decides the result. */
final class GuardedOperands {
    private final ExpressionBinder binder;
    private final UnaryOperator<Expression> decisionTest;
    private final List<Expression> operands = new ArrayList<>();
    /** For the first operands, the condition that evaluation continues after each. */
    private final List<Expression> continuations = new ArrayList<>();

    /** {@code decisionTest} maps an operand to a condition that is true if it ends the evaluation. */
    GuardedOperands(ExpressionBinder binder, UnaryOperator<Expression> decisionTest) {
        this.binder = binder;
        this.decisionTest = decisionTest;
    }

    void addOperand(Expression operand) {
        operands.add(operand);
    }

    /** Returns the operands. Call it after everything that they guard is bound, which can replace a volatile one. */
    List<Expression> getOperands() {
        return List.copyOf(operands);
    }

    /** Returns the conditions that none of the first {@code operandCount} operands decides. */
    List<Expression> listContinuations(int operandCount) {
        while (continuations.size() < operandCount) {
            Expression isDecided = decisionTest.apply(shareOperand(continuations.size()));
            continuations.add(new Expression.Case(
                    List.of(new Expression.When(isDecided, Literal.FALSE)), Literal.TRUE, DataType.BOOLEAN));
        }
        return List.copyOf(continuations.subList(0, operandCount));
    }

    /** Returns the conditions that the operand at {@code index} is the first to decide. */
    List<Expression> listDecision(int index) {
        List<Expression> conditions = new ArrayList<>(listContinuations(index));
        conditions.add(decisionTest.apply(shareOperand(index)));
        return conditions;
    }

    /** A guard evaluates an operand a second time, so a volatile one becomes a column. */
    private Expression shareOperand(int index) {
        if (ExpressionProperties.isVolatile(operands.get(index))) {
            Clause.OuterJoin outerJoin = binder.clause().outerJoin();
            if (outerJoin != null) {
                outerJoin.needsPairs = true;
            }
            List<Expression> conditions = new ArrayList<>(binder.clause().listGuards());
            conditions.addAll(continuations.subList(0, index));
            operands.set(
                    index,
                    binder.context()
                            .addPendingValue(
                                    new Guard(Clause.combineGuards(conditions)).protectValue(operands.get(index))));
        }
        return operands.get(index);
    }
}
