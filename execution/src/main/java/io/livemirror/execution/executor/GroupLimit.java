package io.livemirror.execution.executor;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNodes;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;

/** Ends a partial aggregate early if it has too many groups for the gateway. It samples the keys. Thread-safe. */
final class GroupLimit {
    private static final String MESSAGE = "a fragment has too many groups for its gateway";

    /** Each thread samples one of this many batches. */
    private static final int SAMPLING_INTERVAL = 8;

    private static final int HASH_BITS = 20;

    /** Sampling takes a lock, so it ends once the sample has this many rows per distinct key. */
    private static final int MAX_SAMPLE_RATIO = 8;

    private static final int MIN_SAMPLED_ROW_COUNT = 16_384;

    /** A partial aggregate may output a group several times. */
    private static final int MAX_OUTPUT_RATIO = 2;
    /** Beyond this size, a state counts as a further group for every {@link #BYTES_PER_GROUP}. */
    private static final int MAX_SMALL_STATE_BYTES = 256;

    private static final int BYTES_PER_GROUP = 16;

    private final KeyColumns keys;
    private final long maxGroupCount;
    private final BitSet seenHashes = new BitSet();
    private final AtomicLong outputRowCount = new AtomicLong();
    private int seenCount;
    private long sampledRowCount;
    private volatile boolean isSampleComplete;

    GroupLimit(Aggregate aggregate, long maxGroupCount) {
        keys = KeyColumns.ofInput(PlanNodes.getOutputTypes(aggregate.input()), aggregate.groupColumns());
        this.maxGroupCount = maxGroupCount;
    }

    /** Returns whether {@code error}, which may be from another node, reports this limit. */
    static boolean isExceeded(LivemirrorException error) {
        return error.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED && MESSAGE.equals(error.getMessage());
    }

    BatchSink sampleInput(BatchSink sink) {
        return new StreamingSink(sink) {
            private int batchCount;

            @Override
            public void accept(Batch batch) {
                if (++batchCount % SAMPLING_INTERVAL == 0 && !isSampleComplete) {
                    checkGroupCount(addHashes(keys.computeHashes(batch)));
                }
                output.accept(batch);
            }
        };
    }

    /** Covers the groups that the sample missed, and those that come from the aggregate cache. */
    Batch countOutput(Batch batch) {
        long stateBytes = 0;
        for (int column = keys.columns().size(); column < batch.columns().length; column++) {
            stateBytes +=
                    batch.columns()[column] instanceof BytesVector states ? states.sumLengths(0, batch.rowCount()) : 0;
        }
        long surplusBytes = Math.max(0, stateBytes - (long) MAX_SMALL_STATE_BYTES * batch.rowCount());
        checkGroupCount(outputRowCount.addAndGet(batch.rowCount() + surplusBytes / BYTES_PER_GROUP) / MAX_OUTPUT_RATIO);
        return batch;
    }

    private synchronized int addHashes(long[] hashes) {
        for (long hash : hashes) {
            int bit = (int) (hash >>> (Long.SIZE - HASH_BITS));
            seenCount += seenHashes.get(bit) ? 0 : 1;
            seenHashes.set(bit);
        }
        sampledRowCount += hashes.length;
        isSampleComplete = sampledRowCount >= Math.max(MIN_SAMPLED_ROW_COUNT, MAX_SAMPLE_RATIO * seenCount);
        return seenCount;
    }

    private void checkGroupCount(long groupCount) {
        if (groupCount > maxGroupCount) {
            throw new LivemirrorException(SqlState.PROGRAM_LIMIT_EXCEEDED, MESSAGE);
        }
    }
}
