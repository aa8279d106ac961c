package io.livemirror.query;

import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/** Connects query services in one process. One thread delivers all messages, which can be dropped or held. */
final class TestNetwork implements AutoCloseable {
    private final ExecutorService deliveryThread = Executors.newSingleThreadExecutor();
    private final Map<Integer, MessageReceiver> receivers = new ConcurrentHashMap<>();
    private final Map<Integer, MessageReceiver> pinReceivers = new ConcurrentHashMap<>();
    private volatile Predicate<Message> dropRule = _ -> false;
    final Queue<Message> sentMessages = new ConcurrentLinkedQueue<>();

    /** The type is null for a message about a lease. {@code id} is that of the fragment or the request. */
    record Message(int senderId, int receiverId, MessageType type, long id, int length) {
        boolean involvesNode(int nodeId) {
            return senderId == nodeId || receiverId == nodeId;
        }
    }

    void dropMessages(Predicate<Message> rule) {
        dropRule = rule;
    }

    void reportDisconnection(int nodeId) {
        CompletableFuture.runAsync(
                        () -> receivers.values().forEach(receiver -> receiver.onDisconnected(nodeId)), deliveryThread)
                .join();
    }

    Transport connectNode(int localNodeId) {
        return new Transport() {
            @Override
            public int getLocalNodeId() {
                return localNodeId;
            }

            @Override
            public void send(int nodeId, Channel channel, ByteBuffer... parts) {
                ByteBuffer content = ByteBuffer.allocate(
                        Arrays.stream(parts).mapToInt(ByteBuffer::remaining).sum());
                Arrays.stream(parts).forEach(part -> content.put(part.duplicate()));
                content.flip();
                ByteBuffer header = content.duplicate();
                MessageType type = channel == Channel.PIN ? null : MessageType.readFrom(header);
                Message message =
                        new Message(localNodeId, nodeId, type, type == null ? 0 : header.getLong(), content.limit());
                sentMessages.add(message);
                synchronized (deliveryThread) {
                    if (!deliveryThread.isShutdown() && !dropRule.test(message)) {
                        deliveryThread.execute(() -> (channel == Channel.PIN ? pinReceivers : receivers)
                                .get(nodeId)
                                .onMessage(localNodeId, content));
                    }
                }
            }

            @Override
            public void register(Channel channel, MessageReceiver receiver) {
                (channel == Channel.PIN ? pinReceivers : receivers).put(localNodeId, receiver);
            }
        };
    }

    @Override
    public void close() {
        synchronized (deliveryThread) {
            deliveryThread.shutdownNow();
        }
    }
}
