package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reuses sinks across several pipelines, so that a consumer has one state per thread rather than one per pipeline and
 * thread. Finishing a pooled sink returns it to the pool. Thread-safe.
 */
public final class SinkPool implements Supplier<BatchSink> {
    private final Supplier<BatchSink> sinkFactory;
    private final List<BatchSink> sinks = new ArrayList<>();
    private final Deque<BatchSink> idleSinks = new ArrayDeque<>();

    public SinkPool(Supplier<BatchSink> sinkFactory) {
        this.sinkFactory = sinkFactory;
    }

    @Override
    public BatchSink get() {
        BatchSink sink = takeSink();
        return new BatchSink() {
            @Override
            public void accept(Batch batch) {
                sink.accept(batch);
            }

            @Override
            public boolean mayStopEarly() {
                return sink.mayStopEarly();
            }

            @Override
            public void finish() {
                returnSink(sink);
            }
        };
    }

    /** Finishes every sink, also those of a pipeline that terminated early. No pipeline may still be running. */
    public void finishSinks(OperatorContext context) {
        context.runInParallel(sinks.size(), index -> sinks.get(index).finish());
    }

    private BatchSink takeSink() {
        synchronized (this) {
            BatchSink idle = idleSinks.poll();
            if (idle != null) {
                return idle;
            }
        }
        BatchSink created = sinkFactory.get();
        synchronized (this) {
            sinks.add(created);
        }
        return created;
    }

    private synchronized void returnSink(BatchSink sink) {
        idleSinks.push(sink);
    }
}
