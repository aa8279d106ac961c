package io.livemirror.sql.optimizer;

import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.With;

/** Chooses the order of each tree of joins, and makes the smaller input of each join its right one, the hash table. */
record JoinReorderer(CardinalityEstimator estimator, OperatorCosts costs) {
    LogicalNode reorderJoins(LogicalNode node) {
        if (JoinGraph.isReorderable(node)) {
            return new JoinEnumerator(new JoinGraph(node, this::reorderJoins, estimator), estimator, costs)
                    .findBestPlan();
        } else if (node.getOperator() instanceof With with) {
            estimator.recordCommonTable(with, node.getInput());
        }
        LogicalNode reordered = node.mapInputs(this::reorderJoins);
        if (node.getOperator() instanceof Join join
                && join.type() == JoinType.FULL
                && estimator.estimateRowCount(reordered.getInput())
                        < estimator.estimateRowCount(reordered.getSecondInput())) {
            return reordered.withInputs(reordered.getSecondInput(), reordered.getInput());
        }
        return reordered;
    }
}
