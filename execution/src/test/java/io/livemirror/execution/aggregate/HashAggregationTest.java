package io.livemirror.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeNames;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.operator.BlockingOperator;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.Aggregate.Step;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.SortKey;
import io.livemirror.execution.scan.ThreadedContext;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HashAggregationTest {
    private static final long LARGE_LIMIT_BYTES = 1 << 30;

    @TempDir
    Path directory;

    /** The expected values are PostgreSQL's. Each value is its own batch, so representations and states are mixed. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            count      | int4     | 1;null;3                                    | 2
            sum        | int4     | null;null                                   | null
            sum        | int4     | 2147483647;2147483647                       | 4294967294
            sum        | int8     | 9223372036854775807;9223372036854775807;-4  | 18446744073709551610
            sum        | numeric  | 1.5;2.250;1e25                              | 10000000000000000000000003.750
            sum        | numeric  | -1.5;NaN                                    | NaN
            sum        | numeric  | Infinity;-Infinity                          | NaN
            sum        | float4   | 16777216;1                                  | 1.6777216e+07
            sum        | interval | 1 day;2 hours;1 mon                         | 1 mon 1 day 02:00:00
            avg        | int4     | 1;2;2                                       | 1.6666666666666667
            avg        | numeric  | 100000.00;null;1                            | 50000.500000000000
            avg        | float8   | 1;2                                         | 1.5
            avg        | interval | 1 day;2 days                                | 1 day 12:00:00
            min        | numeric  | 2.5;1.25;1e30                               | 1.25
            max        | numeric  | 2.5;NaN;1e30                                | NaN
            max        | float8   | -1;NaN;Infinity                             | NaN
            min        | float8   | -1;-2;0                                     | -2
            max        | int8     | -9223372036854775808                        | -9223372036854775808
            min        | text     | b;null;ab                                   | ab
            bool_and   | bool     | t;null;f                                    | f
            bool_or    | bool     | f;t                                         | t
            bit_xor    | int4     | 6;3                                         | 5
            var_samp   | int4     | 1                                           | null
            var_pop    | int4     | 1;2;4                                       | 1.5555555555555556
            stddev     | numeric  | 1.5;2.5;4                                   | 1.2583057392117916
            stddev_pop | float8   | 2;6                                         | 2
            variance   | float8   | 1;Infinity                                  | NaN
            mode       | text     | b;a;b;a;c                                   | a
            approx_count_distinct | int4 | 0;1;1;null;2                         | 3
            """)
    void functionReturnsPostgresResult(String name, String typeName, String values, String expected) {
        assertThat(computeText(name, typeName, values)).isEqualTo(expected);
    }

    /** The last digit depends on the order in which threads merge their states, as in PostgreSQL's parallel plans. */
    @Test
    void floatingPointMomentsMergeWithinRoundingError() {
        assertThat(Double.parseDouble(computeText("stddev_pop", "float8", "2;4;4;4;5;5;7;9")))
                .isCloseTo(2, within(4 * Math.ulp(2.0)));
    }

    private String computeText(String name, String typeName, String values) {
        DataType type = TypeNames.resolveType(typeName, List.of());
        List<Batch> batches = Arrays.stream(values.split(";", -1))
                .map(text -> text.equals("null") ? null : TextFormat.parseObject(type, text, ZoneOffset.UTC))
                .map(value -> new Batch(new ColumnVector[] {Values.createVector(type, new Object[] {value}, 1)}, 1))
                .toList();
        List<SortKey> order = AggregateFunctions.isOrderedSet(name) ? List.of(new SortKey(0, false, false)) : List.of();
        AggregateCall call =
                AggregateFunctions.createCall(name, List.of(0), List.of(type), false, AggregateCall.NO_FILTER, order);
        Object result = computeValue(List.of(type), batches, call);
        return result == null ? "null" : TextFormat.formatObject(call.resultType(), result, ZoneOffset.UTC);
    }

    @Test
    void orderedAndDistinctCallsSeeAllRowsOfGroup() {
        List<DataType> types = List.of(DataType.TEXT, DataType.DOUBLE, DataType.DOUBLE);
        Object[][] rows = {{"b", 4.0, 0.5}, {"a", 1.0, 0.5}, {null, 2.0, 0.5}, {"b", 3.0, 0.5}, {"c", null, 0.5}};
        List<Batch> batches = createBatches(types, rows.length, row -> rows[row]);
        List<SortKey> byNumber = List.of(new SortKey(1, true, false));
        assertThat(computeValue(types, batches, createCall("array_agg", types, List.of(0), false, byNumber)))
                .isEqualTo(Arrays.asList("b", "b", null, "a", "c"));
        assertThat(computeValue(types, batches, createCall("array_agg", types, List.of(0), true, List.of())))
                .isEqualTo(Arrays.asList("a", "b", "c", null));
        assertThat(computeValue(types, batches, createCall("string_agg", types, List.of(0, 0), false, byNumber)))
                .isEqualTo("bbbaacc");
        assertThat(computeValue(types, batches, createCall("percentile_cont", types, List.of(1, 2), false, byNumber)))
                .isEqualTo(2.5);
        assertThat(computeValue(types, batches, createCall("percentile_disc", types, List.of(1, 2), false, byNumber)))
                .isEqualTo(3.0);
        assertThat(computeValue(types, batches, createCall("covar_pop", types, List.of(1, 1), false, List.of())))
                .isEqualTo(1.25);
    }

    @Test
    void globalAggregateOfNoRowsReturnsOneRow() {
        List<DataType> types = List.of(DataType.TEXT);
        assertThat(computeValue(types, List.of(), createCall("array_agg", types, List.of(0), false, List.of())))
                .isNull();
        assertThat(computeValue(types, List.of(), createCall("count", types, List.of(0), true, List.of())))
                .isEqualTo(0L);
        assertThat(computeValue(types, List.of(), createCall("max", types, List.of(0), false, List.of())))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 400, 10_000, 200_000})
    void approximateDistinctCountIsWithinThreeStandardErrors(int distinctCount) {
        List<DataType> types = List.of(DataType.BIGINT);
        List<Batch> batches =
                createBatches(types, 2 * distinctCount + 5000, row -> new Object[] {(long) (row / 2 % distinctCount)});
        AggregateCall call = createCall("approx_count_distinct", types, List.of(0), false, List.of());
        assertThat((Long) computeValue(types, batches, call)).isCloseTo(distinctCount, withinPercentage(4.8));
    }

    @Test
    void weightCountsAsRepeatedRows() {
        List<DataType> types = List.of(DataType.DOUBLE, DataType.DOUBLE, DataType.BIGINT);
        Object[][] rows = {{10.0, 0.75, 1L}, {2.0, 0.75, 3L}, {null, 0.75, 9L}};
        List<Batch> batches = createBatches(types, rows.length, row -> rows[row]);
        List<SortKey> order = List.of(new SortKey(0, false, false));
        assertThat(computeValue(types, batches, createCall("percentile_cont", types, List.of(0, 1, 2), false, order)))
                .isEqualTo(4.0);
        assertThat(computeValue(types, batches, createCall("mode", types, List.of(0, 2), false, order)))
                .isEqualTo(2.0);
    }

    @Test
    void undefinedOverloadNamesArgumentTypes() {
        assertThatThrownBy(() -> AggregateFunctions.resolveArgumentTypes("sum", List.of(DataType.TEXT)))
                .hasMessage("function sum(text) does not exist");
    }

    /** The key distributions reach the direct index, its growth, the hash table, the partitions and the spill file. */
    @ParameterizedTest
    @CsvSource({
        "7, 1, 3, false, false",
        "300, 1, 40, false, false",
        "100000, 1, 1, false, false",
        "50000, 92233720368547, 5, false, false",
        "100000, 1000003, 1000, false, true",
        "9000000, 1000003, 1000, false, false",
        "30, 1, 3, true, false",
        "20000, 7, 2, true, true"
    })
    void groupsEqualReference(int keyCount, long keyStride, int textCount, boolean hasDistinctCall, boolean spills) {
        Random random = new Random(keyCount);
        List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT, DataType.BIGINT);
        int rowCount = 120_000;
        Map<List<Object>, List<Long>> reference = new HashMap<>();
        List<Batch> batches = createBatches(types, rowCount, row -> {
            int keyLimit = 1 + (int) ((long) keyCount * row / rowCount);
            Long key = random.nextInt(50) == 0 ? null : (random.nextInt(keyLimit) - keyLimit / 3) * keyStride;
            String text = random.nextInt(50) == 0 ? null : "text" + random.nextInt(textCount);
            long value = random.nextInt(5000) == 0 ? Long.MAX_VALUE - 1 : random.nextInt(9);
            reference
                    .computeIfAbsent(Arrays.asList(key, text), _ -> new ArrayList<>())
                    .add(value);
            return new Object[] {key, text, value};
        });
        List<AggregateCall> calls = List.of(
                createCall("count", types, List.of(2), hasDistinctCall, List.of()),
                createCall("sum", types, List.of(2), false, List.of()));
        List<String> expected = new ArrayList<>();
        reference.forEach((key, values) -> expected.add(Arrays.asList(
                        key.get(0),
                        key.get(1),
                        hasDistinctCall ? values.stream().distinct().count() : values.size(),
                        values.stream().map(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add))
                .toString()));
        try (ThreadedContext context = new ThreadedContext(spills ? 1 << 20 : LARGE_LIMIT_BYTES, directory)) {
            Aggregate node = new Aggregate(new PlanNode.Values(types, List.of()), Step.SINGLE, List.of(0, 1), calls);
            List<String> actual =
                    ThreadedContext.formatRows(runSteps(node, batches, context), PlanNodes.getOutputTypes(node));
            assertThat(actual.stream().sorted().toList())
                    .isEqualTo(expected.stream().sorted().toList());
            assertThat(context.getCounter("Rows spilled") > 0).isEqualTo(spills);
        }
    }

    @Test
    void runsOfEqualKeysFormGroups() {
        List<DataType> types = List.of(DataType.BIGINT);
        List<Batch> batches = createBatches(types, 21_000, row -> new Object[] {row / 7 % 1000 * 1_000_003L});
        AggregateCall count = createCall("count", types, List.of(), false, List.of());
        Aggregate node = new Aggregate(new PlanNode.Values(types, List.of()), Step.SINGLE, List.of(0), List.of(count));
        MorselSource result = runSteps(node, batches, new ThreadedContext(LARGE_LIMIT_BYTES, directory));
        assertThat(ThreadedContext.formatRows(result, PlanNodes.getOutputTypes(node)))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 1000)
                        .mapToObj(key -> "[%d, 21]".formatted(key * 1_000_003L))
                        .toList());
    }

    @Test
    void equalNumericsOfDifferentScalesFormOneGroup() {
        List<DataType> types = List.of(DataType.NUMERIC);
        List<Batch> batches = new ArrayList<>();
        for (String text : List.of("1.0", "2", "1e30", "1.00")) {
            Object[] row = {TextFormat.parseObject(DataType.NUMERIC, text, ZoneOffset.UTC)};
            batches.addAll(createBatches(types, 1, _ -> row));
        }
        AggregateCall count = createCall("count", types, List.of(), false, List.of());
        Aggregate node = new Aggregate(new PlanNode.Values(types, List.of()), Step.SINGLE, List.of(0), List.of(count));
        MorselSource result = runSteps(node, batches, new ThreadedContext(LARGE_LIMIT_BYTES, directory));
        assertThat(ThreadedContext.formatRows(result, PlanNodes.getOutputTypes(node)))
                .hasSize(3)
                .contains("[1.0, 2]");
    }

    private static AggregateCall createCall(
            String name, List<DataType> types, List<Integer> columns, boolean isDistinct, List<SortKey> order) {
        return AggregateFunctions.createCall(
                name, columns, PlanNodes.selectTypes(types, columns), isDistinct, AggregateCall.NO_FILTER, order);
    }

    private static List<Batch> createBatches(List<DataType> types, int rowCount, IntFunction<Object[]> generator) {
        List<Batch> batches = new ArrayList<>();
        for (int from = 0; from < rowCount; from += 1500) {
            List<Object[]> rows = IntStream.range(from, Math.min(rowCount, from + 1500))
                    .mapToObj(generator)
                    .toList();
            ColumnVector[] columns = new ColumnVector[types.size()];
            Arrays.setAll(
                    columns,
                    column -> Values.createVector(
                            types.get(column),
                            rows.stream().map(row -> row[column]).toArray(),
                            rows.size()));
            batches.add(new Batch(columns, rows.size()));
        }
        return batches;
    }

    private Object computeValue(List<DataType> types, List<Batch> batches, AggregateCall call) {
        Aggregate node = new Aggregate(new PlanNode.Values(types, List.of()), Step.SINGLE, List.of(), List.of(call));
        MorselSource output = runSteps(node, batches, new ThreadedContext(LARGE_LIMIT_BYTES, directory));
        return Values.readNullable(
                call.resultType(), copyBatches(output, node).getFirst().columns()[0], 0);
    }

    /** Runs {@code node} as a partial and a final step if its calls allow that. */
    private static MorselSource runSteps(Aggregate node, List<Batch> input, ThreadedContext context) {
        if (node.calls().stream().anyMatch(call -> call.stateTypes().isEmpty())) {
            return runStep(node, input, context);
        }
        Aggregate partial = new Aggregate(node.input(), Step.PARTIAL, node.groupColumns(), node.calls());
        List<Batch> states = Collections.synchronizedList(new ArrayList<>());
        BlockingOperator operator = Aggregations.create(
                partial,
                context,
                () -> batch -> states.add(BatchBuilder.copyBatch(PlanNodes.getOutputTypes(partial), batch)));
        context.runPipeline(MorselSource.ofBatches(input), operator::createSink);
        states.addAll(copyBatches(operator.finishInput(), partial));
        return runStep(new Aggregate(partial, Step.FINAL, node.groupColumns(), node.calls()), states, context);
    }

    private static MorselSource runStep(Aggregate node, List<Batch> input, ThreadedContext context) {
        BlockingOperator operator = Aggregations.create(node, context);
        context.runPipeline(MorselSource.ofBatches(input), operator::createSink);
        return operator.finishInput();
    }

    private static List<Batch> copyBatches(MorselSource source, Aggregate node) {
        List<Batch> batches = new ArrayList<>();
        MorselSource.Reader reader = source.createReader();
        for (int morselIndex = 0; morselIndex < source.getMorselCount(); morselIndex++) {
            reader.readMorsel(
                    morselIndex, batch -> batches.add(BatchBuilder.copyBatch(PlanNodes.getOutputTypes(node), batch)));
        }
        return batches;
    }
}
