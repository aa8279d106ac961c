package io.livemirror.sql.optimizer;

import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.OrderKey;
import java.util.List;

/**
 * Removes a sort whose input has a side effect and is in order already, so that a LIMIT above it can end the effects. It is the last
 * rewrite, because only a join that is still dependent keeps the order of its rows.
 */
final class RedundantSorts {
    private RedundantSorts() {}

    static LogicalNode removeSorts(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Sort sort
                        && hasOrder(node.getInput(), sort.keys())
                        && node.hasSideEffect()
                ? node.getInput()
                : node);
    }

    private static boolean hasOrder(LogicalNode node, List<OrderKey> keys) {
        return switch (node.getOperator()) {
            case Filter _, Compute _, Limit _ -> hasOrder(node.getInput(), keys);
            case Join _ -> node.isDependentJoin() && hasOrder(node.getInput(), keys);
            case Sort sort -> sort.keys().equals(keys);
            case TableFunction _ ->
                node.getInput().isEmptyRow() && node.findOrdering().equals(keys);
            default -> false;
        };
    }
}
