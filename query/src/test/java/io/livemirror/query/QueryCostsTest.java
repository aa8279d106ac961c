package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.PlanNode;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QueryCostsTest {
    @Test
    void slowRunsRaiseOnlyTheCostOfAPlanThatReadsManyRows() {
        QueryCosts costs = new QueryCosts();
        LongStream.of(2, 300, 200).forEach(costNanos -> costs.recordCost(QueryTestBase.ALL_ROWS, true, costNanos));
        costs.recordCost(QueryTestBase.ALL_ROWS, false, 1);
        assertThat(costs.predictCost(QueryTestBase.ALL_ROWS, true, _ -> 10_000, _ -> 1, 1, 1)
                        .costNanos())
                .isEqualTo(2);
        assertThat(costs.predictCost(QueryTestBase.ALL_ROWS, true, _ -> 10_000_000, _ -> 1, 1, 1)
                        .costNanos())
                .isEqualTo(200);
    }

    @Test
    void newTextCostsWhatItsShapeTookForEachRowThatPruningLeaves() {
        QueryCosts costs = new QueryCosts();
        CostPrediction first = predictNewText(costs, 0, 1, 0.5);
        assertThat(first.costNanos()).isEqualTo(20_000_000);
        costs.recordShapeUsage(first, 300_000_000, 4096);
        assertThat(predictNewText(costs, 0, 2, 0.125))
                .extracting(CostPrediction::costNanos, CostPrediction::heldBytes)
                .containsExactly(75_000_000L, 4096L);
        assertThat(predictNewText(costs, 1, 2, 0.125).isMeasured()).isFalse();
    }

    @Test
    void repeatedPlanKeepsItsMemoryGrant() {
        QueryCosts costs = new QueryCosts();
        PlanNode plan = QueryTestBase.ALL_ROWS;
        costs.recordShapeUsage(costs.predictCost(plan, true, _ -> 80_000_000, _ -> 1, 4, 1), 300_000_000, 4096);
        costs.recordCost(plan, true, 300_000_000);
        assertThat(costs.predictCost(plan, true, _ -> 80_000_000, _ -> 1, 4, 1).heldBytes())
                .isEqualTo(4096);
    }

    /** Predicts a scan of 80 million rows on four nodes. */
    private static CostPrediction predictNewText(QueryCosts costs, int column, long bound, double scannedFraction) {
        Expression filter = new Expression.Comparison(
                ComparisonOperator.LESS,
                new Expression.ColumnReference(column, DataType.BIGINT),
                Literal.ofLong(DataType.BIGINT, bound));
        PlanNode plan = new PlanNode.Gather(new PlanNode.Filter(QueryTestBase.SCAN, filter), null, false);
        return costs.predictCost(plan, true, _ -> 80_000_000, _ -> scannedFraction, 4, 1);
    }

    @Test
    void incompleteRunIsOnlyALowerBound() {
        QueryCosts costs = new QueryCosts();
        costs.recordIncompleteRun(QueryTestBase.ALL_ROWS, true, 5);
        assertThat(costs.predictCost(QueryTestBase.ALL_ROWS, true, _ -> 1, _ -> 1, 1, 1)
                        .costNanos())
                .isEqualTo(5);
        costs.recordCost(QueryTestBase.ALL_ROWS, true, 300);
        assertThat(costs.predictCost(QueryTestBase.ALL_ROWS, true, _ -> 1, _ -> 1, 1, 1)
                        .costNanos())
                .isEqualTo(300);
    }
}
