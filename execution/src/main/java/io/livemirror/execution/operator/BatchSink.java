package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;

/** Receives the batches of one thread of a pipeline. It copies what it keeps after a call returns. */
@FunctionalInterface
public interface BatchSink {
    /** Consumes a batch. An unchecked exception ends the pipeline; a satisfied LIMIT uses that too. */
    void accept(Batch batch);

    /** Called once, on the sink's thread, after its last batch unless the pipeline failed. */
    default void finish() {}
}
