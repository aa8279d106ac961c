package io.livemirror.execution.function.regex;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.Utf8;
import io.livemirror.execution.function.regex.RegexNode.Anchor;
import io.livemirror.execution.function.regex.RegexNode.Constraint;
import io.livemirror.execution.function.regex.RegexNode.Lookaround;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic automaton whose states and transitions are built when a text first needs them, so an ASCII character
 * costs one table lookup. A state with an assertion has one transition for each result of its test.
 */
final class LazyDfa {
    // A state is the offset of its row in the table. These columns follow those of the 256 bytes.
    private static final int ON_BOUNDARY = 256;
    private static final int ON_FAILED_ASSERTION = 257;
    private static final int ON_PASSED_ASSERTION = 258;
    private static final int FLAGS = 259;
    private static final int ROW_LENGTH = 260;

    private static final int IS_ACCEPTING = 1;
    private static final int IS_DEAD = 2;
    private static final int HAS_ASSERTION = 4;
    private static final int IS_WIDE_LOOP = 8;
    private static final int TESTS_START = 16;
    private static final int TESTS_END = 32;
    private static final int IGNORES_INPUT = 64;

    /** At this size all states are discarded. */
    private static final int MAX_CACHED_BYTES = 2 << 20;

    private static final int BYTES_PER_WIDE_TRANSITION = 48;
    private static final int MIN_CHECKED_LENGTH = 1024;

    private record StateSet(int[] members, @Nullable RegexNode assertion) {}

    private final RegexNode root;
    private final boolean isForward;
    private final boolean startsAnywhere;
    private final RegexInput input;
    private final List<StateSet> sets = new ArrayList<>();
    private final Map<IntBuffer, Integer> statesBySet = new HashMap<>();
    private final Map<Lookaround, LazyDfa> lookarounds = new HashMap<>();
    /** The transitions on characters outside ASCII. */
    private final Long2LongHashMap wideTransitions = new Long2LongHashMap(0);

    private @Nullable Nfa nfa;
    /** A transition is 0 until it is known, and negated if its target has flags. */
    private int[] table = {};

    private int startState;
    private int generation;
    private long cachedBytes;
    private int matchCount;

    /** If {@code startsAnywhere}, a match may begin after the origin too. */
    LazyDfa(RegexNode root, boolean isForward, boolean startsAnywhere, RegexInput input) {
        this.root = root;
        this.isForward = isForward;
        this.startsAnywhere = startsAnywhere;
        this.input = input;
        input.reserveBytes((long) ROW_LENGTH * Integer.BYTES);
    }

    /** Returns the end of the shortest or longest match from {@code origin} that does not pass {@code limit}, or -1. */
    int findEnd(int origin, int limit, boolean prefersShortest) {
        return scanText(getStartState(), origin, limit, prefersShortest, null);
    }

    /** Returns the end of every match, as its distance from the lower of {@code origin} and {@code limit}. */
    BitSet findAllEnds(int origin, int limit) {
        BitSet ends = new BitSet();
        scanText(getStartState(), origin, limit, false, ends);
        return ends;
    }

    /** Returns how many ends the last search for the longest match has passed. */
    int getMatchCount() {
        return matchCount;
    }

    int getStartState() {
        if (startState == 0) {
            startState = internState(getNfa().computeStartSet());
        }
        return startState;
    }

    /** Returns whether {@code state} has no flags, so that {@link #advanceTogether} can start in it. */
    boolean isPlain(int state) {
        return table[state + FLAGS] == 0;
    }

    /** Returns how often all states have been discarded. */
    int getGeneration() {
        return generation;
    }

    /** Continues a forward search that has reached {@code position} of the input in {@code state}. */
    boolean reachesMatch(int state, int position) {
        return scanText(state, position, input.end, true, null) >= 0;
    }

    /**
     * Advances four searches by {@code maxLength} bytes, or until one needs more than a lookup. Each lookup waits for the one
     * before it in the same text, so four texts take little longer than one.
     */
    void advanceTogether(byte[] data, int[] states, int[] positions, int maxLength) {
        int[] transitions = table;
        int state0 = states[0];
        int state1 = states[1];
        int state2 = states[2];
        int state3 = states[3];
        int start0 = positions[0];
        int start1 = positions[1];
        int start2 = positions[2];
        int start3 = positions[3];
        int length = 0;
        for (; length < maxLength; length++) {
            int target0 = transitions[state0 + (data[start0 + length] & 0xFF)];
            int target1 = transitions[state1 + (data[start1 + length] & 0xFF)];
            int target2 = transitions[state2 + (data[start2 + length] & 0xFF)];
            int target3 = transitions[state3 + (data[start3 + length] & 0xFF)];
            if (target0 <= 0 || target1 <= 0 || target2 <= 0 || target3 <= 0) {
                break;
            }
            state0 = target0;
            state1 = target1;
            state2 = target2;
            state3 = target3;
        }
        states[0] = state0;
        states[1] = state1;
        states[2] = state2;
        states[3] = state3;
        positions[0] += length;
        positions[1] += length;
        positions[2] += length;
        positions[3] += length;
    }

    boolean hasPlainTransition(int state, byte value) {
        return table[state + (value & 0xFF)] > 0;
    }

    private int scanText(int firstState, int origin, int limit, boolean prefersShortest, @Nullable BitSet ends) {
        if (Math.abs(limit - origin) >= MIN_CHECKED_LENGTH) {
            ThreadBudget.checkCancellation();
        }

        byte[] data = input.data;
        int boundary = isForward ? input.end : input.start;
        int base = Math.min(origin, limit);
        int readOffset = isForward ? 0 : -1;
        int step = readOffset | 1;
        int state = firstState;
        int position = origin;
        int lastEnd = -1;
        matchCount = 0;
        while (true) {
            if (position == boundary) {
                state = followTransition(state, ON_BOUNDARY);
            }
            while ((table[state + FLAGS] & HAS_ASSERTION) != 0) {
                state = followTransition(
                        state, testAssertion(state, position) ? ON_PASSED_ASSERTION : ON_FAILED_ASSERTION);
            }
            int[] transitions = table;
            int flags = transitions[state + FLAGS];
            int loopStart = position;
            if ((flags & IS_ACCEPTING) != 0 && prefersShortest) {
                return position;
            }
            if ((flags & IGNORES_INPUT) != 0) {
                position = limit;
            } else if ((flags & IS_WIDE_LOOP) != 0) {
                // No lookup here depends on the one before, so they overlap.
                while (position < limit && transitions[state + (data[position] & 0xFF)] == -state) {
                    position++;
                }
                while (position > limit && transitions[state + (data[position - 1] & 0xFF)] == -state) {
                    position--;
                }
            }
            if ((flags & IS_ACCEPTING) != 0) {
                lastEnd = position;
                matchCount += 1 + Math.abs(position - loopStart);
                if (ends != null) {
                    ends.set(Math.min(loopStart, position) - base, Math.max(loopStart, position) - base + 1);
                }
            }
            if ((flags & IS_DEAD) != 0 || loopStart == limit) {
                return lastEnd;
            }
            // The same as the next loop, in a form that compiles to fewer instructions.
            for (; position < limit; position++) {
                int target = transitions[state + (data[position] & 0xFF)];
                if (target <= 0) {
                    break;
                }
                state = target;
            }
            while (position != limit) {
                int value = data[position + readOffset] & 0xFF;
                int target = transitions[state + value];
                if (target > 0) {
                    state = target;
                    position += step;
                } else if (value <= Byte.MAX_VALUE) {
                    state = target < 0 ? -target : followTransition(state, value);
                    position += step;
                    break;
                } else {
                    state = followWideTransition(
                            state, isForward ? input.readNext(position) : input.readPrevious(position));
                    position = isForward
                            ? Utf8.skipCodePoints(data, position, limit, 1)
                            : Utf8.skipCodePointsBackward(data, limit, position, 1);
                    break;
                }
            }
        }
    }

    private boolean testAssertion(int state, int position) {
        int anchorFlags = table[state + FLAGS] & (TESTS_START | TESTS_END);
        if (anchorFlags != 0) {
            return position == (anchorFlags == TESTS_START ? input.start : input.end);
        }
        return switch (Objects.requireNonNull(getSet(state).assertion)) {
            case Lookaround lookaround -> testLookaround(lookaround, position);
            case RegexNode constraint ->
                ((Constraint) constraint).test().test(input.readPrevious(position), input.readNext(position));
        };
    }

    private boolean testLookaround(Lookaround lookaround, int position) {
        ThreadBudget.checkCancellation();
        LazyDfa body =
                lookarounds.computeIfAbsent(lookaround, key -> new LazyDfa(key.body(), key.ahead(), false, input));
        return (body.findEnd(position, lookaround.ahead() ? input.end : input.start, true) < 0) == lookaround.negated();
    }

    private int followTransition(int state, int column) {
        int known = table[state + column];
        return known != 0 ? Math.abs(known) : addTransition(limitCache(state), column);
    }

    private int addTransition(int state, int column) {
        int[] set = getSet(state).members;
        int target = internState(
                column < ON_BOUNDARY
                        ? getNfa().readCharacter(set, column, startsAnywhere)
                        : column == ON_BOUNDARY
                                ? getNfa().markBoundary(set)
                                : getNfa().applyAssertion(set, column == ON_PASSED_ASSERTION));
        table[state + column] = table[target + FLAGS] == 0 ? target : -target;
        return target;
    }

    private int followWideTransition(int state, int character) {
        int target = (int) wideTransitions.get((long) state << Integer.SIZE | character);
        if (target == 0) {
            int source = limitCache(state);
            target = internState(getNfa().readCharacter(getSet(source).members, character, startsAnywhere));
            reserveBytes(BYTES_PER_WIDE_TRANSITION);
            wideTransitions.put((long) source << Integer.SIZE | character, target);
        }
        return target;
    }

    /** Discards all other states if they are too many, and returns the offset that {@code state} then has. */
    private int limitCache(int state) {
        if (cachedBytes < MAX_CACHED_BYTES) {
            return state;
        }
        int[] set = getSet(state).members;
        sets.clear();
        statesBySet.clear();
        wideTransitions.clear();
        table = new int[0];
        startState = 0;
        generation++;
        reserveBytes(-cachedBytes);
        return internState(set);
    }

    private int internState(int[] set) {
        return statesBySet.computeIfAbsent(IntBuffer.wrap(set), _ -> addState(set));
    }

    private int addState(int[] set) {
        reserveBytes((long) (ROW_LENGTH + set.length) * Integer.BYTES);
        RegexNode assertion = getNfa().findAssertion(set);
        sets.add(new StateSet(set, assertion));
        int state = sets.size() * ROW_LENGTH;
        if (table.length <= state) {
            table = Arrays.copyOf(table, 2 * state);
        }
        table[state + FLAGS] = (set.length == 0 ? IS_DEAD : set[0] == Nfa.ACCEPTING ? IS_ACCEPTING : 0)
                | (assertion == null ? 0 : HAS_ASSERTION)
                | (assertion instanceof Anchor anchor ? (anchor.isStart() ? TESTS_START : TESTS_END) : 0)
                | (getNfa().isInWideLoop(set) ? IS_WIDE_LOOP : 0)
                | (getNfa().ignoresInput(set, startsAnywhere) ? IGNORES_INPUT : 0);
        return state;
    }

    private void reserveBytes(long byteCount) {
        cachedBytes += byteCount;
        input.reserveBytes(byteCount);
    }

    private StateSet getSet(int state) {
        return sets.get(state / ROW_LENGTH - 1);
    }

    private Nfa getNfa() {
        if (nfa == null) {
            nfa = new Nfa(root, isForward, input);
        }
        return nfa;
    }
}
