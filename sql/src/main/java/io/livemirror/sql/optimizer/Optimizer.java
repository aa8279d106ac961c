package io.livemirror.sql.optimizer;

import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;

/** Runs the logical rewrites in order. */
public final class Optimizer {
    private Optimizer() {}

    /** Returns a plan that has the rows, the order and the {@code outputs} of {@code boundPlan}. */
    public static LogicalNode optimizePlan(
            LogicalNode boundPlan, ColumnSet outputs, ColumnAllocator allocator, int sourceCount) {
        LogicalNode plan = new CommonTableInliner(allocator).inlineCommonTables(boundPlan);
        // Pruning comes first so that a constant that fails, in a column that nothing reads, is never evaluated.
        plan = ExpressionSimplifier.simplifyPlan(ColumnPruner.prunePlan(plan, outputs));
        FallibleSubqueries subqueries = new FallibleSubqueries(allocator);
        plan = new Decorrelator(allocator, subqueries).decorrelatePlan(subqueries.recordSubqueries(plan));
        plan = PredicatePushdown.pushPredicates(OuterJoinSimplifier.simplifyJoins(plan));
        plan = subqueries.restrictJoins(plan, outputs);
        plan = new InequalityDecorrelator(allocator, subqueries).decorrelatePlan(plan, outputs);
        plan = subqueries.protectDependentJoins(plan);
        plan = ExpressionSimplifier.simplifyAggregates(ColumnPruner.prunePlan(plan, outputs));
        plan = new ZeroDefaultRewriter(allocator).rewritePlan(plan);
        plan = new GroupingSetRewriter(allocator).rewritePlan(plan);
        plan = new DistinctAggregateRewriter(allocator).rewritePlan(HistogramRewriter.rewritePlan(plan, allocator));
        plan = new OrderedSetRewriter(allocator).rewritePlan(plan);
        CardinalityEstimator estimator = new CardinalityEstimator();
        EagerAggregation aggregation = new EagerAggregation(allocator, estimator);
        plan = new JoinReorderer(estimator)
                .reorderJoins(sourceCount == 1 ? plan : aggregation.deduplicateSubqueries(plan));
        plan = new GroupKeyReducer(sourceCount == 1).reduceKeys(aggregation.pushAggregates(plan));
        plan = new BuildSidePushdown(allocator, estimator).pushExpressions(plan);
        plan = new UuidKeyRewriter(allocator).rewritePlan(GroupTopNPushdown.pushLimits(plan));
        plan = BarrierRemoval.removeBarriers(ConjunctOrder.orderConjuncts(plan));
        return new TopNJoinPushdown(allocator, estimator).pushLimits(plan, outputs);
    }
}
