package io.livemirror.sql.logical;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import java.util.ArrayList;
import java.util.List;

/**
 * An aggregate whose missing groups an outer join supplies as nulls, with the corrections that turn them into the
 * results over no rows.
 */
public record EmptyGroups(Aggregate aggregate, List<Assignment> corrections) {
    public static EmptyGroups of(Aggregate aggregate, ColumnAllocator allocator) {
        List<AggregateInvocation> calls = new ArrayList<>();
        List<Assignment> corrections = new ArrayList<>();
        for (AggregateInvocation call : aggregate.calls()) {
            if (call.isCount()) {
                DataType type = call.column().type();
                ColumnReference nullableCount = allocator.allocateColumn(type);
                calls.add(call.withColumn(nullableCount));
                corrections.add(new Assignment(
                        call.column(), new Expression.Coalesce(List.of(nullableCount, Literal.ofLong(type, 0)), type)));
            } else {
                calls.add(call);
            }
        }
        return new EmptyGroups(new Aggregate(aggregate.keys(), calls), corrections);
    }
}
