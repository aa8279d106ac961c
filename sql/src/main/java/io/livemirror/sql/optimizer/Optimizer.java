package io.livemirror.sql.optimizer;

import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;

/** Runs the logical rewrites in order. */
public final class Optimizer {
    private Optimizer() {}

    /** Returns a plan that has the rows, the order and the {@code outputs} of {@code boundPlan}. */
    public static LogicalNode optimizePlan(
            LogicalNode boundPlan,
            ColumnSet outputs,
            ColumnAllocator allocator,
            int sourceCount,
            CardinalityEstimator estimator) {
        LogicalNode plan = new CommonTableInliner(allocator).inlineCommonTables(boundPlan);
        // Pruning comes first so that a constant that fails, in a column that nothing reads, is never evaluated.
        plan = ExpressionSimplifier.simplifyPlan(ColumnPruner.prunePlan(plan, outputs));
        FallibleSubqueries subqueries = new FallibleSubqueries(allocator);
        plan = new Decorrelator(allocator, subqueries).decorrelatePlan(subqueries.recordSubqueries(plan));
        plan = PredicatePushdown.pushPredicates(OuterJoinSimplifier.simplifyJoins(plan));
        plan = subqueries.restrictJoins(CommonTableReducer.pushPredicates(plan), outputs);
        plan = new InequalityDecorrelator(allocator, subqueries).decorrelatePlan(plan, outputs);
        plan = subqueries.protectDependentJoins(plan);
        plan = CommonTableReducer.pruneColumns(new SetOperationRewriter(allocator).rewritePlan(plan), outputs);
        plan = ExpressionSimplifier.simplifyAggregates(ColumnPruner.prunePlan(plan, outputs));
        plan = new ZeroDefaultRewriter(allocator).rewritePlan(plan);
        plan = new GroupingSetRewriter(allocator, new CardinalityEstimator()).rewritePlan(plan);
        plan = new AggregateSimplifier(allocator).rewritePlan(plan);
        plan = new DistinctAggregateRewriter(allocator).rewritePlan(HistogramRewriter.rewritePlan(plan, allocator));
        plan = new OrderedSetRewriter(allocator).rewritePlan(plan);
        estimator.recordCommonTables(plan);
        OperatorCosts costs = OperatorCosts.ofPlan(plan, outputs, sourceCount == 1);
        EagerAggregation aggregation = new EagerAggregation(allocator, estimator, costs);
        plan = new JoinReorderer(estimator, costs)
                .reorderJoins(sourceCount == 1 ? plan : aggregation.deduplicateSubqueries(plan));
        plan = new PivotRewriter(allocator, estimator).rewritePlan(plan);
        plan = new GroupKeyReducer(sourceCount == 1).reduceKeys(aggregation.pushAggregates(plan));
        plan = new BuildSidePushdown(allocator, estimator).pushExpressions(plan);
        plan = GroupTopNPushdown.pushLimits(new UuidKeyRewriter(allocator).rewritePlan(plan));
        plan = BarrierRemoval.removeBarriers(ConjunctOrder.orderConjuncts(plan));
        plan = RedundantSorts.removeSorts(new TopNJoinPushdown(allocator, estimator).pushLimits(plan, outputs));
        return CrossJoinLimits.pushLimits(plan);
    }
}
