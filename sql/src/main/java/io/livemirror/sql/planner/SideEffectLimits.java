package io.livemirror.sql.planner;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.execution.expression.DeferredEffects;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.BindReference;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.RecursiveUnion;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.With;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.HashSet;
import java.util.Set;

/** Refuses a plan that computes all side effects of some rows before a LIMIT could end them, as it does in PostgreSQL. */
final class SideEffectLimits {
    /** The materialized WITH queries that have side effects for each of their rows. */
    private final Set<Integer> streamingCteIds = new HashSet<>();

    private SideEffectLimits() {}

    static void checkPlan(LogicalNode plan) {
        if (plan.hasSideEffect()) {
            new SideEffectLimits().checkNode(plan, false);
        }
    }

    private void checkNode(LogicalNode node, boolean isLimited) {
        LogicalOperator operator = node.getOperator();
        if (operator instanceof With with && streamsEffects(node.getInput())) {
            streamingCteIds.add(with.cteId());
        }
        boolean isEager = switch (operator) {
            case CteScan scan -> streamingCteIds.contains(scan.cteId());
            case Join join
            when node.isDependentJoin() -> join.type() == JoinType.INNER && streamsEffects(node.getSecondInput());
            case Join _ -> node.getInputs().stream().anyMatch(SideEffectLimits::streamsEffects);
            case RecursiveUnion _ ->
                streamsEffects(node.getSecondInput())
                        && (!node.getInput().hasAtMostOneRow()
                                || node.getSecondInput().listOperators().stream()
                                        .anyMatch(Join.class::isInstance));
            default -> false;
        };
        if (isLimited && isEager) {
            throw LivemirrorException.createUnsupported(
                    "LIMIT above a join, a recursion or a shared WITH query whose rows have side effects");
        }
        for (int index = 0; index < node.getInputs().size(); index++) {
            boolean isSubquery =
                    index == 0 ? operator instanceof With || operator instanceof BindReference : node.isDependentJoin();
            checkNode(
                    node.getInputs().get(index),
                    (operator instanceof Limit limit && limit.limit() != null)
                            || (isLimited && !isSubquery && !readsAllRows(node)));
        }
    }

    /** Returns whether {@code node} can have several rows, and a reader that stops early would avoid some side effects. */
    private static boolean streamsEffects(LogicalNode node) {
        return !node.hasAtMostOneRow()
                && !readsAllRows(node)
                && (OperatorRewriter.getExpressions(node.getOperator()).stream()
                                .anyMatch(SideEffectLimits::hasEffectPerRow)
                        || node.joinsSideEffectPerRow()
                        || node.getInputs().stream().anyMatch(SideEffectLimits::streamsEffects));
    }

    /** A sort of a WITH query's scan can only restore the order of its definition. */
    private static boolean readsAllRows(LogicalNode node) {
        return node.getOperator() instanceof Aggregate
                || (node.getOperator() instanceof Sort
                        && !node.getInput().listOperators().stream()
                                .allMatch(each -> each instanceof CteScan || each instanceof LogicalOperator.Filter));
    }

    /** An uncorrelated subquery or a WITH query has its effects once, however many rows read it. */
    private static boolean hasEffectPerRow(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> ExpressionProperties.isSideEffectNode(node)
                        && !((Expression.Call) node).name().equals(DeferredEffects.FUNCTION_NAME));
    }
}
