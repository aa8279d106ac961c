package io.livemirror.session;

import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the tables of a plan whose repeated rows would repeat those of a join, and so change the result. A scan that reads
 * {@code _source} or only some sources, or is joined source by source, chooses among the copies itself.
 */
final class JoinedTables {
    /** What a repetition of a node's rows does. */
    private enum Effect {
        /** DISTINCT or a semi-join removes it. */
        IGNORED,
        /** It shows as in a query of that table alone. */
        VISIBLE,
        JOINED
    }

    private final Set<Integer> tableIds = new HashSet<>();
    private final Set<Integer> cteIds = new HashSet<>();

    private boolean distinguishesSources;

    private JoinedTables() {}

    static Set<Integer> listTableIds(PlanNode plan) {
        JoinedTables tables = new JoinedTables();
        tables.visitNode(plan, Effect.VISIBLE);
        return tables.tableIds;
    }

    private void visitNode(PlanNode node, Effect effect) {
        switch (node) {
            case PlanNode.TableScan scan
            when effect == Effect.JOINED
                    && !distinguishesSources
                    && !scan.columnIds().contains(PlanNode.TableScan.SOURCE_COLUMN_ID) ->
                tableIds.add(scan.table().id());
            case PlanNode.CteScan scan when effect == Effect.JOINED -> cteIds.add(scan.cteId());
            case PlanNode.Join join ->
                visitWithSources(
                        distinguishesSources || join.isColocated(),
                        () -> visitJoin(join.left(), join.right(), join.type(), effect));
            case PlanNode.Apply apply -> visitJoin(apply.input(), apply.subquery(), apply.type(), effect);
            case PlanNode.With with -> {
                visitNode(with.body(), effect);
                visitNode(with.definition(), cteIds.contains(with.cteId()) ? Effect.JOINED : Effect.VISIBLE);
            }
            case PlanNode.Aggregate aggregate
            when aggregate.calls().isEmpty() -> visitNode(aggregate.input(), Effect.IGNORED);
            case PlanNode.DistinctOn distinct -> visitNode(distinct.input(), Effect.IGNORED);
            case PlanNode.Gather gather ->
                visitWithSources(gather.sourceNames() != null, () -> visitInputs(node, effect));
            case PlanNode.Filter _,
                    PlanNode.Project _,
                    PlanNode.Sort _,
                    PlanNode.UnionAll _,
                    PlanNode.Broadcast _,
                    PlanNode.Exchange _ -> visitInputs(node, effect);
            // Any other node can count its input's rows.
            default -> visitInputs(node, effect == Effect.IGNORED ? Effect.VISIBLE : effect);
        }
    }

    private void visitWithSources(boolean areDistinguished, Runnable visit) {
        boolean previous = distinguishesSources;
        distinguishesSources = areDistinguished;
        visit.run();
        distinguishesSources = previous;
    }

    private void visitInputs(PlanNode node, Effect effect) {
        PlanNodes.getInputs(node).forEach(input -> visitNode(input, effect));
    }

    private void visitJoin(PlanNode left, PlanNode right, JoinType type, Effect effect) {
        Effect output =
                effect == Effect.VISIBLE && type.hasLeftColumns() && type.hasRightColumns() ? Effect.JOINED : effect;
        visitNode(left, type.hasLeftColumns() ? output : Effect.IGNORED);
        visitNode(right, type.hasRightColumns() ? output : Effect.IGNORED);
    }
}
