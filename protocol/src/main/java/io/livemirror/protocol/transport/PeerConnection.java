package io.livemirror.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection between two nodes. A frame is a length and its content: first a {@link PeerHandshake}, then a channel's
 * id and a message, or nothing as an acknowledgement. It runs on its socket's event loop.
 */
final class PeerConnection extends ByteToMessageDecoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerConnection.class);
    private static final long TICK_MILLIS = 500;

    /** Without this limit, TCP's retransmission backoff would stall a connection long after a partition heals. */
    private static final int MAX_UNANSWERED_TICKS = 6;

    private static final ChannelOption<Boolean> QUICK_ACKNOWLEDGEMENTS =
            NioChannelOption.of(ExtendedSocketOptions.TCP_QUICKACK);

    private final PeerSettings settings;
    private final Function<Channel, MessageReceiver> receivers;
    private final BiConsumer<PeerConnection, PeerHandshake> handshakeListener;
    private io.netty.channel.@Nullable Channel socket;
    private @Nullable PeerHandshake handshake;
    private boolean owesAnswer;
    private boolean awaitsAnswer;
    private int unansweredTickCount;

    PeerConnection(
            PeerSettings settings,
            Function<Channel, MessageReceiver> receivers,
            BiConsumer<PeerConnection, PeerHandshake> handshakeListener) {
        this.settings = settings;
        this.receivers = receivers;
        this.handshakeListener = handshakeListener;
    }

    static ByteBuf createFrame(Channel channel, ByteBuffer... parts) {
        long length = 0;
        for (ByteBuffer part : parts) {
            length += part.remaining();
        }
        if (length > Transport.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "message length=%d exceeds MAX_MESSAGE_BYTES=%d".formatted(length, Transport.MAX_MESSAGE_BYTES));
        }
        ByteBuf frame = ByteBufAllocator.DEFAULT
                .directBuffer(Integer.BYTES + 1 + (int) length)
                .writeInt(1 + (int) length)
                .writeByte(channel.getWireId());
        for (ByteBuffer part : parts) {
            frame.writeBytes(part.duplicate());
        }
        return frame;
    }

    io.netty.channel.Channel getSocket() {
        return Objects.requireNonNull(socket);
    }

    void sendHandshake(PeerHandshake own) {
        ByteBuffer content = own.encode();
        var _ = getSocket()
                .writeAndFlush(getSocket()
                        .alloc()
                        .buffer()
                        .writeInt(content.remaining())
                        .writeBytes(content));
    }

    /** Starts checking that the peer answers. It counts ticks, so a pause of this process closes nothing. */
    void startTimer() {
        Future<?> timer =
                getSocket().eventLoop().scheduleWithFixedDelay(this::onTick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
        var _ = getSocket().closeFuture().addListener(_ -> timer.cancel(false));
    }

    void flushFrames() {
        owesAnswer = false;
        awaitsAnswer = true;
        getSocket().flush();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        socket = context.channel();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws ProtocolException {
        awaitsAnswer = false;
        unansweredTickCount = 0;
        while (input.readableBytes() >= Integer.BYTES && context.channel().isOpen()) {
            int length = input.getInt(input.readerIndex());
            if (length < 0
                    || length > (handshake == null ? PeerHandshake.MAX_BYTES : 1 + Transport.MAX_MESSAGE_BYTES)) {
                throw new ProtocolException("message length %d is invalid".formatted(length));
            }
            owesAnswer |= length > 0;
            if (input.readableBytes() < Integer.BYTES + length) {
                return;
            }
            ByteBuffer content = input.nioBuffer(input.readerIndex() + Integer.BYTES, length);
            input.skipBytes(Integer.BYTES + length);
            if (handshake == null) {
                handshake = PeerHandshake.decode(content, settings);
                handshakeListener.accept(this, handshake);
            } else if (length > 0) {
                receivers.apply(Channel.readFrom(content)).onMessage(handshake.senderNodeId(), content.slice());
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (!(error instanceof SocketException)) {
            LOGGER.warn("Closing the peer connection with {}", context.channel().remoteAddress(), error);
        }
        var _ = context.close();
    }

    private void onTick() {
        if (awaitsAnswer && ++unansweredTickCount > MAX_UNANSWERED_TICKS) {
            var _ = getSocket().close();
        } else if (getSocket().isOpen()) {
            // TCP's acknowledgements should wait for data to carry them. Linux leaves that mode by itself.
            getSocket().config().setOption(QUICK_ACKNOWLEDGEMENTS, false);
            if (owesAnswer) {
                owesAnswer = false;
                var _ = getSocket()
                        .writeAndFlush(getSocket().alloc().buffer(Integer.BYTES).writeInt(0));
            }
        }
    }
}
