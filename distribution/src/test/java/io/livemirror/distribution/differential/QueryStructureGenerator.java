package io.livemirror.distribution.differential;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates deterministic queries that nest joins, subqueries, grouping, windows and set operations. Every table and
 * every derived table has the integer columns id, k, x and y.
 */
final class QueryStructureGenerator {
    private static final List<String> COLUMNS = List.of("id", "k", "x", "y");
    private static final String ALL_COLUMNS = "(id, k, x, y)";

    /** A FROM clause. {@code tableAliases} are those of its {@code aliases} that have {@code _source}. */
    private record From(String text, List<String> aliases, List<String> tableAliases) {}

    private final Random random;
    private int aliasCount;

    QueryStructureGenerator(long seed) {
        random = new Random(seed);
    }

    String generateQuery() {
        aliasCount = 0;
        return generateQuery(1 + random.nextInt(3), List.of(), 4);
    }

    private String generateQuery(int depth, List<String> outer, int width) {
        return switch (depth == 0 ? 9 : random.nextInt(10)) {
            case 0 ->
                "(%s) %s (%s)"
                        .formatted(
                                generateQuery(depth - 1, outer, width),
                                choose("UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"),
                                generateQuery(depth - 1, outer, width));
            case 1 -> {
                String name = createAlias();
                yield "WITH %1$s %2$s AS (%3$s) SELECT %4$s FROM %1$s l %5$s"
                        .formatted(
                                name,
                                ALL_COLUMNS,
                                generateQuery(depth - 1, outer, 4),
                                repeat(width, () -> "l." + choose(COLUMNS)),
                                choose(
                                        "",
                                        "LEFT JOIN %s r ON l.k = r.x".formatted(name),
                                        "WHERE l.x >= (SELECT min(y) FROM %s)".formatted(name),
                                        "WHERE l.y IN (SELECT k FROM %s r WHERE r.x = l.x)".formatted(name)));
            }
            default -> generateSelect(depth, outer, width);
        };
    }

    private String generateSelect(int depth, List<String> outer, int width) {
        From from = generateFrom(depth, outer, random.nextInt(3));
        List<String> visible = concatenate(from.aliases, outer);
        String where = random.nextInt(4) == 0
                ? ""
                : " WHERE "
                        + (outer.isEmpty()
                                ? ""
                                : generateLink(from.aliases, outer) + choose(" AND ", " AND ", " AND ", " OR "))
                        + generatePredicate(depth, visible, 2);
        String ordinals = IntStream.rangeClosed(1, width)
                .mapToObj(ordinal -> ordinal + choose("", " DESC", " NULLS FIRST"))
                .collect(Collectors.joining(", "));
        String limit = random.nextInt(5) == 0
                ? " ORDER BY " + ordinals + " LIMIT " + random.nextInt(5) + choose("", "", " OFFSET 2")
                : "";
        String clauses = " FROM " + from.text + where;
        return switch (random.nextInt(10)) {
            case 0, 1 -> generateGrouping(from, clauses, width) + limit;
            case 2 -> "SELECT " + repeat(width, () -> generateAggregate(from.aliases)) + clauses;
            case 3 ->
                "SELECT "
                        + repeat(
                                width,
                                () -> random.nextBoolean()
                                        ? generateWindow(from.aliases)
                                        : generateColumn(from.aliases))
                        + clauses + limit;
            case 4 ->
                "SELECT DISTINCT ON (1) " + repeat(width, () -> generateColumn(from.aliases)) + clauses + " ORDER BY "
                        + ordinals;
            default ->
                choose("SELECT ", "SELECT ", "SELECT DISTINCT ")
                        + repeat(width, () -> generateValue(depth, visible, 1))
                        + clauses
                        + limit;
        };
    }

    private String generateGrouping(From from, String clauses, int width) {
        List<String> keys = List.of(generateColumn(from.aliases), generateColumn(from.aliases));
        String sourceKey =
                from.tableAliases.isEmpty() || random.nextInt(4) > 0 ? "" : choose(from.tableAliases) + "._source, ";
        String grouping = choose(
                        "%s, %s",
                        "%s, %s", "%s, %s", "ROLLUP (%s, %s)", "CUBE (%s, %s)", "GROUPING SETS (%s, (%s), ())")
                .formatted(keys.toArray());
        String having = random.nextInt(3) == 0
                ? " HAVING " + choose(generateAggregate(from.aliases), keys.getFirst()) + " > " + random.nextInt(4)
                : "";
        return "SELECT "
                + repeat(
                        width,
                        () -> choose(
                                keys.getFirst(),
                                keys.getLast(),
                                generateAggregate(from.aliases),
                                generateAggregate(from.aliases),
                                "grouping(" + keys.getFirst() + ")"))
                + clauses + " GROUP BY " + sourceKey + grouping + having;
    }

    private From generateFrom(int depth, List<String> outer, int joinCount) {
        if (joinCount == 0) {
            String alias = createAlias();
            return depth > 0 && random.nextInt(3) == 0
                    ? new From(
                            "(%s) %s %s"
                                    .formatted(
                                            generateQuery(depth - 1, random.nextBoolean() ? outer : List.of(), 4),
                                            alias,
                                            ALL_COLUMNS),
                            List.of(alias),
                            List.of())
                    : new From(
                            choose("a", "a", "b", "b", "c", "c", "large", "empty") + " " + alias,
                            List.of(alias),
                            List.of(alias));
        }
        int leftJoinCount = random.nextInt(joinCount);
        From left = generateFrom(depth, outer, leftJoinCount);
        if (depth > 0 && random.nextInt(6) == 0) {
            String alias = createAlias();
            return new From(
                    "(%s %s JOIN LATERAL (%s) %s %s ON true)"
                            .formatted(
                                    left.text,
                                    choose("INNER", "LEFT"),
                                    generateQuery(depth - 1, left.aliases, 4),
                                    alias,
                                    ALL_COLUMNS),
                    concatenate(left.aliases, List.of(alias)),
                    left.tableAliases);
        }
        From right = generateFrom(depth, outer, joinCount - 1 - leftJoinCount);
        List<String> aliases = concatenate(left.aliases, right.aliases);
        String type = choose("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL");
        String condition = generateColumn(left.aliases) + " = " + generateColumn(right.aliases);
        if (!left.tableAliases.isEmpty() && !right.tableAliases.isEmpty() && random.nextInt(3) == 0) {
            condition = choose("%1$s.k = %2$s.k", "%1$s._source = %2$s._source AND %1$s.x = %2$s.y")
                    .formatted(choose(left.tableAliases), choose(right.tableAliases));
        }
        condition += random.nextBoolean()
                ? ""
                : " AND " + generatePredicate(type.equals("FULL") ? 0 : depth / 2, aliases, 1);
        return new From(
                "(%s %s JOIN %s ON %s)".formatted(left.text, type, right.text, condition),
                aliases,
                concatenate(left.tableAliases, right.tableAliases));
    }

    private String generateLink(List<String> inner, List<String> outer) {
        return generateColumn(inner)
                + choose(" = ", " = ", " = ", " = ", " < ", " IS NOT DISTINCT FROM ")
                + generateColumn(outer);
    }

    private String generatePredicate(int depth, List<String> visible, int size) {
        List<String> outer = random.nextInt(3) == 0 ? List.of() : visible;
        return switch (random.nextInt(depth > 0 ? 12 : 8)) {
            case 0, 1 ->
                size == 0
                        ? "true"
                        : choose("(%s AND %s)", "(%s OR %s)", "(%s OR %s)", "NOT (%s AND %s)")
                                .formatted(
                                        generatePredicate(depth, visible, size - 1),
                                        generatePredicate(depth, visible, size - 1));
            case 2 ->
                generateColumn(visible)
                        + choose(" IS NULL", " IS NOT NULL", " IN (1, 2, 5)", " NOT IN (0, 3)", " BETWEEN 2 AND 6");
            case 3, 4 -> generateColumn(visible) + choose(" = ", " <> ", " < ", " >= ") + random.nextInt(6);
            case 8 -> choose("", "NOT ") + "EXISTS (" + generateQuery(depth - 1, outer, 1) + ")";
            case 9 ->
                generateColumn(visible) + choose(" IN ", " IN ", " NOT IN ", " < ANY ", " >= ALL ") + "("
                        + generateQuery(depth - 1, outer, 1) + ")";
            case 10 ->
                "(%s, %s) %s (%s)"
                        .formatted(
                                generateColumn(visible),
                                generateColumn(visible),
                                choose("IN", "NOT IN"),
                                generateQuery(depth - 1, outer, 2));
            default ->
                generateValue(depth, visible, 1)
                        + choose(" = ", " <> ", " <= ", " > ", " IS DISTINCT FROM ")
                        + generateValue(0, visible, 0);
        };
    }

    private String generateValue(int depth, List<String> visible, int size) {
        return switch (size == 0 ? 9 : random.nextInt(10)) {
            case 0 ->
                choose("(%s + %s)", "coalesce(%s, %s)", "nullif(%s, %s)")
                        .formatted(generateValue(depth, visible, 0), choose(generateColumn(visible), "1"));
            case 1 -> "(%s)::integer".formatted(generatePredicate(depth, visible, 0));
            case 2 -> depth == 0 ? "2" : generateScalarSubquery(depth - 1, visible);
            default -> generateColumn(visible);
        };
    }

    private String generateScalarSubquery(int depth, List<String> outer) {
        From from = generateFrom(depth, List.of(), random.nextInt(2));
        String clauses = " FROM " + from.text + " WHERE "
                + (random.nextInt(4) == 0
                        ? generatePredicate(depth, from.aliases, 1)
                        : generateLink(from.aliases, outer));
        return switch (random.nextInt(4)) {
            case 0 ->
                "(SELECT " + generateValue(0, concatenate(from.aliases, outer), 1) + clauses + " ORDER BY 1 LIMIT 1)";
            case 1 ->
                "(SELECT coalesce(y, %s) FROM a WHERE id = %s)".formatted(generateColumn(outer), generateColumn(outer));
            default -> "(SELECT " + generateAggregate(from.aliases) + choose("", " + 1") + clauses + ")";
        };
    }

    private String generateAggregate(List<String> aliases) {
        String call = choose("count(*)", "count(%s)", "sum(%s)", "min(%s)", "max(%s)", "count(DISTINCT %s)")
                .formatted(generateColumn(aliases));
        return "(" + call + (random.nextInt(6) == 0 ? " FILTER (WHERE " + generatePredicate(0, aliases, 0) + ")" : "")
                + ")::integer";
    }

    /** Uses only frames and functions that give all peers the same value. */
    private String generateWindow(List<String> aliases) {
        return "(%s OVER (%s ORDER BY %s %s))::integer"
                .formatted(
                        choose("rank()", "dense_rank()", "count(*)", "sum(%s)", "max(%s)")
                                .formatted(generateColumn(aliases)),
                        choose("", "PARTITION BY " + generateColumn(aliases)),
                        generateColumn(aliases) + choose("", " DESC"),
                        choose(
                                "",
                                "",
                                "RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING",
                                "GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE GROUP"));
    }

    private String generateColumn(List<String> aliases) {
        return choose(aliases) + "." + choose(COLUMNS);
    }

    private String createAlias() {
        return "t" + aliasCount++;
    }

    private String choose(String... choices) {
        return choose(List.of(choices));
    }

    private String choose(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static String repeat(int count, Supplier<String> generator) {
        return Stream.generate(generator).limit(count).collect(Collectors.joining(", "));
    }

    private static List<String> concatenate(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
