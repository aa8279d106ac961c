package io.livemirror.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * The first frame in each direction of a connection between nodes.
 *
 * @param attemptId identifies the sender's latest attempt to connect. In a reply, the sender has given that attempt up.
 */
record PeerHandshake(
        String clusterId, int senderNodeId, int receiverNodeId, TrafficClass trafficClass, long attemptId) {
    static final int MAX_BYTES = 256;

    private static final int PROTOCOL_VERSION = 2;

    ByteBuffer encode() {
        return ByteBuffer.allocate(MAX_BYTES)
                .putInt(PROTOCOL_VERSION)
                .putInt(FeatureRange.SUPPORTED.lowestLevel())
                .putInt(FeatureRange.SUPPORTED.highestLevel())
                .putInt(senderNodeId)
                .putInt(receiverNodeId)
                .put(trafficClass.getWireId())
                .putLong(attemptId)
                .put(clusterId.getBytes(UTF_8))
                .flip();
    }

    /** Decodes a handshake, and refuses one that is meant for another version, cluster or node. */
    static PeerHandshake decode(ByteBuffer message, PeerSettings settings) throws ProtocolException {
        int version = message.getInt();
        if (version != PROTOCOL_VERSION) {
            throw new ProtocolException("peer protocol version %d is not %d".formatted(version, PROTOCOL_VERSION));
        }
        FeatureRange features = new FeatureRange(message.getInt(), message.getInt());
        if (!features.overlapsRange(FeatureRange.SUPPORTED)) {
            throw new ProtocolException(
                    "the peer supports %s, and this release %s".formatted(features, FeatureRange.SUPPORTED));
        }
        int senderNodeId = message.getInt();
        int receiverNodeId = message.getInt();
        TrafficClass trafficClass = TrafficClass.readFrom(message);
        long attemptId = message.getLong();
        String clusterId = UTF_8.decode(message).toString();
        if (!clusterId.equals(settings.clusterId()) || receiverNodeId != settings.localNodeId()) {
            throw new ProtocolException(
                    "node %d expected node %d of another cluster or address".formatted(senderNodeId, receiverNodeId));
        }
        return new PeerHandshake(clusterId, senderNodeId, receiverNodeId, trafficClass, attemptId);
    }
}
