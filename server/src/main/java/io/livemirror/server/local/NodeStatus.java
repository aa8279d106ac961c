package io.livemirror.server.local;

import io.livemirror.server.config.NodeConfig;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One node of a local cluster.
 *
 * @param pid null if the node is not running
 */
public record NodeStatus(
        int id,
        @Nullable Long pid,
        boolean running,
        boolean scanWorker,
        int sqlPort,
        int ingestPort,
        int httpPort,
        Path dataDirectory,
        Path logFile) {
    public String formatIngestAddress() {
        return NodeConfig.LOOPBACK_HOST + ":" + ingestPort;
    }

    public String formatJdbcUrl() {
        return "jdbc:postgresql://%s:%d/livemirror?user=livemirror".formatted(NodeConfig.LOOPBACK_HOST, sqlPort);
    }
}
