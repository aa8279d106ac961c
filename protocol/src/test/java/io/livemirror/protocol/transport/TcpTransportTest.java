package io.livemirror.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TcpTransportTest {
    private final List<InetSocketAddress> addresses = List.of(findAddress(), findAddress());
    private final BlockingQueue<String> received = new LinkedBlockingQueue<>();
    private final BlockingQueue<Integer> disconnections = new LinkedBlockingQueue<>();
    private final BlockingQueue<Integer> refusals = new LinkedBlockingQueue<>();
    private volatile Thread lastReceivingThread;

    TcpTransportTest() throws IOException {}

    @Test
    void messagesArriveWholeAndInOrder() throws Exception {
        try (TcpTransport first = start("cluster", 1);
                TcpTransport _ = start("cluster", 2)) {
            for (int index = 0; index < 300; index++) {
                first.send(2, Channel.LOG, ByteBuffer.allocate(4).putInt(0, index), ByteBuffer.allocate(index * 1000));
            }
            for (int index = 0; index < 300; index++) {
                assertThat(received.take()).isEqualTo("1:" + index + ":" + index * 1000);
            }
        }
    }

    @Test
    void pollerReadsAndWritesItsChannel() throws Exception {
        ChannelPoller poller = new ChannelPoller();
        poller.bindToCurrentThread();
        try (TcpTransport first = start("cluster", 1);
                TcpTransport second = start("cluster", 2)) {
            first.assignChannel(Channel.LOG, poller);
            second.assignChannel(Channel.LOG, poller);
            for (int index = 0; index < 300; index++) {

                first.send(2, Channel.LOG, ByteBuffer.allocate(4).putInt(0, index), ByteBuffer.allocate(index * 1000));
            }
            receiveUntil(poller, 300);
            assertThat(received)
                    .containsExactlyElementsOf(IntStream.range(0, 300)
                            .mapToObj(index -> "1:" + index + ":" + index * 1000)
                            .toList());
            assertThat(lastReceivingThread).isSameAs(Thread.currentThread());
            assertThat(disconnections).isEmpty();
        } finally {
            poller.closeConnections();
        }
    }

    @RepeatedTest(20)
    void nodesThatConnectAtOnceLoseNothing() throws Exception {
        try (TcpTransport first = start("cluster", 1);
                TcpTransport second = start("cluster", 2)) {
            List<String> messages = new ArrayList<>();
            for (int index = 0; index < 50; index++) {
                first.send(2, Channel.LOG, ByteBuffer.allocate(4).putInt(0, index));
                second.send(1, Channel.LOG, ByteBuffer.allocate(4).putInt(0, index));
            }
            while (messages.size() < 100) {
                messages.add(received.take());
            }
            for (String prefix : List.of("1:", "2:")) {
                assertThat(messages)
                        .filteredOn(message -> message.startsWith(prefix))
                        .containsExactlyElementsOf(IntStream.range(0, 50)
                                .mapToObj(index -> prefix + index + ":0")
                                .toList());
            }
            assertThat(disconnections).isEmpty();
        }
    }

    @Test
    void replyUsesTheConnectionOfItsRequest() throws Exception {
        try (TcpTransport first = start("cluster", 1);
                TcpTransport second =
                        new TcpTransport(new PeerSettings("cluster", 2, addresses.get(1), _ -> null, null, null), 1)) {
            second.register(
                    Channel.CONTROL, (senderNodeId, message) -> second.send(senderNodeId, Channel.LOG, message));
            first.send(2, Channel.CONTROL, ByteBuffer.allocate(4));
            assertThat(received.take()).isEqualTo("2:0:0");
        }
    }

    @Test
    void senderLearnsOfAStoppedPeerAndReconnects() throws Exception {
        try (TcpTransport first = start("cluster", 1)) {
            first.send(2, Channel.LOG, ByteBuffer.allocate(4));
            assertThat(disconnections.take()).isEqualTo(2);
            try (TcpTransport _ = start("cluster", 2)) {
                first.send(2, Channel.LOG, ByteBuffer.allocate(5));
                assertThat(received.take()).isEqualTo("1:0:1");
            }
            assertThat(disconnections.take()).isEqualTo(2);
        }
    }

    @Test
    void nodeOfAnotherClusterIsRefused() throws Exception {
        try (TcpTransport first = start("other", 1);
                TcpTransport _ = start("cluster", 2)) {
            first.send(2, Channel.LOG, ByteBuffer.allocate(4));
            assertThat(disconnections.take()).isEqualTo(2);
            assertThat(received.poll(0, TimeUnit.SECONDS)).isNull();
        }
    }

    @Test
    void connectionThatAProxyClosesCountsAsRefused() throws Exception {
        try (TcpTransport first = start("cluster", 1);
                ServerSocket proxy =
                        new ServerSocket(addresses.get(1).getPort(), 1, InetAddress.getLoopbackAddress())) {
            first.send(2, Channel.LOG, ByteBuffer.allocate(4));
            try (Socket connection = proxy.accept()) {
                assertThat(connection.getInputStream().read()).isNotNegative();
            }
            assertThat(refusals.take()).isEqualTo(2);
        }
    }

    @Test
    void silentPeerDoesNotCountAsRefusing() throws Exception {
        try (TcpTransport first = start("cluster", 1);
                ServerSocket _ = new ServerSocket(addresses.get(1).getPort(), 1, InetAddress.getLoopbackAddress())) {
            first.send(2, Channel.LOG, ByteBuffer.allocate(4));
            assertThat(disconnections.take()).isEqualTo(2);
            assertThat(refusals).isEmpty();
        }
    }

    private void receiveUntil(ChannelPoller poller, int messageCount) {
        while (received.size() < messageCount && !Thread.currentThread().isInterrupted()) {
            poller.receiveMessages(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    private TcpTransport start(String clusterId, int nodeId) throws IOException {
        TcpTransport transport = new TcpTransport(
                new PeerSettings(clusterId, nodeId, addresses.get(nodeId - 1), id -> addresses.get(id - 1), null, null),
                1);
        transport.register(Channel.LOG, new MessageReceiver() {
            @Override
            public void onMessage(int senderNodeId, ByteBuffer message) {
                lastReceivingThread = Thread.currentThread();
                received.add(senderNodeId + ":" + message.getInt() + ":" + message.remaining());
            }

            @Override
            public void onRefused(int peerId) {
                refusals.add(peerId);
            }

            @Override
            public void onDisconnected(int peerId) {
                if (nodeId == 1) {
                    disconnections.add(peerId);
                }
            }
        });
        return transport;
    }

    private static InetSocketAddress findAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new InetSocketAddress(InetAddress.getLoopbackAddress(), socket.getLocalPort());
        }
    }
}
