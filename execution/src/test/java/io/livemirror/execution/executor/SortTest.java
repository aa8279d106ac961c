package io.livemirror.execution.executor;

import static io.livemirror.execution.executor.PlanHarness.createRow;
import static io.livemirror.execution.executor.PlanHarness.createRows;
import static io.livemirror.execution.executor.PlanHarness.toBigint;
import static io.livemirror.execution.executor.PlanHarness.toMultiset;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.DistinctOn;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNode.Limit;
import io.livemirror.execution.plan.PlanNode.SetOperation;
import io.livemirror.execution.plan.PlanNode.Sort;
import io.livemirror.execution.plan.PlanNode.TopN;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.execution.plan.SortKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Compares sorts, and the operators on sorted rows, with the JDK's sort of boxed rows. */
final class SortTest extends PlanTestBase {
    private static final List<DataType> TYPES = List.of(
            DataType.BIGINT,
            DataType.TEXT,
            DataType.DOUBLE,
            DataType.NUMERIC,
            DataType.ofNumeric(8, 2),
            DataType.INTEGER);
    private static final int ID = 5;

    @Test
    void sortsAndLimitsByRandomKeys() {
        for (int iteration = 0; iteration < 60; iteration++) {
            List<List<Object>> rows = createRandomRows(random.nextInt(random.nextBoolean() ? 60 : 6000));
            List<SortKey> keys = new ArrayList<>();
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                keys.add(new SortKey(random.nextInt(ID), random.nextBoolean(), random.nextBoolean()));
            }
            keys.add(new SortKey(ID, false, false));
            List<String> expected = formatRows(sortRows(rows, keys));
            PlanNode table = harness.createTable(TYPES, rows);
            assertThat(formatRows(harness.runPlan(new Sort(table, keys))))
                    .as("%s", keys)
                    .isEqualTo(expected);
            int limit = random.nextInt(random.nextBoolean() ? 10 : 1500);
            int offset = random.nextInt(20);
            PlanNode topN = new Limit(
                    new TopN(table, keys, toBigint(limit), toBigint(offset)),
                    toBigint(limit),
                    toBigint(offset),
                    List.of());
            assertThat(formatRows(harness.runPlan(topN)))
                    .as("%s", keys)
                    .isEqualTo(expected.stream().skip(offset).limit(limit).toList());
        }
    }

    @Test
    void mergesManyKeyRangesInOrder() {
        List<List<Object>> rows = createRandomRows(100_000);
        PlanNode table = harness.createTable(TYPES, rows);
        List<SortKey> keys =
                List.of(new SortKey(0, true, true), new SortKey(1, false, false), new SortKey(ID, false, false));
        List<String> expected = formatRows(sortRows(rows, keys));
        assertThat(formatRows(harness.runPlan(new Sort(table, keys)))).isEqualTo(expected);
        assertThat(formatRows(harness.runPlan(new TopN(table, keys, toBigint(60_001), null))))
                .isEqualTo(expected.subList(0, 60_001));
    }

    @Test
    void spillsInputOfTenTimesTheLimit() {
        List<List<Object>> rows = createRandomRows(100_000);
        List<SortKey> keys = List.of(new SortKey(1, true, false), new SortKey(ID, false, false));
        Sort sort = new Sort(harness.createTable(TYPES, rows), keys);
        harness.setMemoryLimit(200_000);
        assertThat(formatRows(harness.runPlan(sort))).isEqualTo(formatRows(sortRows(rows, keys)));
        assertThat(harness.getCounter(sort, PlanStatistics.SPILLED_BYTES)).isGreaterThan(2_000_000);
    }

    @Test
    void sortsRowsThatJoinWidensBeyondTheHeap() {
        PlanNode wide = harness.createTable(List.of(DataType.TEXT), List.of(createRow("x".repeat(4 << 20))));
        PlanNode ids = harness.createTable(List.of(DataType.BIGINT), createRows(700, row -> createRow(700L - row)));
        PlanNode join = new Join(ids, wide, JoinType.INNER, List.of(), null, null, false);
        PlanNode topN = new TopN(join, List.of(new SortKey(0, false, false)), toBigint(2), null);
        harness.setMemoryLimit(200 << 20);
        assertThat(harness.runPlan(topN)).extracting(List::getFirst).containsExactly(1L, 2L);
        assertThat(harness.getCounter(topN, PlanStatistics.SPILLED_BYTES)).isZero();
    }

    @Test
    void keepsTiesAndFirstRowsAcrossBatches() {
        List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT);
        PlanNode table = harness.createTable(types, createRows(5120, row -> createRow((long) (row % 5), (long) row)));
        Sort sort = new Sort(table, List.of(new SortKey(0, false, false), new SortKey(1, true, false)));
        assertThat(harness.runPlan(new Limit(sort, toBigint(1024), null, List.of(0))))
                .hasSize(1024);
        assertThat(harness.runPlan(new Limit(sort, toBigint(1020), toBigint(5), List.of(0))))
                .hasSize(2043);
        assertThat(harness.runPlan(new DistinctOn(sort, List.of(0))))
                .isEqualTo(createRows(5, key -> createRow((long) key, 5115L + key)));
    }

    @Test
    void countsDuplicatesInSetOperations() {
        List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT);
        IntFunction<List<Object>> rowFactory =
                _ -> createRow(chooseNull(9, (long) random.nextInt(300)), chooseNull(9, "t" + random.nextInt(4)));
        List<List<Object>> left = createRows(3000, rowFactory);
        List<List<Object>> right = createRows(1500, rowFactory);
        for (SetOperation.Kind kind : SetOperation.Kind.values()) {
            for (boolean isAll : new boolean[] {true, false}) {
                List<List<Object>> unmatched = new ArrayList<>(right);
                List<List<Object>> expected = (isAll
                                ? left.stream()
                                : left.stream().distinct())
                        .filter(row -> unmatched.remove(row) == (kind == SetOperation.Kind.INTERSECT))
                        .toList();
                PlanNode plan = new SetOperation(
                        harness.createTable(types, left), harness.createTable(types, right), kind, isAll);
                assertThat(toMultiset(harness.runPlan(plan))).isEqualTo(toMultiset(expected));
            }
        }
    }

    private List<List<Object>> createRandomRows(int rowCount) {
        double[] specialDoubles = {Double.NaN, -0.0, 0.0, Double.NEGATIVE_INFINITY};
        return createRows(
                rowCount,
                id -> createRow(
                        chooseNull(10, random.nextBoolean() ? random.nextLong() : (long) random.nextInt(5) - 2),
                        chooseNull(
                                10,
                                "é".repeat(random.nextInt(3) * random.nextInt(3) * 10)
                                        + "abcdefghi".substring(0, random.nextInt(10))
                                        + "z".repeat(random.nextInt(2))),
                        chooseNull(
                                10, random.nextBoolean() ? random.nextGaussian() : specialDoubles[random.nextInt(4)]),
                        chooseNull(
                                10,
                                Numeric.ofUnscaled(
                                        random.nextInt(200) - 100, id / 2000 % 2 == 0 ? 1 : random.nextInt(3))),
                        chooseNull(10, Numeric.ofUnscaled(random.nextInt(2000) - 1000, 2)),
                        (long) id));
    }

    private static List<String> formatRows(List<List<Object>> rows) {
        return rows.stream().map(Object::toString).toList();
    }

    private static List<List<Object>> sortRows(List<List<Object>> rows, List<SortKey> keys) {
        Comparator<List<Object>> rowOrder = (_, _) -> 0;
        for (SortKey key : keys) {
            Comparator<Object> ascending = (left, right) -> switch (left) {
                case Long number -> number.compareTo((Long) right);
                case Double number -> Double.compare(number + 0.0, (Double) right + 0.0);
                case Numeric number -> number.compareTo((Numeric) right);
                default -> ((String) left).compareTo((String) right);
            };
            Comparator<Object> order = key.isDescending() ? ascending.reversed() : ascending;
            rowOrder = rowOrder.thenComparing(
                    row -> row.get(key.column()),
                    key.isNullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
        }
        return rows.stream().sorted(rowOrder).toList();
    }
}
