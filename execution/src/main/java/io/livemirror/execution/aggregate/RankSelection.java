package io.livemirror.execution.aggregate;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.LongVector;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a vector that can hold two neighboring ranks. Each step keeps only the buckets of a histogram that contain
 * them, so a percentile sorts few rows.
 *
 * @param weights how many ranks each row takes, which is 0 for null; without them, each takes one
 * @param firstRank the total weight of the discarded lower rows
 */
record RankSelection(DataType type, LongVector values, long @Nullable [] weights, int rowCount, long firstRank) {
    /** Up to this many rows are sorted. */
    private static final int MAX_SORTED_ROW_COUNT = 256;

    private static final int BUCKET_BITS = 10;

    static RankSelection ofAllRows(DataType type, LongVector values, long @Nullable [] weights, int rowCount) {
        long[] rowWeights = weights;
        if (values.nulls() != null) {
            rowWeights = new long[rowCount];
            Arrays.setAll(rowWeights, row -> values.isNull(row) ? 0 : weights == null ? 1 : weights[row]);
        }
        return new RankSelection(type, values, rowWeights, rowCount, 0);
    }

    long sumWeights() {
        if (weights == null) {
            return rowCount;
        }
        long total = 0;
        for (int row = 0; row < rowCount; row++) {
            total += weights[row];
        }
        return total;
    }

    /** Returns the value at each of the ranks from {@code lowRank} through {@code highRank}. */
    LongFunction<Object> selectRanks(long lowRank, long highRank) {
        RankSelection narrowed = rowCount > MAX_SORTED_ROW_COUNT ? narrowRows(lowRank, highRank) : this;
        if (narrowed.rowCount < rowCount) {
            return narrowed.selectRanks(lowRank, highRank);
        }
        SortedValues sorted = new SortedValues(type, values, weights, rowCount);
        return rank -> sorted.getValue(rank - firstRank);
    }

    private RankSelection narrowRows(long lowRank, long highRank) {
        ThreadBudget.checkCancellation();
        long[] keys = type.kind().isFloatingPoint()
                ? ((LongVector) ValueOrder.toKeyVector(type, values, rowCount)).values()
                : values.values();
        KeyRange range = KeyRange.ofKeys(keys, rowCount);
        long minimum = range.minimum();
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(range.maximum() - minimum) - BUCKET_BITS);
        long[] bucketWeights = new long[1 << BUCKET_BITS];
        for (int row = 0; row < rowCount; row++) {
            bucketWeights[(int) ((keys[row] - minimum) >>> shift)] += getWeight(row);
        }
        int firstBucket = 0;
        long startRank = firstRank;
        while (startRank + bucketWeights[firstBucket] <= lowRank) {
            startRank += bucketWeights[firstBucket++];
        }
        int endBucket = firstBucket;
        long endRank = startRank;
        while (endRank <= highRank) {
            endRank += bucketWeights[endBucket++];
        }
        int[] keptRows = new int[(int) Math.min(rowCount, endRank - startRank) + 1];
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            long bucket = (keys[row] - minimum) >>> shift;
            keptRows[count] = row;
            count += (int) (((firstBucket - 1 - bucket) & (bucket - endBucket) & -getWeight(row)) >>> (Long.SIZE - 1));
        }
        return new RankSelection(
                type,
                values.select(keptRows, count),
                weights == null
                        ? null
                        : new LongVector(weights, null).select(keptRows, count).values(),
                count,
                startRank);
    }

    private long getWeight(int row) {
        return weights == null ? 1 : weights[row];
    }
}
