package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A sink that passes its output to the next sink of the same thread. */
public abstract class StreamingSink implements BatchSink {
    protected final BatchSink output;

    protected StreamingSink(BatchSink output) {
        this.output = output;
    }

    /** Outputs the rows of {@code batch} at the first {@code count} of the ascending {@code rowIndexes}. */
    protected final void outputSelected(Batch batch, int[] rowIndexes, int count) {
        if (count > 0) {
            output.accept(count == batch.rowCount() ? batch : batch.select(rowIndexes, count));
        }
    }

    @Override
    public void startMorsel(int morselIndex) {
        output.startMorsel(morselIndex);
    }

    @Override
    public boolean requiresMorselOrder() {
        return output.requiresMorselOrder();
    }

    @Override
    public boolean mayStopEarly() {
        return output.mayStopEarly();
    }

    @Override
    public void finishMorsel() {
        output.finishMorsel();
    }

    @Override
    public void finish() {
        output.finish();
    }

    /** Returns a factory of sinks that output the result of {@code mapper} for each batch. */
    public static Supplier<BatchSink> mapBatches(Supplier<BatchSink> sinkFactory, UnaryOperator<Batch> mapper) {
        return () -> new StreamingSink(sinkFactory.get()) {
            @Override
            public void accept(Batch batch) {
                output.accept(mapper.apply(batch));
            }
        };
    }
}
