package io.livemirror.protocol.ingest;

import java.util.List;

/** The connections and the clock of a sending process. */
public interface SenderNetwork {
    /** Returns the monotonic time. */
    long getMicros();

    List<Integer> getNodeIds();

    /** Returns false if the node is not connected, or has too many bytes queued. Messages of one connection stay in order. */
    boolean trySend(int nodeId, Envelope envelope);
}
