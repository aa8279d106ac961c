package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.JsonParser;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Literal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of {@code json_to_record}, {@code json_to_recordset} and their jsonb forms, which the binder combines. */
public final class JsonRecords {
    private JsonRecords() {}

    /** The objects have the type json, whose boxed value is its text. */
    static void register(FunctionRegistry registry) {
        for (String type : List.of("json", "jsonb")) {
            registry.addFunction(
                    "_%1$s_to_record(%1$s) json".formatted(type),
                    row -> JsonAccessors.requireType(JsonAccessors.getText(row), "object"));
            registry.addSetReturningFunction(
                    "_%1$s_to_recordset(%1$s) json".formatted(type),
                    row ->
                            JsonParser.splitMembers(JsonAccessors.requireType(JsonAccessors.getText(row), "array"))
                                    .stream()
                                    .map(member -> JsonAccessors.requireType(member.text(), "object"))
                                    .iterator());
        }
        registry.addFunction(
                "_json_record_field(json, text) anyelement",
                row -> convertValue(
                        JsonAccessors.findField(row.getString(0), row.getString(1)),
                        row.getResultType(),
                        row.getContext()));
    }

    /** Returns the function that gives the objects of the record function {@code name}, or null if it is not one. */
    public static @Nullable String findObjectFunction(String name) {
        return name.matches("jsonb?_to_record(set)?") ? "_" + name : null;
    }

    public static Expression resolveField(Expression object, String fieldName, DataType type) {
        type.refuseIfOpaque("conversion from JSON");
        return new Call("_json_record_field", List.of(object, Literal.ofText(fieldName)), type);
    }

    private static @Nullable Object convertValue(@Nullable String json, DataType type, EvaluationContext context) {
        String text = json == null ? null : JsonAccessors.convertToText(json);
        if (json == null || text == null) {
            return null;
        }
        if (type.kind() == TypeKind.ARRAY && json.startsWith("[")) {
            List<String> elements = JsonParser.splitMembers(json).stream()
                    .map(JsonParser.Member::text)
                    .toList();
            if (!elements.isEmpty() && elements.getFirst().startsWith("[")) {
                throw LivemirrorException.createUnsupported("converting nested JSON arrays to " + type.formatName());
            }
            return Values.mapElements(
                    elements, element -> convertValue((String) element, type.getElementType(), context));
        }
        if (type.kind() == TypeKind.ARRAY && !json.startsWith("\"")) {
            throw new LivemirrorException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "expected a JSON array for type " + type.formatName());
        }
        boolean isJson = type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
        return Casts.convertValue(DataType.TEXT, type, isJson ? json : text, false, context);
    }
}
