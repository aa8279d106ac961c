package io.livemirror.sql.binder;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.ast.WindowDefinition;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the aggregate, GROUPING and set-returning calls of one SELECT, so that equal calls share their result. */
final class SelectCalls {
    /** The rows that the SELECT's FROM clause produces. */
    final LogicalNode input;

    final boolean isGrouped;
    final Map<String, WindowDefinition> windows;
    final List<AggregateInvocation> aggregates = new ArrayList<>();
    final Map<ColumnReference, List<Expression>> groupingArguments = new LinkedHashMap<>();
    final Map<Expression, TableFunction> setFunctions = new HashMap<>();

    /** The window calls that take the order of {@link #input}, which an aggregate without GROUP BY then removes. */
    final List<ColumnReference> implicitlyOrderedWindows = new ArrayList<>();

    /** The parameter types from window definitions, which PostgreSQL binds after the other clauses. */
    final List<Runnable> windowInferences = new ArrayList<>();

    SelectCalls(LogicalNode input, Query.SelectBody select) {
        this.input = input;
        this.windows = select.windows();
        this.isGrouped = select.groupBy() != null;
    }

    ColumnReference addAggregate(AggregateInvocation call) {
        for (AggregateInvocation existing : aggregates) {
            if (existing.equals(call.withColumn(existing.column()))
                    && call.arguments().stream().noneMatch(ExpressionProperties::isVolatile)) {
                return existing.column();
            }
        }
        aggregates.add(call);
        return call.column();
    }

    /** Returns the columns that hold the results of aggregates and of GROUPING. */
    ColumnSet getAggregateColumns() {
        return ColumnSet.of(aggregates.stream().map(AggregateInvocation::column).toList())
                .unite(ColumnSet.of(groupingArguments.keySet()));
    }
}
