package io.livemirror.workload.cli;

import io.livemirror.server.cli.CredentialOptions;
import io.livemirror.server.cli.Subcommand;
import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.workload.bench.Report;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.CpuAffinity;
import io.livemirror.workload.driver.ManagedCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that measures an existing cluster or a temporary local one, and prints a report. */
abstract class MeasurementCommand implements Subcommand, Callable<Integer> {
    @Option(
            names = "--servers",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The ingest addresses of an empty cluster to use. Each node's SQL port is one lower.")
    private @Nullable List<String> servers;

    @Option(names = "--separate-nodes", description = "Gives each local node its own cores, as on separate machines.")
    private boolean separatesNodes;

    @Option(names = "--no-pinning", description = "Lets the clients and the local nodes share all cores.")
    private boolean sharesCpus;

    @Option(names = "--tls", description = "Requires TLS and authentication on every port of the local nodes.")
    private boolean usesTls;

    @Option(names = "--json", description = "Prints the report as one JSON object on the last line.")
    private boolean printsJson;

    @Mixin
    private CredentialOptions credentialOptions = new CredentialOptions();

    @Mixin
    ClusterOptions clusterOptions = new ClusterOptions();

    abstract Report createReport() throws IOException, SQLException, InterruptedException;

    @Override
    public final Integer call() throws IOException, SQLException, InterruptedException {
        WorkloadOptions.checkOption(
                servers == null || !usesTls, "--tls applies to local nodes; with --servers, give --ca-certificate");
        Report report = createReport();
        report.printReport(System.out, printsJson);
        return report.hasPassed() ? 0 : 1;
    }

    /** Returns the cluster that {@code --servers} names, or null if the command starts its own. */
    final @Nullable ClusterEndpoints findExistingCluster() {
        return servers == null
                ? null
                : ClusterEndpoints.fromIngestAddresses(servers, credentialOptions.createCredentials());
    }

    /** Starts local nodes. If {@code dividesCpus}, they and the clients get separate cores, unless {@code --no-pinning} is given. */
    final ManagedCluster startCluster(LocalClusterOptions options, boolean dividesCpus)
            throws IOException, InterruptedException {
        return clusterOptions.startCluster(
                options.withTls(usesTls), dividesCpus && !sharesCpus ? CpuAffinity.divideCpus(separatesNodes) : null);
    }
}
