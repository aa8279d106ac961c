package io.livemirror.execution.scheduler;

/** One thread's state in {@link QueryTask#runParallel}. */
@FunctionalInterface
public interface LoopWorker {
    void processItem(int itemIndex);

    /** Called after the worker's last item, unless the loop has failed. */
    default void finish() {}
}
