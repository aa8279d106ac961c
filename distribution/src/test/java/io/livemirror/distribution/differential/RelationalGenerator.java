package io.livemirror.distribution.differential;

import io.livemirror.distribution.differential.ExpressionGenerator.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates joins, aggregates, subqueries, windows and set operations whose result is the same under every plan. */
final class RelationalGenerator {
    private static final List<String> JOIN_TYPES =
            List.of("int2", "int4", "int8", "text", "money", "date", "char", "float8", "numeric", "interval", "bool");
    private static final Set<String> TYPES_WITHOUT_MINIMUM = Set.of("bool", "uuid", "jsonb");

    /** A FROM item. {@code keys} identify its rows, and are empty if nothing does. */
    private record Relation(String sql, List<Variable> columns, List<String> keys) {}

    private final Random random;
    private final ExpressionGenerator expressions;
    private final List<Relation> commonTables = new ArrayList<>();
    private int aliasCount;
    private boolean hasExactScale = true;

    RelationalGenerator(Random random) {
        this.random = random;
        expressions = new ExpressionGenerator(random, ExpressionGenerator.Mode.SAFE);
    }

    GeneratedQuery generateStatement(String timeZone) {
        List<String> types = selectTypes();
        String prefix = "";
        if (random.nextInt(8) == 0) {
            List<String> commonTypes = selectTypes();
            prefix = expressions.expandChoices("WITH common AS «;;MATERIALIZED »(")
                    + generateQuery(commonTypes, List.of(), 0) + ") ";
            commonTables.add(new Relation("common", nameColumns("", commonTypes), List.of()));
        }
        String body = random.nextInt(25) == 0
                ? generateSelect(types, createTable(SampleTables.LARGE_TABLE), List.of(), 0)
                : generateQuery(types, List.of(), 1 + random.nextInt(2));
        boolean isOrdered = random.nextInt(3) == 0;
        String sql = prefix + (isOrdered ? addOrder(body, types) : body);
        return new GeneratedQuery(sql, timeZone, isOrdered, hasExactScale, true);
    }

    private List<String> selectTypes() {
        return Stream.generate(() -> random.nextBoolean()
                        ? expressions.selectOne(List.of("int4", "int8", "numeric", "text"))
                        : expressions.selectType())
                .limit(1 + random.nextInt(3))
                .toList();
    }

    private static List<Variable> nameColumns(String prefix, List<String> types) {
        return IntStream.range(0, types.size())
                .mapToObj(index -> new Variable(prefix + "v" + index, types.get(index)))
                .toList();
    }

    private String addOrder(String query, List<String> types) {
        String keys = IntStream.rangeClosed(1, types.size())
                .mapToObj(position -> position + generateDirection())
                .collect(Collectors.joining(", "));
        return (query.contains("DISTINCT ON") ? "SELECT * FROM (" + query + ") ordered" : query) + " ORDER BY " + keys
                + expressions.expandChoices("«; LIMIT 1; LIMIT 5; LIMIT 4 OFFSET 3; OFFSET 2; LIMIT 0»");
    }

    private String generateDirection() {
        return expressions.expandChoices("«;; DESC; NULLS FIRST; DESC NULLS LAST»");
    }

    /** Returns a query whose columns are v0, v1 and so on. */
    private String generateQuery(List<String> types, List<Variable> outerScope, int depth) {
        if (depth > 0 && random.nextInt(7) == 0) {
            noteTypes(types);
            return "(%s) %s (%s)"
                    .formatted(
                            generateQuery(types, outerScope, depth - 1),
                            expressions.expandChoices("«UNION;UNION;INTERSECT;EXCEPT»«; ALL»"),
                            generateQuery(types, outerScope, depth - 1));
        }
        Relation from = generateFromItem(outerScope, depth);
        for (int joinCount = depth > 0 ? random.nextInt(3) : random.nextInt(5) / 4; joinCount > 0; joinCount--) {
            from = generateJoin(from, outerScope, depth);
        }
        return generateSelect(types, from, outerScope, depth);
    }

    private Relation createTable(String name) {
        String alias = "t" + aliasCount++;
        return new Relation(name + " " + alias, ExpressionGenerator.listColumns(alias), List.of(alias + ".id"));
    }

    private Relation generateFromItem(List<Variable> outerScope, int depth) {
        int choice = random.nextInt(16);
        String alias = "d" + aliasCount++;
        if (choice < 3 && depth > 0) {
            List<String> types = selectTypes();
            String query = generateQuery(types, outerScope, depth - 1);
            return new Relation(
                    "(" + (choice == 0 ? addOrder(query, types) : query) + ") " + alias,
                    nameColumns(alias + ".", types),
                    List.of());
        }
        if (choice == 3) {
            return new Relation(
                    expressions.expandChoices(
                                    "«generate_series(0, 3);(VALUES (1), (2), (2), (NULL));unnest(ARRAY[3, 1])» ")
                            + alias + "(v0)",
                    nameColumns(alias + ".", List.of("int4")),
                    List.of());
        }
        if (choice < 10 && !commonTables.isEmpty()) {
            Relation common = commonTables.getFirst();
            return new Relation(
                    common.sql() + " " + alias,
                    nameColumns(
                            alias + ".",
                            common.columns().stream().map(Variable::type).toList()),
                    List.of());
        }
        return createTable(SampleTables.SMALL_TABLES.get(random.nextInt(25) / 8));
    }

    private Relation generateJoin(Relation left, List<Variable> outerScope, int depth) {
        if (depth > 0 && random.nextInt(12) == 0) {
            List<String> types = selectTypes();
            String alias = "d" + aliasCount++;
            String query = generateQuery(types, concatenateLists(left.columns(), outerScope), 0);
            return new Relation(
                    left.sql() + expressions.expandChoices(" «;LEFT »JOIN LATERAL (") + addOrder(query, types) + ") "
                            + alias + " ON true",
                    concatenateLists(left.columns(), nameColumns(alias + ".", types)),
                    List.of());
        }
        Relation right = generateFromItem(outerScope, depth - 1);
        List<Variable> columns = concatenateLists(left.columns(), right.columns());
        String joinType = expressions.expandChoices("«;;LEFT ;LEFT ;RIGHT ;FULL »");
        String condition = generateCorrelation(left.columns(), right.columns(), joinType.equals("FULL "))
                + (random.nextInt(3) == 0 ? " AND " + generateValue("bool", columns, 1) : "");
        List<String> keys = left.keys().isEmpty() || right.keys().isEmpty()
                ? List.of()
                : concatenateLists(left.keys(), right.keys());
        return new Relation(left.sql() + " " + joinType + "JOIN " + right.sql() + " ON " + condition, columns, keys);
    }

    private String generateCorrelation(List<Variable> left, List<Variable> right, boolean requiresEquality) {
        List<String> sharedTypes = JOIN_TYPES.stream()
                .filter(type -> Stream.of(left, right)
                        .allMatch(side ->
                                side.stream().anyMatch(column -> column.type().equals(type))))
                .toList();
        String type = sharedTypes.isEmpty() ? "int4" : expressions.selectOne(sharedTypes);
        String rightType = random.nextInt(5) > 0
                ? type
                : Map.of("int4", "number", "money", "number", "text", "string", "char", "string", "date", "timestamp")
                        .getOrDefault(type, type);
        return generateValue(type, left, random.nextInt(5) / 4)
                + (requiresEquality ? " = " : expressions.expandChoices(" «=;=;=;=;=;<;IS NOT DISTINCT FROM» "))
                + generateValue(rightType, right, 0);
    }

    private String generateSelect(List<String> types, Relation from, List<Variable> outerScope, int depth) {
        List<Variable> scope = concatenateLists(from.columns(), outerScope);
        List<String> conditions = new ArrayList<>();
        if (!outerScope.isEmpty() && random.nextInt(4) > 0) {
            conditions.add(generateCorrelation(from.columns(), outerScope, false));
        }
        if (random.nextBoolean()) {
            conditions.add(generatePredicate(scope, depth));
        }
        String source =
                " FROM " + from.sql() + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
        int choice = random.nextInt(12);
        if (choice < 4) {
            return generateAggregation(types, from.columns(), source);
        }
        String selectList = formatSelectList(
                types,
                type -> choice < 6
                        ? generateWindow(type, from)
                        : depth > 0 && random.nextInt(6) == 0
                                ? generateScalarSubquery(type, scope, depth)
                                : generateValue(type, scope, random.nextInt(3)));
        if (choice == 6 && !from.keys().isEmpty()) {
            String key = selectColumn(from.columns()).sql();
            return "(SELECT DISTINCT ON (%s) %s%s ORDER BY %s, %s)"
                    .formatted(key, selectList, source, key, String.join(", ", from.keys()));
        }
        return "SELECT " + (choice == 7 ? "DISTINCT " : "") + selectList + source;
    }

    private String formatSelectList(List<String> types, UnaryOperator<String> generator) {
        return IntStream.range(0, types.size())
                .mapToObj(index -> generator.apply(types.get(index)) + " AS v" + index)
                .collect(Collectors.joining(", "));
    }

    private String generatePredicate(List<Variable> scope, int depth) {
        if (depth <= 0 || random.nextInt(5) < 3) {
            return generateValue("bool", scope, 1 + random.nextInt(2));
        }
        String type = expressions.selectOne(JOIN_TYPES);
        List<Variable> outerScope = random.nextInt(3) > 0 ? scope : List.of();
        String predicate = switch (random.nextInt(3)) {
            case 0 ->
                expressions.expandChoices("«;NOT »EXISTS (") + generateQuery(List.of(type), outerScope, depth - 1)
                        + ")";
            case 1 ->
                generateValue(type, scope, 0) + expressions.expandChoices(" «IN;IN;NOT IN;> ANY;<= ALL;<> ALL» (")
                        + generateQuery(List.of(type), outerScope, depth - 1) + ")";
            default ->
                generateValue(type, scope, 0)
                        + expressions.expandChoices(" «=;<;>=» ")
                        + generateScalarSubquery(type, outerScope, depth);
        };
        return random.nextInt(4) == 0 ? "(" + predicate + " OR " + generateValue("bool", scope, 1) + ")" : predicate;
    }

    private String generateScalarSubquery(String type, List<Variable> outerScope, int depth) {
        if (random.nextInt(4) == 0) {
            noteTypes(List.of(type));
            return "(SELECT v0 FROM (" + generateQuery(List.of(type), outerScope, depth - 1)
                    + ") scalar ORDER BY 1 LIMIT 1)";
        }
        Relation table = createTable(expressions.selectOne(SampleTables.SMALL_TABLES));
        String condition =
                outerScope.isEmpty() ? "" : " WHERE " + generateCorrelation(table.columns(), outerScope, false);
        return "(SELECT " + generateAggregate(type, table.columns(), "") + " FROM " + table.sql() + condition + ")";
    }

    private String generateAggregation(List<String> types, List<Variable> columns, String source) {
        List<Variable> keys = Stream.generate(() -> selectColumn(columns))
                .limit(random.nextInt(3))
                .distinct()
                .toList();
        String selectList = formatSelectList(
                types,
                type -> keys.stream().anyMatch(key -> key.type().equals(type)) && random.nextInt(4) > 0
                        ? generateValue(type, keys, random.nextInt(2))
                        : generateAggregate(type, columns, ""));
        String keyList = keys.stream().map(Variable::sql).collect(Collectors.joining(", "));
        String grouping = keys.isEmpty()
                ? ""
                : " GROUP BY "
                        + expressions
                                .expandChoices("«%s;%s;%s;%s;ROLLUP (%s);CUBE (%s);GROUPING SETS ((%s), ())»")
                                .formatted(keyList);
        String having = random.nextInt(5) == 0
                ? " HAVING " + generateAggregate("int8", columns, "")
                        + expressions.expandChoices(" «> 1;<= 2;IS NOT NULL»")
                : "";
        return "SELECT " + selectList + source + grouping + having;
    }

    /** Returns an aggregate of {@code type}, followed by {@code window} if that is not empty. */
    private String generateAggregate(String type, List<Variable> columns, String window) {
        List<String> calls = new ArrayList<>(
                switch (type) {
                    case "int8" ->
                        List.of("count(*)", "count(«;DISTINCT »{any})", "sum(«;DISTINCT »{int4})", "sum({int2})");
                    case "numeric" ->
                        List.of(
                                "«sum;avg»(«;;DISTINCT »{«money;wide;numeric;int8»})",
                                "avg({int4})",
                                "«var_samp;var_pop;stddev_samp;stddev_pop»({«int4;money»})");
                    case "float8", "cash" -> List.of("sum({" + type + "})");
                    case "bool" -> List.of("«bool_and;bool_or;every»({bool})");
                    case "interval" -> List.of("«sum;avg»({interval})");
                    default -> List.of();
                });
        if (!TYPES_WITHOUT_MINIMUM.contains(type)) {
            calls.add("«min;max»({" + type + "})");
        }
        String argument = generateValue(type, columns, 0);
        if (window.isEmpty() && (calls.isEmpty() || random.nextInt(8) == 0)) {
            noteTypes(List.of(type));
            List<String> orderedCalls = List.of(
                    "«percentile_disc(0.3);mode()» WITHIN GROUP (ORDER BY %1$s«; DESC»)",
                    switch (type) {
                        case "text" -> "string_agg(«;DISTINCT »%1$s, ',' ORDER BY %1$s«; DESC»)";
                        case "float8" -> "percentile_cont(0.25) WITHIN GROUP (ORDER BY %1$s)";
                        default -> "(array_agg(%1$s ORDER BY %1$s))[2]";
                    });
            return expressions
                    .expandChoices(expressions.selectOne(orderedCalls))
                    .formatted(argument);
        }
        if (calls.isEmpty()) {
            return argument;
        }
        String call = expressions.expandChoices(expressions.selectOne(calls));
        String operandsReplaced = Pattern.compile("\\{(\\w+)}")
                .matcher(window.isEmpty() ? call : call.replace("DISTINCT ", ""))
                .replaceAll(operand -> Matcher.quoteReplacement(generateValue(
                        operand.group(1).equals("any") ? expressions.selectType() : operand.group(1),
                        columns,
                        random.nextInt(4) / 2)));
        return operandsReplaced
                + (random.nextInt(6) == 0 ? " FILTER (WHERE " + generateValue("bool", columns, 1) + ")" : "")
                + window;
    }

    private String generateWindow(String type, Relation from) {
        String partition = random.nextBoolean()
                ? "PARTITION BY " + selectColumn(from.columns()).sql() + " "
                : "";
        Variable orderKey = selectColumn(from.columns());
        String order = "ORDER BY " + orderKey.sql() + generateDirection();
        if (from.keys().isEmpty() || random.nextBoolean()) {
            String range = Set.of("int4", "int8", "money", "float8").contains(orderKey.type())
                    ? "; RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING"
                    : "";
            String frame = expressions.expandChoices(
                    "«;; RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING; GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING; GROUPS 1 PRECEDING EXCLUDE GROUP"
                            + range + "»");
            String window = " OVER (" + partition + (random.nextInt(4) == 0 ? "" : order + frame) + ")";
            return type.equals("int8") && random.nextBoolean()
                    ? expressions.expandChoices("«rank;dense_rank»()") + window
                    : generateAggregate(type, from.columns(), window);
        }
        String frame = expressions.expandChoices(
                "«; ROWS 2 PRECEDING; ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING; ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING; ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW»");
        String window = " OVER (" + partition + order + ", " + String.join(", ", from.keys()) + frame + ")";
        String ranking = Map.of("int8", "row_number()", "int4", "ntile(3)").get(type);
        return switch (random.nextInt(3)) {
            case 0 -> generateAggregate(type, from.columns(), window);
            case 1 ->
                (ranking != null
                                ? ranking
                                : "lag(" + generateValue(type, from.columns(), 0) + ", 2, "
                                        + generateValue(type, from.columns(), 0) + ")")
                        + window;
            default ->
                expressions
                                .expandChoices("«lag(%s);lead(%s, 2);first_value(%s);last_value(%s);nth_value(%s, 2)»")
                                .formatted(generateValue(type, from.columns(), 1))
                        + window;
        };
    }

    private Variable selectColumn(List<Variable> columns) {
        Variable column = expressions.selectOne(columns);
        return column.type().equals("json") ? columns.getFirst() : column;
    }

    private String generateValue(String type, List<Variable> scope, int depth) {
        if (depth > 0) {
            noteTypes(List.of(type));
        }
        return expressions.generateExpression(type, scope, depth);
    }

    /** A computed numeric can equal another with a different scale. */
    private void noteTypes(List<String> types) {
        hasExactScale &= !types.contains("numeric");
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
