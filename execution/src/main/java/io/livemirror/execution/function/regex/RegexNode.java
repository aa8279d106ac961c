package io.livemirror.execution.function.regex;

import java.util.List;
import java.util.function.IntPredicate;

/** A node of a parsed regular expression. */
sealed interface RegexNode {
    int UNBOUNDED = Integer.MAX_VALUE;

    /** Which of several possible matches a node prefers. */
    enum Preference {
        NONE,
        LONGEST,
        SHORTEST
    }

    /** Tests the position before {@code text[index]}. */
    @FunctionalInterface
    interface PositionTest {
        boolean test(int[] text, int index);
    }

    record CharacterSet(IntPredicate members) implements RegexNode {}

    record Constraint(PositionTest test) implements RegexNode {}

    record Lookaround(RegexNode body, boolean ahead, boolean negated) implements RegexNode {}

    record Sequence(List<RegexNode> items) implements RegexNode {}

    record Alternation(List<RegexNode> branches) implements RegexNode {}

    record Repetition(RegexNode body, int minCount, int maxCount, Preference preference) implements RegexNode {}

    record Group(RegexNode body, int number) implements RegexNode {}

    default List<RegexNode> getChildren() {
        return switch (this) {
            case Sequence sequence -> sequence.items();
            case Alternation alternation -> alternation.branches();
            case Repetition repetition -> List.of(repetition.body());
            case Group group -> List.of(group.body());
            default -> List.of();
        };
    }

    default Preference getPreference() {
        if (this instanceof Repetition repetition && repetition.preference() != Preference.NONE) {
            return repetition.preference();
        }
        return this instanceof Alternation
                ? Preference.LONGEST
                : getChildren().stream()
                        .map(RegexNode::getPreference)
                        .filter(preference -> preference != Preference.NONE)
                        .findFirst()
                        .orElse(Preference.NONE);
    }

    default boolean containsGroup() {
        return this instanceof Group || getChildren().stream().anyMatch(RegexNode::containsGroup);
    }

    default boolean containsPreference(Preference preference) {
        return getPreference() == preference
                || getChildren().stream().anyMatch(child -> child.containsPreference(preference));
    }
}
