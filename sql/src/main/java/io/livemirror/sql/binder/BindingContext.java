package io.livemirror.sql.binder;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.BindReference;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The state that all binders of one statement share. */
final class BindingContext {
    /** An uncorrelated scalar subquery, which runs once before the plan that uses it. */
    record InitialQuery(BindReference operator, LogicalNode plan) {}

    private final RelationLookup lookup;
    final ColumnAllocator allocator = new ColumnAllocator();
    final PendingOperators pendingOperators = new PendingOperators(allocator);
    final ExpressionSizes expressionSizes = new ExpressionSizes();
    final ResultDefinitions resultDefinitions = new ResultDefinitions();
    final ParameterTypes parameters;
    final List<RelationRead> reads = new ArrayList<>();
    /** The views being expanded, outermost first. */
    final Deque<ViewExpansion> openViews = new ArrayDeque<>();

    /** Those of {@link #openViews} that are the conditions of policies. */
    final Set<ViewExpansion> openPolicies = new HashSet<>();

    final List<ViewExpansion.DroppedColumn> droppedColumns = new ArrayList<>();
    /** The primary key of each scanned table, by the id of each of its columns. */
    final Map<Integer, List<ColumnReference>> primaryKeys = new HashMap<>();

    final IdentityHashMap<ExpressionNode, String> subqueryNames = new IdentityHashMap<>();
    /** The initial queries of each query being bound, outermost first. */
    private final Deque<List<InitialQuery>> initialQueryLevels = new ArrayDeque<>();

    BindingContext(RelationLookup lookup, List<DataType> parameterTypes) {
        this.lookup = lookup;
        this.parameters = new ParameterTypes(parameterTypes);
    }

    /** Returns the lookup of the innermost view being expanded, or else the session's. */
    RelationLookup getLookup() {
        RelationLookup current = lookup;
        for (ViewExpansion expansion : openViews) {
            current = current.getViewLookup(expansion.getView());
        }
        return current;
    }

    /** Returns the reads so far of the innermost view being expanded, or else of the statement. */
    List<RelationRead> listEarlierReads() {
        return List.copyOf(reads.subList(openViews.isEmpty() ? 0 : openViews.getLast().firstReadIndex, reads.size()));
    }

    /** Returns the modifiable list of the initial queries of the statement's outermost level. */
    List<InitialQuery> getOutermostQueries() {
        return initialQueryLevels.getFirst();
    }

    /** Binds a query and wraps it in the initial queries that belong to its level. */
    BoundQuery bindWithInitialQueries(Supplier<BoundQuery> binder) {
        initialQueryLevels.addLast(new ArrayList<>());
        BoundQuery query = binder.get();
        LogicalNode plan = query.plan();
        for (InitialQuery initial : initialQueryLevels.removeLast().reversed()) {
            plan = LogicalNode.of(initial.operator, initial.plan, plan);
        }
        return query.withPlan(plan);
    }

    /** Returns a constant that holds {@code value} of the only row of {@code plan}, which has no free columns. */
    Expression addInitialQuery(LogicalNode plan, Expression value) {
        // At the outermost level it never separates joins, but it cannot leave the scope of a WITH query that it reads.
        boolean readsCommonTable = plan.listOperators().stream().anyMatch(CteScan.class::isInstance);
        int referenceId = allocator.allocateId();
        (readsCommonTable ? initialQueryLevels.getLast() : initialQueryLevels.getFirst())
                .add(new InitialQuery(new BindReference(referenceId, value), plan));
        Expression reference = new OuterReference(referenceId, value.type());
        resultDefinitions.addDefinition(reference, LogicalNode.of(new BindReference(referenceId, value), plan));
        return reference;
    }

    /** Returns a column that holds {@code value}, and is computed below the first operator that reads it. */
    ColumnReference addPendingValue(Expression value) {
        Assignment assignment = allocator.createAssignment(value);
        Compute compute = new Compute(List.of(assignment));
        pendingOperators.addOperator(List.of(assignment.column()), compute, null);
        resultDefinitions.addDefinition(assignment.column(), LogicalNode.of(compute));
        return assignment.column();
    }

    /** Returns {@code value} as a column of {@code plan}, adding to {@code assignments} unless it already is one. */
    Expression materializeValue(Expression value, LogicalNode plan, List<Assignment> assignments) {
        if (value instanceof ColumnReference column && plan.getOutputColumns().contains(column)) {
            return value;
        }
        assignments.add(allocator.createAssignment(value));
        return assignments.getLast().column();
    }
}
