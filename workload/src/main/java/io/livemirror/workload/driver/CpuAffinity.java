package io.livemirror.workload.driver;

import io.livemirror.execution.scheduler.IdleCores;
import io.livemirror.server.local.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides this machine's processors between the nodes and this process, with Linux's {@code taskset}. */
public record CpuAffinity(List<Integer> clientCpus, List<Integer> nodeCpus, boolean separatesNodes) {

    /** Gives the clients a quarter of the allowed processors. Returns null if there are fewer than 4, or no Linux. */
    public static @Nullable CpuAffinity divideCpus(boolean separatesNodes) {
        List<Integer> cpus = IdleCores.listAllowedCpus();
        int clientCount = cpus.size() / 4;
        return clientCount == 0
                ? null
                : new CpuAffinity(cpus.subList(0, clientCount), cpus.subList(clientCount, cpus.size()), separatesNodes);
    }

    /** Each scan worker gets an eighth of {@link #nodeCpus}, and all together at most half. The other nodes share or divide the rest. */
    public Map<Integer, String> assignCpuLists(LocalClusterOptions options) {
        int workerCount = options.scanWorkerCount();
        int cpusPerWorker = Math.max(1, nodeCpus.size() / Math.max(8, 2 * workerCount));
        int reservedCount = Math.min(workerCount * cpusPerWorker, nodeCpus.size() / 2);
        int replicaCpuCount = nodeCpus.size() - reservedCount;
        int cpusPerNode = separatesNodes ? Math.max(1, replicaCpuCount / options.nodeCount()) : replicaCpuCount;
        Map<Integer, String> cpuLists = new HashMap<>();
        for (int nodeId = 1; nodeId <= options.nodeCount(); nodeId++) {
            int start = (nodeId - 1) * cpusPerNode % replicaCpuCount;
            cpuLists.put(nodeId, formatCpuList(nodeCpus.subList(start, start + cpusPerNode)));
        }
        for (int workerIndex = 0; workerIndex < workerCount; workerIndex++) {
            int end = nodeCpus.size() - workerIndex * cpusPerWorker % reservedCount;
            cpuLists.put(
                    options.nodeCount() + 1 + workerIndex, formatCpuList(nodeCpus.subList(end - cpusPerWorker, end)));
        }
        return cpuLists;
    }

    public static String formatCpuList(List<Integer> cpus) {
        return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    /** Restricts all threads of this process to {@code cpus}. */
    public static void pinProcess(List<Integer> cpus) throws IOException, InterruptedException {
        String pid = Long.toString(ProcessHandle.current().pid());
        if (!runTaskset("--all-tasks", "--cpu-list", "--pid", formatCpuList(cpus), pid)) {
            throw new IOException("taskset failed for pid=%s and cpus=%s".formatted(pid, formatCpuList(cpus)));
        }
    }

    /** Returns whether it succeeded. It fails if a thread ends while it lists them, so it has three attempts. */
    private static boolean runTaskset(String... arguments) throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder(Stream.concat(Stream.of("taskset"), Stream.of(arguments))
                        .toList())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        for (int attempt = 0; attempt < 3; attempt++) {
            if (command.start().waitFor() == 0) {
                return true;
            }
        }
        return false;
    }

    /**
     * Gives the query threads of {@code nodes} the upper half of the nodes' processors and all their other threads the
     * lower half, or with {@code isReserved} false, gives both all of them. New threads inherit these settings.
     */
    public void reserveQueryCpus(List<ProcessHandle> nodes, boolean isReserved)
            throws IOException, InterruptedException {
        int half = nodeCpus.size() / 2;
        List<Integer> queryCpus = isReserved ? nodeCpus.subList(half, nodeCpus.size()) : nodeCpus;
        List<Integer> otherCpus = isReserved ? nodeCpus.subList(0, half) : nodeCpus;
        for (ProcessHandle node : nodes) {
            runTaskset("--all-tasks", "--cpu-list", "--pid", formatCpuList(otherCpus), Long.toString(node.pid()));
            try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + node.pid() + "/task"))) {
                for (Path thread : threads) {
                    if (isQueryThread(thread)) {
                        runTaskset(
                                "--cpu-list",
                                "--pid",
                                formatCpuList(queryCpus),
                                thread.getFileName().toString());
                    }
                }
            }
        }
    }

    private static boolean isQueryThread(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith("query-");
        } catch (IOException _) {
            // The thread has ended.
            return false;
        }
    }

    public List<Integer> listAllCpus() {
        return Stream.concat(clientCpus.stream(), nodeCpus.stream()).toList();
    }
}
