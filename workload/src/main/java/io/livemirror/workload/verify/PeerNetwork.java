package io.livemirror.workload.verify;

import io.livemirror.server.local.LocalClusterOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A TCP proxy for each ordered pair of local nodes. While a node is isolated, its links carry nothing and stay open, as
 * when a network drops packets. The data that was held back arrives late, after the partition.
 */
public final class PeerNetwork implements AutoCloseable {
    private static final int BUFFER_BYTES = 256 << 10;

    private final Map<Integer, Map<Integer, Integer>> proxyPorts = new HashMap<>();
    private final List<ServerSocketChannel> listeners = new ArrayList<>();
    private volatile int isolatedNodeId;

    /** Starts the proxies if {@code isEnabled}. Otherwise the nodes connect directly, which costs less. */
    public PeerNetwork(LocalClusterOptions options, boolean isEnabled) throws IOException {
        for (int fromId = 1; isEnabled && fromId <= options.nodeCount(); fromId++) {
            for (int toId = 1; toId <= options.nodeCount(); toId++) {
                if (fromId != toId) {
                    startProxy(new Link(fromId, toId, options.getPeerPort(toId)));
                }
            }
        }
    }

    private record Link(int fromNodeId, int toNodeId, int targetPort) {}

    /** Returns the port of each proxy, by the ids of the connecting and the accepting node. */
    public Map<Integer, Map<Integer, Integer>> getProxyPorts() {
        return proxyPorts;
    }

    void isolateNode(int nodeId) {
        isolatedNodeId = nodeId;
    }

    synchronized void healPartition() {
        isolatedNodeId = 0;
        notifyAll();
    }

    @Override
    public void close() throws IOException {
        healPartition();
        for (ServerSocketChannel listener : listeners) {
            listener.close();
        }
    }

    private void startProxy(Link link) throws IOException {
        ServerSocketChannel listener =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        listeners.add(listener);
        proxyPorts
                .computeIfAbsent(link.fromNodeId(), _ -> new HashMap<>())
                .put(link.toNodeId(), listener.socket().getLocalPort());
        startThread(() -> {
            while (listener.isOpen()) {
                SocketChannel incoming = listener.accept();
                startThread(() -> forwardConnection(link, incoming));
            }
        });
    }

    private void forwardConnection(Link link, SocketChannel incoming) throws IOException, InterruptedException {
        try (incoming;
                SocketChannel outgoing = SocketChannel.open(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), link.targetPort()))) {
            startThread(() -> copyBytes(link, outgoing, incoming));
            copyBytes(link, incoming, outgoing);
        }
    }

    private void copyBytes(Link link, SocketChannel source, SocketChannel target)
            throws IOException, InterruptedException {
        try (source;
                target) {
            target.setOption(StandardSocketOptions.TCP_NODELAY, true);
            ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
            while (source.read(buffer.clear()) >= 0) {
                awaitConnectivity(link);
                buffer.flip();
                while (buffer.hasRemaining()) {
                    target.write(buffer);
                }
            }
            awaitConnectivity(link);
        }
    }

    private synchronized void awaitConnectivity(Link link) throws InterruptedException {
        while (isolatedNodeId == link.fromNodeId() || isolatedNodeId == link.toNodeId()) {
            wait();
        }
    }

    @FunctionalInterface
    private interface SocketTask {
        void runTask() throws IOException, InterruptedException;
    }

    private static void startThread(SocketTask task) {
        Thread.ofPlatform().name("peer-proxy").daemon().start(() -> {
            try {
                task.runTask();
            } catch (IOException | InterruptedException _) {
                // A node closed the connection or was killed. The task has closed the other side.
            }
        });
    }
}
