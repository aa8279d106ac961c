package io.livemirror.storage;

/** What {@link SourceStore#prefetchBatches} has found for one batch. */
public interface Prefetch {
    /** Gives the result to the store, on the replay thread and just before the batch. Omitting the call costs only time. */
    void install();
}
