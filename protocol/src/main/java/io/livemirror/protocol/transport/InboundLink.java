package io.livemirror.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers the length-prefixed messages of one connection from a peer, and acknowledges that bytes arrive. */
final class InboundLink extends ByteToMessageDecoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(InboundLink.class);
    private static final long ACKNOWLEDGEMENT_DELAY_MILLIS = 500;
    private static final ChannelOption<Boolean> QUICK_ACKNOWLEDGEMENTS =
            NioChannelOption.of(ExtendedSocketOptions.TCP_QUICKACK);

    private final PeerSettings settings;
    private final Function<Channel, MessageReceiver> receivers;
    private final Function<Channel, @Nullable EventLoop> pollerLoops;
    private @Nullable PeerHandshake handshake;
    private boolean isMoved;
    private volatile boolean isAcknowledgementScheduled;

    InboundLink(
            PeerSettings settings,
            Function<Channel, MessageReceiver> receivers,
            Function<Channel, @Nullable EventLoop> pollerLoops) {
        this.settings = settings;
        this.receivers = receivers;
        this.pollerLoops = pollerLoops;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws ProtocolException {
        scheduleAcknowledgement(context);
        while (input.readableBytes() >= Integer.BYTES && context.channel().isOpen()) {
            int length = input.getInt(input.readerIndex());
            if (length < 0 || length > (handshake == null ? PeerHandshake.MAX_BYTES : Transport.MAX_MESSAGE_BYTES)) {
                throw new ProtocolException("message length %d is invalid".formatted(length));
            }
            if (input.readableBytes() < Integer.BYTES + length) {
                return;
            }
            ByteBuffer message = input.nioBuffer(input.readerIndex() + Integer.BYTES, length);
            input.skipBytes(Integer.BYTES + length);
            if (handshake == null) {
                handshake = PeerHandshake.decode(message, settings);
            } else {
                receivers.apply(handshake.channel()).onMessage(handshake.senderNodeId(), message);
            }
        }
    }

    /** Moves the connection to its channel's poller. The handshake names the channel, so this cannot happen earlier. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        super.channelReadComplete(context);
        EventLoop pollerLoop = handshake == null ? null : pollerLoops.apply(handshake.channel());
        if (pollerLoop != null && !isMoved && context.channel().isOpen()) {
            isMoved = true;
            var _ = context.deregister().addListener(_ -> {
                var _ = pollerLoop.register(context.channel());
            });
        }
    }

    private void scheduleAcknowledgement(ChannelHandlerContext context) {
        if (isAcknowledgementScheduled) {
            return;
        }
        isAcknowledgementScheduled = true;
        // No data flows back that could carry TCP's acknowledgements, so Linux would send one packet for each message.
        // It leaves the delayed mode by itself, which is why this is repeated.
        if (context.channel().isOpen()) {
            context.channel().config().setOption(QUICK_ACKNOWLEDGEMENTS, false);
        }
        var _ = context.executor()
                .schedule(
                        () -> {
                            isAcknowledgementScheduled = false;
                            var _ = context.writeAndFlush(
                                    context.alloc().buffer(1).writeByte(0));
                        },
                        ACKNOWLEDGEMENT_DELAY_MILLIS,
                        TimeUnit.MILLISECONDS);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        if (handshake != null) {
            receivers.apply(handshake.channel()).onDisconnected(handshake.senderNodeId());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (!(error instanceof SocketException)) {
            LOGGER.warn("Closing the peer connection from {}", context.channel().remoteAddress(), error);
        }
        var _ = context.close();
    }
}
