package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.differential.QueryComparer.Verdict;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Compares generated JSON paths with PostgreSQL. The system properties {@code queries.seed} and {@code queries.count} choose them. */
class JsonPathTest {
    private static final int QUERY_COUNT = Integer.getInteger("queries.count", 3000);
    private static final String[] DOCUMENTS = {
        "{'a':[{'a':1,'b':'xy'},{'a':2.5,'b':'Xz'},{'a':null},[{'a':-3}]],'b':{'a':true,'b':[1,2,'1.5']}}",
        "[1,[2,3],'x',{'a':2},null]",
        "{'a':2,'b':-1.5}",
        "{'a':'xy','b':[]}",
        "3",
        "[0,1,2]"
    };

    private final Random random = new Random(Long.getLong("queries.seed", 1));

    @Test
    void pathsGivePostgresItemsAndErrors() throws Exception {
        try (DifferentialDatabases databases = new DifferentialDatabases(1)) {
            for (int index = 0; index < QUERY_COUNT; index++) {
                String call = chooseText(
                        "jsonb_path_query(%s, '%s', '{\"v\":2}')",
                        "jsonb_path_query_array(%s, '%s', '{\"v\":[1]}', true)",
                        "jsonb_path_query_first(%s, '%s')",
                        "jsonb_path_exists(%s, '%s')",
                        "jsonb_path_match(%s, '%s')",
                        "%s @? '%s'",
                        "%s @@ '%s'");
                String path = chooseText("", "lax ", "strict ")
                        + (random.nextInt(4) == 0 ? generateCondition("$", 2) : generateValue("$", 2));
                databases.compareQuery(
                        "SELECT " + call.formatted("'" + chooseText(DOCUMENTS).replace('\'', '"') + "'::jsonb", path),
                        true,
                        Set.of(Verdict.SAME_ROWS, Verdict.SAME_ERROR));
            }
            assertThat(databases.checkComparisons().get(Verdict.SAME_ROWS)).isGreaterThan(QUERY_COUNT / 2);
        }
    }

    private String generateValue(String start, int depth) {
        if (depth > 0 && random.nextInt(6) == 0) {
            return chooseText("", "-")
                    + generateValue(start, depth - 1)
                    + chooseText(" + ", " - ", " * ", " / ", " % ")
                    + chooseText("2", "0", "$.b", "$v");
        }
        StringBuilder path = new StringBuilder(start);
        for (int count = random.nextInt(4); count > 0; count--) {
            path.append(
                    depth > 0 && random.nextInt(4) == 0
                            ? " ? (" + generateCondition("@", depth - 1) + ")"
                            : random.nextBoolean()
                                    ? chooseText(".a", ".\"b\"", "[*]")
                                    : chooseText(
                                            ".*",
                                            ".**",
                                            ".**{1 to 2}",
                                            ".**{last}",
                                            "[0]",
                                            "[last]",
                                            "[1 to last - 1, 0]",
                                            "[7]",
                                            "[$.a]",
                                            ".size()",
                                            ".type()",
                                            ".abs()",
                                            ".floor()",
                                            ".ceiling()",
                                            ".double()"));
        }
        return path.toString();
    }

    private String generateCondition(String start, int depth) {
        return switch (random.nextInt(depth > 0 ? 8 : 5)) {
            case 0 -> "exists(" + generateValue(start, depth) + ")";
            case 1 ->
                generateValue(start, depth)
                        + chooseText(" starts with \"x\"", " like_regex \"^x.$\"", " like_regex \"^x\" flag \"i\"");
            case 5 ->
                generateCondition(start, depth - 1) + chooseText(" && ", " || ") + generateCondition(start, depth - 1);
            case 6 -> "!(" + generateCondition(start, depth - 1) + ")";
            case 7 -> "(" + generateCondition(start, depth - 1) + ") is unknown";
            default ->
                generateValue(start, depth)
                        + chooseText(" == ", " != ", " < ", " >= ")
                        + chooseText("2", "1.0", "null", "true", "\"xy\"", "$v", generateValue("$", 0));
        };
    }

    private String chooseText(String... candidates) {
        return candidates[random.nextInt(candidates.length)];
    }
}
