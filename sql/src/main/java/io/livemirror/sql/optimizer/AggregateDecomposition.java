package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Aggregate calls that are computed over finer groups first, and then combined.
 *
 * @param results define the original calls' columns from those of {@code upperCalls}
 */
record AggregateDecomposition(
        List<AggregateInvocation> lowerCalls, List<AggregateInvocation> upperCalls, List<Assignment> results) {
    private static final Set<String> DECOMPOSABLE_FUNCTIONS =
            Set.of("count", "sum", "min", "max", "bool_and", "bool_or");

    static boolean isDecomposable(AggregateInvocation call) {
        return DECOMPOSABLE_FUNCTIONS.contains(call.name())
                && !call.isDistinct()
                && call.orderKeys().isEmpty();
    }

    static AggregateDecomposition of(List<AggregateInvocation> calls, ColumnAllocator allocator) {
        AggregateDecomposition decomposition =
                new AggregateDecomposition(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (AggregateInvocation call : calls) {
            DataType type = call.column().type();
            ColumnReference partial = allocator.allocateColumn(type);
            String upperName = call.isCount() ? "sum" : call.name();
            ColumnReference total =
                    allocator.allocateColumn(AggregateFunctions.getResultType(upperName, List.of(type)));
            Expression result = Coercions.castExplicitly(total, type);
            decomposition.lowerCalls.add(call.withColumn(partial));
            decomposition.upperCalls.add(AggregateInvocation.of(total, upperName, List.of(partial)));
            decomposition.results.add(new Assignment(
                    call.column(),
                    call.isCount() ? new Expression.Coalesce(List.of(result, Literal.ofLong(type, 0)), type) : result));
        }
        return decomposition;
    }
}
