package io.livemirror.core.vector;

import org.jspecify.annotations.Nullable;

/** Gathers array elements by row index. */
final class Selections {
    private Selections() {}

    static int[] selectInts(int[] values, int[] rowIndexes, int count) {
        int[] selected = new int[count];
        for (int index = 0; index < count; index++) {
            selected[index] = values[rowIndexes[index]];
        }
        return selected;
    }

    static boolean @Nullable [] selectNulls(boolean @Nullable [] nulls, int[] rowIndexes, int count) {
        if (nulls == null) {
            return null;
        }
        boolean[] selected = new boolean[count];
        for (int index = 0; index < count; index++) {
            selected[index] = nulls[rowIndexes[index]];
        }
        return selected;
    }
}
