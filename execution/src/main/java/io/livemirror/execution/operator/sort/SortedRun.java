package io.livemirror.execution.operator.sort;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.memory.SpillFile;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** A sequence of extended batches in sorted order. */
record SortedRun(int batchCount, IntFunction<Batch> batchReader) {
    /** A merge holds one batch of each run, so they are smaller than usual. */
    static final int BATCH_ROW_COUNT = 512;

    static final int BATCH_BYTES = 64 << 10;

    /** Writes the batches that {@code producer} outputs to {@code file}, and returns them as a run. */
    static SortedRun writeRun(SpillFile file, Consumer<BatchSink> producer) {
        List<Integer> fileIndexes = new ArrayList<>();
        producer.accept(batch -> fileIndexes.add(file.appendBatch(batch)));
        return new SortedRun(fileIndexes.size(), batchIndex -> file.readBatch(fileIndexes.get(batchIndex)));
    }

    void readBatches(BatchSink sink, OperatorContext context) {
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
            sink.accept(batchReader.apply(batchIndex));
            context.yieldToScheduler();
        }
    }
}
