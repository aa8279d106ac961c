package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.GroupingSets;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Aggregates by all keys of ROLLUP, CUBE or GROUPING SETS first, so that groups are repeated for each set instead of rows. */
record GroupingSetRewriter(ColumnAllocator allocator) {
    LogicalNode rewritePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Aggregate aggregate
                        && node.getInput().getOperator() instanceof GroupingSets sets
                        && isRewritable(aggregate, sets)
                ? rewriteAggregate(aggregate, sets, node.getInput().getInput())
                : node);
    }

    /** One set must have all the keys. Otherwise their combinations can far outnumber the groups of every set. */
    private static boolean isRewritable(Aggregate aggregate, GroupingSets sets) {
        return sets.sets().stream()
                        .anyMatch(set -> Set.copyOf(set).size() == sets.keys().size())
                && aggregate.calls().stream().allMatch(AggregateDecomposition::isDecomposable)
                && !sets.keys().isEmpty()
                && OperatorRewriter.getExpressions(aggregate).stream().noneMatch(ExpressionProperties::isVolatile);
    }

    private LogicalNode rewriteAggregate(Aggregate aggregate, GroupingSets sets, LogicalNode input) {
        AggregateDecomposition decomposition = AggregateDecomposition.of(aggregate.calls(), allocator);
        List<Assignment> lowerKeys = new ArrayList<>();
        List<Assignment> setKeys = new ArrayList<>();
        for (Assignment key : sets.keys()) {
            lowerKeys.add(allocator.createKey(key.value()));
            setKeys.add(new Assignment(key.column(), lowerKeys.getLast().column()));
        }
        LogicalNode groups = LogicalNode.of(
                new Aggregate(lowerKeys.stream().distinct().toList(), decomposition.lowerCalls()), input);
        LogicalNode repeated = LogicalNode.of(new GroupingSets(setKeys, sets.sets(), sets.setIndex()), groups);
        return LogicalNode.of(new Aggregate(aggregate.keys(), decomposition.upperCalls()), repeated)
                .addColumns(decomposition.results());
    }
}
