package io.livemirror.distribution.differential;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Generates scalar expressions from the typed templates in templates.txt. */
final class ExpressionGenerator {
    private static final Pattern CHOICE = Pattern.compile("«([^»]*)»");
    private static final Pattern OPERAND = Pattern.compile("\\{(T|[a-z]\\w\\w+)}");
    private static final Map<String, List<String>> TYPE_GROUPS = Map.of(
            "number",
            List.of("int2", "int4", "int8", "float4", "float8", "money", "wide", "numeric"),
            "string",
            List.of("text", "varchar", "char", "citext"),
            "network",
            List.of("inet", "cidr"),
            "opaque",
            SampleColumn.OPAQUE_TYPES,
            "array",
            List.of("ints", "texts", "statuses", "prices", "instants"),
            "temporal",
            List.of("date", "time", "timestamp", "timestamptz", "interval"));
    /** The types of text inside a literal, which takes no parentheses. */
    private static final Set<String> FRAGMENT_TYPES = Set.of("pattern");

    private static final List<Template> TEMPLATES = SampleColumn.readLines("templates.txt").stream()
            .flatMap(ExpressionGenerator::parseTemplates)
            .toList();

    /** Which expressions are generated. */
    enum Mode {
        /** Expressions that cannot fail, so the result does not depend on the plan. */
        SAFE,
        /** Every template, with edge cases. */
        TYPED,
        /** Also operands of the wrong type, and untyped literals, to test overload resolution. */
        MISTYPED
    }

    /** A column or other expression that an operand may refer to. */
    record Variable(String sql, String type) {}

    private record Template(String type, boolean isSafe, String text) {}

    private final Random random;
    private final Mode mode;

    ExpressionGenerator(Random random, Mode mode) {
        this.random = random;
        this.mode = mode;
    }

    private static Stream<Template> parseTemplates(String line) {
        String[] parts = line.split(" ", 3);
        return Arrays.stream(parts[2].split(" \\| ")).map(text -> new Template(parts[0], parts[1].equals("="), text));
    }

    static List<Variable> listColumns(String alias) {
        return Stream.concat(
                        Stream.of(new Variable(alias + ".id", "int4")),
                        SampleColumn.ALL.stream()
                                .map(column -> new Variable(alias + "." + column.formatColumnName(), column.name())))
                .toList();
    }

    <T> T selectOne(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Replaces each {@code «a;b»} with one of its alternatives. */
    String expandChoices(String text) {
        return CHOICE.matcher(text)
                .replaceAll(choice -> Matcher.quoteReplacement(
                        selectOne(List.of(choice.group(1).split(";", -1)))));
    }

    /** Returns a column type; in safe mode, one that has an order. */
    String selectType() {
        String type = selectOne(SampleColumn.ALL).name();
        if (SampleColumn.OPAQUE_TYPES.contains(type) && (mode == Mode.SAFE || random.nextBoolean())) {
            return selectType();
        }
        return mode == Mode.SAFE && type.equals("json") ? "int4" : type;
    }

    /** Expands any template, each with the same probability. */
    String generateAny(List<Variable> scope, int depth) {
        Template template = selectOne(TEMPLATES.stream()
                .filter(candidate -> !FRAGMENT_TYPES.contains(candidate.type()))
                .toList());
        return expandTemplate(template, selectType(), scope, depth);
    }

    String generateExpression(String typeOrGroup, List<Variable> scope, int depth) {
        String type = selectOne(TYPE_GROUPS.getOrDefault(typeOrGroup, List.of(typeOrGroup)));
        SampleColumn column = SampleColumn.findByName(type).orElse(null);
        if (column != null && (depth <= 0 || random.nextInt(3) == 0)) {
            return generateLeaf(column, scope);
        }
        List<Template> templates = TEMPLATES.stream()
                .filter(template -> template.type().equals(type)
                        || (column != null && template.type().equals("T")))
                .filter(template -> template.isSafe() || (mode != Mode.SAFE && depth > 0))
                .toList();
        if (FRAGMENT_TYPES.contains(type)) {
            return expandTemplate(
                    depth < -2 ? templates.getFirst() : selectOne(templates), type, scope, Math.min(depth, 0));
        }
        Template template = selectOne(templates);
        return "(" + expandTemplate(template, template.type().equals("T") ? type : selectType(), scope, depth) + ")";
    }

    private String expandTemplate(Template template, String anyType, List<Variable> scope, int depth) {
        return OPERAND.matcher(expandChoices(template.text())).replaceAll(operand -> {
            String type = operand.group(1).equals("T") ? anyType : operand.group(1);
            boolean isMistyped = mode == Mode.MISTYPED && !FRAGMENT_TYPES.contains(type) && random.nextBoolean();
            return Matcher.quoteReplacement(generateExpression(isMistyped ? selectType() : type, scope, depth - 1));
        });
    }

    private String generateLeaf(SampleColumn column, List<Variable> scope) {
        List<Variable> variables = scope.stream()
                .filter(variable -> variable.type().equals(column.name()))
                .toList();
        // A literal of an opaque type is refused, which would leave the rest of its query untested.
        boolean isOpaque = SampleColumn.OPAQUE_TYPES.contains(column.name()) && mode != Mode.MISTYPED;
        if (!variables.isEmpty() && (isOpaque || random.nextInt(4) > 0)) {
            return selectOne(variables).sql();
        }
        String value =
                selectOne(mode == Mode.SAFE || random.nextBoolean() ? column.ordinaryValues() : column.allValues());
        String literal = isOpaque || random.nextInt(25) == 0 ? "NULL" : SampleColumn.quoteText(value);
        return mode == Mode.MISTYPED && random.nextBoolean() ? literal : "(" + literal + "::" + column.sqlType() + ")";
    }
}
