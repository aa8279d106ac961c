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

    /** Tests the position between two characters, each of which is -1 beyond the text. */
    @FunctionalInterface
    interface PositionTest {
        boolean test(int previous, int next);
    }

    /** {@code literal} is the only member, or the lower case of a letter whose two ASCII cases are the members. */
    record CharacterSet(IntPredicate members, int literal) implements RegexNode {
        static final int NO_LITERAL = -1;
        static final CharacterSet ANY = new CharacterSet(_ -> true);

        CharacterSet(IntPredicate members) {
            this(members, NO_LITERAL);
        }
    }

    /** The start or the end of the text. */
    record Anchor(boolean isStart) implements RegexNode {}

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
