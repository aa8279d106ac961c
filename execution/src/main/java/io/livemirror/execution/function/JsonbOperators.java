package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.JsonValue.JsonArray;
import io.livemirror.core.type.JsonValue.JsonNull;
import io.livemirror.core.type.JsonValue.JsonNumber;
import io.livemirror.core.type.JsonValue.JsonObject;
import io.livemirror.core.type.JsonValue.JsonString;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Containment, existence and modification of jsonb values. */
final class JsonbOperators {
    private JsonbOperators() {}

    static void register(FunctionRegistry registry) {
        registry.addFunction("@>(jsonb, jsonb) bool", row -> containsDocument(row.getJson(0), row.getJson(1)));
        registry.addFunction("<@(jsonb, jsonb) bool", row -> containsDocument(row.getJson(1), row.getJson(0)));
        for (String name : List.of("?", "jsonb_exists")) {
            registry.addFunction(name + "(jsonb, text) bool", row -> hasKey(row.getJson(0), row.getString(1)));
        }
        registry.addFunction(
                "?|(jsonb, text[]) bool", row -> getKeys(row).stream().anyMatch(key -> hasKey(row.getJson(0), key)));
        registry.addFunction(
                "?&(jsonb, text[]) bool", row -> getKeys(row).stream().allMatch(key -> hasKey(row.getJson(0), key)));
        registry.addFunction("||(jsonb, jsonb) jsonb", row -> concatenateValues(row.getJson(0), row.getJson(1)));
        registry.addFunction("-(jsonb, text) jsonb", row -> removeKeys(row.getJson(0), List.of(row.getString(1))));
        registry.addFunction("-(jsonb, text[]) jsonb", row -> removeKeys(row.getJson(0), getKeys(row)));
        registry.addFunction("-(jsonb, int4) jsonb", row -> {
            if (!(row.getJson(0) instanceof JsonArray array)) {
                throw createWrongType("delete by index from", row.getJson(0));
            }
            return replaceElement(array, row.getInt(1), false, _ -> null);
        });
        registry.addFunction("#-(jsonb, text[]) jsonb", row -> replaceInDocument(row, null, false));
        registry.addFunction(
                "jsonb_set(jsonb, text[], jsonb) jsonb", row -> replaceInDocument(row, row.getJson(2), true));
        registry.addFunction(
                "jsonb_set(jsonb, text[], jsonb, bool) jsonb",
                row -> replaceInDocument(row, row.getJson(2), row.getBoolean(3)));
        registry.addFunction("jsonb_strip_nulls(jsonb) jsonb", row -> stripNulls(row.getJson(0)));
        registry.addFunction("jsonb_pretty(jsonb) text", row -> formatIndented(row.getJson(0)));
        JsonPathFunctions.register(registry);
        registry.addUnsupported("jsonb_strip_nulls(jsonb, bool)", "@@(text, text)", "?|(unknown, unknown)");
    }

    private static List<String> getKeys(Arguments row) {
        return row.getArray(1).stream()
                .filter(Objects::nonNull)
                .map(String.class::cast)
                .toList();
    }

    private static List<JsonValue> toElements(JsonValue json) {
        return json instanceof JsonArray array ? array.elements() : List.of(json);
    }

    private static boolean isContainer(JsonValue json) {
        return json instanceof JsonArray || json instanceof JsonObject;
    }

    private static boolean hasKey(JsonValue json, String key) {
        return json instanceof JsonObject object
                ? object.members().containsKey(key)
                : toElements(json).contains(new JsonString(key));
    }

    /** Only at the top level does an array contain a bare scalar. */
    private static boolean containsDocument(JsonValue container, JsonValue part) {
        return containsValue(
                container, container instanceof JsonArray && !isContainer(part) ? new JsonArray(List.of(part)) : part);
    }

    private static boolean containsValue(@Nullable JsonValue container, JsonValue part) {
        ThreadBudget.checkCancellation();
        return switch (part) {
            case JsonObject(Map<String, JsonValue> members) ->
                container instanceof JsonObject object
                        && members.entrySet().stream()
                                .allMatch(member ->
                                        containsValue(object.members().get(member.getKey()), member.getValue()));
            case JsonArray(List<JsonValue> elements) ->
                container instanceof JsonArray array
                        && elements.stream()
                                .allMatch(element -> array.elements().stream()
                                        .anyMatch(candidate -> containsValue(candidate, element)));
            case JsonNumber(Numeric value) ->
                container instanceof JsonNumber number && number.value().compareTo(value) == 0;
            default -> part.equals(container);
        };
    }

    private static JsonValue concatenateValues(JsonValue left, JsonValue right) {
        if (left instanceof JsonObject leftObject && right instanceof JsonObject rightObject) {
            Map<String, JsonValue> members = new HashMap<>(leftObject.members());
            members.putAll(rightObject.members());
            return new JsonObject(members);
        }
        return new JsonArray(Stream.concat(toElements(left).stream(), toElements(right).stream())
                .toList());
    }

    private static JsonValue removeKeys(JsonValue json, List<String> keys) {
        if (json instanceof JsonObject object) {
            Map<String, JsonValue> members = new HashMap<>(object.members());
            keys.forEach(members::remove);
            return new JsonObject(members);
        }
        if (!isContainer(json)) {
            throw createWrongType("delete from", json);
        }
        return new JsonArray(toElements(json).stream()
                .filter(element -> !(element instanceof JsonString string && keys.contains(string.value())))
                .toList());
    }

    private static JsonValue replaceInDocument(Arguments row, @Nullable JsonValue replacement, boolean createsMissing) {
        JsonValue json = row.getJson(0);
        if (!isContainer(json)) {
            throw createWrongType("change a path in", json);
        }
        boolean isEmpty = json instanceof JsonObject object
                ? object.members().isEmpty()
                : toElements(json).isEmpty();
        return row.getArray(1).isEmpty() || (isEmpty && !createsMissing)
                ? json
                : replaceAtPath(json, row.getArray(1), 0, replacement, createsMissing);
    }

    /** Replaces the value at {@code path}, or removes it if {@code replacement} is null. */
    private static JsonValue replaceAtPath(
            JsonValue json, List<?> path, int level, @Nullable JsonValue replacement, boolean createsMissing) {
        if (!(path.get(level) instanceof String step)) {
            throw new LivemirrorException(
                    SqlState.NULL_VALUE_NOT_ALLOWED, "path element at position " + (level + 1) + " is null");
        }
        boolean isLast = level == path.size() - 1;
        Function<JsonValue, @Nullable JsonValue> replacer =
                child -> isLast ? replacement : replaceAtPath(child, path, level + 1, replacement, createsMissing);
        if (json instanceof JsonArray array) {
            Integer index = JsonAccessors.parseIndex(step);
            if (index == null) {
                throw new LivemirrorException(
                        SqlState.INVALID_TEXT_REPRESENTATION,
                        "path element at position " + (level + 1) + " is not an integer: \"" + step + "\"");
            }
            return replaceElement(array, index, isLast && createsMissing, replacer);
        }
        if (!(json instanceof JsonObject object)) {
            return json;
        }
        Map<String, JsonValue> members = new HashMap<>(object.members());
        if (isLast && createsMissing) {
            members.putIfAbsent(step, new JsonNull());
        }
        members.computeIfPresent(step, (_, child) -> replacer.apply(child));
        return new JsonObject(members);
    }

    private static JsonValue replaceElement(
            JsonArray array,
            int signedIndex,
            boolean createsMissing,
            Function<JsonValue, @Nullable JsonValue> replacer) {
        List<JsonValue> elements = new ArrayList<>(array.elements());
        int index = signedIndex < 0 ? signedIndex + elements.size() : signedIndex;
        boolean exists = index >= 0 && index < elements.size();
        JsonValue replacement = exists
                ? replacer.apply(elements.remove(index))
                : createsMissing ? replacer.apply(new JsonNull()) : null;
        if (replacement != null) {
            elements.add(Math.clamp(index, 0, elements.size()), replacement);
        }
        return new JsonArray(elements);
    }

    private static JsonValue stripNulls(JsonValue json) {
        return switch (json) {
            case JsonArray(List<JsonValue> elements) ->
                new JsonArray(elements.stream().map(JsonbOperators::stripNulls).toList());
            case JsonObject(Map<String, JsonValue> members) ->
                new JsonObject(members.entrySet().stream()
                        .filter(member -> !(member.getValue() instanceof JsonNull))
                        .collect(Collectors.toMap(Map.Entry::getKey, member -> stripNulls(member.getValue()))));
            default -> json;
        };
    }

    private static String formatIndented(JsonValue json) {
        StringBuilder text = new StringBuilder();
        appendIndented(text, json, "\n");
        return text.toString();
    }

    private static void appendIndented(StringBuilder text, JsonValue json, String lineStart) {
        Values.checkByteCount(text.length());
        String innerStart = lineStart + "    ";
        String separator = "";
        switch (json) {
            case JsonArray(List<JsonValue> elements) -> {
                text.append('[');
                for (JsonValue element : elements) {
                    appendIndented(text.append(separator).append(innerStart), element, innerStart);
                    separator = ",";
                }
                text.append(lineStart).append(']');
            }
            case JsonObject(Map<String, JsonValue> members) -> {
                text.append('{');
                for (Map.Entry<String, JsonValue> member : members.entrySet()) {
                    text.append(separator).append(innerStart).append(JsonValue.quoteString(member.getKey()));
                    appendIndented(text.append(": "), member.getValue(), innerStart);
                    separator = ",";
                }
                text.append(lineStart).append('}');
            }
            default -> text.append(json.format());
        }
    }

    private static LivemirrorException createWrongType(String action, JsonValue json) {
        return new LivemirrorException(
                SqlState.INVALID_PARAMETER_VALUE, "cannot " + action + " a jsonb " + json.getTypeName());
    }
}
