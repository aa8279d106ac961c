package io.livemirror.protocol.transport;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a node needs to talk to its peers.
 *
 * @param peerAddresses gives a node's address, or null if the node is unknown; must not block
 * @param serverTls requires a peer's certificate, which is what authenticates the peer
 */
public record PeerSettings(
        String clusterId,
        int localNodeId,
        InetSocketAddress listenAddress,
        IntFunction<@Nullable InetSocketAddress> peerAddresses,
        @Nullable SslContext serverTls,
        @Nullable SslContext clientTls) {}
