package io.livemirror.workload.cli;

import com.sun.management.OperatingSystemMXBean;
import io.livemirror.server.local.FreePorts;
import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.workload.driver.CpuAffinity;
import io.livemirror.workload.driver.ManagedCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a temporary local cluster. */
final class ClusterOptions {
    private static final long MEBIBYTE = 1 << 20;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            description = "The memory limit of each node. The default depends on the machine.")
    @Nullable
    String memory;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Where to create the cluster's temporary directory.")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the cluster's 100 ports. The default is a free range.")
    @Nullable
    Integer basePort;

    @Option(names = "--keep-files", description = "Leaves the cluster's directory, with its logs, in place.")
    boolean keepsFiles;

    /** Returns the options for a cluster whose nodes default to a fifth of the machine's memory, up to a maximum. */
    LocalClusterOptions createOptions(int maxDefaultMemoryGibibytes) throws IOException {
        return new LocalClusterOptions(
                ManagedCluster.NODE_COUNT,
                basePort == null ? FreePorts.findBasePort() : basePort,
                getMemory(maxDefaultMemoryGibibytes));
    }

    String getMemory(int maxDefaultGibibytes) {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return memory != null
                ? memory
                : Math.clamp(machineBytes / 5 / MEBIBYTE, 1024, 1024L * maxDefaultGibibytes) + "m";
    }

    ManagedCluster startCluster(LocalClusterOptions options, @Nullable CpuAffinity affinity)
            throws IOException, InterruptedException {
        return new ManagedCluster(parentDirectory, options, affinity, keepsFiles, System.out);
    }
}
