package io.livemirror.execution.executor;

import io.livemirror.core.type.NumericVectors;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.exchange.ExchangePeers;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.StreamingSink;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Upper bounds of a count or a sum for the groups of an aggregation. The groups are hashed to buckets, and a bucket's total is
 * that of its rows' positive values. It is infinite if one is null or NaN, which can sort before any number. Thread-safe.
 */
final class BucketTotals {
    /** One thread's totals fit its L2 cache. */
    private static final int BUCKET_BITS = 14;

    static final int BUCKET_COUNT = 1 << BUCKET_BITS;
    static final int NO_COLUMN = -1;

    private final KeyColumns keys;
    private final int summedColumn;
    private final double[] totals = new double[BUCKET_COUNT];

    /** With {@link #NO_COLUMN} as the {@code summedColumn}, rows are counted. */
    BucketTotals(KeyColumns keys, int summedColumn) {
        this.keys = keys;
        this.summedColumn = summedColumn;
    }

    /** Returns a sink that adds all rows to the totals, and outputs those whose element of {@code keptBuckets} is 1. */
    BatchSink createSink(byte[] keptBuckets, BatchSink output) {
        return new BucketSink(keptBuckets, output);
    }

    /** Returns the totals of all nodes, which are the same on each. Rounding can lower them by a millionth. */
    double[] shareTotals(@Nullable ExchangePeers peers) {
        if (peers == null) {
            return totals;
        }
        long[] message = new long[BUCKET_COUNT + 1];
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            message[bucket] = Float.floatToRawIntBits((float) totals[bucket]);
        }
        message[BUCKET_COUNT] = peers.getLocalIndex();
        List<long[]> messages = peers.shareValues(message);
        // The sum of doubles depends on their order.
        messages.sort(Comparator.comparingLong(values -> values[BUCKET_COUNT]));
        double[] sums = new double[BUCKET_COUNT];
        for (long[] values : messages) {
            for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
                sums[bucket] += Float.intBitsToFloat((int) values[bucket]);
            }
        }
        return sums;
    }

    private synchronized void addTotals(double[] added) {
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            totals[bucket] += added[bucket];
        }
    }

    /** Partitions and samples use the upper half of a hash, and hash tables its lowest bits. */
    private static int findBucket(long hash) {
        return (int) hash >>> (Integer.SIZE - BUCKET_BITS);
    }

    private final class BucketSink extends StreamingSink {
        private final byte[] keptBuckets;
        private final double[] threadTotals = new double[BUCKET_COUNT];
        private long[] hashes = {};
        private int[] selection = {};

        BucketSink(byte[] keptBuckets, BatchSink output) {
            super(output);
            this.keptBuckets = keptBuckets;
        }

        @Override
        public void accept(Batch batch) {
            hashes = keys.computeHashes(batch, hashes);
            if (summedColumn == NO_COLUMN) {
                countRows(batch.rowCount());
            } else {
                sumValues(batch.columns()[summedColumn], batch.rowCount());
            }
            if (selection.length < batch.rowCount()) {
                selection = new int[hashes.length];
            }
            outputSelected(batch, selection, selectRows(batch.rowCount()));
        }

        private void countRows(int rowCount) {
            for (int row = 0; row < rowCount; row++) {
                threadTotals[findBucket(hashes[row])]++;
            }
        }

        private void sumValues(ColumnVector values, int rowCount) {
            for (int row = 0; row < rowCount; row++) {
                double value = values.isNull(row) ? Double.NaN : NumericVectors.approximateValue(values, row);
                threadTotals[findBucket(hashes[row])] +=
                        Double.isNaN(value) ? Double.POSITIVE_INFINITY : Math.max(0, value);
            }
        }

        private int selectRows(int rowCount) {
            int count = 0;
            for (int row = 0; row < rowCount; row++) {
                selection[count] = row;
                count += keptBuckets[findBucket(hashes[row])];
            }
            return count;
        }

        @Override
        public void finish() {
            addTotals(threadTotals);
            output.finish();
        }
    }
}
