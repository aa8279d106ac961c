package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.JsonValue.JsonArray;
import io.livemirror.core.type.JsonValue.JsonBoolean;
import io.livemirror.core.type.JsonValue.JsonNull;
import io.livemirror.core.type.JsonValue.JsonObject;
import io.livemirror.execution.function.jsonpath.JsonPath;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The functions and operators that apply a JSON path to a jsonb value. */
final class JsonPathFunctions {
    private JsonPathFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String parameters :
                List.of("(jsonb, jsonpath)", "(jsonb, jsonpath, jsonb)", "(jsonb, jsonpath, jsonb, bool)")) {
            addFunction(
                    registry,
                    "jsonb_path_exists" + parameters + " bool",
                    (path, row) -> path.hasItem(row.getJson(0), getVariables(row), isSilent(row)));
            addFunction(
                    registry,
                    "jsonb_path_match" + parameters + " bool",
                    (path, row) -> matchPath(path, row, isSilent(row)));
            addFunction(
                    registry,
                    "jsonb_path_query_array" + parameters + " jsonb",
                    (path, row) -> new JsonArray(findItems(path, row)));
            addFunction(
                    registry,
                    "jsonb_path_query_first" + parameters + " jsonb",
                    (path, row) -> findItems(path, row).stream().findFirst().orElse(null));
            registry.addSetReturningFunction(
                    "jsonb_path_query" + parameters + " jsonb",
                    row -> findItems(JsonPath.parsePath(row.getString(1)), row).iterator());
        }
        addFunction(registry, "@?(jsonb, jsonpath) bool", (path, row) -> path.hasItem(row.getJson(0), Map.of(), true));
        addFunction(registry, "@@(jsonb, jsonpath) bool", (path, row) -> matchPath(path, row, true));
    }

    private static void addFunction(
            FunctionRegistry registry, String signature, BiFunction<JsonPath, Arguments, @Nullable Object> function) {
        registry.addKernel(signature, (call, context) -> {
            LastValueCache<String, JsonPath> paths = new LastValueCache<>(JsonPath::parsePath);
            return RowKernels.fromRowFunction(row -> function.apply(paths.computeValue(row.getString(1)), row), true)
                    .createKernel(call, context);
        });
    }

    private static List<JsonValue> findItems(JsonPath path, Arguments row) {
        return path.findItems(row.getJson(0), getVariables(row), isSilent(row));
    }

    private static @Nullable Boolean matchPath(JsonPath path, Arguments row, boolean isSilent) {
        List<JsonValue> items = path.findItems(row.getJson(0), getVariables(row), isSilent);
        if (items.size() == 1 && items.getFirst() instanceof JsonBoolean result) {
            return result.value();
        }
        if (isSilent || items.equals(List.of(new JsonNull()))) {
            return null;
        }
        throw new LivemirrorException(
                SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED, "the JSON path does not give a single boolean");
    }

    private static Map<String, JsonValue> getVariables(Arguments row) {
        if (row.getCount() < 3) {
            return Map.of();
        }
        if (row.getJson(2) instanceof JsonObject object) {
            return object.members();
        }
        throw new LivemirrorException(
                SqlState.INVALID_PARAMETER_VALUE, "the variables of a JSON path must be an object");
    }

    private static boolean isSilent(Arguments row) {
        return row.getCount() > 3 && row.getBoolean(3);
    }
}
