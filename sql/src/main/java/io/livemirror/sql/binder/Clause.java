package io.livemirror.sql.binder;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where an expression appears, which decides the kinds of function that it may call.
 *
 * @param name as error messages show it
 * @param selectCalls null where aggregates are not allowed
 * @param guards the conditions under which enclosing expressions evaluate this one
 * @param isConditional whether a guard comes from CASE, COALESCE or FILTER, and not only from AND or OR
 */
record Clause(
        String name,
        @Nullable SelectCalls selectCalls,
        boolean allowsWindows,
        boolean allowsSets,
        List<Supplier<Expression>> guards,
        boolean isConditional) {
    static final Clause CONSTANT = ofScalar("a constant expression");

    Clause(String name, @Nullable SelectCalls selectCalls, boolean allowsWindows, boolean allowsSets) {
        this(name, selectCalls, allowsWindows, allowsSets, List.of(), false);
    }

    static Clause ofScalar(String name) {
        return new Clause(name, null, false, false);
    }

    /** Returns the clause of an operand of a conditional expression. Few operands ever need their {@code guard}. */
    Clause addGuard(Supplier<Expression> guard) {
        return new Clause(
                allowsSets ? "CASE or COALESCE" : name,
                selectCalls,
                allowsWindows,
                false,
                Stream.concat(guards.stream(), Stream.of(guard)).toList(),
                true);
    }

    /** Returns the clause of the operand of AND or OR that follows {@code earlierOperands}. */
    Clause addLogicalGuard(boolean isAnd, List<Expression> earlierOperands) {
        // The order of a filter's conjuncts is not defined, and a subquery in ON must read only one side of the join.
        boolean isFilter = name.equals("WHERE") || name.equals("HAVING");
        if (earlierOperands.isEmpty() || isJoinCondition() || (isAnd && isFilter && guards.isEmpty())) {
            return this;
        }
        int earlierCount = earlierOperands.size();
        Supplier<Expression> guard = () -> {
            List<Expression> operands = List.copyOf(earlierOperands.subList(0, earlierCount));
            Expression isDecided = isAnd
                    ? new Expression.Not(Expressions.combineConjuncts(operands))
                    : earlierCount == 1 ? operands.getFirst() : new Expression.Or(operands);
            return new Expression.Case(
                    List.of(new Expression.When(isDecided, Literal.FALSE)), Literal.TRUE, DataType.BOOLEAN);
        };
        return new Clause(
                name,
                selectCalls,
                allowsWindows,
                allowsSets,
                Stream.concat(guards.stream(), Stream.of(guard)).toList(),
                isConditional);
    }

    boolean isJoinCondition() {
        return name.equals("JOIN conditions");
    }

    /** Returns a condition that is true for the rows that evaluate the expression. */
    Expression combineGuards() {
        Expression condition = Literal.TRUE;
        for (Supplier<Expression> guard : guards.reversed()) {
            condition = new Expression.Case(
                    List.of(new Expression.When(guard.get(), condition)), Literal.FALSE, DataType.BOOLEAN);
        }
        return ExpressionProperties.isVolatile(condition) ? Literal.TRUE : condition;
    }
}
