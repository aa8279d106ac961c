package io.livemirror.cluster.source.replay;

/** Runs the single-writer work of a node's stores. */
public interface ReplayThreads {
    enum Priority {
        /** A low OS priority, for a replica that no query or sender waits for. */
        CATCH_UP,
        NORMAL,
        /** Before the queued work of other replicas, for the one with the node's oldest backlog. */
        OLDEST
    }

    void executeTask(Priority priority, Runnable task);

    /** Starts {@code task} on an idle thread of normal priority, or discards it. */
    void offerTask(Runnable task);

    /** Runs {@code task} on the calling thread, and returns its CPU time. Unless {@code isExact}, that may be its duration. */
    long measureTask(Runnable task, boolean isExact);
}
