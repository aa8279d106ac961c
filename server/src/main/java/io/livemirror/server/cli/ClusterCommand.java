package io.livemirror.server.cli;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.livemirror.server.config.NodeConfig;
import io.livemirror.server.local.ClusterMaintenance;
import io.livemirror.server.local.LocalCluster;
import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.server.local.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code livemirror cluster}. */
@Command(name = "cluster", description = "Manages a cluster of node processes on this machine.")
final class ClusterCommand {
    private static final String DIRECTORY_DESCRIPTION = "The directory that holds the cluster.";

    @Command(
            name = "start",
            description =
                    "Starts each node that is not running, and returns when they accept SQL. An omitted option keeps its last value.")
    void startCluster(
            @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = DIRECTORY_DESCRIPTION)
                    Path directory,
            @Option(
                            names = "--nodes",
                            paramLabel = "COUNT",
                            description = "The node count; a larger one adds nodes. Initially 3.")
                    @Nullable
                    Integer nodeCount,
            @Option(
                            names = "--scan-workers",
                            paramLabel = "COUNT",
                            description = "How many further nodes hold no replica and run the long scans. Initially 0.")
                    @Nullable
                    Integer scanWorkerCount,
            @Option(
                            names = "--base-port",
                            paramLabel = "PORT",
                            description = "Node 1's SQL port, and the first of 100 ports. Initially 5440.")
                    @Nullable
                    Integer basePort,
            @Option(
                            names = "--memory",
                            paramLabel = "SIZE",
                            description = "The memory bound of each node. Initially 4g.")
                    @Nullable
                    String memory)
            throws IOException {
        LocalCluster cluster = new LocalCluster(directory);
        LocalClusterOptions previous = requireNonNullElse(
                cluster.findOptions(),
                new LocalClusterOptions(
                        LocalClusterOptions.DEFAULT_NODE_COUNT,
                        NodeConfig.DEFAULT_SQL_PORT,
                        NodeConfig.DEFAULT_MEMORY));
        List<NodeStatus> nodes = cluster.start(new LocalClusterOptions(
                        requireNonNullElse(nodeCount, previous.nodeCount()),
                        requireNonNullElse(basePort, previous.basePort()),
                        requireNonNullElse(memory, previous.memory()))
                .withScanWorkerCount(requireNonNullElse(scanWorkerCount, previous.scanWorkerCount())));
        printNodes(nodes);
        NodeStatus first = nodes.getFirst();
        System.out.printf("%nSQL:     psql -h %s -p %d -U livemirror%n", NodeConfig.LOOPBACK_HOST, first.sqlPort());
        System.out.printf("Ingest:  livemirror ingest --servers %s --source NAME FILE%n", first.formatIngestAddress());
        System.out.printf("Console: http://%s:%d/%n", NodeConfig.LOOPBACK_HOST, first.httpPort());
    }

    @Command(name = "status", description = "Lists the nodes, their processes and their ports.")
    void printStatus(
            @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = DIRECTORY_DESCRIPTION)
                    Path directory,
            @Option(names = "--json", description = "Print one JSON object.") boolean printsJson)
            throws IOException {
        List<NodeStatus> nodes = new LocalCluster(directory).getStatus();
        if (printsJson) {
            JsonMapper mapper = JsonMapper.builder()
                    .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
                    .build();
            System.out.println(mapper.writeValueAsString(Map.of("nodes", nodes)));
        } else {
            printNodes(nodes);
        }
    }

    @Command(name = "restart", description = "Restarts the nodes one at a time, while the others do their work.")
    void restartCluster(
            @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = DIRECTORY_DESCRIPTION)
                    Path directory)
            throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(directory);
        new ClusterMaintenance(cluster, System.out::println).restartNodes();
        printNodes(cluster.getStatus());
    }

    @Command(name = "stop", description = "Stops the nodes. Their data stays.")
    void stopCluster(
            @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = DIRECTORY_DESCRIPTION)
                    Path directory)
            throws IOException {
        new LocalCluster(directory).stop();
    }

    private static void printNodes(List<NodeStatus> nodes) {
        TextTable table = new TextTable(List.of("node", "state", "pid", "sql_port", "ingest_port", "http_port", "log"));
        for (NodeStatus node : nodes) {
            table.addRow(List.of(
                    node.id(),
                    (node.running() ? "running" : "stopped") + (node.scanWorker() ? " (scan worker)" : ""),
                    node.pid() == null ? "" : node.pid(),
                    node.sqlPort(),
                    node.ingestPort(),
                    node.httpPort(),
                    node.logFile()));
        }
        System.out.print(table.format());
    }
}
