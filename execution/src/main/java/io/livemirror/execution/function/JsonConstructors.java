package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.DateTimeText;
import io.livemirror.core.type.JsonParser;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.ShapedArray;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import java.time.ZoneId;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions that convert SQL values to json and jsonb. */
public final class JsonConstructors {
    private JsonConstructors() {}

    static void register(FunctionRegistry registry) {
        for (String type : List.of("json", "jsonb")) {
            Function<String, Object> finisher = json -> type.equals("json") ? json : JsonParser.parse(json);
            registry.addFunction(
                    "to_%1$s(anyelement) %1$s".formatted(type), row -> finisher.apply(formatArgument(row, 0)));
            for (String parameters : List.of("", "any...")) {
                registry.addNullableFunction(
                        "%1$s_build_array(%2$s) %1$s".formatted(type, parameters),
                        row -> finisher.apply(IntStream.range(0, row.getCount())
                                .mapToObj(index -> formatArgument(row, index))
                                .collect(Collectors.joining(", ", "[", "]"))));
                registry.addNullableFunction(
                        "%1$s_build_object(%2$s) %1$s".formatted(type, parameters),
                        row -> finisher.apply(buildObject(row)));
            }
        }
        registry.addFunction("array_to_json(anyarray) json", row -> formatArgument(row, 0));
        registry.addUnsupported("array_to_json(anyarray, bool)");
    }

    private static String formatArgument(Arguments row, int index) {
        return formatJson(row.getType(index), row.findValue(index), row.getZone());
    }

    /** Returns what {@code to_json} gives for a boxed value, and {@code null} for SQL NULL. */
    public static String formatJson(DataType type, @Nullable Object value, ZoneId zone) {
        if (value == null || value instanceof Boolean) {
            return String.valueOf(value);
        }
        if (value instanceof List<?> elements) {
            return ShapedArray.joinElements(
                    elements, "[", "]", element -> formatJson(type.getElementType(), element, zone));
        }
        TypeKind kind = type.kind();
        String text = kind.getCategory() == 'D'
                ? DateTimeText.formatForJson(kind, (Long) value, zone)
                : TextFormat.formatObject(type, value, zone);
        boolean isNumber = (kind.isInteger() || kind.isFloatingPoint() || kind == TypeKind.NUMERIC)
                && Character.isDigit(text.charAt(text.length() - 1));
        return isNumber || kind == TypeKind.JSON || kind == TypeKind.JSONB ? text : JsonValue.quoteString(text);
    }

    /** Returns a boxed value as the quoted key of an object. */
    public static String formatKey(DataType type, Object value, ZoneId zone) {
        if (type.kind() == TypeKind.ARRAY || type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "key value must be scalar, not array, composite, or json");
        }
        String json = formatJson(type, value, zone);
        return json.startsWith("\"") ? json : '"' + json + '"';
    }

    private static String buildObject(Arguments row) {
        if (row.getCount() % 2 != 0) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
        }
        StringJoiner json = new StringJoiner(", ", "{", "}");
        for (int index = 0; index < row.getCount(); index += 2) {
            if (row.findValue(index) == null) {
                throw new LivemirrorException(
                        row.getResultType().kind() == TypeKind.JSON
                                ? SqlState.NULL_VALUE_NOT_ALLOWED
                                : SqlState.INVALID_PARAMETER_VALUE,
                        "argument " + (index + 1) + ": key must not be null");
            }
            json.add(formatKey(row.getType(index), row.getValue(index), row.getZone()) + " : "
                    + formatArgument(row, index + 1));
        }
        return json.toString();
    }
}
