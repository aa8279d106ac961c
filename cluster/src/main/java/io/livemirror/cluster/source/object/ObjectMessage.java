package io.livemirror.cluster.source.object;

import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.protocol.transport.WireConstant;
import io.livemirror.storage.object.ObjectName;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** A message about objects of one source. A reply repeats the {@code requestId} of its request. */
record ObjectMessage(Type type, int sourceId, long requestId, List<ObjectName> names) {

    enum Type implements WireConstant {
        /** The sender is about to delete the objects. */
        RELEASE(1),
        /** The same, after the sender has deleted objects without waiting for the receiver's reply. */
        RELEASE_AFTER_TIMEOUT(2),
        /** The sender still references these objects, and has released the other requested ones. */
        REFERENCED(3),
        /** The sender has released the requested objects, and references no other object of the source. */
        UNREFERENCED(4),
        /** The sender references objects of the source. */
        REGISTER(5),
        /** The objects are corrupt or missing. */
        REPAIR(6);

        private static final List<Type> CONSTANTS = List.of(values());

        private final byte wireId;

        Type(int wireId) {
            this.wireId = (byte) wireId;
        }

        static Type readFrom(ByteBuffer message) {
            return WireConstant.readConstant(CONSTANTS, message);
        }

        @Override
        public byte getWireId() {
            return wireId;
        }
    }

    void sendTo(Transport transport, Collection<Integer> nodeIds) {
        byte[] text = names.stream()
                .map(ObjectName::toString)
                .collect(Collectors.joining("\n"))
                .getBytes(StandardCharsets.UTF_8);
        ByteBuffer encoded = ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES + text.length);
        encoded.put(type.getWireId())
                .putInt(sourceId)
                .putLong(requestId)
                .put(text)
                .flip();
        for (int nodeId : nodeIds) {
            if (nodeId != transport.getLocalNodeId()) {
                transport.send(nodeId, Channel.REPAIR, encoded);
            }
        }
    }

    static ObjectMessage decodeMessage(ByteBuffer encoded) {
        return new ObjectMessage(
                Type.readFrom(encoded),
                encoded.getInt(),
                encoded.getLong(),
                StandardCharsets.UTF_8
                        .decode(encoded)
                        .toString()
                        .lines()
                        .map(name -> Objects.requireNonNull(ObjectName.parseName(name)))
                        .toList());
    }
}
