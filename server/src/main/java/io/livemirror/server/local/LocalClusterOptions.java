package io.livemirror.server.local;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.server.config.NodeConfig;
import java.util.Map;

/**
 * How a {@link LocalCluster} starts its nodes.
 *
 * @param scanWorkerCount how many scan workers follow the {@code nodeCount} nodes that hold replicas
 * @param memory the bound of each node, such as {@code 4g}
 * @param cpuLists the CPUs of each node, by node id, as comma-separated numbers; an absent node is not pinned
 * @param peerProxyPorts by node id, the loopback ports through which that node reaches others, by their node id
 * @param stopsWithCaller whether the nodes stop when this process exits, even if it is killed
 * @param usesTls whether every port requires TLS and authentication, with certificates that the first start creates
 */
public record LocalClusterOptions(
        int nodeCount,
        int scanWorkerCount,
        int basePort,
        String memory,
        Map<Integer, String> cpuLists,
        Map<Integer, Map<Integer, Integer>> peerProxyPorts,
        boolean stopsWithCaller,
        boolean usesTls) {
    public static final int DEFAULT_NODE_COUNT = 3;
    public static final int PORT_RANGE_SIZE = 100;

    static final int PORTS_PER_NODE = 4;

    public LocalClusterOptions {
        checkRange("--nodes", nodeCount, 1, PORT_RANGE_SIZE / PORTS_PER_NODE);
        checkRange("--scan-workers", scanWorkerCount, 0, PORT_RANGE_SIZE / PORTS_PER_NODE - nodeCount);
        checkRange("--base-port", basePort, 1, 65_536 - PORT_RANGE_SIZE);
        NodeConfig.parseMemory(memory);
    }

    public LocalClusterOptions(int nodeCount, int basePort, String memory) {
        this(nodeCount, 0, basePort, memory, Map.of(), Map.of(), false, false);
    }

    public LocalClusterOptions withCpuLists(Map<Integer, String> lists) {
        return new LocalClusterOptions(
                nodeCount, scanWorkerCount, basePort, memory, lists, peerProxyPorts, stopsWithCaller, usesTls);
    }

    public LocalClusterOptions withPeerProxyPorts(Map<Integer, Map<Integer, Integer>> ports) {
        return new LocalClusterOptions(
                nodeCount, scanWorkerCount, basePort, memory, cpuLists, ports, stopsWithCaller, usesTls);
    }

    public LocalClusterOptions withStopsWithCaller() {
        return new LocalClusterOptions(
                nodeCount, scanWorkerCount, basePort, memory, cpuLists, peerProxyPorts, true, usesTls);
    }

    public LocalClusterOptions withTls(boolean isEnabled) {
        return new LocalClusterOptions(
                nodeCount, scanWorkerCount, basePort, memory, cpuLists, peerProxyPorts, stopsWithCaller, isEnabled);
    }

    public LocalClusterOptions withScanWorkerCount(int count) {
        return new LocalClusterOptions(
                nodeCount, count, basePort, memory, cpuLists, peerProxyPorts, stopsWithCaller, usesTls);
    }

    public int getProcessCount() {
        return nodeCount + scanWorkerCount;
    }

    public boolean isScanWorker(int nodeId) {
        return nodeId > nodeCount && nodeId <= getProcessCount();
    }

    /** Returns the first of a node's ports: SQL, ingest, HTTP and peer. */
    public int getSqlPort(int nodeId) {
        return basePort + PORTS_PER_NODE * (nodeId - 1);
    }

    public int getPeerPort(int nodeId) {
        return getSqlPort(nodeId) + 3;
    }

    private static void checkRange(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s is %d, which is not from %d to %d".formatted(name, value, minimum, maximum));
        }
    }
}
