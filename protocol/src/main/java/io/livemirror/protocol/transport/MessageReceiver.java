package io.livemirror.protocol.transport;

import java.nio.ByteBuffer;

/** Receives the messages of one channel, on network threads or the thread of its poller. Its methods must not block. */
public interface MessageReceiver {
    /** Handles a message. The buffer is big-endian and valid only during the call. */
    void onMessage(int senderNodeId, ByteBuffer message);

    /** Reports that a connection to or from {@code nodeId} closed or was refused, as when its process is killed. */
    default void onDisconnected(int nodeId) {}

    /**
     * Reports, before {@link #onDisconnected}, that a connection to {@code nodeId} was refused, or closed before its handshake.
     * A firewall refuses too, so the node may still be running.
     */
    default void onRefused(int nodeId) {}
}
