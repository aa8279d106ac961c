package io.livemirror.execution.executor;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the batches of a parallel scan pipeline to one consumer in morsel order, and drops a prefix of the rows. The
 * thread of the first incomplete morsel delivers its batches directly. The others hold theirs, up to a shared bound, so
 * a selective scan runs in parallel and an unselective one at the consumer's pace.
 */
public final class OrderedOutput {
    private static final long MAX_HELD_BYTES = 512 << 10;

    private final List<DataType> types;
    private final QueryTask task;
    private final Consumer<Batch> consumer;
    private final Map<Integer, List<Batch>> completedMorsels = new HashMap<>();
    private final AtomicLong heldBytes = new AtomicLong();
    private volatile int nextMorselIndex;
    private long remainingSkipCount;

    public OrderedOutput(List<DataType> types, long skippedRowCount, QueryTask task, Consumer<Batch> consumer) {
        this.types = types;
        this.task = task;
        this.consumer = consumer;
        remainingSkipCount = skippedRowCount;
    }

    public BatchSink createSink() {
        return new BatchSink() {
            private int currentIndex;
            private List<Batch> heldBatches = new ArrayList<>();

            @Override
            public void startMorsel(int morselIndex) {
                currentIndex = morselIndex;
            }

            @Override
            public boolean requiresMorselOrder() {
                return true;
            }

            @Override
            public void accept(Batch batch) {
                task.waitForConsumer(
                        0,
                        () -> currentIndex == nextMorselIndex
                                || heldBytes.get() < task.computeStreamBufferBytes(Long.MAX_VALUE, MAX_HELD_BYTES));
                if (currentIndex == nextMorselIndex) {
                    deliverHeldBatches(heldBatches);
                    deliverBatch(batch);
                } else {
                    Batch copy = BatchBuilder.copyBatch(types, batch);
                    heldBytes.addAndGet(BatchCodec.measureBatch(copy));
                    heldBatches.add(copy);
                }
            }

            @Override
            public void finishMorsel() {
                List<Batch> batches = heldBatches;
                heldBatches = new ArrayList<>();
                completeMorsel(currentIndex, batches);
            }
        };
    }

    private void completeMorsel(int morselIndex, List<Batch> batches) {
        synchronized (this) {
            if (morselIndex != nextMorselIndex) {
                completedMorsels.put(morselIndex, batches);
                return;
            }
        }
        for (List<Batch> next = batches; next != null; next = advanceMorsel()) {
            deliverHeldBatches(next);
        }
        task.signalWaiters();
    }

    private synchronized @Nullable List<Batch> advanceMorsel() {
        int advancedIndex = nextMorselIndex + 1;
        nextMorselIndex = advancedIndex;
        return completedMorsels.remove(advancedIndex);
    }

    private void deliverHeldBatches(List<Batch> batches) {
        for (Batch batch : batches) {
            heldBytes.addAndGet(-BatchCodec.measureBatch(batch));
            deliverBatch(batch);
        }
        batches.clear();
    }

    private void deliverBatch(Batch batch) {
        int skippedCount = (int) Math.min(remainingSkipCount, batch.rowCount());
        int count = batch.rowCount() - skippedCount;
        remainingSkipCount -= skippedCount;
        if (count > 0) {
            consumer.accept(skippedCount == 0 ? batch : batch.select(Vectors.createRange(skippedCount, count), count));
        }
    }
}
