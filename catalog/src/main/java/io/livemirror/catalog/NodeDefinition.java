package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * A node and the addresses that it advertises.
 *
 * @param draining whether its replicas are being moved to other nodes
 * @param gatewayOnly whether it only serves sessions. Such a node is always draining, so it receives no replica.
 * @param scanWorker whether it also runs long scans over the object store. Such a node is always gateway-only.
 * @param restarting whether its roles are being lent to other nodes until its next process registers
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
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean scanWorker,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean restarting) {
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

    public NodeDefinition(
            int id,
            String host,
            int sqlPort,
            int ingestPort,
            int httpPort,
            int peerPort,
            String zone,
            boolean draining,
            boolean gatewayOnly,
            boolean scanWorker) {
        this(id, host, sqlPort, ingestPort, httpPort, peerPort, zone, draining, gatewayOnly, scanWorker, false);
    }

    public NodeDefinition withRestarting(boolean isRestarting) {
        return new NodeDefinition(
                id,
                host,
                sqlPort,
                ingestPort,
                httpPort,
                peerPort,
                zone,
                draining,
                gatewayOnly,
                scanWorker,
                isRestarting);
    }

    /** Also cancels a planned restart. */
    public NodeDefinition withDraining(boolean isDraining) {
        return new NodeDefinition(
                id, host, sqlPort, ingestPort, httpPort, peerPort, zone, isDraining, gatewayOnly, scanWorker);
    }

    public boolean wasDrainedByOperator() {
        return draining && !gatewayOnly;
    }
}
