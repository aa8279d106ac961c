package io.livemirror.server.local;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.server.config.NodeConfig;
import io.livemirror.server.http.AdministrationClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The operator's procedures on a running {@link LocalCluster}. {@code stepListener} receives the name of each step as it starts. */
public record ClusterMaintenance(LocalCluster cluster, Consumer<String> stepListener) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration WARM_UP_TIMEOUT = Duration.ofMinutes(30);

    /** In a smaller cluster, every source pauses while a node is down. */
    private static final int MIN_PREPARED_NODE_COUNT = 3;

    /** Restarts the nodes one at a time, and returns when the last is warm. */
    public void restartNodes() throws IOException, InterruptedException {
        List<NodeStatus> nodes = cluster.getStatus();
        for (NodeStatus node : nodes) {
            if (!node.running()) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "node %d is not running; run `livemirror cluster start` first".formatted(node.id()));
            }
        }
        boolean canPrepare = nodes.stream().filter(node -> !node.scanWorker()).count() >= MIN_PREPARED_NODE_COUNT;
        for (NodeStatus node : nodes) {
            if (canPrepare) {
                completeAction("prepare-restart", node);
            }
            stepListener.accept("stop " + node.id());
            cluster.stopNode(node.id());
            stepListener.accept("start " + node.id());
            cluster.startNode(node.id());
            waitUntilWarm(node);
        }
    }

    public void drainNode(NodeStatus node) throws IOException, InterruptedException {
        completeAction("drain", node);
    }

    public void waitUntilWarm(NodeStatus node) throws IOException, InterruptedException {
        stepListener.accept("warm-up " + node.id());
        long deadlineNanos = System.nanoTime() + WARM_UP_TIMEOUT.toNanos();
        try (AdministrationClient client = connect(node)) {
            while (!client.isWarm()) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new LivemirrorException(
                            SqlState.QUERY_CANCELED,
                            "node %d is not warm after %d minutes; see system.sources and %s"
                                    .formatted(node.id(), WARM_UP_TIMEOUT.toMinutes(), node.logFile()));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private void completeAction(String action, NodeStatus node) throws IOException, InterruptedException {
        stepListener.accept(action + " " + node.id());
        try (AdministrationClient client = connect(node)) {
            client.completeAction(action, node.id(), _ -> {});
        }
    }

    private AdministrationClient connect(NodeStatus node) throws IOException, InterruptedException {
        return new AdministrationClient(cluster.readCredentials(), NodeConfig.LOOPBACK_HOST + ":" + node.httpPort());
    }
}
