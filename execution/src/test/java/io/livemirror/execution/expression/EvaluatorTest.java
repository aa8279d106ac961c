package io.livemirror.execution.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TypeNames;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.Expression.And;
import io.livemirror.execution.expression.Expression.Coalesce;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Not;
import io.livemirror.execution.expression.Expression.Or;
import io.livemirror.execution.expression.Expression.Parameter;
import io.livemirror.execution.expression.Expression.When;
import java.io.IOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the vectorized paths, which depend on a batch's values and encoding, against one-row answers. */
class EvaluatorTest {
    private static final DataType MONEY = DataType.ofNumeric(18, 2);
    private static final Expression FIRST_INTEGER = new ColumnReference(0, DataType.INTEGER);
    private static final Expression FIRST_TEXT = new ColumnReference(0, DataType.TEXT);

    private static Expression apply(String operator, Expression left, Expression right) {
        return ExpressionResolver.resolveOperator(operator, left, right);
    }

    private static Expression createNumber(int value) {
        return Literal.ofLong(DataType.INTEGER, value);
    }

    private static List<Object> evaluate(Evaluator evaluator, DataType type, int rowCount, ColumnVector... columns) {
        ColumnVector result = evaluator.evaluate(new Batch(columns, rowCount));
        return IntStream.range(0, rowCount)
                .mapToObj(rowIndex -> Values.readNullable(type, result, rowIndex))
                .toList();
    }

    private static List<Object> evaluate(Expression expression, int rowCount, ColumnVector... columns) {
        return evaluate(
                ExpressionCompiler.compile(expression, EvaluationContext.UTC), expression.type(), rowCount, columns);
    }

    private static DictionaryVector createDictionary(int[] codes, boolean[] nulls, String... entries) {
        return new DictionaryVector(
                codes, nulls, Values.createBytesVector(entries, entries.length, null), entries.length);
    }

    @Test
    void scaledLongArithmeticEqualsDecimalArithmeticNearOverflow() {
        Random random = new Random(1);
        Map<String, BinaryOperator<Numeric>> operators =
                new TreeMap<>(Map.of("+", Numeric::add, "-", Numeric::subtract, "*", Numeric::multiply));
        for (int round = 0; round < 6000; round++) {
            LongVector[] columns = Stream.generate(() -> {
                        int shift = random.nextInt(Long.SIZE);
                        return new LongVector(
                                LongStream.generate(() -> random.nextInt(200) == 0
                                                ? LongVector.NUMERIC_NAN
                                                : random.nextLong() >> shift)
                                        .limit(5)
                                        .toArray(),
                                null,
                                random.nextInt(random.nextBoolean() ? 3 : 19));
                    })
                    .limit(2)
                    .toArray(LongVector[]::new);
            Expression[] operands = {new ColumnReference(0, DataType.NUMERIC), new ColumnReference(1, DataType.NUMERIC)
            };
            int constantIndex = round % 3;
            if (constantIndex < operands.length) {
                Arrays.fill(
                        columns[constantIndex].values(), columns[constantIndex].values()[0]);
                operands[constantIndex] = Literals.fromVector(DataType.NUMERIC, columns[constantIndex], 0);
            }
            Expression left = operands[0];
            Expression right = operands[1];
            operators.forEach((name, operator) -> assertThat(evaluate(apply(name, left, right), 5, columns))
                    .isEqualTo(IntStream.range(0, 5)
                            .mapToObj(
                                    row -> operator.apply(Numeric.read(columns[0], row), Numeric.read(columns[1], row)))
                            .toList()));
            assertThat(evaluate(apply("<", left, right), 5, columns))
                    .isEqualTo(IntStream.range(0, 5)
                            .mapToObj(row -> Numeric.read(columns[0], row).compareTo(Numeric.read(columns[1], row)) < 0)
                            .toList());
        }
    }

    @Test
    void discountedPriceStaysOnLongs() {
        Expression price =
                apply("*", new ColumnReference(0, MONEY), apply("-", createNumber(1), new ColumnReference(1, MONEY)));
        ColumnVector[] columns = {
            new LongVector(new long[] {10_494_950}, null, 2), new LongVector(new long[] {4}, null, 2)
        };
        ColumnVector result = ExpressionCompiler.compile(ConstantFolder.foldImmutable(price), EvaluationContext.UTC)
                .evaluate(new Batch(columns, 1));
        assertThat(result).isInstanceOf(LongVector.class);
        assertThat(Numeric.read(result, 0)).hasToString("100751.5200");
    }

    @Test
    void overflowFailsOnlyInRowsThatAreNotNull() {
        Expression sum = apply("+", FIRST_INTEGER, createNumber(1));
        long[] values = {Integer.MAX_VALUE, Integer.MAX_VALUE - 1};
        assertThat(evaluate(sum, 2, new LongVector(values, new boolean[] {true, false})))
                .containsExactly(null, (long) Integer.MAX_VALUE);
        assertThatThrownBy(() -> evaluate(sum, 2, new LongVector(values, null))).hasMessage("integer out of range");
    }

    @Test
    void unselectedRowsRaiseNoErrors() {
        LongVector divisors = new LongVector(new long[] {0, 5, 0, 20}, new boolean[] {false, false, true, false});
        Expression quotient = apply("/", createNumber(10), FIRST_INTEGER);
        Expression isZero = apply("=", FIRST_INTEGER, createNumber(0));
        Expression isLarge = apply(">", quotient, createNumber(1));
        assertThat(evaluate(
                        ExpressionResolver.resolveCase(List.of(new When(isZero, createNumber(-1))), quotient),
                        4,
                        divisors))
                .containsExactly(-1L, 2L, null, 0L);
        assertThat(evaluate(new Coalesce(List.of(FIRST_INTEGER, quotient), DataType.INTEGER), 4, divisors))
                .containsExactly(0L, 5L, null, 20L);
        assertThat(evaluate(new Or(List.of(isZero, isLarge)), 4, divisors)).containsExactly(true, true, null, false);
        int[] selection = new int[4];
        int count = ExpressionCompiler.compile(new And(List.of(new Not(isZero), isLarge)), EvaluationContext.UTC)
                .filter(new Batch(new ColumnVector[] {divisors}, 4), selection);
        assertThat(Arrays.copyOf(selection, count)).containsExactly(1);
    }

    @Test
    void dictionaryResultsFollowNullsAndNewDictionaries() {
        Expression expression = ExpressionResolver.resolveFunction(
                "coalesce",
                List.of(ExpressionResolver.resolveFunction("upper", List.of(FIRST_TEXT)), Literal.ofText("none")));
        Evaluator evaluator = ExpressionCompiler.compile(expression, EvaluationContext.UTC);
        int[] codes = {1, 0, 0, 1};
        assertThat(evaluate(
                        evaluator,
                        DataType.TEXT,
                        4,
                        createDictionary(codes, new boolean[] {false, true, false, false}, "a", "é b")))
                .containsExactly("É B", "none", "A", "É B");
        assertThat(evaluate(evaluator, DataType.TEXT, 4, createDictionary(codes, null, "x", "y")))
                .containsExactly("Y", "X", "X", "Y");
    }

    @Test
    void unusedDictionaryEntriesRaiseNoErrors() {
        assertThat(evaluate(
                        Coercions.castExplicitly(FIRST_TEXT, DataType.INTEGER),
                        4,
                        createDictionary(new int[4], null, "7", "seven")))
                .containsOnly(7L);
    }

    @Test
    void likeEqualsTheEquivalentRegularExpression() {
        Random random = new Random(1);
        Object[] texts = Stream.generate(() -> generateText(random, "abé", 24))
                .limit(200)
                .toArray();
        ColumnVector column = Values.createVector(DataType.TEXT, texts, texts.length);
        for (int round = 0; round < 500; round++) {
            String pattern = generateText(random, "aabé%%_", 8);
            Pattern regex = Pattern.compile(pattern.replace("_", ".").replace("%", ".*"));
            assertThat(evaluate(apply("~~", FIRST_TEXT, Literal.ofText(pattern)), texts.length, column))
                    .as(pattern)
                    .isEqualTo(Arrays.stream(texts)
                            .map(text -> regex.matcher((String) text).matches())
                            .toList());
        }
    }

    private static String generateText(Random random, String alphabet, int maxLength) {
        return random.ints(random.nextInt(maxLength), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    @Test
    void nestedQuantifiersDoNotBacktrack() {
        ColumnVector column = Values.createVector(DataType.TEXT, new Object[] {"a".repeat(5000) + "!"}, 1);
        assertThat(evaluate(apply("~", FIRST_TEXT, Literal.ofText("^(a+|aa)+$")), 1, column))
                .containsExactly(false);
    }

    @Test
    void foldingLeavesOnlyWhatAnotherNodeCanEvaluate() throws IOException {
        Expression cutoff =
                apply("-", ExpressionResolver.resolveFunction("now", List.of()), new Parameter(0, DataType.INTERVAL));
        Expression predicate = new And(List.of(
                apply("<", new ColumnReference(0, DataType.TIMESTAMPTZ), cutoff),
                ExpressionResolver.resolveArrayComparison(
                        "=", new ColumnReference(1, DataType.TEXT), Literal.ofUnknown("{a,b}"), false)));
        EvaluationContext session = new EvaluationContext() {
            @Override
            public ZoneId getTimeZone() {
                return ZoneOffset.UTC;
            }

            @Override
            public long getTransactionTimestampMicros() {
                return 3 * DateTimes.MICROS_PER_HOUR;
            }

            @Override
            public Literal getParameter(int index) {
                return Literal.ofUnknown("2 hours");
            }
        };
        ObjectMapper mapper = new ObjectMapper();
        assertThat(mapper.readValue(mapper.writeValueAsBytes(predicate), Expression.class))
                .isEqualTo(predicate);
        assertThat(ExpressionProperties.isImmutable(predicate)).isFalse();
        assertThat(ExpressionFormatter.format(ConstantFolder.fold(predicate, session), index -> "c" + index))
                .isEqualTo("((c0 < '1970-01-01 01:00:00+00') AND (c1 IN ('a', 'b')))");
    }

    @ParameterizedTest
    @CsvSource({
        "+,int2,int8,bigint",
        "+,int4,float4,double precision",
        "/,int4,numeric,numeric",
        "-,date,date,integer",
        "-,date,timestamptz,interval",
        "||,varchar,int4,text",
        "||,int4[],int8,bigint[]",
        "+,unknown,unknown,42725",
        "=,text,int4,42883",
        "=,json,json,42883"
    })
    void resolvesOperatorsAsPostgresDoes(String operator, String leftType, String rightType, String expected) {
        String actual;
        try {
            actual = apply(
                            operator,
                            Literal.ofNull(TypeNames.resolveType(leftType, List.of())),
                            Literal.ofNull(TypeNames.resolveType(rightType, List.of())))
                    .type()
                    .formatName();
        } catch (LivemirrorException failure) {
            actual = failure.getSqlState().getCode();
        }
        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void powerNearAPowerOfTenHasPostgresScale() {
        Expression power = apply(
                "^",
                ExpressionResolver.resolveNumber("999999999999.9999990000"),
                ExpressionResolver.resolveNumber("-3.75"));
        assertThat(evaluate(power, 1).getFirst())
                .hasToString("0.000000000000000000000000000000000000000000001000000000000000");
    }

    @Test
    void distinguishesUnsupportedFunctionsFromMissingOnes() {
        assertThatThrownBy(() -> ExpressionResolver.resolveFunction("to_tsvector", List.of(FIRST_TEXT)))
                .hasMessage("function to_tsvector is not supported");
        assertThatThrownBy(() -> ExpressionResolver.resolveFunction("lowr", List.of(FIRST_TEXT)))
                .hasMessage("function lowr(text) does not exist");
    }
}
