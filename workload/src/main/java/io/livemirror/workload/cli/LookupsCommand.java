package io.livemirror.workload.cli;

import io.livemirror.workload.bench.Report;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.lookup.ClusterTarget;
import io.livemirror.workload.lookup.LookupBenchmark;
import io.livemirror.workload.lookup.LookupData;
import io.livemirror.workload.lookup.LookupTarget;
import io.livemirror.workload.lookup.PostgresTarget;
import io.livemirror.workload.lookup.SelectiveRead;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code livemirror lookups}. */
@Command(
        name = "lookups",
        description =
                "Times reads of few rows while changes arrive, on Livemirror and then on PostgreSQL, and checks every answer.")
public final class LookupsCommand extends MeasurementCommand {
    private static final int MAX_DEFAULT_MEMORY_GIBIBYTES = 4;
    private static final int MIN_PARCEL_COUNT = 1000;

    @Option(names = "--parcels", paramLabel = "N", description = "The number of parcels. Each has three events.")
    int parcelCount = 8_000_000;

    @Option(
            names = "--sources",
            paramLabel = "N",
            description = "The number of sources among which the rows are divided.")
    int sourceCount = 6;

    @Option(names = "--clients", paramLabel = "N", description = "The connections that read at once.")
    int clientCount = 16;

    @Option(names = "--rate", paramLabel = "N", description = "The changes per second.")
    long rate = 10_000;

    @Option(
            names = "--reads",
            split = ",",
            paramLabel = "NAME",
            description = "Some of: ${COMPLETION-CANDIDATES}. The default is all.")
    @Nullable
    List<SelectiveRead> reads;

    @Option(
            names = "--warm-up",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "How long each read runs before it is timed.")
    Duration warmUp = Duration.ofSeconds(5);

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "How long each read is timed.")
    Duration duration = Duration.ofSeconds(5);

    @Option(names = "--peer", paramLabel = "URL", description = "The JDBC URL of a PostgreSQL database to measure too.")
    @Nullable
    String peerUrl;

    @Option(names = "--no-indexes", description = "Creates no secondary index on Livemirror.")
    boolean omitsIndexes;

    @Option(
            names = "--no-load",
            description = "Uses the rows that an earlier run has loaded into the cluster of --servers.")
    boolean isLoaded;

    @Override
    Report createReport() throws IOException, SQLException, InterruptedException {
        WorkloadOptions.checkOption(
                parcelCount >= MIN_PARCEL_COUNT,
                "--parcels is " + parcelCount + ", expected at least " + MIN_PARCEL_COUNT);
        WorkloadOptions.checkOption(
                sourceCount > 0 && clientCount > 0 && duration.isPositive() && rate >= 0,
                "--sources, --clients and --duration must be positive, and --rate not negative");
        ClusterEndpoints existingCluster = findExistingCluster();
        WorkloadOptions.checkOption(!isLoaded || existingCluster != null, "--no-load requires --servers");
        LookupBenchmark benchmark = new LookupBenchmark(
                new LookupData(parcelCount),
                Objects.requireNonNullElse(reads, List.of(SelectiveRead.values())),
                clientCount,
                rate,
                warmUp,
                duration,
                new Report());
        try (LookupTarget peer = peerUrl == null ? null : new PostgresTarget(peerUrl)) {
            if (existingCluster != null) {
                measureCluster(benchmark, existingCluster);
            } else {
                try (ManagedCluster cluster =
                        startCluster(clusterOptions.createOptions(MAX_DEFAULT_MEMORY_GIBIBYTES), false)) {
                    measureCluster(benchmark, cluster.getEndpoints());
                }
            }
            if (peer != null) {
                peer.loadRows(benchmark.data());
                benchmark.measureTarget(peer, true);
            }
        }
        return benchmark.report();
    }

    private void measureCluster(LookupBenchmark benchmark, ClusterEndpoints endpoints)
            throws SQLException, InterruptedException {
        try (LookupTarget target = new ClusterTarget(endpoints, sourceCount)) {
            if (!isLoaded) {
                target.loadRows(benchmark.data());
            }
            benchmark.measureTarget(target, !omitsIndexes);
        }
    }
}
