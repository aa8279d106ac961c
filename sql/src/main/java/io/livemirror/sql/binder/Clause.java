package io.livemirror.sql.binder;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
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
 * @param guards the conditions under which enclosing CASE and COALESCE expressions evaluate this one
 */
record Clause(
        String name,
        @Nullable SelectCalls selectCalls,
        boolean allowsWindows,
        boolean allowsSets,
        List<Supplier<Expression>> guards) {
    static final Clause CONSTANT = ofScalar("a constant expression");

    Clause(String name, @Nullable SelectCalls selectCalls, boolean allowsWindows, boolean allowsSets) {
        this(name, selectCalls, allowsWindows, allowsSets, List.of());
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
                Stream.concat(guards.stream(), Stream.of(guard)).toList());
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
