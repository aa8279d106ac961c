package io.livemirror.workload.driver;

import io.livemirror.server.config.NodeConfig;
import io.livemirror.server.local.LocalCluster;
import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.server.local.NodeStatus;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/** A temporary local cluster. Its processes and files are removed when it is closed or this process exits. */
public final class ManagedCluster implements AutoCloseable {
    public static final int NODE_COUNT = 3;

    private final Path directory;
    private final LocalCluster cluster;
    private final @Nullable CpuAffinity affinity;
    private final ClusterEndpoints endpoints;
    private final boolean keepsFiles;
    private final PrintStream progress;
    private boolean closed;

    /**
     * Starts the nodes in a new directory under {@code parentDirectory}.
     *
     * @param affinity the processors of the nodes and of this process, or null to pin nothing
     */
    public ManagedCluster(
            Path parentDirectory,
            LocalClusterOptions options,
            @Nullable CpuAffinity affinity,
            boolean keepsFiles,
            PrintStream progress)
            throws IOException, InterruptedException {
        this.directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "livemirror-");
        this.cluster = new LocalCluster(directory);
        this.affinity = affinity;
        this.keepsFiles = keepsFiles;
        this.progress = progress;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        Map<Integer, String> cpuLists = affinity == null ? Map.of() : affinity.assignCpuLists(options);
        if (affinity != null) {
            CpuAffinity.pinProcess(affinity.clientCpus());
        }
        List<NodeStatus> nodes = cluster.start(options.withCpuLists(cpuLists).withStopsWithCaller());
        this.endpoints = ClusterEndpoints.fromIngestAddresses(
                nodes.stream()
                        .filter(node -> !node.scanWorker())
                        .map(NodeStatus::formatIngestAddress)
                        .toList(),
                cluster.readCredentials());
        progress.printf(
                "Started %d nodes with --memory %s in %s%s%n",
                nodes.size(),
                options.memory(),
                directory,
                affinity == null
                        ? ""
                        : ", on %d cores; the clients have %d"
                                .formatted(
                                        affinity.nodeCpus().size(),
                                        affinity.clientCpus().size()));
    }

    public ClusterEndpoints getEndpoints() {
        return endpoints;
    }

    public LocalCluster getLocalCluster() {
        return cluster;
    }

    public Path getDirectory() {
        return directory;
    }

    /** Starts one more node, which {@link #getEndpoints} does not list. */
    public NodeStatus addNode() throws IOException {
        LocalClusterOptions previous = Objects.requireNonNull(cluster.findOptions());
        LocalClusterOptions options = new LocalClusterOptions(
                        previous.nodeCount() + 1, previous.basePort(), previous.memory())
                .withTls(previous.usesTls())
                .withStopsWithCaller();
        return cluster.start(affinity == null ? options : options.withCpuLists(affinity.assignCpuLists(options)))
                .getLast();
    }

    /** Returns the HTTP addresses of all nodes, also of those that were added or have stopped. */
    public List<String> listHttpAddresses() {
        return listNodes().stream()
                .map(node -> NodeConfig.LOOPBACK_HOST + ":" + node.httpPort())
                .toList();
    }

    /** Returns the processes of the nodes that are running. */
    public List<ProcessHandle> listProcesses() {
        return listNodes().stream()
                .flatMap(node -> Stream.ofNullable(node.pid()))
                .flatMap(pid -> ProcessHandle.of(pid).stream())
                .toList();
    }

    private List<NodeStatus> listNodes() {
        try {
            return cluster.getStatus();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the size of the nodes' files and the object store. */
    public long measureDiskBytes() {
        return measureBytes(directory.toFile());
    }

    /** Calls {@link CpuAffinity#reserveQueryCpus}. Returns false, with no effect, if the nodes are not pinned. */
    public boolean reserveQueryCpus(boolean isReserved) throws IOException, InterruptedException {
        if (affinity != null) {
            affinity.reserveQueryCpus(listProcesses(), isReserved);
        }
        return affinity != null;
    }

    /** Removes the cluster and moves this process to the processors that the nodes had. */
    public void stopAndTakeOverNodeCpus() throws IOException, InterruptedException {
        close();
        if (affinity != null) {
            CpuAffinity.pinProcess(affinity.nodeCpus());
        }
    }

    /** Also prints the errors in the nodes' logs, which would otherwise be deleted unseen. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        try {
            cluster.kill();
            for (NodeStatus node : cluster.getStatus()) {
                printFirstError(node);
            }
            if (affinity != null) {
                CpuAffinity.pinProcess(affinity.listAllCpus());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } finally {
            if (!keepsFiles) {
                IoUtil.delete(directory.toFile(), true);
            }
        }
    }

    private void printFirstError(NodeStatus node) throws IOException {
        if (Files.exists(node.logFile())) {
            try (Stream<String> lines = Files.lines(node.logFile(), StandardCharsets.ISO_8859_1)) {
                lines.dropWhile(line -> !line.contains("ERROR") && !line.contains("OutOfMemoryError"))
                        .limit(8)
                        .forEach(line -> progress.printf("node %d: %s%n", node.id(), line));
            }
        }
    }

    /** Uses {@link File}, which ignores the files that the nodes delete meanwhile. */
    private static long measureBytes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children)
                        .mapToLong(ManagedCluster::measureBytes)
                        .sum();
    }
}
