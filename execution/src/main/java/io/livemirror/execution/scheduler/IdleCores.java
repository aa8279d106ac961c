package io.livemirror.execution.scheduler;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Measures how many of the cores that this process may use are idle. For one thread. */
public final class IdleCores {
    private static final Path STATUS_FILE = Path.of("/proc/self/status");
    private static final Path STATISTICS_FILE = Path.of("/proc/stat");
    private static final String ALLOWED_CPUS_FIELD = "Cpus_allowed_list:";
    private static final int IDLE_FIELD_INDEX = 4;
    private static final int IO_WAIT_FIELD_INDEX = 5;
    private static final long NANOS_PER_CLOCK_TICK = TimeUnit.MILLISECONDS.toNanos(10);
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final int coreCount = Runtime.getRuntime().availableProcessors();
    private final Set<String> cpuNames =
            listAllowedCpus().stream().map(cpu -> "cpu" + cpu).collect(Collectors.toSet());
    private long previousIdleNanos;
    private long previousProcessNanos;

    /** Returns the numbers of the processors that this process may run on, or none if the OS does not report them. */
    public static List<Integer> listAllowedCpus() {
        return readLines(STATUS_FILE).stream()
                .filter(line -> line.startsWith(ALLOWED_CPUS_FIELD))
                .flatMap(line -> Arrays.stream(
                        line.substring(ALLOWED_CPUS_FIELD.length()).strip().split(",", -1)))
                .map(range -> range.split("-", -1))
                .flatMap(bounds -> IntStream.rangeClosed(
                                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                        .boxed())
                .toList();
    }

    public int getCoreCount() {
        return coreCount;
    }

    /** Returns the mean number of idle cores since the last call, or all cores if the OS does not report it. */
    public double measureIdleCores(long elapsedNanos) {
        if (cpuNames.isEmpty()) {
            return coreCount;
        }
        long idleNanos = 0;
        for (String line : readLines(STATISTICS_FILE)) {
            String[] fields = line.split(" ", IO_WAIT_FIELD_INDEX + 2);
            if (cpuNames.contains(fields[0])) {
                idleNanos += (Long.parseLong(fields[IDLE_FIELD_INDEX]) + Long.parseLong(fields[IO_WAIT_FIELD_INDEX]))
                        * NANOS_PER_CLOCK_TICK;
            }
        }
        long processNanos = SYSTEM.getProcessCpuTime();
        double capacityNanos = (double) elapsedNanos * coreCount;
        // A container's CPU quota can be used up while the machine is idle.
        double fraction = Math.min(
                (idleNanos - previousIdleNanos) / capacityNanos,
                1 - (processNanos - previousProcessNanos) / capacityNanos);
        previousIdleNanos = idleNanos;
        previousProcessNanos = processNanos;
        return fraction * coreCount;
    }

    private static List<String> readLines(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException _) {
            return List.of();
        }
    }
}
