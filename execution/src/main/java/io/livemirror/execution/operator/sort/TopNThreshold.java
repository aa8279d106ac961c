package io.livemirror.execution.operator.sort;

import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.ValueFilter;
import io.livemirror.execution.plan.SortKey;

/** The range of first-key values that can still be among the top N rows. All threads of a top-N narrow it. */
final class TopNThreshold implements ValueFilter {
    private final SortKey key;
    private volatile long minimum = Long.MIN_VALUE;
    private volatile long maximum = Long.MAX_VALUE;
    private volatile boolean acceptsNull = true;

    TopNThreshold(SortKey key) {
        this.key = key;
    }

    /** States that N rows sort at or before {@code value}. */
    synchronized void narrowRange(long value) {
        if (key.isDescending()) {
            minimum = Math.max(minimum, value);
        } else {
            maximum = Math.min(maximum, value);
        }
        acceptsNull = key.isNullsFirst();
    }

    @Override
    public long getMinimum() {
        return minimum;
    }

    @Override
    public long getMaximum() {
        return maximum;
    }

    @Override
    public boolean acceptsNull() {
        return acceptsNull;
    }

    @Override
    public boolean hasValueFilter() {
        return false;
    }

    @Override
    public int filterValues(long[] values, int count, int[] selection) {
        return selectRows(new LongVector(values, null), count, selection);
    }

    int selectRows(LongVector keys, int count, int[] selection) {
        long low = minimum;
        long high = maximum;
        boolean isNullAccepted = acceptsNull;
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
