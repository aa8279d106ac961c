package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.JsonParser;
import io.livemirror.core.type.JsonParser.Member;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.Values;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Functions that read parts of json and jsonb values. Both are stored as text, and a part of normalized text is
 * normalized, so one implementation slices the text of either without building a tree.
 */
final class JsonAccessors {
    private static final Pattern ARRAY_INDEX = Pattern.compile("\\s*[+-]?\\d{1,9}");

    private JsonAccessors() {}

    static void register(FunctionRegistry registry) {
        for (String type : List.of("json", "jsonb")) {
            registerExtractors(registry, type, "", "", type, part -> part);
            registerExtractors(registry, type, ">", "_text", "text", JsonAccessors::convertToText);
            addTextFunction(registry, "%1$s_typeof(%1$s) text".formatted(type), row -> getTypeName(getText(row)));
            addTextFunction(registry, "%1$s_array_length(%1$s) int4".formatted(type), row ->
                    (long) splitContainer(row, "array").size());
            registry.addSetReturningFunction(
                    "%1$s_object_keys(%1$s) text".formatted(type),
                    row -> splitContainer(row, "object").stream()
                            .map(Member::key)
                            .iterator());
        }
    }

    private static void registerExtractors(
            FunctionRegistry registry,
            String type,
            String operatorSuffix,
            String nameSuffix,
            String resultType,
            Function<String, @Nullable Object> converter) {
        Function<@Nullable String, @Nullable Object> finisher = part -> part == null ? null : converter.apply(part);
        boolean isBinary = type.equals("jsonb");
        String fieldSignature = "->%s(%s, text) %s".formatted(operatorSuffix, type, resultType);
        if (isBinary) {
            registry.addFunction(
                    fieldSignature,
                    row -> finisher.apply(formatPart(findStoredPart(row.getJson(0), row.getString(1), false))));
        } else {
            addTextFunction(registry, fieldSignature, row -> finisher.apply(findField(getText(row), row.getString(1))));
        }
        addTextFunction(registry, "->%s(%s, int4) %s".formatted(operatorSuffix, type, resultType), row -> {
            String json = getText(row);
            // PostgreSQL stores a jsonb scalar as an array of one element.
            return finisher.apply(findElement(
                    isBinary && !json.startsWith("[") && !json.startsWith("{") ? "[" + json + "]" : json,
                    row.getInt(1)));
        });
        Map.<String, Function<Arguments, List<?>>>of(
                        "#>%s(%s, text[]) %s".formatted(operatorSuffix, type, resultType),
                        row -> row.getArray(1),
                        "%1$s_extract_path%2$s(%1$s, text...) %3$s".formatted(type, nameSuffix, resultType),
                        row -> Arrays.asList(row.getValues()).subList(1, row.getCount()))
                .forEach((signature, path) -> {
                    if (isBinary) {
                        registry.addFunction(
                                signature, row -> finisher.apply(findStoredPath(row.getJson(0), path.apply(row))));
                    } else {
                        addTextFunction(
                                registry, signature, row -> finisher.apply(findPath(getText(row), path.apply(row))));
                    }
                });
        registry.addSetReturningFunction(
                "%1$s_array_elements%2$s(%1$s) value:%3$s".formatted(type, nameSuffix, resultType),
                row -> Values.mapElements(
                                splitContainer(row, "array"), member -> converter.apply(((Member) member).text()))
                        .iterator());
        registry.addSetReturningFunction(
                "%1$s_each%2$s(%1$s) key:text, value:%3$s".formatted(type, nameSuffix, resultType),
                row -> splitContainer(row, "object").stream()
                        .map(member -> new @Nullable Object[] {member.key(), converter.apply(member.text())})
                        .iterator());
    }

    /** Adds a function whose first argument is boxed as its text, even if it is jsonb. */
    private static void addTextFunction(FunctionRegistry registry, String signature, RowFunction function) {
        registry.addKernel(signature, (call, context) -> {
            List<Expression> arguments = new ArrayList<>(call.arguments());
            arguments.set(0, new ColumnReference(0, DataType.JSON));
            return RowKernels.fromRowFunction(function, true)
                    .createKernel(new Call(call.name(), arguments, call.type()), context);
        });
    }

    static String getText(Arguments row) {
        return TextFormat.trimWhitespace(row.formatValue(0));
    }

    private static String getTypeName(String json) {
        return switch (json.charAt(0)) {
            case '{' -> "object";
            case '[' -> "array";
            case '"' -> "string";
            case 't', 'f' -> "boolean";
            case 'n' -> "null";
            default -> "number";
        };
    }

    static @Nullable String convertToText(String json) {
        return json.equals("null")
                ? null
                : json.startsWith("\"") ? ((JsonValue.JsonString) JsonParser.parse(json)).value() : json;
    }

    private static List<Member> splitContainer(Arguments row, String expectedType) {
        return JsonParser.splitMembers(requireType(getText(row), expectedType));
    }

    static String requireType(String json, String expectedType) {
        if (!getTypeName(json).equals(expectedType)) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "expected a JSON " + expectedType + ", but the value's type is " + getTypeName(json));
        }
        return json;
    }

    static @Nullable String findField(String json, String key) {
        List<Member> members = json.startsWith("{") ? JsonParser.splitMembers(json) : List.of();
        for (Member member : members.reversed()) {
            if (member.key().equals(key)) {
                return member.text();
            }
        }
        return null;
    }

    private static @Nullable String findElement(String json, int index) {
        List<Member> elements = json.startsWith("[") ? JsonParser.splitMembers(json) : List.of();
        return index < -elements.size() || index >= elements.size()
                ? null
                : elements.get(Math.floorMod(index, elements.size())).text();
    }

    /** Returns the array index that a path element stands for, or null. */
    static @Nullable Integer parseIndex(String step) {
        return ARRAY_INDEX.matcher(step).matches() ? Integer.valueOf(step.strip()) : null;
    }

    private static @Nullable String findStoredPath(JsonValue json, List<?> path) {
        JsonValue part = json;
        for (int index = 0; index < path.size() && part != null; index++) {
            part = path.get(index) instanceof String step ? findStoredPart(part, step, true) : null;
        }
        return formatPart(part);
    }

    private static @Nullable JsonValue findStoredPart(JsonValue json, String step, boolean allowsIndex) {
        if (json instanceof JsonValue.JsonArray(List<JsonValue> elements) && allowsIndex) {
            Integer index = parseIndex(step);
            return index == null || index < -elements.size() || index >= elements.size()
                    ? null
                    : elements.get(Math.floorMod(index, elements.size()));
        }
        return json instanceof JsonValue.JsonObject object ? object.members().get(step) : null;
    }

    private static @Nullable String formatPart(@Nullable JsonValue part) {
        return part == null ? null : part.format();
    }

    /** With duplicate keys, the last value that has the whole path counts. */
    private static @Nullable String findPath(String json, List<?> path) {
        if (path.isEmpty()) {
            return json;
        }
        if (!(path.getFirst() instanceof String step)) {
            return null;
        }
        List<?> rest = path.subList(1, path.size());
        if (json.startsWith("{")) {
            return JsonParser.splitMembers(json).reversed().stream()
                    .filter(member -> member.key().equals(step))
                    .map(member -> findPath(member.text(), rest))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
        Integer index = parseIndex(step);
        String element = index == null ? null : findElement(json, index);
        return element == null ? null : findPath(element, rest);
    }
}
