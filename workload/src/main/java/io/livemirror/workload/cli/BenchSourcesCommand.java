package io.livemirror.workload.cli;

import io.livemirror.workload.bench.Report;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.shards.ShardBenchmark;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code livemirror bench-sources}. */
@Command(
        name = "bench-sources",
        aliases = "bench-postgres",
        description =
                "Writes to PostgreSQL or MySQL servers at a fixed rate, mirrors them, measures the lag, and checks every answer.")
public final class BenchSourcesCommand extends MeasurementCommand {
    private static final int MAX_DEFAULT_MEMORY_GIBIBYTES = 8;

    @Option(
            names = "--shards",
            required = true,
            split = ",",
            paramLabel = "URL",
            description =
                    "One database on each server. The benchmark creates and removes the schema livemirror_bench in it. A MySQL URL must name that database.")
    List<String> urls = new ArrayList<>();

    @Option(names = "--rate", paramLabel = "N", description = "The changes per second on each shard.")
    long rate = 73_000;

    @Option(names = "--rows", paramLabel = "N", description = "The rows that each shard has at the start.")
    int rowCount = 1_000_000;

    @Option(
            names = "--dashboards",
            paramLabel = "N",
            description = "The clients that aggregate all rows once a second.")
    int dashboardCount = 40;

    @Mixin
    DurationOptions durations = new DurationOptions();

    @Override
    Report createReport() throws IOException, SQLException, InterruptedException {
        WorkloadOptions.checkOption(
                rate > 0 && rowCount >= 0 && dashboardCount >= 0,
                "--rate must be positive, and --rows and --dashboards not negative");
        WorkloadOptions.checkOption(durations.duration.toSeconds() >= 1, "--duration must be at least 1s");
        WorkloadOptions.checkOption(
                urls.stream().map(ShardBenchmark::isMysqlUrl).distinct().count() == 1,
                "--shards must be all PostgreSQL or all MySQL URLs");
        ShardBenchmark.Settings settings =
                new ShardBenchmark.Settings(urls, rate, rowCount, dashboardCount, durations.warmUp, durations.duration);
        ClusterEndpoints existingCluster = findExistingCluster();
        if (existingCluster != null) {
            return new ShardBenchmark(settings, existingCluster, System.out).runBenchmark();
        }
        try (ManagedCluster cluster = startCluster(clusterOptions.createOptions(MAX_DEFAULT_MEMORY_GIBIBYTES), false)) {
            return new ShardBenchmark(settings, cluster.getEndpoints(), System.out).runBenchmark();
        }
    }
}
