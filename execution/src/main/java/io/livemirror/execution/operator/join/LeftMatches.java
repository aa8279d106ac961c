package io.livemirror.execution.operator.join;

import java.util.BitSet;

/**
 * What the right rows so far have shown about one batch of left rows.
 *
 * @param matched the rows that have a match
 * @param matchedOrUnknown in a null-aware join, those and the rows whose comparison with some right row is unknown
 */
record LeftMatches(BitSet matched, BitSet matchedOrUnknown) {
    LeftMatches() {
        this(new BitSet(), new BitSet());
    }

    /** Adds {@code flags} to {@code rows}. */
    static void saveFlags(boolean[] flags, BitSet rows) {
        for (int row = 0; row < flags.length; row++) {
            if (flags[row]) {
                rows.set(row);
            }
        }
    }

    /** Adds {@code rows} to {@code flags}. */
    static void restoreFlags(BitSet rows, boolean[] flags) {
        rows.stream().forEach(row -> flags[row] = true);
    }
}
