package io.livemirror.protocol.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A {@link Transport} with one TCP connection per peer, channel and direction, opened when first used. */
public final class TcpTransport implements Transport, AutoCloseable {
    private record LinkKey(int nodeId, Channel channel) {}

    private static final MessageReceiver DISCARDING_RECEIVER = (_, _) -> {};

    private final PeerSettings settings;
    private final EventLoopGroup eventLoops;
    private final Map<LinkKey, OutboundLink> links = new ConcurrentHashMap<>();
    private final Map<Channel, MessageReceiver> receivers = new ConcurrentHashMap<>();
    private final Map<Channel, EventLoop> pollerLoops = new ConcurrentHashMap<>();

    public TcpTransport(PeerSettings settings, int threadCount) throws IOException {
        this.settings = settings;
        eventLoops = EventLoops.createForNode("peer-network", threadCount);
        try {
            Listeners.listen(
                    eventLoops,
                    settings.listenAddress(),
                    settings.serverTls(),
                    socket ->
                            socket.pipeline().addLast(new InboundLink(settings, this::getReceiver, pollerLoops::get)));
        } catch (IOException e) {
            EventLoops.stop(eventLoops);
            throw e;
        }
    }

    @Override
    public int getLocalNodeId() {
        return settings.localNodeId();
    }

    @Override
    public void send(int nodeId, Channel channel, ByteBuffer... parts) {
        links.computeIfAbsent(new LinkKey(nodeId, channel), this::createLink).send(parts);
    }

    @Override
    public void register(Channel channel, MessageReceiver receiver) {
        receivers.put(channel, receiver);
    }

    @Override
    public void assignChannel(Channel channel, ChannelPoller poller) {
        pollerLoops.put(channel, poller.getEventLoop());
    }

    @Override
    public void close() {
        EventLoops.stop(eventLoops);
    }

    private MessageReceiver getReceiver(Channel channel) {
        return receivers.getOrDefault(channel, DISCARDING_RECEIVER);
    }

    private OutboundLink createLink(LinkKey key) {
        return new OutboundLink(
                settings,
                key.nodeId(),
                key.channel(),
                pollerLoops.getOrDefault(key.channel(), eventLoops.next()),
                () -> getReceiver(key.channel()));
    }
}
