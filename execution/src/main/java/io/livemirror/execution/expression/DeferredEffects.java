package io.livemirror.execution.expression;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The uncorrelated subqueries with side effects of one run of a plan. As in PostgreSQL, each runs when a row first needs its value. Thread-safe. */
public final class DeferredEffects {
    /** Returns true, and counts as a side effect. */
    public static final String FUNCTION_NAME = "apply_deferred_effects";

    /** Takes a subquery's id, the index of one of its columns and a null of that column's type, and returns the column's value. */
    public static final String VALUE_FUNCTION_NAME = "read_deferred_subquery";

    private final Map<Long, Supplier<List<Literal>>> subqueriesById = new ConcurrentHashMap<>();
    private final AtomicInteger nextId = new AtomicInteger();

    /** Returns {@code value} as an expression with a side effect, which the optimizer neither removes nor moves from the session's node. */
    public static Expression attachEffects(Expression value) {
        Expression call =
                new Expression.Call(FUNCTION_NAME, List.of(Literal.ofNull(DataType.INTEGER)), DataType.BOOLEAN);
        return new Expression.Case(
                List.of(new Expression.When(call, value)), Literal.ofNull(value.type()), value.type());
    }

    /** Runs {@code body} with one expression per element of {@code types}, whose evaluation calls {@code subquery}. */
    public void runWithSubquery(
            Supplier<List<Literal>> subquery, List<DataType> types, Consumer<List<Expression>> body) {
        long id = nextId.getAndIncrement();
        subqueriesById.put(id, subquery);
        try {
            body.accept(IntStream.range(0, types.size())
                    .<Expression>mapToObj(index -> new Expression.Call(
                            VALUE_FUNCTION_NAME,
                            List.of(
                                    Literal.ofLong(DataType.INTEGER, id),
                                    Literal.ofLong(DataType.INTEGER, index),
                                    Literal.ofNull(types.get(index))),
                            types.get(index)))
                    .toList());
        } finally {
            subqueriesById.remove(id);
        }
    }

    /** Evaluates {@code call} of {@link #VALUE_FUNCTION_NAME}, which a client can also write. */
    public Literal readValue(Expression.Call call) {
        if (call.arguments().getFirst() instanceof Literal id
                && call.arguments().get(1) instanceof Literal index) {
            List<Literal> values =
                    subqueriesById.getOrDefault(id.longValue(), List::of).get();
            if (index.longValue() >= 0
                    && index.longValue() < values.size()
                    && values.get((int) index.longValue()).type().equals(call.type())) {
                return values.get((int) index.longValue());
            }
        }
        throw new LivemirrorException(
                SqlState.INVALID_PARAMETER_VALUE, "the arguments of " + VALUE_FUNCTION_NAME + " name no subquery");
    }
}
