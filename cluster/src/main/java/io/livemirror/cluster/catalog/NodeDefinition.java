package io.livemirror.cluster.catalog;

/**
 * A node and the addresses that it advertises.
 *
 * @param draining whether its replicas are being moved to other nodes
 */
public record NodeDefinition(
        int id, String host, int sqlPort, int ingestPort, int httpPort, int peerPort, String zone, boolean draining) {
    public NodeDefinition withDraining(boolean isDraining) {
        return new NodeDefinition(id, host, sqlPort, ingestPort, httpPort, peerPort, zone, isDraining);
    }
}
