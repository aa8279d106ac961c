package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;

/** Receives the batches of one thread of a pipeline. It copies what it keeps after a call returns. */
@FunctionalInterface
public interface BatchSink {
    /** Consumes a batch. An unchecked exception ends the pipeline; a satisfied LIMIT uses that too. */
    void accept(Batch batch);

    /** Called by the pipeline before each morsel. Only sinks that hold no rows back pass it on. */
    default void startMorsel(int morselIndex) {}

    /** Returns whether the index that {@link #startMorsel} receives must be the rows' position in their source. */
    default boolean requiresMorselOrder() {
        return false;
    }

    /** Returns whether a LIMIT follows, with only streaming operators before it. */
    default boolean mayStopEarly() {
        return false;
    }

    /** Like {@link #startMorsel}, after the morsel. */
    default void finishMorsel() {}

    /** Called once, after its last batch unless the pipeline failed. */
    default void finish() {}
}
