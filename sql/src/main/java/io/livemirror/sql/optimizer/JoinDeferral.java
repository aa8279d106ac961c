package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.Guard;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups the facts of a star join by their foreign keys, and joins some dimensions with those groups instead of with every row.
 * It chooses the dimensions by estimated cost. Each instance rewrites one aggregation.
 */
final class JoinDeferral {
    private static final int MAX_CANDIDATE_COUNT = 4;

    /** A second aggregation has a fixed cost, and estimates of groups are uncertain. */
    private static final double MAX_COST_RATIO = 0.75;

    private final ColumnAllocator allocator;
    private final CardinalityEstimator estimator;
    private final OperatorCosts costs;
    private final Aggregate aggregate;
    private final LogicalNode input;

    /** The joins that the facts pass through, the first one first. */
    private final List<Step> steps = new ArrayList<>();

    private LogicalNode facts;

    private record Step(Join join, LogicalNode dimension) {}

    private record CostedPlan(LogicalNode plan, double cost) {}

    JoinDeferral(
            Aggregate aggregate,
            LogicalNode input,
            ColumnAllocator allocator,
            CardinalityEstimator estimator,
            OperatorCosts costs) {
        this.aggregate = aggregate;
        this.input = input;
        this.allocator = allocator;
        this.estimator = estimator;
        this.costs = costs;
        facts = input;
        while (facts.getOperator() instanceof Join join
                && JoinGraph.isReorderable(facts)
                && !Guard.isFallible(join)
                && (join.type() == JoinType.INNER || join.type() == JoinType.LEFT)) {
            boolean isSwapped = join.type() == JoinType.INNER
                    && findLargestTableSize(facts.getSecondInput()) > findLargestTableSize(facts.getInput());
            steps.addFirst(new Step(join, facts.getInputs().get(isSwapped ? 0 : 1)));
            facts = facts.getInputs().get(isSwapped ? 1 : 0);
        }
    }

    /** Returns null if joining first is cheapest. */
    @Nullable
    LogicalNode findCheaperPlan() {
        if (steps.isEmpty()
                || !aggregate.calls().stream().allMatch(AggregateDecomposition::isDecomposable)
                || OperatorRewriter.getExpressions(aggregate).stream().anyMatch(ExpressionProperties::isVolatile)) {
            return null;
        }
        ColumnSet usedColumns = ColumnSet.of(OperatorRewriter.getExpressions(aggregate));
        List<Step> candidates = steps.stream()
                .filter(step -> usedColumns.intersects(step.dimension.getOutputColumns()))
                .sorted(Comparator.comparingDouble(step -> -estimator.estimateRowCount(step.dimension)))
                .limit(MAX_CANDIDATE_COUNT)
                .toList();
        if (candidates.isEmpty()) {
            return null;
        }
        LogicalNode best = null;
        double bestCost = MAX_COST_RATIO
                * addAggregate(new CostedPlan(input, addJoins(new CostedPlan(facts, 0), steps).cost), aggregate).cost;
        for (int subset = 1; subset < 1 << candidates.size(); subset++) {
            CostedPlan candidate = tryDefer(BitSet.valueOf(new long[] {subset}).stream()
                    .mapToObj(candidates::get)
                    .toList());
            if (candidate != null && candidate.cost < bestCost) {
                best = candidate.plan;
                bestCost = candidate.cost;
            }
        }
        return best;
    }

    private @Nullable CostedPlan tryDefer(List<Step> chosen) {
        List<Step> early = new ArrayList<>();
        List<Step> deferred = new ArrayList<>();
        ColumnSet deferredColumns = ColumnSet.EMPTY;
        for (Step step : steps) {
            boolean isDeferred =
                    chosen.contains(step) || deferredColumns.intersects(ColumnSet.of(step.join.conjuncts()));
            (isDeferred ? deferred : early).add(step);
            deferredColumns = isDeferred ? deferredColumns.unite(step.dimension.getOutputColumns()) : deferredColumns;
        }
        AggregateDecomposition decomposition = AggregateDecomposition.of(aggregate.calls(), allocator);
        decomposition.deferConditions(deferredColumns, allocator);
        List<Expression> operands =
                OperatorRewriter.getExpressions(new Aggregate(List.of(), decomposition.lowerCalls()));
        // The operands are also evaluated for the rows that the deferred joins discard.
        if (deferredColumns.intersects(ColumnSet.of(operands))
                || operands.stream().anyMatch(Guard::isFallible)) {
            return null;
        }
        CostedPlan rows = addJoins(new CostedPlan(facts, 0), early);
        Aggregate upper = new Aggregate(aggregate.keys(), decomposition.upperCalls());
        List<Expression> laterValues = new ArrayList<>(OperatorRewriter.getExpressions(upper));
        deferred.forEach(step -> laterValues.addAll(step.join.conjuncts()));
        List<Assignment> keys = rows.plan.listOutputColumns(ColumnSet.of(laterValues)).stream()
                .map(allocator::createKey)
                .toList();
        if (keys.isEmpty()
                || !keys.stream()
                        .allMatch(key -> EqualValues.hasOneForm(key.column().type()))) {
            return null;
        }
        CostedPlan result = addAggregate(
                addJoins(addAggregate(rows, new Aggregate(keys, decomposition.lowerCalls())), deferred), upper);
        return new CostedPlan(result.plan.addColumns(decomposition.results()), result.cost);
    }

    private CostedPlan addJoins(CostedPlan rows, List<Step> addedSteps) {
        LogicalNode plan = rows.plan;
        double cost = rows.cost;
        for (Step step : addedSteps) {
            LogicalNode joined = LogicalNode.of(step.join, plan, step.dimension);
            double factCount = estimator.estimateRowCount(plan);
            double dimensionCount = estimator.estimateRowCount(step.dimension);
            double outputCount = estimator.estimateRowCount(joined);
            boolean isSwapped = step.join.type() == JoinType.INNER && 2 * factCount < dimensionCount;
            plan = isSwapped ? LogicalNode.of(step.join, step.dimension, plan) : joined;
            cost += costs.estimateJoinCost(
                    step.join.type(),
                    describeInput(plan.getInput()),
                    describeInput(plan.getSecondInput()),
                    outputCount);
        }
        return new CostedPlan(plan, cost);
    }

    private OperatorCosts.Input describeInput(LogicalNode plan) {
        return new OperatorCosts.Input(estimator.estimateRowCount(plan), costs.estimateWidth(plan));
    }

    private CostedPlan addAggregate(CostedPlan rows, Aggregate added) {
        double groupCount = estimator.estimateMaxGroupCount(rows.plan, Assignment.getValues(added.keys()));
        return new CostedPlan(
                LogicalNode.of(added, rows.plan),
                rows.cost
                        + OperatorCosts.estimateAggregationCost(
                                added, estimator.estimateRowCount(rows.plan), groupCount));
    }

    static long findLargestTableSize(LogicalNode plan) {
        return plan.listOperators().stream()
                .mapToLong(operator ->
                        operator instanceof Scan scan ? scan.statistics().rowCount() : 0)
                .max()
                .orElse(0);
    }
}
