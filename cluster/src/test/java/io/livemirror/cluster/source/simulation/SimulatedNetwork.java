package io.livemirror.cluster.source.simulation;

import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** Delivers messages between simulated nodes with delay, and optionally with loss, reordering and one-way partitions. */
final class SimulatedNetwork {
    double lossProbability;
    Channel blockedChannel;
    /** Each message of this channel adds a task to {@link #redeliveries} that delivers it again. */
    Channel recordedChannel;

    final List<Runnable> redeliveries = new ArrayList<>();
    double reorderProbability;
    long minimumDelayNanos = 20_000;
    long maximumDelayNanos = Scheduler.MILLISECOND;

    private final Scheduler scheduler;
    private final SortedMap<Integer, Endpoint> endpoints = new TreeMap<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    /** The machines that run without a process. */
    private final Set<Integer> refusingIds = new HashSet<>();

    private final Map<Link, Long> lastDeliveryNanos = new HashMap<>();
    /** The control messages that each node has sent and received. */
    final Map<Integer, Integer> controlMessageCounts = new HashMap<>();

    private record Link(int senderId, int receiverId) {}

    SimulatedNetwork(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns the transport of a new process, whose receivers run on {@code executor}. */
    Transport connect(int nodeId, Executor executor) {
        Endpoint endpoint = new Endpoint(nodeId, executor);
        endpoints.put(nodeId, endpoint);
        refusingIds.remove(nodeId);
        return endpoint;
    }

    /** Removes a node's process. Its peers notice at once only if it closes its connections. */
    void disconnect(int nodeId, boolean closesConnections) {
        endpoints.remove(nodeId);
        if (closesConnections) {
            refusingIds.add(nodeId);
        }
        for (Endpoint peer : endpoints.values()) {
            if (closesConnections && !blockedLinks.contains(new Link(nodeId, peer.nodeId))) {
                long lastMessageNanos = lastDeliveryNanos.getOrDefault(new Link(nodeId, peer.nodeId), 0L);
                scheduler.schedule(
                        Math.max(drawDelayNanos(), lastMessageNanos - scheduler.getNowNanos()),
                        () -> peer.reportRefusal(nodeId));
            }
        }
    }

    /** Loses what {@code senderId} sends to {@code receiverId}. */
    void block(int senderId, int receiverId) {
        blockedLinks.add(new Link(senderId, receiverId));
    }

    void partition(int firstId, int secondId) {
        block(firstId, secondId);
        block(secondId, firstId);
    }

    /** Like {@link #partition}, by a firewall that resets the connections and refuses new ones. */
    void rejectConnections(int firstId, int secondId) {
        partition(firstId, secondId);
        endpoints.get(firstId).reportRefusal(secondId);
        endpoints.get(secondId).reportRefusal(firstId);
    }

    void heal() {
        blockedLinks.clear();
    }

    long drawDelayNanos() {
        return minimumDelayNanos + scheduler.random.nextLong(maximumDelayNanos);
    }

    private final class Endpoint implements Transport {
        final int nodeId;
        final Executor executor;
        final Map<Channel, MessageReceiver> receivers = new EnumMap<>(Channel.class);

        Endpoint(int nodeId, Executor executor) {
            this.nodeId = nodeId;
            this.executor = executor;
        }

        void reportRefusal(int peerId) {
            executor.execute(() -> receivers.values().forEach(receiver -> {
                receiver.onRefused(peerId);
                receiver.onDisconnected(peerId);
            }));
        }

        @Override
        public int getLocalNodeId() {
            return nodeId;
        }

        @Override
        public void register(Channel channel, MessageReceiver receiver) {
            receivers.put(channel, receiver);
        }

        @Override
        public void send(int receiverId, Channel channel, ByteBuffer... parts) {
            Link link = new Link(nodeId, receiverId);
            if (channel == Channel.CONTROL) {
                controlMessageCounts.merge(nodeId, 1, Integer::sum);
                controlMessageCounts.merge(receiverId, 1, Integer::sum);
            }
            if (blockedLinks.contains(link) || channel == blockedChannel || scheduler.drawChance(lossProbability)) {
                return;
            }
            ByteBuffer message = ByteBuffer.allocate(
                    Arrays.stream(parts).mapToInt(ByteBuffer::remaining).sum());
            for (ByteBuffer part : parts) {
                message.put(part.duplicate());
            }
            if (channel == recordedChannel) {
                redeliveries.add(() -> endpoints
                        .get(receiverId)
                        .receivers
                        .get(channel)
                        .onMessage(nodeId, ByteBuffer.wrap(message.array())));
            }
            long deliveryNanos = scheduler.getNowNanos() + drawDelayNanos();
            if (scheduler.drawChance(reorderProbability)) {
                // Long enough to arrive after an election, or after the sender has restarted.
                deliveryNanos += scheduler.random.nextLong(2 * Scheduler.SECOND);
            } else {
                deliveryNanos = lastDeliveryNanos.merge(link, deliveryNanos, Math::max);
            }
            scheduler.schedule(deliveryNanos - scheduler.getNowNanos(), () -> {
                Endpoint target = endpoints.get(receiverId);
                if (target != null) {
                    target.executor.execute(() -> target.receivers.get(channel).onMessage(nodeId, message.flip()));
                } else if (channel == Channel.LOG
                        && refusingIds.contains(receiverId)
                        && !blockedLinks.contains(new Link(receiverId, nodeId))) {
                    executor.execute(() -> receivers.get(channel).onRefused(receiverId));
                }
            });
        }
    }
}
