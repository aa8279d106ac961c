package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.JsonValue;
import io.livemirror.distribution.differential.QueryComparer.Verdict;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares the kernels that read bytes in place with PostgreSQL, on generated columns and constant arguments. The system
 * properties {@code queries.seed} and {@code queries.count} choose them.
 */
class VectorKernelTest {
    private static final int ROUND_COUNT = Integer.getInteger("queries.count", 600);
    private static final int ROW_COUNT = 20;

    private final Random random = new Random(Long.getLong("queries.seed", 1));

    @Test
    void kernelsGivePostgresResults() throws Exception {
        try (DifferentialDatabases databases = new DifferentialDatabases(1)) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                int scale = random.nextInt(7);
                int maxDigitCount = random.nextInt(1, 22);
                for (String query : List.of(
                        formatQuery(generateRegexCall(), "text", this::generateText),
                        formatQuery(generateTextCall(), "text", this::generateText),
                        formatQuery(generateJsonAccess(), chooseText("json", "jsonb"), () -> " " + generateJson(3)),
                        formatQuery(
                                "v @> '%s', v ? '%s'".formatted(generateJson(1), generateKey()),
                                "jsonb",
                                () -> generateJson(2)),
                        formatQuery(
                                "v / %1$s, %1$s / nullif(v, 0), v > %1$s, floor(v), ceil(v), round(v), trunc(v), v::text::numeric, v::text::float8, rank() OVER (ORDER BY v), avg(v) OVER (ORDER BY id ROWS 2 PRECEDING), sum(v / 7) OVER (), round(v / 8, 2), greatest(v, -v)"
                                        .formatted(generateNumber(maxDigitCount, random.nextInt(5))),
                                "numeric",
                                () -> generateNumber(maxDigitCount, scale < 6 ? scale : random.nextInt(20))))) {
                    databases.compareQuery(query, true, Set.of(Verdict.SAME_ROWS, Verdict.SAME_ERROR));
                }
            }
            assertThat(databases.checkComparisons().get(Verdict.SAME_ROWS)).isGreaterThan(4L * ROUND_COUNT);
        }
    }

    private String formatQuery(String expressions, String type, Supplier<String> values) {
        return IntStream.range(0, ROW_COUNT)
                .mapToObj(id ->
                        "(%d, %s::%s)".formatted(id, random.nextInt(30) == 0 ? "NULL" : "'" + values.get() + "'", type))
                .collect(Collectors.joining(
                        ", ", "SELECT id, " + expressions + " FROM (VALUES ", ") t (id, v) ORDER BY id"));
    }

    private String generateRegexCall() {
        return chooseText(
                        "v ~ '#', v !~* '#'",
                        "substring(v FROM '#'), regexp_substr(v, '#')",
                        "regexp_match(v, '#'), regexp_match(v, '#', 'in')",
                        "regexp_replace(v, '#', '<\\1|\\2>'), regexp_replace(v, '#', '[\\&]', 'g')",
                        "regexp_count(v, '#', 3), regexp_instr(v, '#', 2, 2), regexp_split_to_array(v, '#')")
                .replace("#", chooseText("", "", "^", "ab") + generatePattern(2) + chooseText("", "", "$"));
    }

    private String generatePattern(int depth) {
        return repeatText(1, 3, "", () -> switch (random.nextInt(depth == 0 ? 7 : 10)) {
            case 0 -> chooseText("\\y", "\\m", "\\Y", "(?=a)", "(?!b.)", "(?<=é)", "(?:^|,)", "(?:b|$)");
            case 7 -> "(" + generatePattern(depth - 1) + ")" + chooseText("", "", "?", "*", "+");
            case 8, 9 -> "(" + generatePattern(depth - 1) + "|" + generatePattern(depth - 1) + ")";
            default ->
                chooseText("a", "b", "é", ".", "[^,]", "[ab]", "\\w", ",", "K")
                        + chooseText("", "", "", "*", "+", "?", "*?", "+?", "{1,2}");
        });
    }

    private String generateTextCall() {
        String likePattern = repeatText(0, 5, "", () -> chooseText("%", "%", "_", "a", "ab", "é", "k", ","));
        return ("split_part(v, '%1$s', %3$d), left(v, %2$d), right(v, %2$d), strpos(v, '%1$s'), starts_with(v, '%1$s'),"
                        + " btrim(v, '%1$s'), replace(v, '%1$s', 'é'), replace(v, '%1$s', ''), replace(v, '%1$s', 'b'), string_to_array(v, '%1$s'), lower(v), upper(v), length(v), concat(v, id, NULL), concat_ws(v, id, NULL, 'é'),"
                        + " v LIKE '%4$s', v ILIKE '%%%4$s%%'")
                .formatted(
                        chooseText("", "a", ",", "ab", "aa", "é"),
                        random.nextInt(-5, 6),
                        2 * random.nextInt(-2, 2) + 1,
                        likePattern);
    }

    private String generateText() {
        return repeatText(
                0,
                random.nextInt(8) == 0 ? 90 : 12,
                "",
                () -> chooseText("a", "a", "b", "ab", "B", ",", " ", "é", "É", "\u212A", "k", "\n", "😀"));
    }

    private String generateJsonAccess() {
        return "(v -> '%1$s')::text, v ->> '%1$s', v ->> %2$d, v #>> ARRAY['%1$s', '%3$s'], (v #> '{%2$d,a}')::text"
                .formatted(generateKey(), random.nextInt(-1, 3), generateKey());
    }

    private String generateKey() {
        return chooseText("a", "a", "b", "ba", "0", "é", "", ", ", "\"a");
    }

    private String generateJson(int depth) {
        String separator = chooseText(",", " , ");
        return switch (random.nextInt(depth == 0 ? 1 : 5)) {
            case 0 -> chooseText("1", "-2.50", "null", "true", "\"a\"", "\"{é\"", "\"\\\"a\\\": 1\"", "\"]\\\\\"");
            case 1 -> "[" + repeatText(0, 3, separator, () -> generateJson(depth - 1)) + " ]";
            default ->
                "{"
                        + repeatText(
                                0,
                                4,
                                separator,
                                () -> JsonValue.quoteString(generateKey())
                                        + chooseText(":", " : ")
                                        + generateJson(depth - 1))
                        + "}";
        };
    }

    private String generateNumber(int maxDigitCount, int scale) {
        String digits = repeatText(1, maxDigitCount, "", () -> chooseText("0", "0", "1", "3", "5", "9", "9"));
        return new BigDecimal(new BigInteger(chooseText("", "-") + digits), scale).toPlainString();
    }

    private String repeatText(int minCount, int maxCount, String separator, Supplier<String> parts) {
        return Stream.generate(parts)
                .limit(random.nextInt(minCount, maxCount + 1))
                .collect(Collectors.joining(separator));
    }

    private String chooseText(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
