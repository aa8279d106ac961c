package io.livemirror.sql.logical;

import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.plan.AggregateCall;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A call of an aggregate function, whose result is {@code column}. */
public record AggregateInvocation(
        ColumnReference column,
        String name,
        List<Expression> arguments,
        boolean isDistinct,
        @Nullable Expression filter,
        List<OrderKey> orderKeys) {
    private static final Set<String> COUNTING_FUNCTIONS = Set.of("count", "approx_count_distinct", "regr_count");

    /** Creates a call without DISTINCT, FILTER or ORDER BY. */
    public static AggregateInvocation of(ColumnReference column, String name, List<Expression> arguments) {
        return new AggregateInvocation(column, name, arguments, false, null, List.of());
    }

    public AggregateInvocation withColumn(ColumnReference newColumn) {
        return new AggregateInvocation(newColumn, name, arguments, isDistinct, filter, orderKeys);
    }

    /** Returns whether the result over no rows is zero instead of null. */
    public boolean isCount() {
        return COUNTING_FUNCTIONS.contains(name);
    }

    /** Returns whether the call can be computed as partial states that are then merged. */
    public boolean isSplittable() {
        return !toCall(_ -> 0).stateTypes().isEmpty();
    }

    public AggregateCall toCall(ToIntFunction<Expression> columnIndexes) {
        return AggregateFunctions.createCall(
                name,
                arguments.stream().map(columnIndexes::applyAsInt).toList(),
                arguments.stream().map(Expression::type).toList(),
                isDistinct,
                filter == null ? AggregateCall.NO_FILTER : columnIndexes.applyAsInt(filter),
                orderKeys.stream().map(key -> key.toSortKey(columnIndexes)).toList());
    }
}
