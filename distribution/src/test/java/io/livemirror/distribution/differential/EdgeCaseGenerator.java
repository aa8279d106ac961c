package io.livemirror.distribution.differential;

import java.util.List;
import java.util.Random;

/** Generates filters, groups, joins and sorts of the edge cases, which scans and operators compare in encoded form. */
final class EdgeCaseGenerator {
    /** The columns of a group can be compared with each other. */
    private static final List<List<String>> COMPARABLE_GROUPS = List.of(
            List.of("int2", "int4", "int8", "float4", "float8", "money", "wide", "numeric"),
            List.of("text", "varchar", "char", "citext", "german"),
            List.of("inet", "cidr"),
            List.of("date", "timestamp", "timestamptz"));

    private final Random random;
    private final ExpressionGenerator expressions;

    EdgeCaseGenerator(Random random) {
        this.random = random;
        expressions = new ExpressionGenerator(random, ExpressionGenerator.Mode.SAFE);
    }

    /** The results are ids and counts, which do not depend on which of two equal values represents a group. */
    String generateStatement() {
        String left = expressions.selectType();
        String right = selectComparableType(left);
        String filter = generateFilter()
                + (random.nextBoolean() ? "" : expressions.expandChoices(" «AND;OR;AND NOT» ") + generateFilter());
        String template = expressions.selectOne(
                List.of(
                        "SELECT id FROM edge a WHERE %3$s",
                        "SELECT count(*), sum(id) FROM edge a WHERE %3$s",
                        "SELECT count(*), min(id), count(DISTINCT c_%2$s) FROM edge a WHERE %3$s GROUP BY c_%1$s«;, c_bool»",
                        "SELECT a.id, b.id FROM edge a «;LEFT »JOIN edge b ON a.c_%1$s «=;=;IS NOT DISTINCT FROM» b.c_%2$s«; AND %3$s»",
                        "SELECT id FROM edge a WHERE c_%1$s «IN;NOT IN» (SELECT c_%2$s FROM edge a WHERE %3$s)",
                        "SELECT id FROM edge a ORDER BY c_%1$s«; DESC; NULLS FIRST», id LIMIT «1;7;30»",
                        "SELECT id, dense_rank() OVER (ORDER BY c_%1$s«; DESC»), count(*) OVER (PARTITION BY c_%2$s) FROM edge a"));
        return expressions.expandChoices(template).formatted(left, right, filter);
    }

    private String selectComparableType(String type) {
        return expressions.selectOne(COMPARABLE_GROUPS.stream()
                .filter(group -> group.contains(type))
                .findFirst()
                .orElse(List.of(type)));
    }

    private String generateFilter() {
        String type = expressions.selectType();
        String template = expressions.expandChoices(
                "«%s = %s;%s <> %s;%s < %s;%s >= %s;%2$s > %1$s;%s <= %s;%s BETWEEN %s AND %s;%s IN (%s, %s);%s NOT IN (%s, %s);%s IS NULL;%s IS DISTINCT FROM %s»");
        return "(" + template.formatted("a.c_" + type, generateConstant(type), generateConstant(type)) + ")";
    }

    private String generateConstant(String columnType) {
        SampleColumn column = SampleColumn.findByName(
                        random.nextBoolean() ? columnType : selectComparableType(columnType))
                .orElseThrow();
        String literal = SampleColumn.quoteText(expressions.selectOne(column.allValues()));
        return column.name().equals(columnType) && random.nextBoolean()
                ? literal
                : "(" + literal + "::" + column.sqlType() + ")";
    }
}
