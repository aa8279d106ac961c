package io.livemirror.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.ingest.ConnectionAttempt;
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
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The server leaves the first stream request unanswered. */
class SourceSenderTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final EventLoopGroup eventLoop = EventLoops.create("test-server", 1);
    private final List<ConnectionAttempt> attempts = new CopyOnWriteArrayList<>();

    private final AtomicBoolean dropsNextConnection = new AtomicBoolean();

    private volatile String firstRedirectAddress;

    @AfterEach
    void stopServer() {
        EventLoops.stop(eventLoop);
    }

    @Test
    void retryOfAnUnansweredRequestIsALaterAttemptOfTheSameSender() {
        assertThat(sendHeartbeat(false)).isTrue();
        assertThat(attempts.getFirst().precedes(attempts.getLast())).isTrue();
    }

    @Test
    void firstContactIsRetried() {
        dropsNextConnection.set(true);
        assertThat(sendHeartbeat(false)).isTrue();
    }

    @Test
    void silentLeaderIsNotTriedTwiceInARow() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            String silentAddress = "127.0.0.1:" + silent.getLocalPort();
            firstRedirectAddress = silentAddress;
            try (IngestClient client = IngestClient.connect(List.of(startServer(false), silentAddress))) {
                client.openSource("shard").close();
            }
        }
        // The redirect, the silent node, and the first node again.
        assertThat(attempts.getLast().attemptNumber() - attempts.getFirst().attemptNumber())
                .isEqualTo(2);
    }

    @Test
    void takeoverByAnotherSenderIsAnError() {
        assertThatThrownBy(() -> sendHeartbeat(true)).hasMessageContaining("taken over");
    }

    @Test
    void writersUseAllNetworkThreads() {
        assumeTrue(Runtime.getRuntime().availableProcessors() >= 4, "the client has one network thread");
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        try (IngestClient client = IngestClient.connect(List.of(startServer(false)))) {
            for (int index = 0; index < 4; index++) {
                client.openSource("shard_" + index, (_, _) -> threads.add(Thread.currentThread()));
            }
        }
        assertThat(threads).hasSize(Math.min(4, Runtime.getRuntime().availableProcessors() / 2));
    }

    private String startServer(boolean reportsTakeover) {
        InetSocketAddress address = (InetSocketAddress) new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel socket) {
                        socket.pipeline().addLast(IngestCodec.createForServer(), new ServerHandler(reportsTakeover));
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
        return "127.0.0.1:" + address.getPort();
    }

    private boolean sendHeartbeat(boolean reportsTakeover) {
        try (IngestClient client = IngestClient.connect(List.of(startServer(reportsTakeover)));
                SourceWriter writer = client.openSource("shard")) {
            writer.heartbeat(1);
            return writer.awaitSaved(TIMEOUT);
        }
    }

    private final class ServerHandler extends SimpleChannelInboundHandler<IngestMessage> {
        private final boolean reportsTakeover;

        ServerHandler(boolean reportsTakeover) {
            this.reportsTakeover = reportsTakeover;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, IngestMessage message) {
            if (!(message instanceof IngestMessage.Request request)) {
                var _ = context.writeAndFlush(
                        reportsTakeover
                                ? new IngestMessage.Failure(SqlState.OBJECT_IN_USE.getCode(), "taken over")
                                : new IngestMessage.Progress(0, 1, 1));
            } else if (!request.opensStream()) {
                var _ = !dropsNextConnection.getAndSet(false)
                        ? context.writeAndFlush(new IngestMessage.Description(List.of(), List.of(), Map.of()))
                        : context.close();
            } else {
                attempts.add(request.attempt());
                if (attempts.size() > 1) {
                    var _ = context.writeAndFlush(new IngestMessage.Progress(0, 0, 0));
                } else if (firstRedirectAddress != null) {
                    var _ = context.writeAndFlush(new IngestMessage.Redirect(firstRedirectAddress));
                }
            }
        }
    }
}
