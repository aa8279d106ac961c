package io.livemirror.query;

import org.jspecify.annotations.Nullable;

/**
 * What a query is expected to use on its busiest node.
 *
 * @param rowCount the rows that it is expected to scan on all nodes
 * @param nodeFraction the part of the nodes that it reads
 * @param shapeHash null unless this is the first run of its plan, which is the only one that says something about its {@linkplain PlanShapes shape}
 * @param isMeasured false if {@code costNanos} follows from {@code rowCount} alone
 */
record CostPrediction(
        long costNanos,
        long heldBytes,
        long rowCount,
        float nodeFraction,
        @Nullable Integer shapeHash,
        boolean isMeasured) {
    static final CostPrediction NONE = new CostPrediction(0, 0, 0, 1, null, false);
}
