package io.livemirror.execution.exchange;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Batches from every node of a stage to every other. Thread-safe. */
public interface ExchangeStream {
    /** Sends a copy of {@code message} to another node, and blocks while that node's window is full. */
    void sendMessage(int nodeIndex, ByteBuffer message);

    default void sendBatch(int nodeIndex, Batch batch) {
        sendMessage(nodeIndex, ByteBuffer.wrap(BatchCodec.compressBatch(batch)));
    }

    void sendToAll(Batch batch);

    default void sendValues(long[] values) {
        sendToAll(new Batch(new ColumnVector[] {new LongVector(values, null)}, values.length));
    }

    /** Tells the other nodes that this one has sent its last batch. */
    void finishSending();

    /** Returns a message that has arrived, or null. */
    @Nullable
    ByteBuffer pollMessage();

    /** Blocks until batches have arrived and returns their count, or returns 0 after the last one was received. */
    int waitForBatches();

    long getSentBytes();

    default void receiveArrivedMessages(OperatorContext context, Consumer<ByteBuffer> consumer) {
        for (ByteBuffer message = pollMessage(); message != null; message = pollMessage()) {
            consumer.accept(message);
            context.yieldToScheduler();
        }
    }

    default void receiveArrivedBatches(OperatorContext context, BatchSink sink) {
        receiveArrivedMessages(context, message -> sink.accept(BatchCodec.decodeBatch(message)));
    }

    /** Finishes sending, and passes all remaining batches to the sinks. */
    default void receiveRemainingBatches(OperatorContext context, Supplier<BatchSink> sinkFactory) {
        receiveRemainingMessages(context, (message, sink) -> sink.accept(BatchCodec.decodeBatch(message)), sinkFactory);
    }

    /** Finishes sending, and passes all remaining messages to {@code decoder}, each with the sink of its thread. */
    default void receiveRemainingMessages(
            OperatorContext context, BiConsumer<ByteBuffer, BatchSink> decoder, Supplier<BatchSink> sinkFactory) {
        finishSending();
        for (int count = waitForBatches(); count > 0; count = waitForBatches()) {
            context.runPipeline(
                    MorselSource.ofReader(
                            count,
                            (_, sink) -> receiveArrivedMessages(context, message -> decoder.accept(message, sink))),
                    sinkFactory);
        }
        context.addCounter("Sent bytes", getSentBytes());
    }
}
