package io.livemirror.execution.executor;

import static io.livemirror.execution.executor.PlanHarness.createRow;
import static io.livemirror.execution.executor.PlanHarness.createRows;
import static io.livemirror.execution.executor.PlanHarness.referToBigint;
import static io.livemirror.execution.executor.PlanHarness.toBigint;
import static io.livemirror.execution.executor.PlanHarness.toMultiset;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Window;
import io.livemirror.execution.plan.SortKey;
import io.livemirror.execution.plan.WindowCall;
import io.livemirror.execution.plan.WindowFrame;
import io.livemirror.execution.plan.WindowFrame.Bound;
import io.livemirror.execution.plan.WindowFrame.BoundKind;
import io.livemirror.execution.plan.WindowFrame.Exclusion;
import io.livemirror.execution.plan.WindowFrame.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Checks ranking functions on examples, and random frames against their definition. */
final class WindowTest extends PlanTestBase {
    /** The partition, the order key and a value. */
    private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT);

    @Test
    void computesRanksTilesAndOffsets() {
        long[] keys = {10, 20, 20, 30, 40};
        PlanNode table = harness.createTable(TYPES, createRows(5, row -> createRow(1L, keys[row], 2L)));
        List<WindowCall> calls = List.of(
                createCall("row_number", DataType.BIGINT),
                createCall("rank", DataType.BIGINT),
                createCall("dense_rank", DataType.BIGINT),
                createCall("percent_rank", DataType.DOUBLE),
                createCall("cume_dist", DataType.DOUBLE),
                createCall("ntile", DataType.INTEGER, 2),
                createCall("lag", DataType.BIGINT, 1),
                createCall("lead", DataType.BIGINT, 1, 2, 0),
                createCall("nth_value", DataType.BIGINT, 1, 2));
        assertThat(harness.runPlan(createWindow(table, calls)).stream().map(row -> row.subList(3, row.size())))
                .containsExactly(
                        createRow(1L, 1L, 1L, 0.0, 0.2, 1L, null, 20L, null),
                        createRow(2L, 2L, 2L, 0.25, 0.6, 1L, 10L, 30L, 20L),
                        createRow(3L, 2L, 2L, 0.25, 0.6, 1L, 20L, 40L, 20L),
                        createRow(4L, 4L, 3L, 0.75, 0.8, 2L, 20L, 1L, 20L),
                        createRow(5L, 5L, 4L, 1.0, 1.0, 2L, 30L, 1L, 20L));
    }

    @Test
    void keepsEachPartitionWholeAcrossThreads() {
        // Half of the rows are in partition 0, which is larger than a key range.
        IntToLongFunction partitionOf = row -> row % 2 == 0 ? 0 : row % 2000;
        PlanNode table = harness.createTable(
                TYPES, createRows(300_000, row -> createRow(partitionOf.applyAsLong(row), (long) row, 0L)));
        List<List<Object>> rows =
                harness.runPlan(createWindow(table, List.of(createCall("row_number", DataType.BIGINT))));
        assertThat(rows)
                .hasSize(300_000)
                .allMatch(row ->
                        row.get(3).equals((Long) row.get(1) / (row.getFirst().equals(0L) ? 2 : 2000) + 1));
    }

    @Test
    void aggregatesRandomFrames() {
        for (int iteration = 0; iteration < 120; iteration++) {
            int partitionCount = random.nextBoolean() ? 2 : 100;
            PlanNode table = harness.createTable(
                    TYPES,
                    createRows(
                            1 + random.nextInt(1500),
                            _ -> createRow(
                                    (long) random.nextInt(partitionCount),
                                    (long) random.nextInt(300),
                                    chooseNull(8, (long) random.nextInt(1000)))));
            long startOffset = random.nextInt(200);
            long endOffset = random.nextInt(200);
            WindowFrame frame = createRandomFrame(startOffset, endOffset);
            List<List<Object>> rows = harness.runPlan(createWindow(table, createFrameCalls(frame)));
            for (List<List<Object>> partition :
                    rows.stream().collect(Collectors.groupingBy(List::getFirst)).values()) {
                checkPartition(partition, frame, startOffset, endOffset);
            }
        }
    }

    @Test
    void givesTheSameResultsForPartitionsOnDisk() {
        // Partition 0 is small, 1 and 2 exceed the limit, and the peer group of the nulls spans several pages.
        PlanNode table = harness.createTable(TYPES, createRows(40_000, row -> {
            Object key = chooseNull(4, (long) random.nextInt(5000));
            // Peers have equal values, so the results do not depend on their order.
            return createRow(row % 100 == 0 ? 0L : 1L + row % 2, key, key instanceof Long value ? value % 7 + 1 : 9L);
        }));
        List<WindowCall> calls = new ArrayList<>(List.of(
                createCall("row_number", DataType.BIGINT),
                createCall("rank", DataType.BIGINT),
                createCall("dense_rank", DataType.BIGINT),
                createCall("cume_dist", DataType.DOUBLE),
                createCall("ntile", DataType.INTEGER, 2),
                createCall("lag", DataType.BIGINT, 1),
                createCall("lead", DataType.BIGINT, 1, 2, 0)));
        for (int iteration = 0; iteration < 30; iteration++) {
            WindowFrame frame = createRandomFrame(
                    random.nextInt(iteration % 2 == 0 ? 20 : 6000), random.nextInt(iteration % 2 == 0 ? 20 : 6000));
            calls.addAll(createFrameCalls(frame));
        }
        Window window = createWindow(table, calls);
        List<String> expected = toMultiset(harness.runPlan(window));
        harness.setMemoryLimit(500_000);
        assertThat(toMultiset(harness.runPlan(window))).isEqualTo(expected);
    }

    private WindowFrame createRandomFrame(long startOffset, long endOffset) {
        Unit unit = Unit.values()[random.nextInt(3)];
        return new WindowFrame(
                unit,
                createBound(unit, BoundKind.values()[random.nextInt(4)], startOffset),
                createBound(unit, BoundKind.values()[1 + random.nextInt(4)], endOffset),
                Exclusion.values()[random.nextInt(4)]);
    }

    private static List<WindowCall> createFrameCalls(WindowFrame frame) {
        AggregateCall sum = AggregateFunctions.createCall(
                "sum", List.of(2), List.of(DataType.BIGINT), false, AggregateCall.NO_FILTER, List.of());
        return List.of(
                new WindowCall("sum", List.of(), sum, frame, sum.resultType()),
                new WindowCall("last_value", List.of(2), null, frame, DataType.BIGINT));
    }

    private static void checkPartition(List<List<Object>> rows, WindowFrame frame, long startOffset, long endOffset) {
        long[] keys = rows.stream().mapToLong(row -> (Long) row.get(1)).toArray();
        long[] distinctKeys = Arrays.stream(keys).distinct().toArray();
        long[] positions = new long[keys.length];
        Arrays.setAll(positions, row -> switch (frame.unit()) {
            case ROWS -> row;
            case RANGE -> keys[row];
            case GROUPS -> Arrays.binarySearch(distinctKeys, keys[row]);
        });
        assertThat(keys).isSorted();
        for (int row = 0; row < keys.length; row++) {
            Long expectedSum = null;
            Object expectedLast = null;
            for (int other = 0; other < keys.length; other++) {
                long distance = positions[other] - positions[row];
                boolean isExcluded = switch (frame.exclusion()) {
                    case NO_OTHERS -> false;
                    case CURRENT_ROW -> other == row;
                    case GROUP -> keys[other] == keys[row];
                    case TIES -> keys[other] == keys[row] && other != row;
                };
                if (!isExcluded
                        && distance >= toDistance(frame.start().kind(), startOffset)
                        && distance <= toDistance(frame.end().kind(), endOffset)) {
                    expectedLast = rows.get(other).get(2);
                    if (expectedLast instanceof Long value) {
                        expectedSum = expectedSum == null ? value : expectedSum + value;
                    }
                }
            }
            assertThat(rows.get(row).subList(3, 5))
                    .as("%s", frame)
                    .isEqualTo(
                            createRow(expectedSum == null ? null : Numeric.ofUnscaled(expectedSum, 0), expectedLast));
        }
    }

    private static long toDistance(BoundKind kind, long offset) {
        return switch (kind) {
            case UNBOUNDED_PRECEDING -> Long.MIN_VALUE;
            case PRECEDING -> -offset;
            case CURRENT_ROW -> 0;
            case FOLLOWING -> offset;
            case UNBOUNDED_FOLLOWING -> Long.MAX_VALUE;
        };
    }

    private static Bound createBound(Unit unit, BoundKind kind, long offset) {
        if (kind != BoundKind.PRECEDING && kind != BoundKind.FOLLOWING) {
            return new Bound(kind, null);
        }
        return new Bound(
                kind,
                unit == Unit.RANGE
                        ? ExpressionResolver.resolveOperator("+", referToBigint(1), toBigint(toDistance(kind, offset)))
                        : toBigint(offset));
    }

    private static WindowCall createCall(String name, DataType resultType, Integer... argumentColumns) {
        return new WindowCall(name, List.of(argumentColumns), null, WindowFrame.DEFAULT, resultType);
    }

    private static Window createWindow(PlanNode input, List<WindowCall> calls) {
        return new Window(input, List.of(0), List.of(new SortKey(1, false, false)), calls);
    }
}
