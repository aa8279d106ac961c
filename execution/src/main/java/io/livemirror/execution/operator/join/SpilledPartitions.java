package io.livemirror.execution.operator.join;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.execution.memory.SpillFile;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.operator.SplittingSink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** One input of a join, split by key hash into partitions of a spill file. Thread-safe. */
final class SpilledPartitions implements AutoCloseable {
    static final int PARTITION_BITS = 5;
    static final int PARTITION_COUNT = 1 << PARTITION_BITS;

    private static final int BUFFERED_ROW_COUNT = 8192;

    private final JoinDefinition definition;
    private final List<DataType> types;
    private final KeyColumns keyColumns;
    private final int depth;
    private final OperatorContext context;
    private final SpillFile file;
    private final List<List<Integer>> batchIndexes = new ArrayList<>();
    private boolean needsSharedRow;
    private boolean needsSharedNull;

    /** Each {@code depth} of recursive partitioning uses other bits of the hash. */
    SpilledPartitions(JoinDefinition definition, boolean isRightInput, int depth, OperatorContext context) {
        this.definition = definition;
        types = isRightInput ? definition.rightTypes : definition.leftTypes;
        KeyColumns keys = isRightInput ? definition.rightKeys : definition.leftKeys;
        int keyCount = definition.partitionKeyCount;
        keyColumns = new KeyColumns(
                keys.columns().subList(0, keyCount), keys.keyTypes().subList(0, keyCount));
        boolean isNullAwareInput = isRightInput && keyCount > definition.definiteKeyCount;
        needsSharedRow = isNullAwareInput;
        needsSharedNull = isNullAwareInput;
        this.depth = depth;
        this.context = context;
        file = context.createSpillFile();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            batchIndexes.add(Collections.synchronizedList(new ArrayList<>()));
        }
    }

    BatchSink createSink() {
        return new BatchSink() {
            private BatchBuilder buffer = new BatchBuilder(types);

            @Override
            public void accept(Batch batch) {
                buffer.appendAll(batch);
                if (buffer.getRowCount() >= BUFFERED_ROW_COUNT
                        || buffer.getRetainedBytes() >= SplittingSink.TARGET_BATCH_BYTES) {
                    finish();
                }
            }

            @Override
            public void finish() {
                writeRows(buffer.build());
                buffer = new BatchBuilder(types);
            }
        };
    }

    RowProducer getPartition(int partition) {
        List<Integer> indexes = batchIndexes.get(partition);
        return (_, sinkFactory) -> context.runPipeline(
                MorselSource.ofReader(indexes.size(), (index, sink) -> sink.accept(file.readBatch(indexes.get(index)))),
                sinkFactory);
    }

    @Override
    public void close() {
        file.close();
    }

    /**
     * The result of NOT IN also depends on whether the subquery has any row, and on whether it has a null. Every partition
     * therefore gets one such row, which changes no other result.
     */
    private synchronized void shareRepresentativeRows(Batch batch, ColumnVector key) {
        for (int row = 0; needsSharedNull && row < batch.rowCount(); row++) {
            if (needsSharedRow || key.isNull(row)) {
                needsSharedRow = false;
                needsSharedNull = !key.isNull(row);
                int batchIndex = file.appendBatch(batch.repeatRow(row, 1));
                batchIndexes.forEach(indexes -> indexes.add(batchIndex));
            }
        }
    }

    private void writeRows(Batch batch) {
        long[] hashes = new long[batch.rowCount()];
        ColumnVector[] keys = keyColumns.computeKeys(batch);
        KeyHashes.hashRows(keys, batch.rowCount(), hashes);
        // Rows with a null key match nothing, so any partition is right, and together they could exceed the limit.
        boolean[] unmatchable = definition.findUnmatchableRows(keys, keys.length, batch.rowCount());
        for (int row = 0; unmatchable != null && row < hashes.length; row++) {
            if (unmatchable[row]) {
                hashes[row] = ThreadLocalRandom.current().nextLong();
            }
        }
        shareRepresentativeRows(batch, keys[0]);
        int[] rows = new int[batch.rowCount()];
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            int count = 0;
            for (int row = 0; row < hashes.length; row++) {
                rows[count] = row;
                count += ((hashes[row] >>> (depth * PARTITION_BITS)) & (PARTITION_COUNT - 1)) == partition ? 1 : 0;
            }
            if (count > 0) {
                batchIndexes.get(partition).add(file.appendBatch(batch.select(rows, count)));
            }
        }
    }
}
