package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * A node and the addresses that it advertises.
 *
 * @param draining whether its replicas are being moved to other nodes
 * @param gatewayOnly whether it only serves sessions. Such a node is always draining, so it receives no replica.
 * @param scanWorker whether it also runs long scans over the object store. Such a node is always gateway-only.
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
        boolean gatewayOnly,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean scanWorker) {
    public NodeDefinition {
        gatewayOnly |= scanWorker;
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
            boolean draining,
            boolean gatewayOnly) {
        this(id, host, sqlPort, ingestPort, httpPort, peerPort, zone, draining, gatewayOnly, false);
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
        return new NodeDefinition(
                id, host, sqlPort, ingestPort, httpPort, peerPort, zone, isDraining, gatewayOnly, scanWorker);
    }

    public boolean wasDrainedByOperator() {
        return draining && !gatewayOnly;
    }
}
