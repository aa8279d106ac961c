package io.livemirror.query;

import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** A transport that can also send to its own node, so that a hedged fragment runs there as it would on any other. */
final class LoopbackTransport implements Transport {
    private final Transport network;
    private final Executor executor;
    private final Map<Channel, MessageReceiver> receivers = new ConcurrentHashMap<>();

    /** {@code executor} delivers the local messages, and must keep their order. */
    LoopbackTransport(Transport network, Executor executor) {
        this.network = network;
        this.executor = executor;
    }

    @Override
    public int getLocalNodeId() {
        return network.getLocalNodeId();
    }

    @Override
    public void send(int nodeId, Channel channel, ByteBuffer... parts) {
        if (nodeId != getLocalNodeId()) {
            network.send(nodeId, channel, parts);
            return;
        }
        ByteBuffer message = ByteBuffer.allocate(
                Arrays.stream(parts).mapToInt(ByteBuffer::remaining).sum());
        Arrays.stream(parts).forEach(part -> message.put(part.duplicate()));
        executor.execute(() -> Objects.requireNonNull(receivers.get(channel)).onMessage(nodeId, message.flip()));
    }

    @Override
    public void register(Channel channel, MessageReceiver receiver) {
        receivers.put(channel, receiver);
        network.register(channel, receiver);
    }
}
