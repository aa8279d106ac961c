package io.livemirror.distribution.resource;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates legal statements that ask for much memory, CPU time or disk, each with the answer that it must give. */
final class ExpensiveStatements {
    /** {@code expectedRow} is the statement's only row, or null if it depends on the concurrent changes. */
    record GeneratedStatement(String kind, String sql, String expectedRow) {}

    private static final int ROW_COUNT = ExpensiveChanges.WIDE_ROW_COUNT;

    private final Random random;
    private final List<Function<IntUnaryOperator, GeneratedStatement>> generators = new ArrayList<>();

    ExpensiveStatements(long seed) {
        random = new Random(seed);
        addLongValues();
        addLongStatements();
        addLargeStates();
        addExpandingValues();
        addWideRows();
    }

    GeneratedStatement generateStatement() {
        return generators.get(random.nextInt(generators.size())).apply(maxSize -> chooseSize(random, maxSize));
    }

    /** Returns the largest statement of each kind. */
    Stream<GeneratedStatement> generateLargestStatements() {
        return generators.stream().map(generator -> generator.apply(maxSize -> maxSize));
    }

    /** Returns a size from a thousandth of {@code maxSize} up to it, with each order of magnitude equally likely. */
    static int chooseSize(Random random, int maxSize) {
        return (int) Math.max(2, maxSize / Math.pow(1000, random.nextDouble()));
    }

    private void addLongValues() {
        addExpression("length(repeat('ab', #))", 100_000_000, size -> 2L * size);
        addExpression("cardinality(string_to_array(repeat('a,', #), ','))", 40_000_000, size -> size + 1);
        addExpression("cardinality(string_to_array(repeat('a', #), NULL))", 40_000_000, size -> size);
        addExpression("cardinality(regexp_split_to_array(repeat('a,', #), ','))", 10_000_000, size -> size + 1);
        addExpression("cardinality(('{' || repeat('1,', #) || '1}')::numeric[])", 10_000_000, size -> size + 1);
        addExpression("jsonb_array_length(('[' || repeat('{},', #) || '1]')::jsonb)", 10_000_000, size -> size + 1);
        addExpression("json_array_length(('[' || repeat('1,', #) || '1]')::json)", 10_000_000, size -> size + 1);
        addExpression("length(replace(repeat('a', #), 'a', 'bbbb'))", 50_000_000, size -> 4L * size);
        addExpression("length(regexp_replace(repeat('a', #), 'a', 'bb', 'g'))", 20_000_000, size -> 2L * size);
        addExpression("length(split_part(repeat('a,', #), ',', 2))", 20_000_000, _ -> 1);
        addExpression("length(encode(convert_to(repeat('a', #), 'UTF8'), 'hex'))", 50_000_000, size -> 2L * size);
        addExpression("length(concat(" + "lpad('', #), ".repeat(90) + "''))", 10_000_000, size -> 90L * size);
        addExpression("(repeat('a', 2 * #) LIKE '%' || repeat('a', #) || 'b%')::int", 2_000_000, _ -> 0);
        addExpression("strpos(repeat('a', 2 * #), repeat('a', #) || 'b')", 2_000_000, _ -> 0);
        addExpression("length(translate(repeat('a', #), repeat('b', #), ''))", 4_000_000, size -> size);
        addExpression("length(ltrim(repeat('a', #), repeat('b', #) || 'a'))", 4_000_000, _ -> 0);
        addExpression(
                "(string_to_array(repeat('a', #), NULL) && string_to_array(repeat('b', #), NULL))::int",
                300_000,
                _ -> 0);
        addQuery("SELECT repeat('a', #)", 20_000_000, "a"::repeat);
    }

    /** Results that are hundreds of times longer than their inputs. */
    private void addExpandingValues() {
        String nestedArray = "(repeat('[', 300) || repeat('1,', #) || '1' || repeat(']', 300))::jsonb";
        addExpression("left(jsonb_pretty(" + nestedArray + "), 1)", 200_000, _ -> "[");
        addExpression("left(jsonb_path_query_array(" + nestedArray + ", '$.**.**')::text, 1)", 20_000, _ -> "[");
        addExpression("cardinality(('{' || repeat('1e100000,', #) || '1}')::numeric[])", 10_000, size -> size + 1);
        addExpression("length(to_json(repeat(chr(1), #))::text)", 15_000_000, size -> 6L * size + 2);
        addExpression("length(to_char(date '2000-01-01', repeat('Month', #)))", 2_000_000, size -> 9L * size);
        addExpression(
                "cardinality(regexp_match(repeat('a', #), repeat('(', 90) || '.*' || repeat(')', 90)))",
                5_000_000,
                _ -> 90);
    }

    private void addWideRows() {
        addStatement(
                "list of maxima of one long value",
                1000,
                size -> "SELECT least(" + joinItems(size, "length(max(t) FILTER (WHERE id <= #))", ",")
                        + ") FROM (SELECT id, repeat('a', 1000000 + id::int) t FROM wide WHERE id = 0 LIMIT 1) s",
                _ -> 1_000_000);
        addStatement(
                "argument list",
                30_000,
                size -> "SELECT min(greatest(" + joinItems(size, "id + #", ",") + ")) FROM wide",
                size -> size - 1);
        addStatement(
                "distinct aggregate list",
                1500,
                size -> "SELECT least(" + joinItems(size, "count(DISTINCT id + #)", ",") + ") FROM wide",
                _ -> ROW_COUNT);
        addStatement(
                "percentile list",
                1500,
                size -> "SELECT count(p) FROM (SELECT least("
                        + joinItems(size, "percentile_disc(# / 1500.0) WITHIN GROUP (ORDER BY text_1)", ",")
                        + ") p FROM wide GROUP BY number_2) g",
                _ -> ROW_COUNT);
    }

    private void addLongStatements() {
        addStatement(
                "IN list",
                190_000,
                size -> "SELECT count(*) FROM wide WHERE id IN (" + joinItems(size, "#", ",") + ")",
                size -> Math.min(size, ROW_COUNT));
        addStatement(
                "OR list",
                20_000,
                size -> "SELECT count(*) FROM wide WHERE " + joinItems(size, "id + 0 = #", " OR "),
                size -> size);
        addStatement(
                "VALUES list",
                100_000,
                size -> "SELECT count(DISTINCT x) FROM (VALUES " + joinItems(size, "(#)", ",") + ") v (x)",
                size -> size);
        addStatement(
                "CASE list",
                20_000,
                size -> "SELECT count(CASE " + joinItems(size, "WHEN id + # = 2 * # THEN #", " ") + " END) FROM wide",
                size -> size);
        addStatement(
                "UNION list",
                2000,
                size -> "SELECT count(*) FROM (" + joinItems(size, "SELECT id FROM wide WHERE id = #", " UNION ALL ")
                        + ") u",
                size -> size);
        addStatement(
                "column list",
                1600,
                size -> "SELECT count(*) FROM (SELECT DISTINCT " + joinItems(size, "text_1 || '#'", ",")
                        + " FROM wide) d",
                _ -> ROW_COUNT);
        addStatement(
                "aggregate list",
                1600,
                size -> "SELECT count(*) FROM (SELECT id FROM wide GROUP BY id HAVING "
                        + joinItems(size, "max(id + #) >= 0", " AND ") + ") g",
                _ -> ROW_COUNT);
        addStatement(
                "long literal",
                15_000_000,
                size -> "SELECT count(*) FROM wide WHERE text_1 <> '" + "x".repeat(size) + "'",
                _ -> ROW_COUNT);
    }

    private void addLargeStates() {
        addQuery("SELECT count(*) FROM wide WHERE text_1 <> repeat('x', #)", 20_000_000, _ -> ROW_COUNT);
        addQuery(
                "SELECT count(*) FROM (SELECT md5(x::text) FROM generate_series(1, #) x GROUP BY 1) g",
                10_000_000,
                size -> size);
        addQuery("SELECT count(DISTINCT lpad(id::text, # + 8)) FROM wide", 100_000, _ -> ROW_COUNT);
        addQuery(
                "SELECT count(m) FROM (SELECT max(lpad(text_1, #)) m FROM wide GROUP BY id % 5000) g",
                200_000, _ -> 5000);
        addQuery(
                "SELECT jsonb_array_length(jsonb_agg(jsonb_build_object('id', x))) FROM generate_series(1, #) x",
                5_000_000,
                size -> size);
        addQuery("SELECT cardinality(array_agg(x ORDER BY -x)) FROM generate_series(1, #) x", 20_000_000, size -> size);
        addQuery("SELECT length(string_agg('abcd', '')) FROM generate_series(1, #) x", 50_000_000, size -> 4L * size);
        addQuery(
                "SELECT percentile_disc(1) WITHIN GROUP (ORDER BY x) FROM generate_series(1, #) x",
                50_000_000,
                size -> size);
        addQuery(
                "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY a.text_1, b.text_3) n FROM wide a, wide b WHERE b.id < #) s",
                5000,
                size -> (long) size * ROW_COUNT);
        addQuery(
                "SELECT count(*) FROM generate_series(1, #) a JOIN generate_series(1, #) b ON a::text = b::text",
                10_000_000,
                size -> size);
        addQuery(
                "SELECT count(*) FROM (SELECT lpad(text_1, #) t FROM wide ORDER BY 1 LIMIT 10000) s WHERE t <> ''",
                100_000,
                _ -> 10_000);
        addQuery(
                "WITH RECURSIVE r (x) AS (SELECT 1 UNION SELECT 2 * x + b FROM r, (VALUES (0), (1)) v (b) WHERE 2 * x + b <= #) SELECT count(*) FROM r",
                50_000_000,
                size -> size);
        addQuery(
                "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY lpad(x::text, #)) n FROM generate_series(1, 100) x) s",
                5_000_000,
                _ -> 100);
        addQuery("SELECT count(*) FROM unnest(string_to_array(repeat('a,', #), ','))", 10_000_000, size -> size + 1);
        addQuery(
                "SELECT count(DISTINCT md5(body)), max(length(attachment)) FROM document WHERE id < #", 100, _ -> null);
        addQuery("SELECT count(DISTINCT body || x) FROM document, generate_series(1, #) x", 1000, _ -> null);
        addQuery("SELECT * FROM document ORDER BY body LIMIT 1 OFFSET # % 4", 1000, _ -> null);
    }

    private static String joinItems(int count, String template, String separator) {
        return IntStream.range(0, count)
                .mapToObj(index -> template.replace("#", String.valueOf(index)))
                .collect(Collectors.joining(separator));
    }

    /** Adds an expression twice: as a constant, which the planner evaluates, and over a table's row. */
    private void addExpression(String template, int maxSize, IntFunction<Object> expectedValue) {
        addQuery("SELECT " + template, maxSize, expectedValue);
        addQuery(
                "SELECT " + template.replace("#", "(# + id::int)") + " FROM wide WHERE id + 0 = 0",
                maxSize,
                expectedValue);
    }

    /** Each {@code #} in {@code template} is replaced by the size. */
    private void addQuery(String template, int maxSize, IntFunction<Object> expectedValue) {
        addStatement(template, maxSize, size -> template.replace("#", String.valueOf(size)), expectedValue);
    }

    private void addStatement(String kind, int maxSize, IntFunction<String> sql, IntFunction<Object> expectedValue) {
        generators.add(sizeChooser -> {
            int size = sizeChooser.applyAsInt(maxSize);
            return new GeneratedStatement(
                    "%.120s with size=%d".formatted(kind, size),
                    sql.apply(size),
                    Objects.toString(expectedValue.apply(size), null));
        });
    }
}
