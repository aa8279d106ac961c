package io.livemirror.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers the length-prefixed messages of one connection from a peer, and acknowledges that bytes arrive. */
final class InboundLink extends ByteToMessageDecoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(InboundLink.class);
    private static final long ACKNOWLEDGEMENT_DELAY_MILLIS = 500;

    private final PeerSettings settings;
    private final Function<Channel, MessageReceiver> receivers;
    private @Nullable PeerHandshake handshake;
    private boolean isAcknowledgementScheduled;

    InboundLink(PeerSettings settings, Function<Channel, MessageReceiver> receivers) {
        this.settings = settings;
        this.receivers = receivers;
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

    private void scheduleAcknowledgement(ChannelHandlerContext context) {
        if (isAcknowledgementScheduled) {
            return;
        }
        isAcknowledgementScheduled = true;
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
