package io.livemirror.execution.executor;

import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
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
import org.jspecify.annotations.Nullable;

/**
 * The input of a {@link Gather}, ready to run on any node: its parameters are literals, and each {@link Broadcast} is a
 * {@link CteScan} of materialized rows.
 *
 * @param broadcasts the rows by their CTE ids, which are negative
 * @param filters runtime filters on the output
 * @param maxGroupCount if positive, the plan is an aggregate, which fails as {@link GroupLimit} describes beyond this many groups
 * @param isCollected whether the gateway needs all rows before it uses one, so that they need not be streamed
 * @param stage the nodes that run the plan's exchanges, or null if it has none or runs on one node
 */
public record Fragment(
        PlanNode plan,
        Map<Integer, RowBuffer> broadcasts,
        List<ColumnFilter> filters,
        long maxGroupCount,
        boolean isCollected,
        @Nullable Stage stage) {
    /** The {@code maxGroupCount} of a fragment that runs because an attempt with a limit has failed. */
    public static final long GROUP_LIMIT_EXCEEDED = -1;

    /**
     * One attempt to run a fragment on several nodes together.
     *
     * @param checksShardKeys whether a cacheable aggregate over a join on shard keys starts with the streams of a check of those keys
     */
    public record Stage(long id, List<Integer> nodeIds, boolean checksShardKeys) {}

    public Fragment withStage(@Nullable Stage newStage) {
        return new Fragment(plan, broadcasts, filters, maxGroupCount, isCollected, newStage);
    }

    /** Returns the row count at which the plan ends early, because its consumer needs no more. */
    public long findRowLimit() {
        PlanNode node = plan instanceof Project project ? project.input() : plan;
        return node instanceof PlanNode.Limit limit && limit.limit() instanceof Literal count && !count.isNull()
                ? count.longValue()
                : Long.MAX_VALUE;
    }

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
                && !isCollected
                && filters.isEmpty()
                && !PlanRewriter.containsExpression(plan, ExpressionProperties::isVolatile);
    }
}
