package io.livemirror.workload.cli;

import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.workload.bench.Report;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.history.History;
import io.livemirror.workload.verify.Fault;
import io.livemirror.workload.verify.FaultReport;
import io.livemirror.workload.verify.FaultTest;
import io.livemirror.workload.verify.NodeFaults;
import io.livemirror.workload.verify.PeerNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code livemirror verify}. */
@Command(
        name = "verify",
        description = "Injects faults into a cluster under load, and checks what clients saw against each promise.")
public final class VerifyCommand extends MeasurementCommand {
    private static final int MAX_DEFAULT_MEMORY_GIBIBYTES = 8;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            description =
                    "The schedule, from: ${COMPLETION-CANDIDATES}. The default is all of them, or only redelivery with --servers.")
    @Nullable
    List<Fault> faults;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            defaultValue = "0s",
            description = "The least time under load. A local cluster repeats the schedule until then.")
    Duration duration = Duration.ZERO;

    @Option(
            names = "--interval",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            defaultValue = "3s",
            description = "The time between a recovery and the next fault or restart.")
    Duration interval = Duration.ZERO;

    @Option(
            names = "--outage",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            defaultValue = "3s",
            description = "The time between a fault and its repair.")
    Duration outage = Duration.ZERO;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Writes the history to FILE, as gzip-compressed JSON.")
    @Nullable
    Path historyFile;

    @Option(names = "--check", paramLabel = "FILE", description = "Only checks a history that an earlier run wrote.")
    @Nullable
    Path checkedFile;

    @Mixin
    WorkloadOptions workloadOptions =
            new WorkloadOptions(10_000L * Runtime.getRuntime().availableProcessors(), 2_000_000);

    @Override
    Report createReport() throws IOException, SQLException, InterruptedException {
        History history = checkedFile == null ? recordHistory() : History.readFile(checkedFile);
        if (historyFile != null) {
            history.writeFile(historyFile);
        }
        return new FaultReport(history, System.out).createReport();
    }

    private History recordHistory() throws IOException, SQLException, InterruptedException {
        WorkloadOptions.checkOption(
                workloadOptions.startTime == null, "verify generates all sources itself and takes no --start-time");
        ClusterEndpoints existingCluster = findExistingCluster();
        List<Fault> schedule =
                faults != null ? faults : existingCluster == null ? List.of(Fault.values()) : List.of(Fault.REDELIVERY);
        FaultTest test = new FaultTest(
                workloadOptions.createWorkload(FaultTest.createChangeMix(schedule, workloadOptions.getRate())),
                schedule,
                interval,
                outage,
                duration,
                workloadOptions.tick,
                System.out);
        if (existingCluster != null) {
            WorkloadOptions.checkOption(
                    schedule.stream().noneMatch(Fault::concernsNode),
                    "with --servers, the only supported faults are redelivery and backlog");
            return test.recordHistory(existingCluster, null);
        }
        LocalClusterOptions options = clusterOptions.createOptions(MAX_DEFAULT_MEMORY_GIBIBYTES);
        try (PeerNetwork network = new PeerNetwork(options, schedule.contains(Fault.PARTITION));
                ManagedCluster cluster = startCluster(options.withPeerProxyPorts(network.getProxyPorts()), true)) {
            return test.recordHistory(cluster.getEndpoints(), new NodeFaults(cluster, network));
        }
    }
}
