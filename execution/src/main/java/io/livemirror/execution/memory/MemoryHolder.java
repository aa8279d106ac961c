package io.livemirror.execution.memory;

import io.livemirror.core.error.LivemirrorException;

/** A running query or fragment, which a {@link MemoryWait} can preempt. Thread-safe. */
public interface MemoryHolder {
    QueryOwner getOwner();

    MemoryPool getMemory();

    long getLocalCostNanos();

    /** Returns whether it has output rows, after which its query may be unable to start again. */
    boolean hasOutput();

    boolean isCancelled();

    void cancel(LivemirrorException cause);
}
