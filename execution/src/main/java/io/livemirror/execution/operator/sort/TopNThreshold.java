package io.livemirror.execution.operator.sort;

import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.ValueFilter;
import io.livemirror.execution.plan.SortKey;

/** The range of first-key values that can still be among the top N rows. All threads of a top-N narrow it. */
final class TopNThreshold implements ValueFilter {
    private final SortKey key;
    private volatile Bounds bounds = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE, true);

    TopNThreshold(SortKey key) {
        this.key = key;
    }

    /** States that N rows sort at or before {@code value}. */
    synchronized void narrowRange(long value) {
        bounds = key.isDescending()
                ? new Bounds(Math.max(bounds.minimum(), value), Long.MAX_VALUE, key.isNullsFirst())
                : new Bounds(Long.MIN_VALUE, Math.min(bounds.maximum(), value), key.isNullsFirst());
    }

    @Override
    public Bounds getBounds() {
        return bounds;
    }

    int selectRows(LongVector keys, int count, int[] selection) {
        Bounds current = bounds;
        long low = current.minimum();
        long high = current.maximum();
        boolean isNullAccepted = current.acceptsNull();
        long[] values = keys.values();
        int selectedCount = 0;
        for (int row = 0; row < count; row++) {
            if (keys.isNull(row) ? isNullAccepted : values[row] >= low && values[row] <= high) {
                selection[selectedCount++] = row;
            }
        }
        return selectedCount;
    }
}
