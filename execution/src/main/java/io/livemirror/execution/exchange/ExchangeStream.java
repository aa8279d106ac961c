package io.livemirror.execution.exchange;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import java.util.function.Supplier;

/** Batches from every node of a stage to every other. Thread-safe. */
public interface ExchangeStream {
    /** Sends {@code batch} to another node, and blocks while that node's window is full. */
    void sendBatch(int nodeIndex, Batch batch);

    void sendToAll(Batch batch);

    default void sendValues(long[] values) {
        sendToAll(new Batch(new ColumnVector[] {new LongVector(values, null)}, values.length));
    }

    /** Tells the other nodes that this one has sent its last batch. */
    void finishSending();

    /** Passes one batch that has arrived to {@code sink}, and returns whether there was one. */
    boolean tryReceiveBatch(BatchSink sink);

    /** Blocks until batches have arrived and returns their count, or returns 0 after the last one was received. */
    int waitForBatches();

    long getSentBytes();

    default void receiveArrivedBatches(OperatorContext context, BatchSink sink) {
        while (tryReceiveBatch(sink)) {
            context.yieldToScheduler();
        }
    }

    /** Finishes sending, and passes all remaining batches to the sinks. */
    default void receiveRemainingBatches(OperatorContext context, Supplier<BatchSink> sinkFactory) {
        finishSending();
        for (int count = waitForBatches(); count > 0; count = waitForBatches()) {
            context.runPipeline(
                    MorselSource.ofReader(count, (_, sink) -> receiveArrivedBatches(context, sink)), sinkFactory);
        }
        context.addCounter("Sent bytes", getSentBytes());
    }
}
