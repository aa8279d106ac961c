package io.livemirror.execution.function.jsonpath;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.JsonValue.JsonArray;
import io.livemirror.core.type.JsonValue.JsonBoolean;
import io.livemirror.core.type.JsonValue.JsonNull;
import io.livemirror.core.type.JsonValue.JsonNumber;
import io.livemirror.core.type.JsonValue.JsonObject;
import io.livemirror.core.type.JsonValue.JsonString;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TextFormat;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Produces the items of a path in order. A visitor returns false to end the evaluation, and each method then returns false.
 *
 * @param isSilent whether the caller suppresses a data exception
 * @param isLax whether arrays are unwrapped, and other values wrapped, where an accessor needs it
 * @param ignoresStructure whether a missing member or element gives no item instead of an error
 */
record PathEvaluator(
        JsonValue document,
        Map<String, JsonValue> variables,
        boolean isSilent,
        boolean isLax,
        boolean ignoresStructure,
        JsonValue current,
        int lastIndex) {
    static boolean isDataException(LivemirrorException exception) {
        return exception.getSqlState().getCode().startsWith("22");
    }

    /** Returns a visitor that reserves memory for each item and adds it to {@code items}. */
    static Predicate<JsonValue> createCollector(List<JsonValue> items) {
        return item -> {
            ThreadBudget.reserveForObjects(items.size());
            return items.add(item);
        };
    }

    PathEvaluator suppressErrors() {
        return new PathEvaluator(document, variables, true, isLax, ignoresStructure, current, lastIndex);
    }

    boolean visitItems(PathNode node, Predicate<JsonValue> visitor) {
        return switch (node) {
            case PathNode.Reference.ROOT -> visitor.test(document);
            case PathNode.Reference.CURRENT -> visitor.test(current);
            case PathNode.Reference.LAST_INDEX -> visitor.test(new JsonNumber(Numeric.of(lastIndex)));
            case PathNode.Constant constant -> visitor.test(constant.value());
            case PathNode.Variable variable -> visitor.test(getVariable(variable.name()));
            case PathNode.Arithmetic arithmetic -> visitor.test(new JsonNumber(computeArithmetic(arithmetic)));
            case PathNode.Sign sign ->
                listOperands(sign.operand()).stream().allMatch(item -> {
                    Numeric value =
                            requireNumber(List.of(item), SqlState.SQL_JSON_NUMBER_NOT_FOUND, "the operand of a sign");
                    return visitor.test(new JsonNumber(sign.isNegative() ? value.negate() : value));
                });
            case PathNode.Condition condition -> {
                Boolean result = new ConditionEvaluator(this).testCondition(condition);
                yield visitor.test(result == null ? new JsonNull() : new JsonBoolean(result));
            }
            case PathNode.Accessor accessor -> {
                PathEvaluator evaluator = followsDescendants(accessor)
                        ? new PathEvaluator(document, variables, isSilent, isLax, true, current, lastIndex)
                        : this;
                yield visitItems(accessor.input(), item -> evaluator.applyAccessor(accessor, item, visitor));
            }
        };
    }

    /** A strict path is evaluated to its end, since a later item can be an error. */
    boolean hasItem(PathNode node) {
        return isLax ? !visitItems(node, _ -> false) : !listItems(node).isEmpty();
    }

    List<JsonValue> listItems(PathNode node) {
        List<JsonValue> items = new ArrayList<>();
        visitItems(node, createCollector(items));
        return items;
    }

    List<JsonValue> listOperands(PathNode node) {
        List<JsonValue> items = new ArrayList<>();
        visitItems(node, item -> visitUnwrapped(item, createCollector(items)));
        return items;
    }

    private static boolean followsDescendants(PathNode.Accessor accessor) {
        return accessor.input() instanceof PathNode.Accessor input
                && (input instanceof PathNode.Descendants || followsDescendants(input));
    }

    private boolean applyAccessor(PathNode.Accessor accessor, JsonValue input, Predicate<JsonValue> visitor) {
        ThreadBudget.checkCancellation();
        return switch (accessor) {
            case PathNode.Member member ->
                visitUnwrapped(input, item -> {
                    JsonValue value =
                            item instanceof JsonObject object ? object.members().get(member.key()) : null;
                    return value != null
                            ? visitor.test(value)
                            : skipMismatch(
                                    SqlState.SQL_JSON_MEMBER_NOT_FOUND,
                                    "an object with the key \"" + member.key() + "\"");
                });
            case PathNode.AllMembers _ ->
                visitUnwrapped(
                        input,
                        item -> item instanceof JsonObject object
                                ? object.members().values().stream().allMatch(visitor)
                                : skipMismatch(SqlState.SQL_JSON_OBJECT_NOT_FOUND, "an object"));
            case PathNode.AllElements _ ->
                visitArray(input, elements -> elements.stream().allMatch(visitor));
            case PathNode.Elements subscripts ->
                visitArray(
                        input,
                        elements ->
                                subscripts.ranges().stream().allMatch(range -> visitRange(elements, range, visitor)));
            case PathNode.Descendants descendants -> visitDescendants(descendants, input, 0, visitor);
            case PathNode.Filter filter ->
                visitUnwrapped(input, item -> {
                    PathEvaluator inner =
                            new PathEvaluator(document, variables, isSilent, isLax, ignoresStructure, item, lastIndex);
                    return !Boolean.TRUE.equals(new ConditionEvaluator(inner).testCondition(filter.condition()))
                            || visitor.test(item);
                });
            case PathNode.Method method ->
                switch (method.name()) {
                    case "type" -> visitor.test(new JsonString(input.getTypeName()));
                    case "size" ->
                        visitArray(input, elements -> visitor.test(new JsonNumber(Numeric.of(elements.size()))));
                    default ->
                        visitUnwrapped(
                                input, item -> visitor.test(new JsonNumber(applyNumericMethod(method.name(), item))));
                };
        };
    }

    private boolean visitUnwrapped(JsonValue item, Predicate<JsonValue> visitor) {
        return (isLax && item instanceof JsonArray array)
                ? array.elements().stream().allMatch(visitor)
                : visitor.test(item);
    }

    private boolean visitArray(JsonValue item, Predicate<List<JsonValue>> visitor) {
        if (item instanceof JsonArray array) {
            return visitor.test(array.elements());
        }
        return isLax ? visitor.test(List.of(item)) : skipMismatch(SqlState.SQL_JSON_ARRAY_NOT_FOUND, "an array");
    }

    private boolean visitRange(List<JsonValue> elements, PathNode.IndexRange range, Predicate<JsonValue> visitor) {
        PathEvaluator inner =
                new PathEvaluator(document, variables, isSilent, isLax, ignoresStructure, current, elements.size() - 1);
        int first = inner.evaluateIndex(range.first());
        int last = inner.evaluateIndex(range.last());
        if (first < 0 || first > last || last >= elements.size()) {
            skipMismatch(SqlState.INVALID_SQL_JSON_SUBSCRIPT, "a subscript within the array");
        }
        int start = Math.max(first, 0);
        int end = Math.min(last, elements.size() - 1) + 1;
        return start >= end || elements.subList(start, end).stream().allMatch(visitor);
    }

    private int evaluateIndex(PathNode node) {
        double index = requireNumber(listItems(node), SqlState.INVALID_SQL_JSON_SUBSCRIPT, "an array subscript")
                .round(0, RoundingMode.DOWN)
                .toDouble();
        if (index != (int) index) {
            throw new LivemirrorException(
                    SqlState.INVALID_SQL_JSON_SUBSCRIPT, "jsonpath array subscript is out of integer range");
        }
        return (int) index;
    }

    private boolean visitDescendants(
            PathNode.Descendants levels, JsonValue item, int level, Predicate<JsonValue> visitor) {
        Collection<JsonValue> children = item instanceof JsonObject object
                ? object.members().values()
                : item instanceof JsonArray array ? array.elements() : null;
        boolean selectsLeaves = levels.firstLevel() == Integer.MAX_VALUE && levels.lastLevel() == Integer.MAX_VALUE;
        try {
            if ((level >= levels.firstLevel() || (selectsLeaves && level > 0 && children == null))
                    && !visitor.test(item)) {
                return false;
            }
        } catch (LivemirrorException exception) {
            // PostgreSQL continues with the children after a suppressed error at level 0.
            if (!isSilent || level > 0 || children == null || !isDataException(exception)) {
                throw exception;
            }
        }
        return children == null
                || level >= levels.lastLevel()
                || children.stream().allMatch(child -> visitDescendants(levels, child, level + 1, visitor));
    }

    private static Numeric applyNumericMethod(String name, JsonValue item) {
        if (name.equals("double") && item instanceof JsonString text) {
            return Numeric.ofDouble(parseFiniteDouble(text.value()), 15);
        }
        Numeric value =
                requireNumber(List.of(item), SqlState.NON_NUMERIC_SQL_JSON_ITEM, "the input of ." + name + "()");
        return switch (name) {
            case "abs" -> value.getSign() < 0 ? value.negate() : value;
            case "floor" -> value.round(0, RoundingMode.FLOOR);
            case "ceiling" -> value.round(0, RoundingMode.CEILING);
            default -> {
                parseFiniteDouble(value.toString());
                yield value;
            }
        };
    }

    private static double parseFiniteDouble(String text) {
        double value;
        try {
            value = (Double) TextFormat.parseObject(DataType.DOUBLE, text, ZoneOffset.UTC);
        } catch (LivemirrorException _) {
            value = Double.NaN;
        }
        if (!Double.isFinite(value)) {
            throw new LivemirrorException(
                    SqlState.NON_NUMERIC_SQL_JSON_ITEM,
                    "the input \"" + text + "\" of .double() is not a finite double precision value");
        }
        return value;
    }

    private Numeric computeArithmetic(PathNode.Arithmetic arithmetic) {
        List<JsonValue> leftItems = listOperands(arithmetic.left());
        List<JsonValue> rightItems = listOperands(arithmetic.right());
        Numeric left = requireNumber(leftItems, SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED, "a left operand");
        Numeric right = requireNumber(rightItems, SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED, "a right operand");
        return switch (arithmetic.operator()) {
            case "+" -> left.add(right);
            case "-" -> left.subtract(right);
            case "*" -> left.multiply(right);
            case "/" -> left.divide(right);
            default -> left.computeRemainder(right);
        };
    }

    private JsonValue getVariable(String name) {
        JsonValue value = variables.get(name);
        if (value == null) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_OBJECT, "jsonpath variable \"" + name + "\" is not defined");
        }
        return value;
    }

    private static Numeric requireNumber(List<JsonValue> items, SqlState state, String description) {
        if (items.size() == 1 && items.getFirst() instanceof JsonNumber number) {
            return number.value();
        }
        throw new LivemirrorException(state, description + " in the JSON path is not a single number");
    }

    private boolean skipMismatch(SqlState state, String expected) {
        if (!ignoresStructure) {
            throw new LivemirrorException(state, "the strict JSON path expects " + expected);
        }
        return true;
    }
}
