package io.livemirror.execution.executor;

import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Filter;
import io.livemirror.execution.plan.PlanNode.Project;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanRewriter;
import java.util.List;
import java.util.Map;

/**
 * The input of a {@link Gather}, ready to run on any node: its parameters are literals, and each {@link Broadcast} is a
 * {@link CteScan} of materialized rows.
 *
 * @param broadcasts the rows by their CTE ids, which are negative
 * @param filters runtime filters on the output
 */
public record Fragment(PlanNode plan, Map<Integer, RowBuffer> broadcasts, List<ColumnFilter> filters) {
    /**
     * Returns whether every replica outputs the same rows of a source in the same order, so that another one can resume
     * after any row. That holds for a scan, which follows the row ids, below deterministic filters and projections.
     */
    public boolean isResumable() {
        PlanNode node = plan;
        while (node instanceof Filter || node instanceof Project) {
            node = PlanNodes.getInputs(node).getFirst();
        }
        return node instanceof TableScan
                && filters.isEmpty()
                && !PlanRewriter.containsExpression(plan, ExpressionProperties::isVolatile);
    }
}
