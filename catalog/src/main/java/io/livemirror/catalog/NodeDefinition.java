package io.livemirror.catalog;

/**
 * A node and the addresses that it advertises.
 *
 * @param draining whether its replicas are being moved to other nodes
 * @param gatewayOnly whether it only serves sessions. Such a node is always draining, so it receives no replica.
 */
public record NodeDefinition(
        int id,
        String host,
        int sqlPort,
        int ingestPort,
        int httpPort,
        int peerPort,
        String zone,
        boolean draining,
        boolean gatewayOnly) {
    public NodeDefinition {
        draining |= gatewayOnly;
    }

    public NodeDefinition(
            int id,
            String host,
            int sqlPort,
            int ingestPort,
            int httpPort,
            int peerPort,
            String zone,
            boolean draining) {
        this(id, host, sqlPort, ingestPort, httpPort, peerPort, zone, draining, false);
    }

    public NodeDefinition withDraining(boolean isDraining) {
        return new NodeDefinition(id, host, sqlPort, ingestPort, httpPort, peerPort, zone, isDraining, gatewayOnly);
    }

    public boolean wasDrainedByOperator() {
        return draining && !gatewayOnly;
    }
}
