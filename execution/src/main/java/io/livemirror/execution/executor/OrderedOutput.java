package io.livemirror.execution.executor;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchBuilder;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the batches of a parallel scan pipeline to one consumer in morsel order, and drops a prefix of the rows. The
 * thread that completes the next morsel delivers it, and the completed ones after it.
 */
public final class OrderedOutput {
    private final List<DataType> types;
    private final QueryTask task;
    private final Consumer<Batch> consumer;
    private final Map<Integer, List<Batch>> completedMorsels = new HashMap<>();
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
            private List<Batch> batches = new ArrayList<>();

            @Override
            public void accept(Batch batch) {
                batches.add(BatchBuilder.copyBatch(types, batch));
            }

            @Override
            public void finishMorsel(int morselIndex) {
                List<Batch> completed = batches;
                batches = new ArrayList<>();
                completeMorsel(morselIndex, completed);
            }
        };
    }

    private void completeMorsel(int morselIndex, List<Batch> batches) {
        boolean isNext;
        synchronized (this) {
            isNext = morselIndex == nextMorselIndex;
            if (!isNext) {
                completedMorsels.put(morselIndex, batches);
            }
        }
        if (isNext) {
            for (List<Batch> next = batches; next != null; next = advanceMorsel()) {
                next.forEach(this::deliverBatch);
            }
            task.signalWaiters();
        } else if (!batches.isEmpty()) {
            // This bounds the rows that are held while the consumer is slow.
            task.waitUntil(() -> morselIndex - nextMorselIndex < task.getParallelism());
        }
    }

    private synchronized @Nullable List<Batch> advanceMorsel() {
        int advancedIndex = nextMorselIndex + 1;
        nextMorselIndex = advancedIndex;
        return completedMorsels.remove(advancedIndex);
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
