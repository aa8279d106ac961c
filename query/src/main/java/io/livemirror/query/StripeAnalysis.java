package io.livemirror.query;

import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.CteScan;
import io.livemirror.execution.plan.PlanNode.DistinctOn;
import io.livemirror.execution.plan.PlanNode.Exchange;
import io.livemirror.execution.plan.PlanNode.ExpandGroupingSets;
import io.livemirror.execution.plan.PlanNode.Filter;
import io.livemirror.execution.plan.PlanNode.GroupTopN;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNode.Limit;
import io.livemirror.execution.plan.PlanNode.Project;
import io.livemirror.execution.plan.PlanNode.Sort;
import io.livemirror.execution.plan.PlanNode.TableFunction;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNode.TopN;
import io.livemirror.execution.plan.PlanNode.UnionAll;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanRewriter;
import io.livemirror.execution.scan.Stripes;
import java.util.List;
import java.util.Set;

/**
 * Decides whether a fragment stays correct if several nodes each read some rows of one source. The planner assumes that a source is
 * on one node, so this accepts only operators that are known not to depend on that.
 */
record StripeAnalysis(int stripedTableId) {
    static final int NO_TABLE = -2;

    /** Which rows of an operator's output one node has. */
    private enum Distribution {
        /** The operator needs all rows of a source. */
        INVALID,
        ARBITRARY,
        /** An exchange has distributed them, as it would have without stripes. */
        EXCHANGED,
        /** Each node has all rows of a broadcast. */
        REPLICATED,
        /** Each node has all rows that its sources give, because the operator reads no striped table. */
        WHOLE_SOURCES
    }

    /**
     * Returns {@link Stripes#ALL_TABLES} or {@link #NO_TABLE}, or else the probe table of the fragment's joins, whose other inputs each node then
     * computes in full.
     */
    static int findStripedTableId(PlanNode fragment) {
        if (new StripeAnalysis(Stripes.ALL_TABLES).canStripe(fragment)) {
            return Stripes.ALL_TABLES;
        }
        int probeTableId = FragmentRunner.listScans(fragment).getFirst().table().id();
        return new StripeAnalysis(probeTableId).canStripe(fragment)
                        && !PlanRewriter.containsExpression(fragment, ExpressionProperties::isVolatile)
                ? probeTableId
                : NO_TABLE;
    }

    private boolean canStripe(PlanNode fragment) {
        return switch (fragment) {
            // The gateway applies these reductions again to the gathered rows.
            case Project _, Limit _, TopN _, Sort _, DistinctOn _ ->
                canStripe(PlanNodes.getInputs(fragment).getFirst());
            default -> isDisjoint(getDistribution(fragment));
        };
    }

    private static boolean isDisjoint(Distribution distribution) {
        return distribution == Distribution.ARBITRARY || distribution == Distribution.EXCHANGED;
    }

    private Distribution getDistribution(PlanNode node) {
        List<Distribution> inputs =
                PlanNodes.getInputs(node).stream().map(this::getDistribution).toList();
        boolean areDisjoint = inputs.stream().allMatch(StripeAnalysis::isDisjoint);
        return switch (node) {
            case TableScan scan ->
                stripedTableId == Stripes.ALL_TABLES
                                || stripedTableId == scan.table().id()
                        ? Distribution.ARBITRARY
                        : Distribution.WHOLE_SOURCES;
            case CteScan _ -> Distribution.REPLICATED;
            case Filter _, Project _, TableFunction _, ExpandGroupingSets _, GroupTopN _ -> inputs.getFirst();
            case Aggregate aggregate when aggregate.step() == Aggregate.Step.PARTIAL -> inputs.getFirst();
            case Join join
            when inputs.getLast() == Distribution.REPLICATED && join.type().canReplicateRight() -> inputs.getFirst();
            case Join join
            when inputs.equals(List.of(Distribution.ARBITRARY, Distribution.WHOLE_SOURCES))
                    && join.type().canReplicateRight() -> Distribution.ARBITRARY;
            // An exchange on a shard key would stay correct, but would have to move nearly all rows.
            case Exchange exchange ->
                areDisjoint && exchange.shardKeyColumns().isEmpty() ? Distribution.EXCHANGED : Distribution.INVALID;
            case UnionAll _ when areDisjoint && inputs.contains(Distribution.ARBITRARY) -> Distribution.ARBITRARY;
            // A window or an aggregate can choose among ties, and each node might choose differently.
            case Join _ when inputs.stream().allMatch(Distribution.WHOLE_SOURCES::equals) -> Distribution.WHOLE_SOURCES;
            default ->
                Set.copyOf(inputs).equals(Set.of(Distribution.EXCHANGED))
                        ? Distribution.EXCHANGED
                        : Distribution.INVALID;
        };
    }
}
