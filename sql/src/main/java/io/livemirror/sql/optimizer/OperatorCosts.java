package io.livemirror.sql.optimizer;

import io.livemirror.core.type.PhysicalType;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.OperatorRewriter;

/**
 * The CPU time of operators on all nodes, in about nanoseconds.
 *
 * @param carriedColumns the columns that joins must pass on
 */
record OperatorCosts(boolean hasSingleSource, ColumnSet carriedColumns) {
    private static final double OUTPUT_ROW_COST = 8;
    private static final double PROBE_ROW_COST = 4;
    private static final double BUILD_ROW_COST = 24;

    /** A broadcast row goes to the gateway and from there to several nodes, each of which indexes it. */
    private static final double BROADCAST_ROW_COST = 120;

    private static final double EXCHANGED_ROW_COST = 40;

    /** The groups that one thread's table holds in its cache. More are partitioned, and sent to other nodes. */
    private static final double MAX_CACHED_GROUP_COUNT = 30_000;

    private static final double STRING_KEY_COST_RATIO = 4;

    /** Strings with at most this many values are usually dictionary codes. */
    static final double MAX_CODED_GROUP_COUNT = 4096;

    /** Each thread of each node outputs its own copy of a frequent group. */
    private static final double PARTIAL_GROUP_COPY_COUNT = 24;

    /** See {@link #estimateWidth}. */
    record Input(double rowCount, double width) {}

    static OperatorCosts ofPlan(LogicalNode plan, ColumnSet outputs, boolean hasSingleSource) {
        return new OperatorCosts(
                hasSingleSource,
                outputs.unite(ColumnSet.of(plan.listOperators().stream()
                        .filter(operator -> !(operator instanceof Filter || operator instanceof Join))
                        .flatMap(operator -> OperatorRewriter.getExpressions(operator).stream())
                        .toList())));
    }

    /** Returns the cost of copying the carried columns of a row, relative to that of a row with only a key. */
    double estimateWidth(LogicalNode plan) {
        return plan.listOutputColumns(carriedColumns).stream()
                .mapToDouble(column -> column.type().kind().isString() ? 0.5 : 0.1)
                .sum();
    }

    double estimateJoinCost(JoinType type, Input probe, Input build, double outputRowCount) {
        double buildSize = build.rowCount * (1 + build.width);
        // The runtime filter removes most probe rows without a match before they are moved.
        double movedSize =
                hasSingleSource ? 0 : buildSize + Math.min(probe.rowCount, outputRowCount) * (1 + probe.width);
        double exchangeCost = BUILD_ROW_COST * buildSize + EXCHANGED_ROW_COST * movedSize;
        return OUTPUT_ROW_COST * outputRowCount * (1 + probe.width + build.width)
                + PROBE_ROW_COST * probe.rowCount
                + (type.canReplicateRight() ? Math.min(exchangeCost, BROADCAST_ROW_COST * buildSize) : exchangeCost);
    }

    static double estimateAggregationCost(Aggregate aggregate, double inputRowCount, double groupCount) {
        double keyWidth = aggregate.keys().stream()
                .mapToDouble(key -> key.column().type().getPhysicalType() == PhysicalType.LONG
                                || groupCount <= MAX_CODED_GROUP_COUNT
                        ? 1
                        : STRING_KEY_COST_RATIO)
                .sum();
        double width = keyWidth + aggregate.calls().size();
        double partialGroupCount = Math.min(inputRowCount, PARTIAL_GROUP_COPY_COUNT * groupCount);
        return inputRowCount * width * (groupCount <= MAX_CACHED_GROUP_COUNT ? 2 : 4)
                + partialGroupCount * (BUILD_ROW_COST + OUTPUT_ROW_COST * width);
    }
}
