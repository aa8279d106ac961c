package io.livemirror.distribution.differential;

import java.util.Random;
import java.util.SplittableRandom;

/**
 * Generates queries whose answer depends on the order of rows, on how often a volatile call runs, or on which rows evaluate an
 * expression. They read the tables of {@link QueryStructureGenerator}, and none fails in PostgreSQL with any plan.
 */
final class EvaluationGenerator {
    private final Random random;
    private int aliasCount;

    private EvaluationGenerator(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    static GeneratedQuery generateQuery(long seed) {
        EvaluationGenerator generator = new EvaluationGenerator(seed);
        String sql = switch (generator.random.nextInt(10)) {
            case 0 -> generator.generateSortedInput();
            case 1 -> generator.generateVolatileSubquery();
            case 2, 3 -> generator.generateRepeatedKey();
            default -> generator.generateGuardedQuery();
        };
        return new GeneratedQuery(sql + " -- seed " + seed, "UTC", sql.endsWith("-- ordered"), true, true);
    }

    private String generateSortedInput() {
        String sorted = "SELECT id, k, x, y FROM %s %s ORDER BY %s%s, id%s %s"
                .formatted(
                        chooseTable(),
                        choose("", "WHERE y <> 2"),
                        choose("k", "x", "y", "x + y", "id % 4"),
                        choose("", " DESC", " NULLS FIRST"),
                        choose("", " DESC"),
                        choose("", "", "LIMIT 20", "OFFSET 2"));
        String reader = choose(
                "SELECT id FROM %s LIMIT 7 -- ordered",
                "SELECT id, (SELECT max(y) FROM b WHERE b.k = s.k) FROM %s LIMIT 5 -- ordered",
                "SELECT id, CASE WHEN x > 0 THEN (SELECT sum(6 / b.x) FROM b WHERE b.x = s.x) END FROM %s -- ordered",
                "SELECT id, x IN (SELECT y FROM c) FROM %s WHERE k <> 1 OFFSET 3 -- ordered",
                "SELECT id, count(*) OVER () FROM %s LIMIT 5 -- ordered",
                "SELECT id, generate_series(1, 2) FROM %s LIMIT 7 -- ordered",
                "SELECT id, row_number() OVER (), lag(x) OVER (), ntile(3) OVER () FROM %s",
                "SELECT id, first_value(id) OVER (), sum(x) OVER (ROWS 2 PRECEDING) FROM %s",
                "SELECT id, array_agg(id) OVER () FROM %s",
                "SELECT array_agg(id), string_agg(x::text, ',') FILTER (WHERE k > 1), json_agg(s) FROM %s",
                "SELECT (array_agg(id))[1], jsonb_object_agg(k, id) FROM %s",
                "SELECT ARRAY(SELECT id FROM %s WHERE k > 1)",
                "SELECT id, ARRAY(SELECT s.id FROM %s WHERE s.k = c.k) FROM c",
                "SELECT id, (SELECT s.id FROM %s WHERE s.k = c.k LIMIT 1) FROM c",
                "SELECT id, (SELECT array_agg(s.id) FROM %s WHERE s.k <= c.k) FROM c",
                "SELECT array_agg(n * id) FROM (SELECT id, row_number() OVER () AS n FROM %s) t",
                "SELECT sum(id) FROM (SELECT id FROM %s LIMIT 4) t");
        return switch (random.nextInt(4)) {
            case 0 -> reader.formatted("(" + sorted + ") s");
            case 1 ->
                "WITH r AS %s (%s), s AS %s (SELECT * FROM r WHERE id <> 3) %s"
                        .formatted(chooseMaterialization(), sorted, chooseMaterialization(), reader.formatted("s"));
            default -> "WITH s AS %s (%s) %s".formatted(chooseMaterialization(), sorted, reader.formatted("s"));
        };
    }

    /** Each evaluation of the subquery has another value, so the count of values is that of the evaluations. */
    private String generateVolatileSubquery() {
        String link = choose("m.k = l.k", "m.k >= l.k", "m.k = l.k AND m.id <= l.id", "l.id IS NOT NULL", "m.k <> l.k");
        String subquery = choose(
                        "SELECT max(%s) FROM large m WHERE %s",
                        "SELECT %s FROM large m WHERE %s LIMIT 1",
                        "SELECT %s FROM large m WHERE %s ORDER BY 1 LIMIT 1",
                        "SELECT %s FROM large m WHERE %s ORDER BY m.k LIMIT 1",
                        "SELECT min(%s) || random() FROM large m WHERE %s",
                        "SELECT min(r) FROM (SELECT %s AS r FROM large m WHERE %s) n",
                        "SELECT max(%s) FROM large m WHERE %s GROUP BY m.x ORDER BY m.x LIMIT 1",
                        "SELECT max(%s) OVER () FROM large m WHERE %s LIMIT 1",
                        "WITH n AS (SELECT %s AS r FROM large m WHERE %s) SELECT max(r) FROM n",
                        "SELECT ARRAY(SELECT %s FROM large m WHERE %s)::text")
                .formatted(choose("random()::text", "gen_random_uuid()::text", "(m.id + random())::text"), link);
        return choose(
                        "SELECT count(DISTINCT (%s)) FROM large l",
                        "SELECT count(DISTINCT v) FROM (SELECT (%s) AS v FROM large l) t WHERE v IS NOT NULL",
                        "SELECT count(*) FROM (SELECT (%s) AS v FROM large l OFFSET 0) t WHERE v = v",
                        "SELECT count(DISTINCT CASE WHEN x > 1 THEN (%s) END) FROM large l",
                        "SELECT count(DISTINCT v) FROM (SELECT generate_series(1, 2), (%s) AS v FROM large l) t",
                        "WITH t AS (SELECT (%s) AS v FROM large l) SELECT count(*) FROM t JOIN t u USING (v)")
                .formatted(subquery);
    }

    /** The second spelling of the key may omit the qualifiers of its columns, except in a window definition. */
    private String generateRepeatedKey() {
        boolean isWindow = random.nextInt(5) == 0;
        String key = isWindow
                ? choose("count(*) OVER (PARTITION BY @k)", "rank() OVER (ORDER BY @x)", "sum(@y) OVER (ORDER BY @k)")
                : choose(
                        "(SELECT y FROM a WHERE a.id = l.k)",
                        "(SELECT sum(6 / b.x) FROM b WHERE b.x = nullif(l.x, 0))",
                        "((@id - (SELECT min(y) FROM a)) / 4)",
                        "(@x IN (SELECT y FROM c))::integer",
                        "(@x + 1 NOT IN (SELECT k FROM c WHERE c.id < l.k))::integer",
                        "(@y > ALL (SELECT k FROM c))::integer",
                        "(EXISTS (SELECT FROM b WHERE b.x = l.y))::integer",
                        "cardinality(ARRAY(SELECT id FROM b WHERE b.k = l.k))",
                        "(SELECT count(*) FROM a WHERE a.k = l.k AND a.y > (SELECT min(y) FROM b))",
                        "(WITH w AS (SELECT * FROM b) SELECT count(*) FROM w WHERE w.k = l.k AND y > (SELECT min(y) FROM w))");
        key = choose("%s", "%s", "coalesce(%s, @k)", "CASE WHEN @y > 2 THEN %s END")
                .formatted(key);
        String statement = isWindow || random.nextInt(4) == 0
                ? choose(
                        "SELECT DISTINCT %1$s FROM %3$s ORDER BY %2$s DESC -- ordered",
                        "SELECT DISTINCT ON (%1$s) id FROM %3$s ORDER BY %2$s, id -- ordered",
                        "SELECT DISTINCT ON (%2$s) %1$s, id FROM %3$s ORDER BY %2$s, id DESC -- ordered")
                : choose(
                        "SELECT %1$s, count(*) FROM %3$s GROUP BY %2$s",
                        "SELECT abs(%1$s) + count(*) FROM %3$s GROUP BY %2$s",
                        "SELECT CASE WHEN count(*) > 2 THEN %1$s END FROM %3$s GROUP BY %2$s",
                        "SELECT %1$s, sum(%2$s) FROM %3$s GROUP BY 1 HAVING %2$s > 0 OR count(*) > 9",
                        "SELECT count(*) FROM %3$s GROUP BY %1$s ORDER BY -%2$s -- ordered",
                        "SELECT k, %1$s + 1, grouping(%1$s), count(*) FROM %3$s GROUP BY ROLLUP (k, %2$s)",
                        "SELECT %1$s, count(*) FROM %3$s GROUP BY GROUPING SETS ((%1$s), (k, %2$s))",
                        "SELECT count(*), rank() OVER (ORDER BY %1$s) FROM %3$s GROUP BY %2$s",
                        "SELECT %1$s FROM %3$s GROUP BY id, k, x, y, %2$s + 1",
                        "SELECT array_agg(DISTINCT %1$s ORDER BY %2$s DESC) FROM %3$s",
                        "SELECT DISTINCT sum(%1$s) FROM %3$s GROUP BY k ORDER BY sum(%2$s) -- ordered");
        return statement.formatted(
                key.replace("@", "l."), key.replace("@", isWindow ? "l." : choose("l.", "")), chooseTable() + " l");
    }

    private String generateGuardedQuery() {
        String divisor = "l." + choose("k", "x", "y");
        String from = choose(
                        "%s l",
                        "%s l",
                        "%s l",
                        "(SELECT * FROM %s ORDER BY y, id LIMIT 9) l",
                        "(SELECT min(id) AS id, k, x, max(y) AS y FROM %s GROUP BY k, x) l",
                        "(SELECT * FROM %s WHERE random() < 2) l",
                        "(c o LEFT JOIN %s l ON o.k = l.k)")
                .formatted(chooseTable());
        if (random.nextInt(5) == 0) {
            return choose(
                            "SELECT sum(%1$s) FILTER (WHERE %2$s), count(*) FROM %3$s",
                            "SELECT l.k, count(DISTINCT %1$s) FILTER (WHERE %2$s) FROM %3$s GROUP BY ROLLUP (l.k)",
                            "SELECT l.id, max(%1$s) FILTER (WHERE %2$s) OVER (PARTITION BY l.k) FROM %3$s",
                            "SELECT array_agg(l.id ORDER BY %1$s, l.id) FILTER (WHERE %2$s) FROM %3$s",
                            "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY %1$s) FILTER (WHERE %2$s) FROM %3$s",
                            "SELECT l.id, %1$s FROM %3$s WHERE %2$s",
                            "SELECT l.id, %1$s FROM %3$s JOIN large r ON r.k + 1 = %4$s",
                            "SELECT l.k, sum(%1$s) FROM %3$s WHERE %2$s GROUP BY l.k")
                    .formatted(generateFallibleValue(divisor, 2), generateGuard(divisor), from, divisor);
        }
        String statement = choose(
                "SELECT l.id, %1$s FROM %2$s",
                "SELECT l.id, %1$s, %4$s FROM %2$s",
                "SELECT l.id FROM %2$s WHERE %1$s > 0",
                "SELECT l.id FROM %2$s WHERE l.id > 2 AND %1$s IS NULL",
                "SELECT l.id FROM %2$s ORDER BY %1$s, l.id LIMIT 6 -- ordered",
                "SELECT %1$s, count(*) FROM %2$s GROUP BY 1",
                "SELECT %3$s, %1$s FROM %2$s GROUP BY %3$s",
                "SELECT %3$s, count(*) FROM %2$s GROUP BY %3$s HAVING %1$s < count(*)",
                "SELECT l.id, sum(%1$s) OVER (PARTITION BY l.k) FROM %2$s",
                "SELECT l.id, r.id FROM %2$s JOIN b r ON r.k = %1$s",
                "SELECT l.id, r.id FROM %2$s LEFT JOIN b r ON r.k = l.k AND r.y > %1$s",
                "SELECT l.id, r.id FROM b r LEFT JOIN %2$s ON r.k = %1$s",
                "SELECT l.id, r.id FROM %2$s FULL JOIN b r ON r.k = l.k AND r.y > %1$s",
                "SELECT l.id, r.id FROM %2$s %6$s JOIN c r ON coalesce(%3$s, 0) = 0 OR r.k = %5$s",
                "SELECT l.id, r.id FROM %2$s %6$s JOIN c r ON CASE WHEN r.id < %3$s THEN r.k = %5$s END",
                "SELECT l.id, r.id FROM %2$s %7$s JOIN b r ON r.k = l.k AND CASE WHEN r.x < %3$s THEN r.y > %5$s END",
                "SELECT l.id, r.id FROM %2$s %7$s JOIN b r ON r.x = %3$s AND (r.x = 0 OR r.y > %5$s) WHERE l.id IS DISTINCT FROM 2",
                "SELECT l.id, r.id FROM b r %7$s JOIN %2$s ON r.x = %3$s AND (r.x > 0 AND r.y > %5$s) IS NOT TRUE",
                "SELECT l.id, (SELECT max(CASE WHEN r.id < %3$s THEN %5$s END) + count(*) FROM c r) FROM %2$s",
                "SELECT l.id, (SELECT count(*) FROM c r WHERE r.id >= coalesce(%3$s, 0) OR r.k < %5$s) FROM %2$s",
                "SELECT l.id, (SELECT count(*) FROM c r WHERE (coalesce(%3$s, 0) > 1 AND r.k NOT IN (SELECT s.k + %5$s FROM b s WHERE s.id > r.id ORDER BY 1 OFFSET 2)) OR l.id > 7) FROM %2$s",
                "SELECT r.id, (SELECT max(%1$s) FROM %2$s WHERE l.k = r.k) FROM b r",
                "WITH w AS (SELECT l.id, %1$s AS v FROM %2$s) SELECT w.id, u.v FROM w JOIN w u ON u.id = w.v");
        return statement.formatted(
                generateGuardedValue(divisor, 2),
                from,
                divisor,
                generateGuardedValue(divisor, 1),
                generateFallibleValue(divisor, 2),
                choose("INNER", "LEFT", "RIGHT"),
                choose("LEFT", "RIGHT", "FULL"));
    }

    /** Returns an integer that evaluates its fallible part only if {@code divisor} is positive, or for no row. */
    private String generateGuardedValue(String divisor, int depth) {
        boolean isReached = random.nextInt(4) > 0;
        String guard = isReached ? generateGuard(divisor) : "coalesce(%s, 0) < 0".formatted(divisor);
        return choose(
                        "CASE WHEN %s THEN %s END",
                        "CASE WHEN NOT (%s) THEN 0 ELSE %s END",
                        "CASE WHEN NOT (%s) THEN 0 WHEN %s > 1 THEN 1 ELSE 2 END",
                        "CASE (%s) WHEN true THEN %s ELSE 3 END",
                        "coalesce(CASE WHEN NOT (%s) THEN 1 END, %s)",
                        "(NOT (%s) OR %s > 1)::integer",
                        "(%s AND %s > 1)::integer")
                .formatted(guard, isReached ? generateFallibleValue(divisor, depth) : generateFailingValue(divisor));
    }

    /** Returns a condition that is never null, and is false unless {@code divisor} is positive. */
    private String generateGuard(String divisor) {
        return choose(
                        "coalesce(%1$s, 0) > 0",
                        "coalesce(%1$s, 0) > 2",
                        "(%1$s IN (1, 3)) IS TRUE",
                        "coalesce(%1$s, 0) > random()",
                        "coalesce(%1$s, 0) > (SELECT min(id) FROM c)",
                        "EXISTS (SELECT FROM c g WHERE g.id < %1$s)")
                .formatted(divisor);
    }

    /** Returns an integer that cannot fail if {@code divisor} is positive. */
    private String generateFallibleValue(String divisor, int depth) {
        if (depth == 0 || random.nextInt(8) == 0) {
            return choose("(6 / %s)", "(7 %% %s)", "ln(%s)::integer", "replace(%s::text, '0', 'x')::integer")
                    .formatted(divisor);
        }
        String alias = "t" + aliasCount++;
        String column = alias + "." + choose("k", "x", "y");
        String from = chooseTable() + " " + alias;
        String outerValue = generateFallibleValue(divisor, 0);
        return switch (random.nextInt(8)) {
            case 0 ->
                choose(
                                "(SELECT y FROM a WHERE id = %s)",
                                "(%s IN (SELECT k FROM b))::integer",
                                "(%s > ALL (SELECT k FROM c))::integer",
                                "(SELECT count(*) FROM generate_series(1, %s))::integer",
                                "(SELECT %s)")
                        .formatted(outerValue);
            case 1 -> generateSubquery(alias + ".id", from, column + choose(" = ", " < ") + outerValue, alias);
            case 2 -> generateSubquery(column + " + " + outerValue, from, alias + ".k = " + divisor, alias);
            case 3 ->
                choose("(%s)::integer", "(2 IN (%s))::integer", "(%s HAVING count(*) < 4)::integer")
                        .formatted("SELECT 6 / count(*) FROM a %1$s WHERE %1$s.id %2$s %3$s"
                                .formatted(alias, choose("<", "+ 1 ="), divisor));
            // The correlation alone keeps the subquery from the inner rows on which it fails.
            default ->
                generateSubquery(
                        column + " + "
                                + (random.nextInt(4) == 0
                                        ? generateGuardedValue(column, depth - 1)
                                        : generateFallibleValue(column, depth - 1)),
                        from,
                        choose("%s = %s", "%s = %s", "%s >= %s", "%s + 1 = %s + 1", "%1$s BETWEEN %2$s AND %2$s + 1")
                                .formatted(column, divisor),
                        alias);
        };
    }

    /** Returns an integer that may fail for any row. */
    private String generateFailingValue(String outerColumn) {
        String alias = "t" + aliasCount++;
        String link = choose("true", "true", alias + ".k = " + outerColumn, alias + ".k > " + outerColumn);
        return switch (random.nextInt(7)) {
            case 0 -> "(SELECT id FROM large %s WHERE %s)".formatted(alias, link);
            case 1 -> generateSubquery(alias + ".y", "large " + alias, link + " AND 6 / " + alias + ".x > 1", alias);
            case 2 ->
                generateSubquery(
                        alias + ".y", "(SELECT id, k, 6 / min(x) AS y FROM large GROUP BY 1, 2) " + alias, link, alias);
            case 3 -> generateSubquery(alias + ".y + (SELECT id FROM c)", "large " + alias, link, alias);
            default -> generateSubquery(generateFallibleValue(alias + ".x", 1), "large " + alias, link, alias);
        };
    }

    private String generateSubquery(String value, String from, String condition, String alias) {
        return choose(
                                "(SELECT sum(%1$s) %2$s)",
                                "(SELECT max(%1$s) + count(*) %2$s)",
                                "(SELECT count(DISTINCT %1$s) %2$s)",
                                "(SELECT count(*) FILTER (WHERE %1$s > 2) %2$s)",
                                "(SELECT %1$s %2$s ORDER BY 1 LIMIT 1)",
                                "(SELECT %1$s %2$s ORDER BY %3$s.id LIMIT 1)",
                                "(SELECT %1$s %2$s ORDER BY 1 LIMIT 1 OFFSET 1)",
                                "(SELECT sum(%1$s) OVER () %2$s LIMIT 1)",
                                "(SELECT max(v) FROM (SELECT sum(%1$s) AS v %2$s GROUP BY %3$s.k) n)",
                                "(SELECT min(v) FROM (SELECT %1$s AS v %2$s UNION ALL SELECT 9) n)",
                                "(WITH n AS (SELECT %1$s AS v %2$s) SELECT min(v) FROM n)",
                                "(ARRAY(SELECT %1$s %2$s ORDER BY 1))[1]",
                                "(EXISTS (SELECT %2$s GROUP BY %3$s.k HAVING sum(%1$s) > 3))",
                                "(3 IN (SELECT %1$s %2$s))",
                                "(5 NOT IN (SELECT DISTINCT %1$s %2$s))",
                                "(4 < ANY (SELECT %1$s %2$s))")
                        .formatted(value, "FROM " + from + " WHERE " + condition, alias)
                + "::integer";
    }

    private String chooseMaterialization() {
        return choose("", "", "MATERIALIZED", "NOT MATERIALIZED");
    }

    private String chooseTable() {
        return choose("a", "a", "b", "b", "c", "large", "large", "empty");
    }

    private String choose(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
