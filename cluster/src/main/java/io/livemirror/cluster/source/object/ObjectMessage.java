package io.livemirror.cluster.source.object;

import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.storage.object.ObjectName;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A message about objects of one source. A reply repeats the {@code requestId} of its request. */
record ObjectMessage(Type type, int sourceId, long requestId, List<ObjectName> names) {
    private static final int NAME_BYTES = 2 * Long.BYTES + 1;

    enum Type {
        /** The sender is about to delete the objects. */
        RELEASE,
        /** The same, after the sender has deleted objects without waiting for the receiver's reply. */
        RELEASE_AFTER_TIMEOUT,
        /** The sender still references these objects, and has released the other requested ones. */
        REFERENCED,
        /** The sender has released the requested objects, and references no other object of the source. */
        UNREFERENCED,
        /** The sender references objects of the source. */
        REGISTER,
        /** The objects are corrupt or missing. */
        REPAIR
    }

    @SuppressWarnings("EnumOrdinal") // All nodes run one release.
    void sendTo(Transport transport, Collection<Integer> nodeIds) {
        ByteBuffer encoded = ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES + names.size() * NAME_BYTES);
        encoded.put((byte) type.ordinal()).putInt(sourceId).putLong(requestId);
        names.forEach(name -> encoded.putLong(name.uploadTerm())
                .putLong(name.number())
                .put((byte) name.kind().ordinal()));
        encoded.flip();
        for (int nodeId : nodeIds) {
            if (nodeId != transport.getLocalNodeId()) {
                transport.send(nodeId, Channel.REPAIR, encoded);
            }
        }
    }

    static ObjectMessage decodeMessage(ByteBuffer encoded) {
        ObjectMessage message =
                new ObjectMessage(Type.values()[encoded.get()], encoded.getInt(), encoded.getLong(), new ArrayList<>());
        while (encoded.hasRemaining()) {
            message.names.add(
                    new ObjectName(encoded.getLong(), encoded.getLong(), ObjectName.Kind.values()[encoded.get()]));
        }
        return message;
    }
}
