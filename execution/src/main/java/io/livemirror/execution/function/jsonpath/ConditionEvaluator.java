package io.livemirror.execution.function.jsonpath;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.JsonValue.JsonBoolean;
import io.livemirror.core.type.JsonValue.JsonNull;
import io.livemirror.core.type.JsonValue.JsonNumber;
import io.livemirror.core.type.JsonValue.JsonString;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Evaluates the conditions of a JSON path. Null means unknown, which is also the result of a data exception. */
record ConditionEvaluator(PathEvaluator paths) {
    ConditionEvaluator {
        paths = paths.suppressErrors();
    }

    @Nullable
    Boolean testCondition(PathNode.Condition condition) {
        try {
            return switch (condition) {
                case PathNode.Exists exists -> paths.hasItem(exists.operand());
                case PathNode.IsUnknown test -> testCondition(test.operand()) == null;
                case PathNode.Not not -> {
                    Boolean operand = testCondition(not.operand());
                    yield operand == null ? null : !operand;
                }
                case PathNode.Connective connective -> testConnective(connective);
                case PathNode.RegexTest test ->
                    testPairs(
                            paths.listOperands(test.operand()),
                            List.of(new JsonNull()),
                            (item, _) -> item instanceof JsonString text
                                    ? test.regex().occursIn(text.value())
                                    : null);
                case PathNode.Comparison comparison
                when comparison.operator().equals("starts") ->
                    testPairs(
                            paths.listOperands(comparison.left()),
                            paths.listItems(comparison.right()),
                            (left, right) -> (left instanceof JsonString text && right instanceof JsonString prefix)
                                    ? text.value().startsWith(prefix.value())
                                    : null);
                case PathNode.Comparison comparison ->
                    testPairs(
                            paths.listOperands(comparison.left()),
                            paths.listOperands(comparison.right()),
                            (left, right) -> compareItems(comparison.operator(), left, right));
            };
        } catch (LivemirrorException exception) {
            if (!PathEvaluator.isDataException(exception)) {
                throw exception;
            }
            return null;
        }
    }

    private @Nullable Boolean testConnective(PathNode.Connective connective) {
        Boolean decidingValue = !connective.isAnd();
        Boolean left = testCondition(connective.left());
        if (decidingValue.equals(left)) {
            return left;
        }
        Boolean right = testCondition(connective.right());
        return (right == null || decidingValue.equals(right)) ? right : left;
    }

    /** One true pair decides a lax path, and one unknown pair a strict one. */
    private @Nullable Boolean testPairs(
            List<JsonValue> leftItems,
            List<JsonValue> rightItems,
            BiFunction<JsonValue, JsonValue, @Nullable Boolean> test) {
        Boolean result = false;
        for (JsonValue left : leftItems) {
            for (JsonValue right : rightItems) {
                Boolean outcome = test.apply(left, right);
                if (paths.isLax() ? Boolean.TRUE.equals(outcome) : outcome == null) {
                    return outcome;
                }
                if (outcome == null || outcome) {
                    result = outcome;
                }
            }
        }
        return result;
    }

    private static @Nullable Boolean compareItems(String operator, JsonValue left, JsonValue right) {
        int order;
        if (left instanceof JsonNull && right instanceof JsonNull) {
            order = 0;
        } else if (left instanceof JsonNull || right instanceof JsonNull) {
            return operator.equals("!=") || operator.equals("<>");
        } else if (left instanceof JsonNumber first && right instanceof JsonNumber second) {
            order = first.value().compareTo(second.value());
        } else if (left instanceof JsonBoolean first && right instanceof JsonBoolean second) {
            order = Boolean.compare(first.value(), second.value());
        } else if (left instanceof JsonString first && right instanceof JsonString second) {
            order = Arrays.compare(
                    first.value().codePoints().toArray(),
                    second.value().codePoints().toArray());
        } else {
            return null;
        }
        return switch (operator) {
            case "==" -> order == 0;
            case "<" -> order < 0;
            case "<=" -> order <= 0;
            case ">" -> order > 0;
            case ">=" -> order >= 0;
            default -> order != 0;
        };
    }
}
