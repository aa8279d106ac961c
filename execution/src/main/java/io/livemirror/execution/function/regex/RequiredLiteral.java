package io.livemirror.execution.function.regex;

import io.livemirror.core.encoding.SubstringSearch;
import io.livemirror.execution.function.regex.RegexNode.CharacterSet;
import io.livemirror.execution.function.regex.RegexNode.Group;
import io.livemirror.execution.function.regex.RegexNode.Sequence;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/**
 * The longest text that every match contains, which may be empty. A search for it rejects most rows faster than an automaton.
 *
 * @param isPrefix whether every match starts with it
 */
record RequiredLiteral(SubstringSearch search, boolean isPrefix) {
    static RequiredLiteral findLongest(List<RegexNode> items, boolean ignoresCase) {
        StringBuilder run = new StringBuilder();
        StringBuilder longest = run;
        boolean isFirstRun = true;
        boolean isPrefix = false;
        for (RegexNode item : items) {
            if (item instanceof CharacterSet characters && characters.literal() != CharacterSet.NO_LITERAL) {
                if (run.appendCodePoint(characters.literal()).length() >= longest.length()) {
                    longest = run;
                    isPrefix = isFirstRun;
                }
            } else {
                run = new StringBuilder();
                isFirstRun = false;
            }
        }
        return new RequiredLiteral(
                new SubstringSearch(longest.toString().getBytes(StandardCharsets.UTF_8), ignoresCase), isPrefix);
    }

    /** Returns the nodes that match one after another, without their sequences and groups. */
    static Stream<RegexNode> flattenItems(RegexNode node) {
        return node instanceof Sequence || node instanceof Group
                ? node.getChildren().stream().flatMap(RequiredLiteral::flattenItems)
                : Stream.of(node);
    }
}
