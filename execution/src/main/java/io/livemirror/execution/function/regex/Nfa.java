package io.livemirror.execution.function.regex;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.execution.function.regex.RegexNode.Alternation;
import io.livemirror.execution.function.regex.RegexNode.Anchor;
import io.livemirror.execution.function.regex.RegexNode.CharacterSet;
import io.livemirror.execution.function.regex.RegexNode.Group;
import io.livemirror.execution.function.regex.RegexNode.Repetition;
import io.livemirror.execution.function.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Thompson's automaton for a node, reading forward or backward, and the operations on ascending sets of its states. An
 * assertion stays in a set once it has been tested, followed by a state that marks it as tested.
 */
final class Nfa {
    static final int ACCEPTING = 0;

    /** Marks a set whose position is the last of the text, in the direction of reading. */
    private static final int AT_BOUNDARY = 1;

    private static final int NONE = -1;
    private static final int MAX_STATE_COUNT = 1_000_000;
    private static final int BYTES_PER_STATE = 40;

    /** A character set or assertion that leads to {@code next}; or, without an atom, a choice or a mark. */
    private record State(@Nullable RegexNode atom, int next, int alternative) {}

    private final List<State> states = new ArrayList<>();
    private final boolean isForward;
    private final RegexInput input;
    private final int startState;

    Nfa(RegexNode root, boolean isForward, RegexInput input) {
        this.isForward = isForward;
        this.input = input;
        addState(null, NONE, NONE);
        addState(null, NONE, NONE);
        startState = compileNode(root, ACCEPTING);
    }

    int[] computeStartSet() {
        IntArrayList seeds = new IntArrayList();
        seeds.addInt(startState);
        return computeClosure(new int[0], seeds, false);
    }

    /** Returns the set after {@code character}. If {@code restarts}, a match may also begin there. */
    int[] readCharacter(int[] set, int character, boolean restarts) {
        IntArrayList seeds = new IntArrayList();
        for (int index : set) {
            State state = states.get(index);
            if (state.atom instanceof CharacterSet characters
                    && characters.members().test(character)) {
                seeds.addInt(state.next);
            }
        }
        if (restarts) {
            seeds.addInt(startState);
        }
        return computeClosure(new int[0], seeds, true);
    }

    int[] markBoundary(int[] set) {
        IntArrayList seeds = new IntArrayList();
        seeds.addInt(AT_BOUNDARY);
        return computeClosure(set, seeds, false);
    }

    /** Returns the next assertion to test in {@code set}, or null. */
    @Nullable
    RegexNode findAssertion(int[] set) {
        int index = findUntestedState(set);
        return index == NONE ? null : states.get(index).atom;
    }

    /** Returns the set after the test of {@link #findAssertion}. */
    int[] applyAssertion(int[] set, boolean holds) {
        int index = findUntestedState(set);
        IntArrayList seeds = new IntArrayList();
        seeds.addInt(index + 1);
        if (holds) {
            seeds.addInt(states.get(index).next);
        }
        return computeClosure(set, seeds, false);
    }

    private int findUntestedState(int[] set) {
        boolean isAtBoundary = Arrays.binarySearch(set, AT_BOUNDARY) >= 0;
        for (int index = 0; index < set.length; index++) {
            RegexNode atom = states.get(set[index]).atom;
            boolean mayHold = atom instanceof Anchor anchor
                    ? isAtBoundary || anchor.isStart() == isForward
                    : atom != null && !(atom instanceof CharacterSet);
            if (mayHold && (index + 1 == set.length || set[index + 1] != set[index] + 1)) {
                return set[index];
            }
        }
        return NONE;
    }

    /** Adds the states that {@code seeds} reach without input. After a character, the leading anchor cannot hold. */
    private int[] computeClosure(int[] set, IntArrayList seeds, boolean followsCharacter) {
        ThreadBudget.checkCancellation();
        BitSet visited = new BitSet();
        Arrays.stream(set).forEach(visited::set);
        BitSet members = (BitSet) visited.clone();
        while (!seeds.isEmpty()) {
            int index = seeds.popInt();
            if (visited.get(index)) {
                continue;
            }
            visited.set(index);
            State state = states.get(index);
            if (state.alternative != NONE) {
                seeds.addInt(state.next);
                seeds.addInt(state.alternative);
            } else if (!(followsCharacter && state.atom instanceof Anchor anchor && anchor.isStart() == isForward)) {
                members.set(index);
            }
        }
        return members.stream().toArray();
    }

    /** Returns the state that matches {@code node} and continues at {@code continuation}. */
    private int compileNode(RegexNode node, int continuation) {
        return switch (node) {
            case CharacterSet _ -> addState(node, continuation, NONE);
            case Group group -> compileNode(group.body(), continuation);
            case Repetition repetition -> compileRepetition(repetition, continuation);
            case Sequence(List<RegexNode> items) -> {
                // An empty sequence has a state, so that the limit on states also bounds its repetitions.
                int first = items.isEmpty() ? addState(null, continuation, continuation) : continuation;
                for (RegexNode item : isForward ? items.reversed() : items) {
                    first = compileNode(item, first);
                }
                yield first;
            }
            case Alternation(List<RegexNode> branches) -> {
                int first = compileNode(branches.getFirst(), continuation);
                for (RegexNode branch : branches.subList(1, branches.size())) {
                    first = addState(null, compileNode(branch, continuation), first);
                }
                yield first;
            }
            default -> {
                int assertion = addState(node, continuation, NONE);
                addState(null, NONE, NONE);
                yield assertion;
            }
        };
    }

    private int compileRepetition(Repetition repetition, int continuation) {
        int first = continuation;
        int requiredCount = repetition.minCount();
        if (repetition.maxCount() == RegexNode.UNBOUNDED) {
            int loop = addState(null, NONE, NONE);
            int body = compileNode(repetition.body(), loop);
            states.set(loop, new State(null, body, continuation));
            first = requiredCount == 0 ? loop : body;
            requiredCount--;
        } else {
            for (int count = requiredCount; count < repetition.maxCount(); count++) {
                first = addState(null, compileNode(repetition.body(), first), continuation);
            }
        }
        for (int count = 0; count < requiredCount; count++) {
            first = compileNode(repetition.body(), first);
        }
        return first;
    }

    /** Returns whether {@code set} is inside a repetition of nearly any character, such as {@code .*} or {@code [^/]+}. */
    boolean isInWideLoop(int[] set) {
        for (int index : set) {
            State state = states.get(index);
            if (state.atom instanceof CharacterSet characters
                    && states.get(state.next).next == index
                    && "eE5~".chars().allMatch(characters.members())) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether every character leads from {@code set} back to it. */
    boolean ignoresInput(int[] set, boolean restarts) {
        return Arrays.stream(set)
                        .noneMatch(index -> states.get(index).atom instanceof CharacterSet characters
                                && !characters.equals(CharacterSet.ANY))
                && Arrays.equals(readCharacter(set, 'a', restarts), set);
    }

    private int addState(@Nullable RegexNode atom, int next, int alternative) {
        if (states.size() == MAX_STATE_COUNT) {
            throw new LivemirrorException(
                    SqlState.INVALID_REGULAR_EXPRESSION,
                    "regular expression is too complex: it expands to more than " + MAX_STATE_COUNT + " states");
        }
        input.reserveBytes(BYTES_PER_STATE);
        states.add(new State(atom, next, alternative));
        return states.size() - 1;
    }
}
