package io.livemirror.execution.function.regex;

import io.livemirror.core.vector.BytesVector;
import java.util.Arrays;

/** Searches four texts of a vector at a time for any match. Each text has a <em>lane</em>, which takes the next one when it ends. */
final class InterleavedSearch {
    private static final int LANE_COUNT = 4;
    /** The processor overlaps the searches of shorter texts by itself. */
    private static final int MIN_LENGTH = 32;
    /** A longer text is searched alone, which checks for cancellation. */
    private static final int MAX_LENGTH = 8192;

    private static final int NO_ROW = -1;

    private final LazyDfa automaton;
    private final RegexInput input;
    private final BytesVector texts;
    private final long[] results;
    private final int[] rows = new int[LANE_COUNT];
    private final int[] states = new int[LANE_COUNT];
    private final int[] positions = new int[LANE_COUNT];
    private final int[] ends = new int[LANE_COUNT];

    /** {@code results} starts as each row's {@link Regex#findSearchStart}, and a search replaces that with 1 or 0. */
    InterleavedSearch(LazyDfa automaton, RegexInput input, BytesVector texts, long[] results) {
        this.automaton = automaton;
        this.input = input;
        this.texts = texts;
        this.results = results;
        Arrays.fill(rows, NO_ROW);
    }

    void searchRows(int rowCount) {
        int startState = automaton.getStartState();
        int generation = automaton.getGeneration();
        boolean usesLanes = automaton.isPlain(startState);
        int lane = 0;
        for (int row = 0; row < rowCount; row++) {
            if (results[row] < 0 || texts.isNull(row)) {
                results[row] = 0;
                continue;
            }
            int start = (int) results[row];
            int end = texts.starts()[row] + texts.lengths()[row];
            if (usesLanes
                    && automaton.getGeneration() == generation
                    && end - start >= MIN_LENGTH
                    && end - start <= MAX_LENGTH) {
                rows[lane] = row;
                states[lane] = startState;
                positions[lane] = start;
                ends[lane] = end;
                lane = findFreeLane();
            } else {
                finishRow(row, automaton.getStartState(), start);
            }
        }
        // These rows start again, because the automaton may have discarded their states.
        for (int row : rows) {
            if (row != NO_ROW) {
                finishRow(row, automaton.getStartState(), (int) results[row]);
            }
        }
    }

    /** Advances all lanes if none is free. */
    private int findFreeLane() {
        int maxLength = MAX_LENGTH;
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            if (rows[lane] == NO_ROW) {
                return lane;
            }
            maxLength = Math.min(maxLength, ends[lane] - positions[lane]);
        }
        automaton.advanceTogether(texts.data(), states, positions, maxLength);
        int lane = 0;
        while (positions[lane] < ends[lane]
                && automaton.hasPlainTransition(states[lane], texts.data()[positions[lane]])) {
            lane++;
        }
        finishRow(rows[lane], states[lane], positions[lane]);
        rows[lane] = NO_ROW;
        return lane;
    }

    private void finishRow(int row, int state, int position) {
        input.setText(texts.data(), texts.starts()[row], texts.lengths()[row]);
        results[row] = automaton.reachesMatch(state, position) ? 1 : 0;
    }
}
