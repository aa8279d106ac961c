package io.livemirror.execution.executor;

import static io.livemirror.execution.executor.PlanHarness.createRow;
import static io.livemirror.execution.executor.PlanHarness.createRows;
import static io.livemirror.execution.expression.ExpressionResolver.resolveFunction;
import static io.livemirror.execution.expression.ExpressionResolver.resolveOperator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.PlanNode;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The strings of one batch here are 70 MB, above the 32 MiB that the harness lets threads reserve. */
class LongValueTest {
    private static final int ROW_COUNT = 700;
    private static final long FIRST_LENGTH = 100_000;
    private static final Expression REPEATED =
            resolveFunction("repeat", List.of(Literal.ofText("x"), new ColumnReference(0, DataType.INTEGER)));

    @Test
    void evaluatesIntermediateStringsInSlicesAndRefusesOversizedResults(@TempDir Path spillDirectory) {
        try (PlanHarness harness = new PlanHarness(spillDirectory)) {
            List<List<Object>> rows = createRows(ROW_COUNT, row -> createRow(row == 5 ? null : FIRST_LENGTH + row));
            PlanNode table = harness.createTable(List.of(DataType.INTEGER), rows);
            Expression length = resolveFunction("length", List.of(REPEATED));
            assertThat(harness.runPlan(new PlanNode.Project(table, List.of(length))))
                    .isEqualTo(rows);

            Expression isMatch = resolveOperator("=", length, Literal.ofLong(DataType.INTEGER, FIRST_LENGTH + 650));
            assertThat(harness.runPlan(new PlanNode.Filter(table, isMatch))).containsExactly(rows.get(650));

            assertThatThrownBy(() -> harness.runPlan(new PlanNode.Project(table, List.of(REPEATED))))
                    .hasMessageStartingWith("out of memory: a computation on long values");

            PlanNode shortTable =
                    harness.createTable(List.of(DataType.INTEGER), createRows(ROW_COUNT, _ -> createRow(4000L)));
            assertThatThrownBy(
                            () -> harness.runPlan(new PlanNode.Project(shortTable, Collections.nCopies(20, REPEATED))))
                    .hasMessageStartingWith("out of memory: a computation on long values");
        }
    }
}
