package io.livemirror.sql.logical;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.plan.SortKey;
import java.util.List;
import java.util.function.ToIntFunction;

/** One expression of a sort order. */
public record OrderKey(Expression value, boolean isDescending, boolean isNullsFirst) {
    public static OrderKey createAscending(Expression value) {
        return new OrderKey(value, false, false);
    }

    public static List<Expression> getValues(List<OrderKey> keys) {
        return keys.stream().map(OrderKey::value).toList();
    }

    public OrderKey withValue(Expression newValue) {
        return new OrderKey(newValue, isDescending, isNullsFirst);
    }

    public SortKey toSortKey(ToIntFunction<Expression> columnIndexes) {
        return new SortKey(columnIndexes.applyAsInt(value), isDescending, isNullsFirst);
    }
}
