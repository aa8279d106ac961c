package io.livemirror.workload.driver;

import io.livemirror.workload.generator.ChangeSink;

/** A connection that receives one source's change log and reports how much of it is saved. */
public interface ChangeDestination extends ChangeSink, AutoCloseable {
    /** Returns false while sending more would block. */
    boolean isWritable();

    /** Returns false if this tick's changes should be sent with those of the next one. */
    default boolean isHeartbeatDue() {
        return true;
    }

    long getSavedSequence();

    long getWatermark();

    @Override
    void close();
}
