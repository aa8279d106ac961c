package io.livemirror.query;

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
import java.util.List;

/**
 * Decides whether a fragment stays correct if several nodes each read some rows of one source. The planner assumes that a source is
 * on one node, so this accepts only operators that are known not to depend on that.
 */
final class StripeAnalysis {
    /** Which rows of an operator's output one node has. */
    private enum Distribution {
        /** The operator needs all rows of a source. */
        INVALID,
        ARBITRARY,
        /** An exchange has distributed them, as it would have without stripes. */
        EXCHANGED,
        /** Each node has all rows of a broadcast. */
        REPLICATED
    }

    private StripeAnalysis() {}

    static boolean canStripe(PlanNode fragment) {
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

    private static Distribution getDistribution(PlanNode node) {
        List<Distribution> inputs = PlanNodes.getInputs(node).stream()
                .map(StripeAnalysis::getDistribution)
                .toList();
        boolean areDisjoint = inputs.stream().allMatch(StripeAnalysis::isDisjoint);
        return switch (node) {
            case TableScan _ -> Distribution.ARBITRARY;
            case CteScan _ -> Distribution.REPLICATED;
            case Filter _, Project _, TableFunction _, ExpandGroupingSets _, GroupTopN _ -> inputs.getFirst();
            case Aggregate aggregate when aggregate.step() == Aggregate.Step.PARTIAL -> inputs.getFirst();
            case Join join
            when inputs.getLast() == Distribution.REPLICATED && join.type().canReplicateRight() -> inputs.getFirst();
            // An exchange on a shard key would stay correct, but would have to move nearly all rows.
            case Exchange exchange ->
                areDisjoint && exchange.shardKeyColumns().isEmpty() ? Distribution.EXCHANGED : Distribution.INVALID;
            case UnionAll _ when areDisjoint && inputs.contains(Distribution.ARBITRARY) -> Distribution.ARBITRARY;
            default ->
                !inputs.isEmpty() && inputs.stream().allMatch(Distribution.EXCHANGED::equals)
                        ? Distribution.EXCHANGED
                        : Distribution.INVALID;
        };
    }
}
