package io.livemirror.execution.function.regex;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.Utf8;
import io.livemirror.execution.function.regex.RegexNode.Alternation;
import io.livemirror.execution.function.regex.RegexNode.Group;
import io.livemirror.execution.function.regex.RegexNode.Preference;
import io.livemirror.execution.function.regex.RegexNode.Repetition;
import io.livemirror.execution.function.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Divides a node's match among its subexpressions by their preferences, as PostgreSQL does, and records the groups. */
final class GroupAssigner {
    private final RegexNode node;
    private final RegexInput input;
    private final boolean containsGroup;
    private final LazyDfa automaton;
    private final List<GroupAssigner> children = new ArrayList<>();
    /** For a sequence, the end of each child. For a repetition, the end of each iteration, added on demand. */
    private final List<Boundary> boundaries = new ArrayList<>();

    /** The position at which one expression ends and the next begins. */
    private final class Boundary {
        private final LazyDfa first;
        private final LazyDfa rest;
        private final LazyDfa reversedRest;
        private final boolean prefersShortest;

        Boundary(RegexNode firstNode, RegexNode restNode, Preference preference) {
            first = new LazyDfa(firstNode, true, false, input);
            rest = new LazyDfa(restNode, true, false, input);
            reversedRest = new LazyDfa(restNode, false, false, input);
            prefersShortest = preference == Preference.SHORTEST;
        }

        /** Both expressions together match from {@code start} to {@code end}. */
        int findPosition(int start, int end, boolean allowsEmptyFirst) {
            int candidate = first.findEnd(start, end, prefersShortest);
            if ((allowsEmptyFirst || candidate > start)
                    && ((!prefersShortest && first.getMatchCount() == 1)
                            || rest.findEnd(candidate, end, false) == end)) {
                return candidate;
            }
            BitSet offsets = first.findAllEnds(start, end);
            offsets.and(reversedRest.findAllEnds(end, start));
            return start
                    + (prefersShortest
                            ? offsets.nextSetBit(
                                    allowsEmptyFirst ? 0 : Utf8.skipCodePoints(input.data, start, end, 1) - start)
                            : offsets.length() - 1);
        }
    }

    GroupAssigner(RegexNode node, RegexInput input) {
        ThreadBudget.checkCancellation();
        this.node = node;
        this.input = input;
        containsGroup = node.containsGroup();
        automaton = new LazyDfa(node, true, false, input);
        if (containsGroup && node instanceof Sequence(List<RegexNode> items)) {
            divideSequence(items);
        } else if (containsGroup) {
            node.getChildren().forEach(child -> children.add(new GroupAssigner(child, input)));
        }
    }

    private void divideSequence(List<RegexNode> items) {
        Sequence rest = new Sequence(items);
        int index = 0;
        while (rest.containsGroup()) {
            int runEnd = Math.max(findSimpleRunEnd(items, index), index + 1);
            RegexNode run = runEnd == index + 1 ? items.get(index) : new Sequence(items.subList(index, runEnd));
            rest = new Sequence(items.subList(runEnd, items.size()));
            children.add(new GroupAssigner(run, input));
            if (runEnd < items.size()) {
                boundaries.add(new Boundary(run, rest, run.getPreference()));
            }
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

    /** Records the groups inside the node, which matches exactly from {@code start} to {@code end}. */
    void assignGroups(int start, int end, RegexMatch match) {
        if (!containsGroup) {
            return;
        }
        if (node instanceof Group group) {
            match.setBounds(group.number(), start, end);
            children.getFirst().assignGroups(start, end, match);
        } else if (node instanceof Repetition repetition) {
            assignLastIteration(repetition, start, end, match);
        } else if (node instanceof Alternation) {
            int index = 0;
            while (children.get(index).automaton.findEnd(start, end, false) != end) {
                index++;
            }
            children.get(index).assignGroups(start, end, match);
        } else {
            int position = start;
            for (int index = 0; index < children.size(); index++) {
                int childEnd =
                        index < boundaries.size() ? boundaries.get(index).findPosition(position, end, true) : end;
                children.get(index).assignGroups(position, childEnd, match);
                position = childEnd;
            }
        }
    }

    private void assignLastIteration(Repetition repetition, int start, int end, RegexMatch match) {
        GroupAssigner body = children.getFirst();
        int position = start;
        if (repetition.minCount() > 0) {
            if (boundaries.isEmpty()) {
                boundaries.add(new Boundary(removeIterations(repetition, 1), body.node, repetition.getPreference()));
            }
            position = boundaries.getFirst().findPosition(start, end, true);
        } else if (start == end) {
            if (body.automaton.findEnd(start, end, true) < 0 || body.node.getPreference() == Preference.SHORTEST) {
                return;
            }
        } else {
            int iterationEnd = start;
            for (int count = 0; iterationEnd < end; count++) {
                int index = repetition.maxCount() == RegexNode.UNBOUNDED ? 0 : count;
                if (index == boundaries.size()) {
                    boundaries.add(new Boundary(
                            body.node, removeIterations(repetition, index + 1), body.node.getPreference()));
                }
                position = iterationEnd;
                iterationEnd = boundaries.get(index).findPosition(position, end, false);
            }
        }
        body.assignGroups(position, end, match);
    }

    private static Repetition removeIterations(Repetition repetition, int count) {
        int maxCount =
                repetition.maxCount() == RegexNode.UNBOUNDED ? RegexNode.UNBOUNDED : repetition.maxCount() - count;
        return new Repetition(
                repetition.body(), Math.max(repetition.minCount() - count, 0), maxCount, repetition.preference());
    }
}
