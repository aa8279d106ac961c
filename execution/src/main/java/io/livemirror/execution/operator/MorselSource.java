package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import java.util.List;

/**
 * Rows split into morsels that threads read in parallel. A morsel is about a millisecond of work, because priorities and
 * cancellation take effect between morsels. Longer ones call {@link OperatorContext#yieldToScheduler}.
 */
public interface MorselSource {
    int getMorselCount();

    /** Returns a reader for one thread. Each morsel is read once, by one of the readers. */
    Reader createReader();

    /** Holds one thread's buffers. */
    @FunctionalInterface
    interface Reader {
        /** Passes the morsel's rows to {@code sink}, in batches that are not empty. */
        void readMorsel(int morselIndex, BatchSink sink);
    }

    /** Returns a source with one morsel per batch. */
    static MorselSource ofBatches(List<Batch> batches) {
        return ofReader(batches.size(), (morselIndex, sink) -> {
            Batch batch = batches.get(morselIndex);
            if (batch.rowCount() > 0) {
                sink.accept(batch);
            }
        });
    }

    /** Returns a source whose threads all share {@code reader}. */
    static MorselSource ofReader(int morselCount, Reader reader) {
        return new MorselSource() {
            @Override
            public int getMorselCount() {
                return morselCount;
            }

            @Override
            public Reader createReader() {
                return reader;
            }
        };
    }
}
