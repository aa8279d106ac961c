package io.livemirror.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one connection of a traffic class to one peer, which either side opens on demand. If both do at once, that of the
 * lower node id is kept. All but {@link #send} and {@link #acceptConnection} runs on one event loop.
 */
final class PeerLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
    private static final long MAX_QUEUED_BYTES = Transport.MAX_MESSAGE_BYTES + (32L << 20);
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final long HANDSHAKE_TIMEOUT_MILLIS = 3000;
    private static final long RECONNECT_DELAY_MILLIS = 50;

    private final PeerSettings settings;
    private final int peerId;
    private final TrafficClass trafficClass;
    private final EventLoop eventLoop;
    private final Function<Channel, MessageReceiver> receivers;
    private final Queue<ByteBuf> queue = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
    private @Nullable PeerConnection established;
    private io.netty.channel.@Nullable Channel attempt;
    /** The peer's connection, which is used if this node's attempt fails. */
    private @Nullable PeerConnection standby;

    private long attemptId;
    private long abandonedPeerAttemptId;
    private boolean isDelayed;

    PeerLink(
            PeerSettings settings,
            int peerId,
            TrafficClass trafficClass,
            EventLoop eventLoop,
            Function<Channel, MessageReceiver> receivers) {
        this.settings = settings;
        this.peerId = peerId;
        this.trafficClass = trafficClass;
        this.eventLoop = eventLoop;
        this.receivers = receivers;
    }

    void send(Channel channel, ByteBuffer... parts) {
        ByteBuf frame = PeerConnection.createFrame(channel, parts);
        queuedBytes.addAndGet(frame.readableBytes());
        queue.add(frame);
        if (isDrainScheduled.compareAndSet(false, true)) {
            try {
                eventLoop.execute(this::drainQueue);
            } catch (RejectedExecutionException e) {
                LOGGER.debug("Dropped a message to node {}: the transport is closed", peerId);
            }
        }
    }

    long getQueuedBytes() {
        return queuedBytes.get();
    }

    /** Takes over a connection that the peer has opened. The peer sends nothing more until it is answered. */
    void acceptConnection(PeerConnection connection, PeerHandshake handshake) {
        var _ = connection.getSocket().deregister().addListener(_ -> {
            var _ = eventLoop.register(connection.getSocket()).addListener(registration -> {
                if (registration.isSuccess()) {
                    chooseConnection(connection, handshake.attemptId());
                }
            });
        });
    }

    private void chooseConnection(PeerConnection accepted, long peerAttemptId) {
        if (peerAttemptId == abandonedPeerAttemptId) {
            var _ = accepted.getSocket().close();
        } else if (attempt != null && settings.localNodeId() < peerId) {
            replaceStandby(accepted);
        } else {
            accepted.sendHandshake(createHandshake());
            establishConnection(accepted);
        }
    }

    private void establishConnection(PeerConnection connection) {
        io.netty.channel.Channel ownAttempt = attempt;
        PeerConnection previous = established;
        attempt = null;
        established = connection;
        replaceStandby(null);
        if (ownAttempt != null && !ownAttempt.equals(connection.getSocket())) {
            var _ = ownAttempt.close();
        }
        if (previous != null) {
            var _ = previous.getSocket().close();
            notifyReceivers(receiver -> receiver.onDisconnected(peerId));
        }
        connection.startTimer();
        var _ = connection.getSocket().closeFuture().addListener(_ -> {
            if (connection.equals(established)) {
                established = null;
                handleDisconnection();
            }
        });
        drainQueue();
    }

    private void replaceStandby(@Nullable PeerConnection connection) {
        if (standby != null && !standby.equals(established)) {
            var _ = standby.getSocket().close();
        }
        standby = connection;
    }

    private void drainQueue() {
        isDrainScheduled.set(false);
        if (queuedBytes.get() > MAX_QUEUED_BYTES) {
            LOGGER.warn("Node {} reads {} messages too slowly; dropping them", peerId, trafficClass);
            if (established == null) {
                dropQueue();
            } else {
                var _ = established.getSocket().close();
            }
        } else if (established != null && !queue.isEmpty()) {
            writeQueue(established);
        } else if (established == null && attempt == null && !isDelayed && !queue.isEmpty()) {
            connect();
        }
    }

    private void writeQueue(PeerConnection connection) {
        for (ByteBuf frame = queue.poll(); frame != null; frame = queue.poll()) {
            int byteCount = frame.readableBytes();
            var _ = connection.getSocket().write(frame).addListener(_ -> queuedBytes.addAndGet(-byteCount));
        }
        connection.flushFrames();
    }

    private void connect() {
        InetSocketAddress address = settings.peerAddresses().apply(peerId);
        if (address == null) {
            handleDisconnection();
            return;
        }
        attemptId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        PeerConnection connection = new PeerConnection(settings, receivers, (answered, reply) -> {
            abandonedPeerAttemptId = reply.attemptId();
            establishConnection(answered);
        });
        ChannelFuture connecting =
                Connectors.connect(eventLoop, address, settings.clientTls(), CONNECT_TIMEOUT_MILLIS, connection);
        io.netty.channel.Channel socket = connecting.channel();
        attempt = socket;
        var _ = eventLoop.schedule(() -> failAttempt(socket, false), HANDSHAKE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        var _ = connecting.addListener(_ -> {
            if (connecting.isSuccess()) {
                connection.sendHandshake(createHandshake());
                // A proxy accepts a connection to a process that has ended, and then closes it.
                var _ = socket.closeFuture().addListener(_ -> failAttempt(socket, true));
            } else {
                Throwable cause = connecting.cause();
                failAttempt(socket, cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException));
            }
        });
    }

    private void failAttempt(io.netty.channel.Channel socket, boolean isRefused) {
        if (!socket.equals(attempt)) {
            return;
        }
        attempt = null;
        if (socket.isRegistered()) {
            var _ = socket.close();
        }
        PeerConnection accepted = standby;
        if (accepted != null && accepted.getSocket().isOpen()) {
            accepted.sendHandshake(createHandshake());
            establishConnection(accepted);
            return;
        }
        if (isRefused) {
            notifyReceivers(receiver -> receiver.onRefused(peerId));
        }
        handleDisconnection();
    }

    private void handleDisconnection() {
        dropQueue();
        if (!eventLoop.isShuttingDown()) {
            isDelayed = true;
            var _ = eventLoop.schedule(
                    () -> {
                        isDelayed = false;
                        drainQueue();
                    },
                    RECONNECT_DELAY_MILLIS,
                    TimeUnit.MILLISECONDS);
        }
    }

    private void dropQueue() {
        for (ByteBuf frame = queue.poll(); frame != null; frame = queue.poll()) {
            queuedBytes.addAndGet(-frame.readableBytes());
            frame.release();
        }
        notifyReceivers(receiver -> receiver.onDisconnected(peerId));
    }

    private void notifyReceivers(Consumer<MessageReceiver> event) {
        for (Channel channel : Channel.values()) {
            if (TrafficClass.ofChannel(channel) == trafficClass) {
                event.accept(receivers.apply(channel));
            }
        }
    }

    private PeerHandshake createHandshake() {
        return new PeerHandshake(settings.clusterId(), settings.localNodeId(), peerId, trafficClass, attemptId);
    }
}
