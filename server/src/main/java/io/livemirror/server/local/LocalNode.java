package io.livemirror.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.PrivateFiles;
import io.livemirror.server.config.NodeConfig;
import io.livemirror.server.node.NodeLauncher;
import io.livemirror.server.node.NodeMain;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The process and files of one node of a local cluster. Only the node's own state is in its data directory. */
final class LocalNode {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration GRACEFUL_STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration EXEC_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final int REPORTED_LOG_LINE_COUNT = 10;

    private final int id;
    private final LocalClusterOptions options;
    private final Path clusterDirectory;
    private final Path configFile;
    private final Path pidFile;
    private final Path logFile;
    private long logStartOffset;

    LocalNode(Path clusterDirectory, int id, LocalClusterOptions options) {
        this.id = id;
        this.options = options;
        this.clusterDirectory = clusterDirectory;
        configFile = clusterDirectory.resolve("run/node-%d.toml".formatted(id));
        pidFile = clusterDirectory.resolve("run/node-%d.pid".formatted(id));
        logFile = clusterDirectory.resolve("logs/node-%d.log".formatted(id));
    }

    NodeStatus getStatus() throws IOException {
        Long pid = findProcess().map(ProcessHandle::pid).orElse(null);
        int sqlPort = options.getSqlPort(id);
        return new NodeStatus(
                id,
                pid,
                pid != null,
                options.isScanWorker(id),
                sqlPort,
                sqlPort + 1,
                sqlPort + 2,
                clusterDirectory.resolve("node-" + id),
                logFile);
    }

    /** Starts the process, and returns it without waiting. */
    Process start() throws IOException {
        PrivateFiles.restrictAccess(Files.createDirectories(clusterDirectory.resolve("run")));
        PrivateFiles.restrictAccess(Files.createDirectories(clusterDirectory.resolve("logs")));
        try (Stream<Path> entries = Files.list(clusterDirectory)) {
            // A directory with other files, such as the user's home, keeps its permissions.
            if (entries.allMatch(entry ->
                    entry.getFileName().toString().matches("cluster\\.json|run|logs|objects|security|node-\\d+"))) {
                PrivateFiles.restrictAccess(clusterDirectory);
            }
        }
        writeConfig();
        List<String> command = new ArrayList<>();
        // Its own session keeps the node running when the terminal closes or sends an interrupt. It has a cost: with
        // Linux's autogroups, the low priority of a node's scans does not yield to the replay of another session.
        if (!options.stopsWithCaller() && Files.isExecutable(SETSID)) {
            command.add(SETSID.toString());
        }
        String cpuList = options.cpuLists().get(id);
        if (cpuList != null) {
            command.addAll(List.of("taskset", "--cpu-list", cpuList));
        }
        command.addAll(NodeLauncher.buildCommand(
                configFile, NodeConfig.parseMemory(options.memory()), options.stopsWithCaller()));
        logStartOffset = logFile.toFile().length();
        Process process = new ProcessBuilder(command)
                .directory(clusterDirectory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
        Files.writeString(pidFile, process.pid() + "\n");
        // While setsid or taskset executes the next program, the command line is empty and the node would seem stopped.
        long startNanos = System.nanoTime();
        while (process.isAlive()
                && !(process.info().command().orElse("").endsWith("/java")
                        && findProcess().isPresent())
                && System.nanoTime() - startNanos < EXEC_TIMEOUT.toNanos()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        return process;
    }

    /** Waits for a process that another command has started. Returns false if it ends before it opens its SQL port. */
    boolean waitUntilListening() throws IOException {
        long startNanos = System.nanoTime();
        while (findProcess().isPresent()) {
            try (Socket socket = new Socket()) {
                socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), options.getSqlPort(id)), 1000);
                return true;
            } catch (IOException e) {
                if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
                    throw new LivemirrorException(
                            SqlState.SYSTEM_ERROR,
                            "node %d is running and does not accept SQL; see %s".formatted(id, logFile),
                            e);
                }
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return false;
    }

    void awaitStarted(Process process) throws IOException {
        long startNanos = System.nanoTime();
        Set<String> printedLines = new HashSet<>();
        while (!readNewLog().contains(NodeMain.STARTED_MESSAGE)) {
            readNewLog()
                    .lines()
                    .filter(line -> line.contains(NodeMain.WAITING_MESSAGE) && printedLines.add(line))
                    .forEach(System.err::println);
            if (!process.isAlive() || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
                List<String> lines = readNewLog()
                        .lines()
                        .filter(line -> !line.contains("incubator"))
                        .toList();
                throw new LivemirrorException(
                        SqlState.SYSTEM_ERROR,
                        "node %d did not start (see --base-port and --memory); the end of %s is:\n%s"
                                .formatted(
                                        id,
                                        logFile,
                                        String.join(
                                                "\n",
                                                lines.subList(
                                                        Math.max(0, lines.size() - REPORTED_LOG_LINE_COUNT),
                                                        lines.size()))));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    void requestStop(boolean forcibly) throws IOException {
        findProcess().ifPresent(forcibly ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
    }

    /** Waits until the process has released its ports and files, and kills it if a graceful stop takes too long. */
    void awaitStopped() throws IOException {
        long startNanos = System.nanoTime();
        while (findProcess().isPresent() || !FreePorts.isFree(options.getSqlPort(id))) {
            if (System.nanoTime() - startNanos > GRACEFUL_STOP_TIMEOUT.toNanos()) {
                if (findProcess().isEmpty()) {
                    break;
                }
                requestStop(true);
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Returns the node's process, and not another one that has reused its pid. */
    private Optional<ProcessHandle> findProcess() throws IOException {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                    .filter(process -> process.info()
                            .commandLine()
                            .orElse("")
                            .contains(NodeLauncher.formatConfigOption(configFile)));
        } catch (NoSuchFileException | NumberFormatException e) {
            return Optional.empty();
        }
    }

    private String readNewLog() throws IOException {
        try (InputStream input = Files.newInputStream(logFile)) {
            input.skipNBytes(logStartOffset);
            return new String(input.readAllBytes(), UTF_8);
        }
    }

    /** The nodes share the machine. A thread for every core on each node would make them preempt each other. */
    private int computeQueryThreadCount() {
        String cpuList = options.cpuLists().get(id);
        int coreCount = cpuList == null ? Runtime.getRuntime().availableProcessors() : cpuList.split(",", -1).length;
        if (options.isScanWorker(id)) {
            return cpuList == null ? Math.ceilDiv(coreCount, options.scanWorkerCount()) : coreCount;
        }
        if (cpuList != null && Collections.frequency(options.cpuLists().values(), cpuList) == 1) {
            return coreCount;
        }
        return Math.ceilDiv(coreCount, Math.ceilDiv(2 * options.nodeCount(), 3));
    }

    private void writeConfig() throws IOException {
        Map<String, Object> config = new LinkedHashMap<>();
        config.put("node_id", id);
        config.put("data_directory", "../node-" + id);
        config.put("object_store", "../objects");
        config.put("sql_port", options.getSqlPort(id));
        config.put("memory", options.memory());
        config.put("query_threads", computeQueryThreadCount());
        if (options.isScanWorker(id)) {
            config.put("scan_worker", true);
        }
        if (options.usesTls()) {
            config.put("security_directory", "../" + LocalCluster.SECURITY_DIRECTORY);
        }
        Map<Integer, String> peerAddresses = new TreeMap<>();
        options.peerProxyPorts()
                .getOrDefault(id, Map.of())
                .forEach((peerId, port) -> peerAddresses.put(peerId, NodeConfig.LOOPBACK_HOST + ":" + port));
        config.put("peer_addresses", peerAddresses);
        new TomlMapper().writeValue(configFile.toFile(), config);
    }
}
