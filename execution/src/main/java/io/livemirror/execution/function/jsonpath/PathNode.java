package io.livemirror.execution.function.jsonpath;

import io.livemirror.core.type.JsonValue;
import io.livemirror.execution.function.regex.Regex;
import java.util.List;

/** A part of a JSON path. It evaluates to a sequence of items. */
sealed interface PathNode {
    /** Applies to each item of its input. */
    sealed interface Accessor extends PathNode {
        PathNode input();
    }

    /** Is true, false or unknown. */
    sealed interface Condition extends PathNode {}

    /** {@code $}, {@code @} and {@code last}. */
    enum Reference implements PathNode {
        ROOT,
        CURRENT,
        LAST_INDEX
    }

    record Constant(JsonValue value) implements PathNode {}

    record Variable(String name) implements PathNode {}

    record Sign(PathNode operand, boolean isNegative) implements PathNode {}

    record Arithmetic(String operator, PathNode left, PathNode right) implements PathNode {}

    record Member(PathNode input, String key) implements Accessor {}

    record AllMembers(PathNode input) implements Accessor {}

    record AllElements(PathNode input) implements Accessor {}

    /** {@code .**}. The level {@code last} is {@link Integer#MAX_VALUE}. */
    record Descendants(PathNode input, int firstLevel, int lastLevel) implements Accessor {}

    record IndexRange(PathNode first, PathNode last) {}

    record Elements(PathNode input, List<IndexRange> ranges) implements Accessor {}

    record Filter(PathNode input, Condition condition) implements Accessor {}

    record Method(PathNode input, String name) implements Accessor {}

    /** A comparison, or {@code starts with} if the operator is {@code starts}. */
    record Comparison(String operator, PathNode left, PathNode right) implements Condition {}

    record RegexTest(PathNode operand, Regex regex) implements Condition {}

    record Exists(PathNode operand) implements Condition {}

    record Connective(boolean isAnd, Condition left, Condition right) implements Condition {}

    record Not(Condition operand) implements Condition {}

    record IsUnknown(Condition operand) implements Condition {}
}
