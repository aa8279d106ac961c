package io.livemirror.execution.function.regex;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.execution.function.regex.RegexNode.Alternation;
import io.livemirror.execution.function.regex.RegexNode.CharacterSet;
import io.livemirror.execution.function.regex.RegexNode.Constraint;
import io.livemirror.execution.function.regex.RegexNode.Group;
import io.livemirror.execution.function.regex.RegexNode.Lookaround;
import io.livemirror.execution.function.regex.RegexNode.Preference;
import io.livemirror.execution.function.regex.RegexNode.Repetition;
import io.livemirror.execution.function.regex.RegexNode.Sequence;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Matches against one text by mapping sets of positions through the syntax tree, forward or backward. The whole match
 * is chosen first, and is then divided among the subexpressions by their preferences, as PostgreSQL does.
 */
final class RegexSearch {
    private static final long MAX_STEPS = 100_000_000;
    private static final long MAX_UNCHECKED_STEPS = 100_000;
    private static final int STEPS_PER_SET = 8;

    private final int[] text;
    private long stepCount;

    RegexSearch(String text) {
        // The code points, here and in the caller, and the buffers of the streams that collect them.
        ThreadBudget.reserveForVector(text.length(), 4 * Integer.BYTES);
        this.text = text.codePoints().toArray();
    }

    /** Returns every position at which a match starts. */
    BitSet findStarts(RegexNode root) {
        BitSet everywhere = new BitSet();
        everywhere.set(0, text.length + 1);
        return advancePositions(root, everywhere, false);
    }

    RegexMatch matchFrom(RegexNode root, int groupCount, int start) {
        RegexMatch match = new RegexMatch(text, groupCount);
        int end = selectEnd(advancePositions(root, createPosition(start), true), root.getPreference());
        match.setBounds(0, start, end);
        assignGroups(root, start, end, match);
        return match;
    }

    private static BitSet createPosition(int position) {
        BitSet positions = new BitSet();
        positions.set(position);
        return positions;
    }

    private static int selectEnd(BitSet ends, Preference preference) {
        return preference == Preference.SHORTEST ? ends.nextSetBit(0) : ends.length() - 1;
    }

    /** Returns the positions reached by matching {@code node} from any of {@code origins}, which is not modified. */
    private BitSet advancePositions(RegexNode node, BitSet origins, boolean isForward) {
        stepCount += STEPS_PER_SET + origins.length() / Long.SIZE + origins.cardinality();
        if (stepCount > MAX_UNCHECKED_STEPS) {
            ThreadBudget.checkCancellation();
        }
        if (stepCount > MAX_STEPS) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a regular expression needs more than " + MAX_STEPS + " steps for one value");
        }
        return switch (node) {
            case CharacterSet set -> advanceCharacters(set, origins, isForward, false);
            case Constraint constraint ->
                filterPositions(origins, position -> constraint.test().test(text, position));
            case Lookaround lookaround ->
                filterPositions(
                        origins,
                        position -> advancePositions(lookaround.body(), createPosition(position), lookaround.ahead())
                                        .isEmpty()
                                == lookaround.negated());
            case Group group -> advancePositions(group.body(), origins, isForward);
            case Repetition repetition -> advanceRepetition(repetition, origins, isForward);
            case Sequence(List<RegexNode> items) -> {
                BitSet positions = (BitSet) origins.clone();
                for (int index = 0; index < items.size() && !positions.isEmpty(); index++) {
                    positions = advancePositions(
                            items.get(isForward ? index : items.size() - 1 - index), positions, isForward);
                }
                yield positions;
            }
            case Alternation(List<RegexNode> branches) -> {
                BitSet positions = new BitSet();
                branches.forEach(branch -> positions.or(advancePositions(branch, origins, isForward)));
                yield positions;
            }
        };
    }

    private static BitSet filterPositions(BitSet origins, IntPredicate test) {
        BitSet positions = new BitSet();
        for (int position = origins.nextSetBit(0); position >= 0; position = origins.nextSetBit(position + 1)) {
            positions.set(position, test.test(position));
        }
        return positions;
    }

    /** Advances by one member of {@code set}, or by one or more. */
    private BitSet advanceCharacters(CharacterSet set, BitSet origins, boolean isForward, boolean repeats) {
        BitSet positions = new BitSet();
        int limit = isForward ? text.length : 0;
        for (int origin = origins.nextSetBit(0); origin >= 0; origin = origins.nextSetBit(origin + 1)) {
            int position = origin;
            while (position != limit && set.members().test(text[isForward ? position : position - 1])) {
                position += isForward ? 1 : -1;
                boolean isNew = !positions.get(position);
                positions.set(position);
                stepCount++;
                if (!repeats || !isNew) {
                    break;
                }
            }
        }
        return positions;
    }

    private BitSet advanceRepetition(Repetition repetition, BitSet origins, boolean isForward) {
        BitSet frontier = origins;
        for (int count = 0; count < repetition.minCount(); count++) {
            frontier = advancePositions(repetition.body(), frontier, isForward);
        }
        BitSet positions = (BitSet) frontier.clone();
        if (repetition.body() instanceof CharacterSet set && repetition.maxCount() == RegexNode.UNBOUNDED) {
            positions.or(advanceCharacters(set, frontier, isForward, true));
            return positions;
        }
        for (int count = repetition.minCount(); count < repetition.maxCount() && !frontier.isEmpty(); count++) {
            frontier = advancePositions(repetition.body(), frontier, isForward);
            frontier.andNot(positions);
            positions.or(frontier);
        }
        return positions;
    }

    /** Records the groups inside {@code node}, which matches exactly from {@code start} to {@code end}. */
    private void assignGroups(RegexNode node, int start, int end, RegexMatch match) {
        if (!node.containsGroup()) {
            return;
        }
        switch (node) {
            case Group group -> {
                match.setBounds(group.number(), start, end);
                assignGroups(group.body(), start, end, match);
            }
            case Alternation alternation ->
                assignGroups(
                        alternation.branches().stream()
                                .filter(branch -> advancePositions(branch, createPosition(start), true)
                                        .get(end))
                                .findFirst()
                                .orElseThrow(),
                        start,
                        end,
                        match);
            case Repetition repetition -> assignLastIteration(repetition, start, end, match);
            default -> assignSequence(node.getChildren(), start, end, match);
        }
    }

    private void assignSequence(List<RegexNode> items, int start, int end, RegexMatch match) {
        int position = start;
        for (int index = 0; index < items.size(); ) {
            int runEnd = Math.max(findSimpleRunEnd(items, index), index + 1);
            RegexNode run = runEnd == index + 1 ? items.get(index) : new Sequence(items.subList(index, runEnd));
            int boundary = selectEnd(
                    findBoundaries(run, new Sequence(items.subList(runEnd, items.size())), position, end),
                    run.getPreference());
            assignGroups(run, position, boundary, match);
            position = boundary;
            index = runEnd;
        }
    }

    /** Consecutive items without groups or conflicting preferences take their part of the text together. */
    private static int findSimpleRunEnd(List<RegexNode> items, int start) {
        boolean prefersLongest = false;
        boolean prefersShortest = false;
        for (int index = start; index < items.size(); index++) {
            RegexNode item = items.get(index);
            prefersLongest |= item.containsPreference(Preference.LONGEST);
            prefersShortest |= item.containsPreference(Preference.SHORTEST);
            if (item.containsGroup() || (prefersLongest && prefersShortest)) {
                return index;
            }
        }
        return items.size();
    }

    /** Returns the positions at which {@code first}, from {@code start}, can meet {@code rest}, up to {@code end}. */
    private BitSet findBoundaries(RegexNode first, RegexNode rest, int start, int end) {
        BitSet boundaries = advancePositions(first, createPosition(start), true);
        boundaries.and(advancePositions(rest, createPosition(end), false));
        return boundaries;
    }

    private void assignLastIteration(Repetition repetition, int start, int end, RegexMatch match) {
        RegexNode body = repetition.body();
        int position = start;
        if (repetition.minCount() > 0) {
            position = selectEnd(
                    findBoundaries(removeIterations(repetition, 1), body, start, end), repetition.getPreference());
        } else if (start == end) {
            if (body.getPreference() == Preference.SHORTEST
                    || !advancePositions(body, createPosition(start), true).get(end)) {
                return;
            }
        } else {
            int boundary = start;
            for (int count = 1; boundary < end; count++) {
                position = boundary;
                BitSet boundaries = findBoundaries(body, removeIterations(repetition, count), position, end);
                boundaries.clear(position);
                boundary = selectEnd(boundaries, body.getPreference());
            }
        }
        assignGroups(body, position, end, match);
    }

    private static Repetition removeIterations(Repetition repetition, int count) {
        int maxCount =
                repetition.maxCount() == RegexNode.UNBOUNDED ? RegexNode.UNBOUNDED : repetition.maxCount() - count;
        return new Repetition(
                repetition.body(), Math.max(repetition.minCount() - count, 0), maxCount, repetition.preference());
    }
}
