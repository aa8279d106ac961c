package io.livemirror.protocol.ingest;

import java.util.List;

/** The connections and the clock of a sending process. */
public interface SenderNetwork {
    /** Returns the monotonic time. */
    long getMicros();

    List<Integer> getNodeIds();

    DeliveryController getDeliveryController();

    /** Returns whether few bytes are queued for the node. A connection accepts many more, which covers a short stall. */
    boolean isWritable(int nodeId);

    /** Returns false if the node is not connected, or has too many bytes queued. Messages of one connection stay in order. */
    boolean trySend(int nodeId, Envelope envelope);
}
