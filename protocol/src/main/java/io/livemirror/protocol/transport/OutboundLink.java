package io.livemirror.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one channel's messages to one peer. It connects on demand. All but {@link #send} runs on one event loop. */
final class OutboundLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutboundLink.class);
    private static final long MAX_QUEUED_BYTES = Transport.MAX_MESSAGE_BYTES + (32L << 20);
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final long RECONNECT_DELAY_MILLIS = 50;
    /** Without this limit, TCP's retransmission backoff would stall a connection long after a partition heals. */
    private static final long ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 3000;

    private final PeerSettings settings;
    private final PeerHandshake handshake;
    private final EventLoop eventLoop;
    private final Supplier<MessageReceiver> receiver;
    private final Queue<ByteBuf> queue = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
    private io.netty.channel.@Nullable Channel connection;
    private boolean isConnecting;
    private boolean isAwaitingAcknowledgement;
    private long acknowledgementCount;

    OutboundLink(
            PeerSettings settings,
            int nodeId,
            Channel channel,
            EventLoop eventLoop,
            Supplier<MessageReceiver> receiver) {
        this.settings = settings;
        this.handshake = new PeerHandshake(settings.clusterId(), settings.localNodeId(), nodeId, channel);
        this.eventLoop = eventLoop;
        this.receiver = receiver;
    }

    void send(ByteBuffer... parts) {
        ByteBuf frame = createFrame(parts);
        queuedBytes.addAndGet(frame.readableBytes());
        queue.add(frame);
        if (isDrainScheduled.compareAndSet(false, true)) {
            try {
                eventLoop.execute(this::drainQueue);
            } catch (RejectedExecutionException e) {
                LOGGER.debug("Dropped a message to node {}: the transport is closed", handshake.receiverNodeId());
            }
        }
    }

    private static ByteBuf createFrame(ByteBuffer... parts) {
        long length = 0;
        for (ByteBuffer part : parts) {
            length += part.remaining();
        }
        if (length > Transport.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "message length=%d exceeds MAX_MESSAGE_BYTES=%d".formatted(length, Transport.MAX_MESSAGE_BYTES));
        }
        ByteBuf frame = ByteBufAllocator.DEFAULT
                .directBuffer(Integer.BYTES + (int) length)
                .writeInt((int) length);
        for (ByteBuffer part : parts) {
            frame.writeBytes(part.duplicate());
        }
        return frame;
    }

    private void drainQueue() {
        isDrainScheduled.set(false);
        if (queuedBytes.get() > MAX_QUEUED_BYTES) {
            LOGGER.warn(
                    "Node {} reads {} messages too slowly; dropping them",
                    handshake.receiverNodeId(),
                    handshake.channel());
            if (connection == null) {
                dropQueue();
            } else {
                var _ = connection.close();
            }
        } else if (connection != null) {
            writeQueue(connection);
        } else if (!isConnecting && !queue.isEmpty()) {
            connect();
        }
    }

    private void writeQueue(io.netty.channel.Channel socket) {
        for (ByteBuf frame = queue.poll(); frame != null; frame = queue.poll()) {
            int byteCount = frame.readableBytes();
            var _ = socket.write(frame).addListener(_ -> queuedBytes.addAndGet(-byteCount));
            expectAcknowledgement(socket);
        }
        socket.flush();
    }

    private void expectAcknowledgement(io.netty.channel.Channel socket) {
        if (isAwaitingAcknowledgement) {
            return;
        }
        isAwaitingAcknowledgement = true;
        long countAtSend = acknowledgementCount;
        var _ = eventLoop.schedule(
                () -> {
                    if (acknowledgementCount == countAtSend) {
                        var _ = socket.close();
                    }
                },
                ACKNOWLEDGEMENT_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    private void connect() {
        isConnecting = true;
        InetSocketAddress address = settings.peerAddresses().apply(handshake.receiverNodeId());
        if (address == null) {
            handleDisconnection();
            return;
        }
        ChannelFuture attempt = Connectors.connect(
                eventLoop, address, settings.clientTls(), CONNECT_TIMEOUT_MILLIS, new AcknowledgementHandler());
        var _ = attempt.addListener(_ -> {
            if (!attempt.isSuccess()) {
                if (attempt.cause() instanceof ConnectException
                        && !(attempt.cause() instanceof ConnectTimeoutException)) {
                    receiver.get().onRefused(handshake.receiverNodeId());
                }
                handleDisconnection();
                return;
            }
            connection = attempt.channel();
            isAwaitingAcknowledgement = false;
            var _ = attempt.channel().closeFuture().addListener(_ -> handleDisconnection());
            var _ = attempt.channel().write(createFrame(handshake.encode()));
            drainQueue();
        });
    }

    private void handleDisconnection() {
        connection = null;
        dropQueue();
        if (!eventLoop.isShuttingDown()) {
            var _ = eventLoop.schedule(
                    () -> {
                        isConnecting = false;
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
        receiver.get().onDisconnected(handshake.receiverNodeId());
    }

    private final class AcknowledgementHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object acknowledgement) {
            ReferenceCountUtil.release(acknowledgement);
            acknowledgementCount++;
            isAwaitingAcknowledgement = false;
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            LOGGER.info(
                    "The {} connection to node {} failed: {}",
                    handshake.channel(),
                    handshake.receiverNodeId(),
                    error.toString());
            var _ = context.close();
        }
    }
}
