package io.livemirror.execution.function.jsonpath;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A parsed JSON path. Any thread may use it. With {@code isSilent}, a data exception ends an evaluation without an error. */
public final class JsonPath {
    private final PathNode root;
    private final boolean isLax;

    JsonPath(PathNode root, boolean isLax) {
        this.root = root;
        this.isLax = isLax;
    }

    public static JsonPath parsePath(String text) {
        return new PathParser(text).parsePath();
    }

    public List<JsonValue> findItems(JsonValue document, Map<String, JsonValue> variables, boolean isSilent) {
        List<JsonValue> items = new ArrayList<>();
        try {
            createEvaluator(document, variables, isSilent).visitItems(root, PathEvaluator.createCollector(items));
        } catch (LivemirrorException exception) {
            if (!isSilent || !PathEvaluator.isDataException(exception)) {
                throw exception;
            }
        }
        return items;
    }

    /** Returns null after a data exception that was suppressed. */
    public @Nullable Boolean hasItem(JsonValue document, Map<String, JsonValue> variables, boolean isSilent) {
        PathEvaluator evaluator = createEvaluator(document, variables, isSilent);
        if (isSilent) {
            return new ConditionEvaluator(evaluator).testCondition(new PathNode.Exists(root));
        }
        return evaluator.hasItem(root);
    }

    private PathEvaluator createEvaluator(JsonValue document, Map<String, JsonValue> variables, boolean isSilent) {
        return new PathEvaluator(document, variables, isSilent, isLax, isLax, document, -1);
    }
}
