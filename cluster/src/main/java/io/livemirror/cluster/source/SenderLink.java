package io.livemirror.cluster.source;

import io.livemirror.protocol.ingest.Envelope;

/** A node's connection to a sending process. The log thread calls it, so no method blocks. */
public interface SenderLink {
    /** Queues a message until {@link #flushMessages}. */
    void sendMessage(Envelope envelope);

    /** Sends the queued messages, or returns the nanoseconds after which it must be called again. Otherwise returns the maximum. */
    long flushMessages();

    boolean isOpen();
}
