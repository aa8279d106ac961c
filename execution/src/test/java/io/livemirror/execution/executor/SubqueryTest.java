package io.livemirror.execution.executor;

import static io.livemirror.execution.executor.PlanHarness.createRow;
import static io.livemirror.execution.executor.PlanHarness.createRows;
import static io.livemirror.execution.executor.PlanHarness.referToBigint;
import static io.livemirror.execution.executor.PlanHarness.toBigint;
import static io.livemirror.execution.executor.PlanHarness.toMultiset;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.OuterReference;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.plan.JoinKey;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Apply;
import io.livemirror.execution.plan.PlanNode.BindReferences;
import io.livemirror.execution.plan.PlanNode.CteScan;
import io.livemirror.execution.plan.PlanNode.Filter;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNode.Limit;
import io.livemirror.execution.plan.PlanNode.Project;
import io.livemirror.execution.plan.PlanNode.RecursiveUnion;
import io.livemirror.execution.plan.PlanNode.UnionAll;
import io.livemirror.execution.plan.PlanNode.Values;
import io.livemirror.execution.plan.PlanNode.With;
import io.livemirror.execution.plan.PlanStatistics;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests the nodes that bind outer references and CTEs, and early termination through them. */
@Timeout(60)
final class SubqueryTest extends PlanTestBase {
    private static final List<DataType> TYPES = List.of(DataType.BIGINT);
    private static final OuterReference OUTER = new OuterReference(1, DataType.BIGINT);

    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT", "SEMI", "ANTI", "MARK"})
    void applyEqualsJoin(JoinType type) {
        PlanNode left =
                harness.createTable(TYPES, createRows(900, _ -> createRow(chooseNull(10, (long) random.nextInt(400)))));
        PlanNode right = harness.createTable(
                TYPES, createRows(1500, _ -> createRow(chooseNull(10, (long) random.nextInt(300)))));
        PlanNode subquery = new Filter(right, ExpressionResolver.resolveOperator("=", referToBigint(0), OUTER));
        PlanNode join =
                new Join(left, right, type, List.of(new JoinKey(0, 0, JoinKey.NullMode.NO_MATCH)), null, null, false);
        assertThat(toMultiset(harness.runPlan(new Apply(left, subquery, type, List.of(0), List.of(1)))))
                .isEqualTo(toMultiset(harness.runPlan(join)));
    }

    @Test
    void bindsAtMostOneRow() {
        PlanNode body = new Values(TYPES, List.of(List.of(OUTER)));
        assertThat(harness.runPlan(new BindReferences(createSequence(0), List.of(1), body)))
                .containsExactly(Collections.singletonList(null));
        assertThat(harness.runPlan(new BindReferences(createSequence(1), List.of(1), body)))
                .containsExactly(createRow(0L));
        assertFails(new BindReferences(createSequence(2), List.of(1), body), SqlState.CARDINALITY_VIOLATION);
        assertFails(
                new Apply(createSequence(1), createSequence(2), JoinType.SINGLE, List.of(), List.of()),
                SqlState.CARDINALITY_VIOLATION);
    }

    @Test
    void limitEndsUnboundedRecursion() {
        PlanNode recursion =
                createRecursion(ExpressionResolver.resolveOperator("+", referToBigint(0), toBigint(1)), true);
        assertThat(harness.runPlan(new Limit(recursion, toBigint(3), toBigint(500), List.of())))
                .isEqualTo(createRows(3, row -> createRow(500L + row)));
    }

    @Test
    void distinctRecursionEndsAtCycle() {
        Expression next = ExpressionResolver.resolveOperator(
                "%", ExpressionResolver.resolveOperator("+", referToBigint(0), toBigint(3)), toBigint(10));
        assertThat(toMultiset(harness.runPlan(createRecursion(next, false))))
                .isEqualTo(toMultiset(createRows(10, row -> createRow((long) row))));
    }

    @Test
    void parallelLimitsOutputExactCounts() {
        PlanNode table = createSequence(200_000);
        for (int iteration = 0; iteration < 20; iteration++) {
            int outerLimit = random.nextInt(150_000);
            int innerLimit = random.nextInt(150_000);
            PlanNode inner = new Limit(table, toBigint(innerLimit), toBigint(7), List.of());
            List<List<Object>> rows = harness.runPlan(new Limit(inner, toBigint(outerLimit), null, List.of()));
            assertThat(new HashSet<>(rows)).hasSize(rows.size()).hasSize(Math.min(outerLimit, innerLimit));
        }
        assertFails(new Limit(table, toBigint(-1), null, List.of()), SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
    }

    @Test
    void sharesSpilledCte() {
        PlanNode scan = new CteScan(1, TYPES);
        With with = new With(1, createSequence(100_000), new UnionAll(List.of(scan, scan)));
        harness.setMemoryLimit(200_000);
        assertThat(harness.runPlan(with).stream()
                        .mapToLong(row -> (Long) row.getFirst())
                        .sum())
                .isEqualTo(100_000L * 99_999);
        assertThat(harness.getCounter(with, PlanStatistics.SPILLED_BYTES)).isPositive();
    }

    private PlanNode createSequence(int rowCount) {
        return harness.createTable(TYPES, createRows(rowCount, row -> createRow((long) row)));
    }

    private PlanNode createRecursion(Expression next, boolean isAll) {
        return new RecursiveUnion(1, createSequence(1), new Project(new CteScan(1, TYPES), List.of(next)), isAll);
    }
}
