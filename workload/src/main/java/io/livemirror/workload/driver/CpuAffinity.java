package io.livemirror.workload.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides this machine's processors between the nodes and this process, with Linux's {@code taskset}. */
public record CpuAffinity(List<Integer> clientCpus, List<Integer> nodeCpus) {
    private static final Path STATUS_FILE = Path.of("/proc/self/status");
    private static final String ALLOWED_CPUS_FIELD = "Cpus_allowed_list:";

    /** Gives the clients a quarter of the allowed processors. Returns null if there are fewer than 4, or no Linux. */
    public static @Nullable CpuAffinity divideCpus() throws IOException {
        if (!Files.exists(STATUS_FILE)) {
            return null;
        }
        List<Integer> cpus = Files.readAllLines(STATUS_FILE).stream()
                .filter(line -> line.startsWith(ALLOWED_CPUS_FIELD))
                .flatMap(line -> Arrays.stream(
                        line.substring(ALLOWED_CPUS_FIELD.length()).strip().split(",", -1)))
                .map(range -> range.split("-", -1))
                .flatMap(bounds -> IntStream.rangeClosed(
                                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                        .boxed())
                .toList();
        int clientCount = cpus.size() / 4;
        return clientCount == 0
                ? null
                : new CpuAffinity(cpus.subList(0, clientCount), cpus.subList(clientCount, cpus.size()));
    }

    public static String formatCpuList(List<Integer> cpus) {
        return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    /** Restricts all threads of this process to {@code cpus}. */
    public static void pinProcess(List<Integer> cpus) throws IOException, InterruptedException {
        List<String> command = List.of(
                "taskset",
                "--all-tasks",
                "--cpu-list",
                "--pid",
                formatCpuList(cpus),
                Long.toString(ProcessHandle.current().pid()));
        // taskset fails if a thread ends while it lists them.
        for (int attempt = 0; attempt < 3; attempt++) {
            if (new ProcessBuilder(command)
                            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                            .start()
                            .waitFor()
                    == 0) {
                return;
            }
        }
        throw new IOException("command failed: " + String.join(" ", command));
    }

    public List<Integer> listAllCpus() {
        return Stream.concat(clientCpus.stream(), nodeCpus.stream()).toList();
    }
}
