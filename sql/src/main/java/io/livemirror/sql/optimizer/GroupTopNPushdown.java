package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.DistinctOn;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.GroupTopN;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.Window;
import io.livemirror.sql.logical.OperatorRewriter;
import io.livemirror.sql.logical.OrderKey;
import java.util.List;
import java.util.Set;

/** Adds a {@link GroupTopN} below DISTINCT ON, and below a window of which only the first ranks pass a filter. */
final class GroupTopNPushdown {
    private static final int MAX_LIMIT = 256;
    private static final Set<String> RANK_FUNCTIONS = Set.of("row_number", "rank");

    private GroupTopNPushdown() {}

    static LogicalNode pushLimits(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> switch (node.getOperator()) {
            case Filter filter
            when node.getInput().getOperator() instanceof Window window ->
                addTopN(node, window.partitionKeys(), window.orderKeys(), findMaxRank(filter, window));
            case DistinctOn distinct
            when node.getInput().getOperator() instanceof Sort sort -> addTopN(node, distinct.keys(), sort.keys(), 1);
            default -> node;
        });
    }

    private static LogicalNode addTopN(
            LogicalNode node, List<Expression> groupKeys, List<OrderKey> orderKeys, long limit) {
        LogicalNode sorted = node.getInput();
        OrderKey key = orderKeys.stream()
                .filter(each -> !groupKeys.contains(each.value()))
                .findFirst()
                .orElse(null);
        if (key == null
                || limit < 1
                || limit > MAX_LIMIT
                || OperatorRewriter.getExpressions(sorted.getOperator()).stream()
                        .anyMatch(ExpressionProperties::isVolatile)) {
            return node;
        }
        GroupTopN topN = new GroupTopN(groupKeys.isEmpty() ? List.of(Literal.TRUE) : groupKeys, key, (int) limit);
        return node.withInputs(sorted.withInputs(LogicalNode.of(topN, sorted.getInput())));
    }

    private static long findMaxRank(Filter filter, Window window) {
        long maxRank = Long.MAX_VALUE;
        if (!window.calls().stream()
                .allMatch(call -> !call.isAggregate()
                        && RANK_FUNCTIONS.contains(call.call().name()))) {
            return maxRank;
        }
        for (Expression conjunct : filter.conjuncts()) {
            if (conjunct instanceof Comparison(ComparisonOperator operator, ColumnReference column, Literal bound)
                    && OperatorRewriter.getDefinedColumns(window).contains(column)
                    && !bound.isNull()) {
                maxRank = Math.min(
                        maxRank,
                        switch (operator) {
                            case EQUAL, LESS_OR_EQUAL -> bound.longValue();
                            case LESS -> bound.longValue() - 1;
                            default -> maxRank;
                        });
            }
        }
        return maxRank;
    }
}
