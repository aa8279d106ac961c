package io.livemirror.protocol.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A {@link Transport} with one TCP connection per peer and {@link TrafficClass}, opened when first used. */
public final class TcpTransport implements Transport, AutoCloseable {
    private record LinkKey(int nodeId, TrafficClass trafficClass) {}

    private static final MessageReceiver DISCARDING_RECEIVER = (_, _) -> {};

    private final PeerSettings settings;
    private final EventLoopGroup eventLoops;
    private final Map<LinkKey, PeerLink> links = new ConcurrentHashMap<>();
    private final Map<Channel, MessageReceiver> receivers = new ConcurrentHashMap<>();
    private final Map<TrafficClass, EventLoop> pollerLoops = new ConcurrentHashMap<>();

    public TcpTransport(PeerSettings settings, int threadCount) throws IOException {
        this.settings = settings;
        eventLoops = EventLoops.createForNode("peer-network", threadCount);
        try {
            Listeners.listen(
                    eventLoops,
                    settings.listenAddress(),
                    settings.serverTls(),
                    socket -> socket.pipeline()
                            .addLast(new PeerConnection(settings, this::getReceiver, this::acceptConnection)));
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
        links.computeIfAbsent(new LinkKey(nodeId, TrafficClass.ofChannel(channel)), this::createLink)
                .send(channel, parts);
    }

    @Override
    public long getQueuedBytes(int nodeId, Channel channel) {
        PeerLink link = links.get(new LinkKey(nodeId, TrafficClass.ofChannel(channel)));
        return link == null ? 0 : link.getQueuedBytes();
    }

    @Override
    public void register(Channel channel, MessageReceiver receiver) {
        receivers.put(channel, receiver);
    }

    @Override
    public void assignChannel(Channel channel, ChannelPoller poller) {
        pollerLoops.put(TrafficClass.ofChannel(channel), poller.getEventLoop());
    }

    @Override
    public void close() {
        EventLoops.stop(eventLoops);
    }

    private MessageReceiver getReceiver(Channel channel) {
        return receivers.getOrDefault(channel, DISCARDING_RECEIVER);
    }

    /** A traffic class without a receiver may yet be assigned to a poller, so its link cannot be created. */
    private void acceptConnection(PeerConnection connection, PeerHandshake handshake) {
        if (receivers.keySet().stream().map(TrafficClass::ofChannel).anyMatch(handshake.trafficClass()::equals)) {
            links.computeIfAbsent(new LinkKey(handshake.senderNodeId(), handshake.trafficClass()), this::createLink)
                    .acceptConnection(connection, handshake);
        } else {
            var _ = connection.getSocket().close();
        }
    }

    private PeerLink createLink(LinkKey key) {
        return new PeerLink(
                settings,
                key.nodeId(),
                key.trafficClass(),
                pollerLoops.getOrDefault(key.trafficClass(), eventLoops.next()),
                this::getReceiver);
    }
}
