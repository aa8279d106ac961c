package io.livemirror.execution.executor;

import static io.livemirror.execution.executor.PlanHarness.createRow;
import static io.livemirror.execution.executor.PlanHarness.createRows;
import static io.livemirror.execution.executor.PlanHarness.referToBigint;
import static io.livemirror.execution.executor.PlanHarness.toBigint;
import static io.livemirror.execution.executor.PlanHarness.toMultiset;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Filter;
import io.livemirror.execution.plan.PlanNode.GroupTopN;
import io.livemirror.execution.plan.PlanNode.Window;
import io.livemirror.execution.plan.SortKey;
import io.livemirror.execution.plan.WindowCall;
import io.livemirror.execution.plan.WindowFrame;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that the first ranks of each group are the same with and without a {@link GroupTopN} before the window. */
final class GroupTopNTest extends PlanTestBase {
    private static final int ROW_COUNT = 100_000;
    private static final List<DataType> TYPES = List.of(DataType.TEXT, DataType.BIGINT, DataType.TEXT);

    @ParameterizedTest
    @CsvSource({"50, 1, 1073741824, 0.1", "1500, 3, 1073741824, 0.7", "40000, 2, 2000000, 1"})
    void keepsTheFirstRanks(int groupCount, int limit, long memoryLimitBytes, double maxKeptFraction) {
        PlanNode table = harness.createTable(
                TYPES,
                createRows(
                        ROW_COUNT,
                        row -> createRow(
                                chooseNull(1000, "g" + random.nextInt(groupCount)),
                                chooseNull(5000, row / 3L),
                                chooseNull(5000, "\u00e9" + random.nextInt()))));
        harness.setMemoryLimit(memoryLimitBytes);

        for (SortKey key :
                List.of(new SortKey(1, true, false), new SortKey(1, false, true), new SortKey(2, true, true))) {
            PlanNode candidates = new GroupTopN(table, List.of(0), key, limit);
            assertThat(selectFirstRanks(candidates, key, limit)).isEqualTo(selectFirstRanks(table, key, limit));
            assertThat(harness.runPlan(candidates).size()).isLessThanOrEqualTo((int) (maxKeptFraction * ROW_COUNT));
        }
    }

    private List<String> selectFirstRanks(PlanNode input, SortKey key, int limit) {
        WindowCall rank = new WindowCall("rank", List.of(), null, WindowFrame.DEFAULT, DataType.BIGINT);
        return toMultiset(harness.runPlan(new Filter(
                new Window(input, List.of(0), List.of(key), List.of(rank)),
                new Expression.Comparison(
                        ComparisonOperator.LESS_OR_EQUAL, referToBigint(TYPES.size()), toBigint(limit)))));
    }
}
