package io.livemirror.workload.cli;

import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.workload.bench.Report;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.peer.DuckDbDriver;
import io.livemirror.workload.suite.SuiteBenchmark;
import io.livemirror.workload.suite.SuiteData;
import io.livemirror.workload.suite.SuiteQuery;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that times a query suite on a cluster and on DuckDB. */
abstract class SuiteCommand extends MeasurementCommand {
    private static final int MAX_DEFAULT_MEMORY_GIBIBYTES = 16;
    private static final double MIN_SCALE_FACTOR = 0.01;

    @Option(names = "--scale-factor", description = "The size of the data.")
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

    @Option(
            names = "--queries",
            split = ",",
            paramLabel = "NAME",
            description = "The queries to run. The default is all.")
    @Nullable
    List<String> queryNames;

    @Option(
            names = "--no-load",
            description = "Uses the rows that an earlier run has loaded into the cluster of --servers.")
    boolean isLoaded;

    abstract SuiteData createData();

    abstract List<SuiteQuery> readQueries() throws IOException;

    @Override
    final Report createReport() throws IOException, SQLException, InterruptedException {
        WorkloadOptions.checkOption(
                scaleFactor >= MIN_SCALE_FACTOR,
                "--scale-factor is " + scaleFactor + ", expected at least " + MIN_SCALE_FACTOR);
        WorkloadOptions.checkOption(
                sourceCount > 0 && runCount > 0,
                "--sources is " + sourceCount + " and --runs is " + runCount + ", expected positive values");
        SuiteBenchmark benchmark = new SuiteBenchmark(createData(), selectQueries(), runCount, System.out);
        DuckDbDriver.requireDriver();
        return benchmark.compareMeasurements(measureCluster(benchmark), benchmark.measureDuckDb());
    }

    private List<SuiteQuery> selectQueries() throws IOException {
        List<SuiteQuery> queries = readQueries();
        List<String> allNames = queries.stream().map(SuiteQuery::name).toList();
        List<String> names = Objects.requireNonNullElse(queryNames, allNames);
        WorkloadOptions.checkOption(
                allNames.containsAll(names), "--queries is " + names + ", expected some of " + allNames);
        return queries.stream().filter(query -> names.contains(query.name())).toList();
    }

    private List<SuiteBenchmark.Measurement> measureCluster(SuiteBenchmark benchmark)
            throws IOException, SQLException, InterruptedException {
        ClusterEndpoints existingCluster = findExistingCluster();
        if (existingCluster != null) {
            return benchmark.measureCluster(existingCluster, sourceCount, isLoaded);
        }
        WorkloadOptions.checkOption(!isLoaded, "--no-load requires --servers");
        LocalClusterOptions defaults = clusterOptions.createOptions(MAX_DEFAULT_MEMORY_GIBIBYTES);
        try (ManagedCluster cluster =
                startCluster(new LocalClusterOptions(nodeCount, defaults.basePort(), defaults.memory()), false)) {
            return benchmark.measureCluster(cluster.getEndpoints(), sourceCount, false);
        }
    }
}
