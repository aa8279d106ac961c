package io.livemirror.execution.expression;

import io.livemirror.core.type.DataType;
import java.util.List;
import java.util.function.Supplier;

/**
 * The session's service for subqueries with side effects. An uncorrelated one runs before the rest of its statement, whereas PostgreSQL
 * runs it when a row first needs its value. So its changes of settings wait for that row.
 */
public interface DeferredEffects {
    String FUNCTION_NAME = "apply_deferred_effects";

    /** Stands for a subquery that has deferred nothing. */
    int NO_ID = -1;

    /** Calls {@code subquery}, and keeps its changes of settings under {@code id} instead of applying them. */
    <T> T callDeferring(int id, Supplier<T> subquery);

    /** Has an effect only once. */
    void applyEffects(int id);

    /** Returns {@code value} as an expression with a side effect, which the optimizer neither removes nor moves from the session's node. */
    static Expression attachEffects(int id, Expression value) {
        Expression call =
                new Expression.Call(FUNCTION_NAME, List.of(Literal.ofLong(DataType.INTEGER, id)), DataType.BOOLEAN);
        return new Expression.Case(
                List.of(new Expression.When(call, value)), Literal.ofNull(value.type()), value.type());
    }
}
