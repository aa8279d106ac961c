package io.livemirror.log.raft;

import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Collects the messages of all groups during a cycle, and sends one transport message per node. */
final class Outbox {
    private static final int MAX_COALESCED_BYTES = 1 << 20;

    private final Transport transport;
    private final SortedMap<Integer, Destination> destinations = new TreeMap<>();
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    private static final class Destination {
        final List<Message> messages = new ArrayList<>();
        int maximumBytes;
    }

    Outbox(Transport transport) {
        this.transport = transport;
    }

    void send(int nodeId, Message message) {
        Destination destination = destinations.computeIfAbsent(nodeId, _ -> new Destination());
        destination.messages.add(message);
        destination.maximumBytes += MessageCodec.computeMaximumBytes(message);
        if (destination.maximumBytes >= MAX_COALESCED_BYTES) {
            flushDestination(nodeId, destination);
        }
    }

    void flush() {
        destinations.forEach(this::flushDestination);
    }

    private void flushDestination(int nodeId, Destination destination) {
        if (destination.messages.isEmpty()) {
            return;
        }
        if (buffer.capacity() < destination.maximumBytes) {
            buffer = ByteBuffer.allocate(destination.maximumBytes + destination.maximumBytes / 2);
        }
        MessageCodec.encode(destination.messages, buffer.clear());
        transport.send(nodeId, Channel.LOG, buffer.flip());
        destination.messages.clear();
        destination.maximumBytes = 0;
    }
}
