package io.livemirror.workload.cli;

import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.workload.bench.Report;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.peer.DuckDbDriver;
import io.livemirror.workload.tpch.TpchBenchmark;
import io.livemirror.workload.tpch.TpchData;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code livemirror tpch}. */
@Command(
        name = "tpch",
        description =
                "Times the 22 TPC-H queries on Livemirror and then on DuckDB, with the same rows and cores, and compares their answers.")
public final class TpchCommand extends MeasurementCommand {
    private static final int MAX_DEFAULT_MEMORY_GIBIBYTES = 16;
    private static final double MIN_SCALE_FACTOR = 0.01;

    @Option(names = "--scale-factor", description = "The size of the data; 1 is about 8.7 million rows.")
    double scaleFactor = 1;

    @Option(names = "--nodes", description = "The number of local nodes, which share all cores.")
    int nodeCount = 1;

    @Option(
            names = "--sources",
            paramLabel = "N",
            description = "The number of sources among which the rows are divided.")
    int sourceCount = 1;

    @Option(names = "--runs", description = "The timed runs of each query, of which the median counts.")
    int runCount = 5;

    @Override
    Report createReport() throws IOException, SQLException, InterruptedException {
        WorkloadOptions.checkOption(
                scaleFactor >= MIN_SCALE_FACTOR,
                "--scale-factor is " + scaleFactor + ", expected at least " + MIN_SCALE_FACTOR);
        WorkloadOptions.checkOption(
                sourceCount > 0 && runCount > 0,
                "--sources is " + sourceCount + " and --runs is " + runCount + ", expected positive values");
        TpchBenchmark benchmark = new TpchBenchmark(new TpchData(scaleFactor), runCount, System.out);
        DuckDbDriver.requireDriver();
        return benchmark.compareMeasurements(measureCluster(benchmark), benchmark.measureDuckDb());
    }

    private List<TpchBenchmark.Measurement> measureCluster(TpchBenchmark benchmark)
            throws IOException, SQLException, InterruptedException {
        ClusterEndpoints existingCluster = findExistingCluster();
        if (existingCluster != null) {
            return benchmark.measureCluster(existingCluster, sourceCount);
        }
        LocalClusterOptions defaults = clusterOptions.createOptions(MAX_DEFAULT_MEMORY_GIBIBYTES);
        try (ManagedCluster cluster =
                startCluster(new LocalClusterOptions(nodeCount, defaults.basePort(), defaults.memory()), false)) {
            return benchmark.measureCluster(cluster.getEndpoints(), sourceCount);
        }
    }
}
