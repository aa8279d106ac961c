package io.livemirror.execution.executor;

import static io.livemirror.execution.executor.PlanHarness.createRow;
import static io.livemirror.execution.executor.PlanHarness.createRows;
import static io.livemirror.execution.executor.PlanHarness.referToBigint;
import static io.livemirror.execution.executor.PlanHarness.toMultiset;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.plan.JoinKey;
import io.livemirror.execution.plan.JoinKey.NullMode;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares every join type, key shape and null mode with a nested loop over boxed rows. */
final class JoinTest extends PlanTestBase {
    /** A narrow key, a sparse key, a text key and a payload. */
    private static final List<DataType> TYPES =
            List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT, DataType.BIGINT);

    private static final int PAYLOAD = 3;
    private static final Expression CONDITION = new Expression.Comparison(
            ComparisonOperator.LESS, referToBigint(PAYLOAD), referToBigint(TYPES.size() + PAYLOAD));

    @ParameterizedTest
    @EnumSource(JoinType.class)
    void equalsNestedLoop(JoinType type) {
        for (int iteration = 0; iteration < 60; iteration++) {
            int distinctCount = 1 + random.nextInt(random.nextBoolean() ? 20 : 3000);
            int nullRarity = random.nextBoolean() ? 10 : 100_000;
            List<List<Object>> left = createRandomRows(random.nextInt(900), distinctCount, nullRarity);
            List<List<Object>> right = createRandomRows(
                    random.nextInt(4) == 0 ? random.nextInt(3) : random.nextInt(100), distinctCount, nullRarity);
            boolean isNullAware = type == JoinType.MARK || type == JoinType.NULL_AWARE_ANTI;
            List<JoinKey> keys = new ArrayList<>();
            for (int column = 0; column < PAYLOAD; column++) {
                if (random.nextBoolean()) {
                    keys.add(new JoinKey(column, column, NullMode.values()[random.nextInt(isNullAware ? 3 : 2)]));
                }
            }
            checkJoin(type, keys, random.nextBoolean() ? CONDITION : null, left, right);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "FULL", "ANTI", "RIGHT_SEMI"})
    void spillsInputsOfTenTimesTheLimit(JoinType type) {
        PlanNode left = harness.createTable(TYPES, createRandomRows(30_000, 100_000, 50));
        PlanNode right = harness.createTable(TYPES, createRandomRows(270_000, 300_000, 50));
        for (int keyColumn = 0; keyColumn < PAYLOAD; keyColumn++) {
            Join join = new Join(
                    left,
                    right,
                    type,
                    List.of(new JoinKey(keyColumn, keyColumn, NullMode.NO_MATCH)),
                    null,
                    List.of(0, 3),
                    false);
            harness.setMemoryLimit(1L << 30);
            List<String> expected = toMultiset(harness.runPlan(join));
            assertThat(harness.getCounter(join, PlanStatistics.SPILLED_BYTES)).isZero();
            harness.setMemoryLimit(500_000);
            assertThat(toMultiset(harness.runPlan(join))).isEqualTo(expected).isNotEmpty();
            assertThat(harness.getCounter(join, PlanStatistics.SPILLED_BYTES)).isGreaterThan(5_000_000);
        }
    }

    @ParameterizedTest
    @EnumSource(JoinType.class)
    void joinsOneOversizedKeyInBlocks(JoinType type) {
        List<List<Object>> left = createRandomRows(8, 2, 5);
        List<List<Object>> right = createRandomRows(40_000, 1, 50);
        // Only the first block can match the last left row.
        left = Stream.concat(left.stream(), Stream.of(createRow(0L, 0L, "", 100L)))
                .toList();
        right.getFirst().set(0, 0L);
        right.getFirst().set(PAYLOAD, 101L);
        harness.setMemoryLimit(500_000);
        NullMode mode =
                type == JoinType.MARK || type == JoinType.NULL_AWARE_ANTI ? NullMode.UNKNOWN : NullMode.NO_MATCH;
        for (List<JoinKey> keys : List.of(List.<JoinKey>of(), List.of(new JoinKey(0, 0, mode)))) {
            checkJoin(type, keys, CONDITION, left, right);
        }
    }

    @Test
    void findsSecondRowOfScalarSubqueryInAnotherBlock() {
        List<List<Object>> right = createRows(40_000, row -> createRow(0L, 0L, "", row % 39_999 == 0 ? 2L : 0L));
        harness.setMemoryLimit(500_000);
        checkJoin(JoinType.SINGLE, List.of(), CONDITION, List.of(createRow(0L, 0L, "", 1L)), right);
    }

    @ParameterizedTest
    @EnumSource(names = {"MARK", "NULL_AWARE_ANTI"})
    void spillsUncorrelatedNotIn(JoinType type) {
        List<List<Object>> left = createRandomRows(200, 60_000, 5);
        harness.setMemoryLimit(500_000);
        for (int distinctCount : new int[] {1, 60_000}) {
            List<List<Object>> right = createRandomRows(40_000, distinctCount, Integer.MAX_VALUE);
            JoinKey key = new JoinKey(0, 0, NullMode.UNKNOWN);
            checkJoin(type, List.of(key), null, left, right);
            right.get(20_000).set(0, null);
            checkJoin(type, List.of(key), null, left, right);
            checkJoin(type, List.of(key, new JoinKey(2, 2, NullMode.UNKNOWN)), null, left, right);
        }
    }

    private void checkJoin(
            JoinType type,
            List<JoinKey> keys,
            Expression condition,
            List<List<Object>> left,
            List<List<Object>> right) {
        Join join = new Join(
                harness.createTable(TYPES, left),
                harness.createTable(TYPES, right),
                type,
                keys,
                condition,
                null,
                false);
        List<List<Object>> expected = joinByNestedLoop(join, left, right);
        if (expected == null) {
            assertFails(join, SqlState.CARDINALITY_VIOLATION);
        } else {
            assertThat(toMultiset(harness.runPlan(join))).as("%s", join).isEqualTo(toMultiset(expected));
        }
    }

    @Test
    void matchesEqualValuesOfDifferentRepresentations() {
        assertThat(joinValues(
                        DataType.ofNumeric(9, 2),
                        List.of(Numeric.ofUnscaled(150, 2), Numeric.ofUnscaled(15, 2)),
                        DataType.ofNumeric(5, 1),
                        List.of(Numeric.ofUnscaled(15, 1))))
                .containsExactly(createRow(Numeric.ofUnscaled(150, 2), Numeric.ofUnscaled(15, 1)));
        assertThat(joinValues(
                        DataType.DOUBLE, List.of(-0.0, Double.NaN, 1.0), DataType.DOUBLE, List.of(0.0, Double.NaN)))
                .hasSize(2);
        List<Object> extremes = List.of(Long.MIN_VALUE, Long.MAX_VALUE, 0L);
        assertThat(joinValues(DataType.BIGINT, extremes, DataType.BIGINT, extremes))
                .hasSize(3);
        assertThat(joinValues(DataType.BIGINT, extremes, DataType.BIGINT, List.of(Long.MAX_VALUE)))
                .hasSize(1);
    }

    private List<List<Object>> joinValues(
            DataType leftType, List<Object> left, DataType rightType, List<Object> right) {
        return harness.runPlan(new Join(
                harness.createTable(
                        List.of(leftType),
                        left.stream().map(PlanHarness::createRow).toList()),
                harness.createTable(
                        List.of(rightType),
                        right.stream().map(PlanHarness::createRow).toList()),
                JoinType.INNER,
                List.of(new JoinKey(0, 0, NullMode.NO_MATCH)),
                null,
                null,
                false));
    }

    private List<List<Object>> createRandomRows(int rowCount, int distinctCount, int nullRarity) {
        return createRows(rowCount, _ -> {
            long key = random.nextInt(distinctCount);
            return createRow(
                    chooseNull(nullRarity, key),
                    chooseNull(nullRarity, (key + random.nextInt(2)) * 0x1234_5678_9ABL),
                    chooseNull(nullRarity, "key-" + (key + random.nextInt(2))),
                    chooseNull(20, (long) random.nextInt(100)));
        });
    }

    /** Returns null if the join must fail. */
    private static List<List<Object>> joinByNestedLoop(Join join, List<List<Object>> left, List<List<Object>> right) {
        JoinType type = join.type();
        List<Object> nulls = Arrays.asList(new Object[TYPES.size()]);
        List<List<Object>> output = new ArrayList<>();
        boolean[] rightMatches = new boolean[right.size()];
        for (List<Object> leftRow : left) {
            int matchCount = 0;
            boolean isUnknown = false;
            for (int index = 0; index < right.size(); index++) {
                Boolean match = evaluateMatch(join, leftRow, right.get(index));
                isUnknown |= match == null;
                if (match != null && match) {
                    matchCount++;
                    rightMatches[index] = true;
                    if (type.hasLeftColumns() && type.hasRightColumns()) {
                        output.add(concatenateRows(leftRow, right.get(index)));
                    }
                }
            }
            if (type == JoinType.SINGLE && matchCount > 1) {
                return null;
            }
            boolean isMatched = matchCount > 0;
            List<Object> row = switch (type) {
                case LEFT, FULL, SINGLE -> isMatched ? null : concatenateRows(leftRow, nulls);
                case SEMI, ANTI -> isMatched == (type == JoinType.SEMI) ? leftRow : null;
                case NULL_AWARE_ANTI -> isMatched || isUnknown ? null : leftRow;
                case MARK ->
                    concatenateRows(leftRow, Collections.singletonList((!isMatched && isUnknown) ? null : isMatched));
                default -> null;
            };
            if (row != null) {
                output.add(row);
            }
        }
        for (int index = 0; index < right.size(); index++) {
            if (!type.hasLeftColumns() && rightMatches[index] == (type == JoinType.RIGHT_SEMI)) {
                output.add(right.get(index));
            } else if ((type == JoinType.RIGHT || type == JoinType.FULL) && !rightMatches[index]) {
                output.add(concatenateRows(nulls, right.get(index)));
            }
        }
        return output;
    }

    private static Boolean evaluateMatch(Join join, List<Object> left, List<Object> right) {
        if (join.condition() != null
                && !(left.get(PAYLOAD) instanceof Long low && right.get(PAYLOAD) instanceof Long high && low < high)) {
            return false;
        }
        Boolean result = true;
        for (JoinKey key : join.keys()) {
            Object leftValue = left.get(key.leftColumn());
            Object rightValue = right.get(key.rightColumn());
            boolean hasNull = leftValue == null || rightValue == null;
            if (hasNull && key.nullMode() == NullMode.UNKNOWN) {
                result = null;
            } else if ((hasNull && key.nullMode() == NullMode.NO_MATCH) || !Objects.equals(leftValue, rightValue)) {
                return false;
            }
        }
        return result;
    }

    private static List<Object> concatenateRows(List<Object> left, List<Object> right) {
        return Stream.concat(left.stream(), right.stream()).toList();
    }
}
