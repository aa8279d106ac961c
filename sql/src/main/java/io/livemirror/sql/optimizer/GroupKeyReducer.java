package io.livemirror.sql.optimizer;

import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces the variable-width group keys that a grouped primary key determines with {@code any_value}, so that they are
 * copied once per group instead of being hashed and compared for every row.
 */
record GroupKeyReducer(boolean hasSingleSource) {
    /** Rows that are equal in {@code determinants} are equal in {@code dependents}. */
    private record Dependency(ColumnSet determinants, ColumnSet dependents) {}

    LogicalNode reduceKeys(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Aggregate aggregate
                ? LogicalNode.of(reduceKeys(aggregate, node.getInput()), node.getInput())
                : node);
    }

    private Aggregate reduceKeys(Aggregate aggregate, LogicalNode input) {
        List<Dependency> dependencies = new ArrayList<>();
        collectDependencies(input, dependencies);
        List<Assignment> keys = new ArrayList<>(aggregate.keys());
        List<AggregateInvocation> calls = new ArrayList<>(aggregate.calls());
        for (Assignment key : aggregate.keys()) {
            ColumnSet otherKeys = ColumnSet.of(keys.stream()
                    .filter(other -> !other.equals(key))
                    .map(Assignment::value)
                    .filter(ColumnReference.class::isInstance)
                    .toList());
            if (key.value() instanceof ColumnReference column
                    && column.type().kind().isString()
                    && AggregateFunctions.getResultType("any_value", List.of(column.type()))
                            .equals(column.type())
                    && findClosure(otherKeys, dependencies).contains(column)) {
                keys.remove(key);
                calls.add(AggregateInvocation.of(key.column(), "any_value", List.of(column)));
            }
        }
        return new Aggregate(keys, calls);
    }

    private void collectDependencies(LogicalNode node, List<Dependency> dependencies) {
        switch (node.getOperator()) {
            case Scan scan -> {
                List<Integer> keyIds = scan.table().schema().keyColumnIds();

                // A primary key is unique only within a source.
                boolean determinesSource = hasSingleSource || scan.table().referenceSourceName() != null;
                ColumnSet source = ColumnSet.of(scan.getSourceColumn());
                ColumnSet dependents = node.getOutputColumns().subtract(source);
                if (!keyIds.isEmpty()) {
                    dependencies.add(new Dependency(
                            ColumnSet.of(scan.findColumns(keyIds)).unite(determinesSource ? ColumnSet.EMPTY : source),
                            dependents));
                }
            }
            case Join join
            when !node.isDependentJoin() -> {
                node.getInputs().forEach(input -> collectDependencies(input, dependencies));
                for (Expression conjunct : join.type() == JoinType.INNER ? join.conjuncts() : List.<Expression>of()) {
                    List<ColumnReference> pair = JoinConditions.getEqualColumns(conjunct);
                    pair.stream()
                            .filter(column -> column.type().kind().isInteger())
                            .forEach(column ->
                                    dependencies.add(new Dependency(ColumnSet.of(column), ColumnSet.of(pair))));
                }
            }
            case Filter _, Compute _ -> collectDependencies(node.getInput(), dependencies);
            default -> {}
        }
    }

    private static ColumnSet findClosure(ColumnSet columns, List<Dependency> dependencies) {
        for (Dependency dependency : dependencies) {
            if (columns.containsAll(dependency.determinants) && !columns.containsAll(dependency.dependents)) {
                return findClosure(columns.unite(dependency.dependents), dependencies);
            }
        }
        return columns;
    }
}
