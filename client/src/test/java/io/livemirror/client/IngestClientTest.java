package io.livemirror.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.protocol.ingest.IngestCodec;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.transport.EventLoops;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IngestClientTest {
    private static final IngestMessage.Description DESCRIPTION =
            new IngestMessage.Description(List.of(), List.of(), Map.of());

    private final EventLoopGroup eventLoops = EventLoops.create("test-server", 1);
    private final AtomicInteger requestCount = new AtomicInteger();
    private volatile boolean sendsDirectoryBeforeClosing;

    @AfterEach
    void stopServer() {
        EventLoops.stop(eventLoops);
    }

    @Test
    void firstContactIsRetried() {
        try (IngestClient client = connectToServer(requestNumber -> requestNumber == 3)) {
            assertThat(client.describeCluster()).isEqualTo(DESCRIPTION);
        }
    }

    @Test
    void firstContactFailsAfterThreeAttempts() {
        try (IngestClient client = connectToServer(requestNumber -> requestNumber > 3)) {
            assertThatThrownBy(client::describeCluster).hasMessageContaining("cannot reach any node: 127.0.0.1:");
        }
    }

    @Test
    void firstContactWithANodeThatLacksAMajorityIsRetriedForLonger() {
        sendsDirectoryBeforeClosing = true;
        try (IngestClient client = connectToServer(requestNumber -> requestNumber > 5)) {
            assertThat(client.describeCluster()).isEqualTo(DESCRIPTION);
        }
    }

    @Test
    void laterOutageIsRetriedForLonger() {
        try (IngestClient client = connectToServer(requestNumber -> requestNumber == 1 || requestNumber > 6)) {
            client.describeCluster();

            assertThat(client.describeCluster()).isEqualTo(DESCRIPTION);
            assertThat(requestCount).hasValueGreaterThan(6);
        }
    }

    @Test
    void descriptionComesFromANodeWithTheNewestCatalog() {
        IngestMessage.Description newest = new IngestMessage.Description(List.of(), List.of(), Map.of(7, Map.of()));
        Map<Integer, String> addresses = Map.of(1, "127.0.0.1:1", 2, "127.0.0.1:1", 3, "127.0.0.1:1");
        List<String> servers = List.of(
                startServer(new IngestMessage.Directory(1, addresses, 0, 4, null, 2), DESCRIPTION, _ -> true),
                startServer(new IngestMessage.Directory(2, addresses, 0, 5, null, 2), newest, _ -> true));
        try (IngestClient client = IngestClient.connect(servers)) {
            assertThat(client.describeCluster()).isEqualTo(newest);
        }
    }

    @Test
    void senderRefusesASessionWithAnotherCluster() {
        String otherServer =
                startServer(new IngestMessage.Directory(2, Map.of(), 0, 1, "copy", 2), DESCRIPTION, _ -> true);
        String server = startServer(
                new IngestMessage.Directory(1, Map.of(2, otherServer), 7, 1, "original", 2), DESCRIPTION, _ -> true);
        try (IngestClient client = IngestClient.connect(List.of(server))) {
            assertThatThrownBy(() -> client.openSource("shard_1")).hasMessageContaining("belongs to another cluster");
        }
    }

    @Test
    void descriptionDoesNotComeFromAnotherClusterWithANewerCatalog() {
        IngestMessage.Description other = new IngestMessage.Description(List.of(), List.of(), Map.of(7, Map.of()));
        Map<Integer, String> addresses = Map.of(1, "127.0.0.1:1", 2, "127.0.0.1:1");
        List<String> servers = List.of(
                startServer(new IngestMessage.Directory(1, addresses, 0, 4, "original", 2), DESCRIPTION, _ -> true),
                startServer(new IngestMessage.Directory(2, addresses, 0, 5, "copy", 2), other, _ -> true));
        try (IngestClient client = IngestClient.connect(servers)) {
            assertThat(client.describeCluster()).isEqualTo(DESCRIPTION);
        }
    }

    @Test
    void descriptionComesFromANodeThatOnlyASessionHasAdvertised() {
        IngestMessage.Directory directory = new IngestMessage.Directory(1, Map.of(4, "127.0.0.1:4"), 0, 1, null, 2);
        Connector connector = new Connector(ClientOptions.forServers(List.of("127.0.0.1:1")));

        new SenderLoop(eventLoops.next(), connector).recordDescription(directory);

        assertThat(connector.getServers()).containsExactly("127.0.0.1:1", "127.0.0.1:4");
    }

    @Test
    void nodeThatHasAnsweredIsAskedFirst() {
        AtomicInteger refusalCount = new AtomicInteger();
        IngestMessage.Directory directory = new IngestMessage.Directory(1, Map.of(), 0, 1, null, 2);
        List<String> servers = List.of(
                startServer(directory, DESCRIPTION, _ -> refusalCount.incrementAndGet() < 0),
                startServer(directory, DESCRIPTION, _ -> true));
        try (IngestClient client = IngestClient.connect(servers)) {
            client.describeCluster();
            int expectedCount = refusalCount.get();
            client.describeCluster();

            assertThat(refusalCount).hasValue(expectedCount);
        }
    }

    private IngestClient connectToServer(IntPredicate isAnswered) {
        return IngestClient.connect(
                List.of(startServer(new IngestMessage.Directory(1, Map.of(), 0, 1, null, 2), DESCRIPTION, isAnswered)));
    }

    /** Starts a server that closes the connection unless {@code isAnswered} accepts the request's number, counted from 1. */
    private String startServer(IngestMessage.Directory directory, IngestMessage description, IntPredicate isAnswered) {
        Channel listener = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel socket) {
                        socket.pipeline()
                                .addLast(
                                        IngestCodec.createForServer(),
                                        new RequestHandler(directory, description, isAnswered));
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel();
        // Loading the JSON codec takes seconds on a busy machine, which must not count against the client's timeout.
        EmbeddedChannel codec = new EmbeddedChannel(IngestCodec.createForClient());
        codec.writeOutbound(DESCRIPTION);
        codec.writeInbound(codec.outboundMessages().remove());
        return "127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<IngestMessage.Request> {
        private final IntPredicate isAnswered;

        private final IngestMessage.Directory directory;
        private final IngestMessage description;

        RequestHandler(IngestMessage.Directory directory, IngestMessage description, IntPredicate isAnswered) {
            this.directory = directory;
            this.description = description;
            this.isAnswered = isAnswered;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, IngestMessage.Request request) {
            if (isAnswered.test(requestCount.incrementAndGet())) {
                var _ = context.write(directory);
                var _ = context.writeAndFlush(description);
            } else if (sendsDirectoryBeforeClosing) {
                var _ = context.writeAndFlush(directory).addListener(ChannelFutureListener.CLOSE);
            } else {
                var _ = context.close();
            }
        }
    }
}
