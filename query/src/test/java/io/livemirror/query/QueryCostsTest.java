package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QueryCostsTest {
    @Test
    void slowRunsRaiseOnlyTheCostOfAPlanThatReadsManyRows() {
        QueryCosts costs = new QueryCosts();
        LongStream.of(2, 300, 200).forEach(costNanos -> costs.recordCost(QueryTestBase.ALL_ROWS, true, costNanos));
        costs.recordCost(QueryTestBase.ALL_ROWS, false, 1);
        assertThat(costs.predictCost(QueryTestBase.ALL_ROWS, true, _ -> 10_000, 1, 1)
                        .costNanos())
                .isEqualTo(2);
        assertThat(costs.predictCost(QueryTestBase.ALL_ROWS, true, _ -> 10_000_000, 1, 1)
                        .costNanos())
                .isEqualTo(200);
    }

    @Test
    void incompleteRunIsOnlyALowerBound() {
        QueryCosts costs = new QueryCosts();
        costs.recordIncompleteRun(QueryTestBase.ALL_ROWS, true, 5);
        assertThat(costs.predictCost(QueryTestBase.ALL_ROWS, true, _ -> 1, 1, 1).costNanos())
                .isEqualTo(5);
        costs.recordCost(QueryTestBase.ALL_ROWS, true, 300);
        assertThat(costs.predictCost(QueryTestBase.ALL_ROWS, true, _ -> 1, 1, 1).costNanos())
                .isEqualTo(300);
    }
}
