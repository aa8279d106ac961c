package io.livemirror.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.ingest.IngestCodec;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.transport.EventLoops;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The server leaves the first stream request unanswered, and answers the first batches with a takeover. */
class SourceSenderTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final EventLoopGroup eventLoop = EventLoops.create("test-server", 1);
    private boolean hasDroppedRequest;
    private volatile int remainingTakeoverCount;

    @AfterEach
    void stopServer() {
        EventLoops.stop(eventLoop);
    }

    @Test
    void takeoverByItsOwnLateRequestIsRetried() {
        assertThat(sendHeartbeat(1)).isTrue();
    }

    @Test
    void takeoverByAnotherSenderIsAnError() {
        assertThatThrownBy(() -> sendHeartbeat(Integer.MAX_VALUE)).hasMessageContaining("taken over");
    }

    private boolean sendHeartbeat(int takeoverCount) {
        remainingTakeoverCount = takeoverCount;
        InetSocketAddress address = (InetSocketAddress) new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel socket) {
                        socket.pipeline().addLast(IngestCodec.createForServer(), new ServerHandler());
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
        try (IngestClient client = IngestClient.connect(List.of("127.0.0.1:" + address.getPort()));
                SourceWriter writer = client.openSource("shard")) {
            writer.heartbeat(1);
            return writer.awaitSaved(TIMEOUT);
        }
    }

    private final class ServerHandler extends SimpleChannelInboundHandler<IngestMessage> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, IngestMessage message) {
            if (!(message instanceof IngestMessage.Request request)) {
                int takeoverCount = remainingTakeoverCount;
                remainingTakeoverCount = takeoverCount - 1;
                var _ = context.writeAndFlush(
                        takeoverCount > 0
                                ? new IngestMessage.Failure(SqlState.OBJECT_IN_USE.getCode(), "taken over")
                                : new IngestMessage.Progress(0, 1, 1));
            } else if (!request.opensStream()) {
                var _ = context.writeAndFlush(new IngestMessage.Description(List.of(), List.of(), Map.of()));
            } else if (hasDroppedRequest) {
                var _ = context.writeAndFlush(new IngestMessage.Progress(0, 0, 0));
            } else {
                hasDroppedRequest = true;
            }
        }
    }
}
