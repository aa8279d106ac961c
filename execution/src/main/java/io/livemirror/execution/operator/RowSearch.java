package io.livemirror.execution.operator;

import java.util.function.IntPredicate;

/** Searches a range of indexes for the first at which a condition holds. It must hold for all later ones too. */
public final class RowSearch {
    private RowSearch() {}

    /** Returns the first accepted index from {@code start} to before {@code end}, or {@code end}. */
    public static int findFirst(int start, int end, IntPredicate isAccepted) {
        int low = start;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isAccepted.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Equals {@link #findFirst}, but reads no index that is twice as far from {@code start} as the result. */
    public static int findFirstFromStart(int start, int end, IntPredicate isAccepted) {
        int low = start;
        long step = 1;
        while (step <= end - low && !isAccepted.test((int) (low + step - 1))) {
            low += (int) step;
            step *= 2;
        }
        return findFirst(low, (int) Math.min(end, low + step - 1), isAccepted);
    }
}
