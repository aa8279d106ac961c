package io.livemirror.execution.operator;

/** An operator that consumes all its input before it outputs a row. */
public interface BlockingOperator {
    /** Returns a sink for one thread. Threads call it concurrently, and there may be no call at all. */
    BatchSink createSink();

    /** Returns the output, after every sink has finished. It may run pipelines of its own, to merge in parallel. */
    MorselSource finishInput();
}
