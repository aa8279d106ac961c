package io.livemirror.protocol.transport;

import java.nio.ByteBuffer;

/**
 * Best-effort messages between nodes. Messages of one channel to one node arrive in order. They are lost only when a
 * connection fails or its queue overflows, which {@link MessageReceiver#onDisconnected} then reports on the sender.
 */
public interface Transport {
    int MAX_MESSAGE_BYTES = 64 << 20;

    int getLocalNodeId();

    /**
     * Sends the remaining bytes of {@code parts} as one message. It copies them, leaves their positions unchanged and
     * never blocks. Any thread may call it. {@code nodeId} must not be the local node.
     */
    void send(int nodeId, Channel channel, ByteBuffer... parts);

    /** Returns the size of the messages to {@code nodeId} that wait in the queue of {@code channel}'s connection. */
    default long getQueuedBytes(int nodeId, Channel channel) {
        return 0;
    }

    /** Sets the one receiver of {@code channel}. Messages that arrive before this call are dropped. */
    void register(Channel channel, MessageReceiver receiver);

    /**
     * Moves the I/O of {@code channel}'s traffic class, on which this node has sent nothing yet, to the thread of {@code poller}. A
     * transport without network threads ignores it.
     */
    default void assignChannel(Channel channel, ChannelPoller poller) {}
}
