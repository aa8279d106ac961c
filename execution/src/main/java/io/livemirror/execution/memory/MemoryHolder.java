package io.livemirror.execution.memory;

/** A running query or fragment, which a {@link MemoryWait} can preempt. Thread-safe. */
public interface MemoryHolder {
    QueryOwner getOwner();

    MemoryPool getMemory();

    MemoryPool getSpillPool();

    long getLocalCostNanos();

    boolean isCancelled();

    /**
     * Asks the query's gateway to free the query's resources, without blocking. A query that has returned rows runs to its end without waiting
     * for its client. Any other starts again, if {@code mayRestart}. The request can be lost, and expires.
     */
    void requestRelease(boolean mayRestart);

    /** Returns the time since the first of the recent requests with {@code mayRestart}, or -1 if there is none. */
    long getPreemptedNanos();
}
