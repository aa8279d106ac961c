package io.livemirror.execution.operator.sort;

import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.ValueFilter;
import io.livemirror.execution.plan.SortKey;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** The range of first-key values that can still be among the top N rows. All threads of a top-N narrow it. */
final class TopNThreshold implements ValueFilter {
    private final SortKey key;
    private volatile Bounds bounds = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE, true);

    private final int rowLimit;
    /** The best keys of all threads, inverted if the order is descending. */
    private long[] pooledKeys = {};

    private int pooledCount;

    private boolean countsScannedRows;

    TopNThreshold(SortKey key, long rowLimit) {
        this.key = key;
        this.rowLimit = (int) Math.min(rowLimit, Integer.MAX_VALUE);
    }

    /** Counts the keys of rows that a thread keeps. The Nth key of all threads is a tighter bound than that of any one. */
    synchronized void poolKeys(LongVector keys, int[] selection, int count) {
        long inversion = key.isDescending() ? -1 : 0;
        if (pooledKeys.length < pooledCount + count) {
            pooledKeys = Arrays.copyOf(pooledKeys, 2 * pooledCount + count);
        }
        for (int index = 0; index < count; index++) {
            if (!keys.isNull(selection[index])) {
                pooledKeys[pooledCount++] = keys.values()[selection[index]] ^ inversion;
            }
        }
        if (pooledCount >= 2L * rowLimit) {
            narrowRange(keepLowestKeys() ^ inversion);
        }
    }

    /** Quickselect, with partitioning that does not branch on the keys. Returns the highest key that it keeps. */
    private long keepLowestKeys() {
        int start = 0;
        int end = pooledCount;
        pooledCount = rowLimit;
        while (true) {
            long pivot = pooledKeys[ThreadLocalRandom.current().nextInt(start, end)];
            int lowerEnd = pivot == Long.MIN_VALUE ? start : partitionKeys(start, end, pivot - 1);
            if (lowerEnd >= rowLimit) {
                end = lowerEnd;
            } else {
                start = partitionKeys(lowerEnd, end, pivot);
                if (start >= rowLimit) {
                    return pivot;
                }
            }
        }
    }

    private int partitionKeys(int start, int end, long maxLeadingKey) {
        long[] keys = pooledKeys;
        int boundary = start;
        for (int index = start; index < end; index++) {
            long value = keys[index];
            keys[index] = keys[boundary];
            keys[boundary] = value;
            boundary += value <= maxLeadingKey ? 1 : 0;
        }
        return boundary;
    }

    void countScannedRows() {
        countsScannedRows = true;
    }

    @Override
    public boolean countsScannedRows() {
        return countsScannedRows;
    }

    /** Any N rows give a bound. If the keys follow the row ids, those at one end give the best. */
    @Override
    public void narrowByKeys(int count, Supplier<LongVector> keys) {
        if (count < 2L * rowLimit) {
            return;
        }
        LongVector vector = keys.get();
        long inversion = key.isDescending() ? -1 : 0;
        long worstKey = Long.MIN_VALUE;
        int start = key.isDescending() ? count - rowLimit : 0;
        for (int row = start; row < start + rowLimit; row++) {
            if (vector.isNull(row)) {
                return;
            }
            worstKey = Math.max(worstKey, vector.values()[row] ^ inversion);
        }
        narrowRange(worstKey ^ inversion);
    }

    /** States that N rows sort at or before {@code value}. */
    synchronized void narrowRange(long value) {
        bounds = key.isDescending()
                ? new Bounds(Math.max(bounds.minimum(), value), Long.MAX_VALUE, key.isNullsFirst())
                : new Bounds(Long.MIN_VALUE, Math.min(bounds.maximum(), value), key.isNullsFirst());
    }

    @Override
    public boolean keepsHighestValues() {
        return key.isDescending();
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
