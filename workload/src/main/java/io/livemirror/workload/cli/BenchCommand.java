package io.livemirror.workload.cli;

import io.livemirror.server.config.NodeConfig;
import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.workload.bench.Benchmark;
import io.livemirror.workload.bench.BenchmarkSettings;
import io.livemirror.workload.bench.PeerBenchmark;
import io.livemirror.workload.bench.Report;
import io.livemirror.workload.bench.Scenario;
import io.livemirror.workload.bench.ScenarioEvent;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.driver.QueryMix;
import io.livemirror.workload.generator.InjectedDefect;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import io.livemirror.workload.peer.DuckDbPeer;
import io.livemirror.workload.peer.Peer;
import io.livemirror.workload.peer.PostgresPeer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code livemirror bench}. */
@Command(
        name = "bench",
        description = "Measures freshness lag and query latency at a fixed change rate, and checks every answer.")
public final class BenchCommand extends MeasurementCommand {
    private static final String LARGE_WORKLOAD_MEMORY = "1536m";
    private static final double LARGE_WORKLOAD_ANALYST_RATE = 0.1;

    @Mixin
    DurationOptions durations = new DurationOptions();

    @Option(
            names = "--column-updates",
            paramLabel = "ORDER",
            description = "With --workload large, every change updates one column. One of: uniform, backfill.")
    private ChangeMix.@Nullable ColumnUpdateOrder columnUpdateOrder;

    @Option(names = "--scenario", paramLabel = "NAME", description = "One of: ${COMPLETION-CANDIDATES}.")
    Scenario scenario = Scenario.DEFAULT;

    @Option(
            names = "--bulk-size",
            paramLabel = "N",
            description = "The changes per bulk transaction in the large-transaction scenario.")
    int bulkChangeCount = 1_000_000;

    @Option(
            names = "--clients",
            paramLabel = "N",
            description =
                    "The connections that a scenario adds. The defaults are 60 scans, 600 cursors or analysts, or 240 dashboards.")
    @Nullable
    Integer clientCount;

    @Option(
            names = "--analyst-rate",
            paramLabel = "N",
            description = "The analysts' scans per second. The default is 2, or 0.1 with --workload large.")
    private @Nullable Double analystRate;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "The number of local nodes. The default is 3, or 1 with --workload large.")
    private @Nullable Integer nodeCount;

    @Option(
            names = "--scan-workers",
            paramLabel = "N",
            description = "Adds local scan workers, each on an eighth of the nodes' cores.")
    private int scanWorkerCount;

    @Option(names = "--no-queries", description = "Runs only the lag probes.")
    boolean omitsQueries;

    @Option(names = "--no-cache", description = "Turns aggregate_cache off for dashboards and analysts.")
    boolean omitsCache;

    @Option(
            names = "--indexes",
            description = "Indexes parcel by tracking_code and by order_id, in the default workload.")
    boolean createsIndexes;

    @Option(
            names = "--evict-page-cache",
            description = "Keeps the local nodes' files out of the page cache, as --workload large always does.")
    boolean evictsPageCache;

    @Option(
            names = "--inject",
            paramLabel = "DEFECT",
            description = "Corrupts one transaction, which must fail the run. One of: ${COMPLETION-CANDIDATES}.")
    @Nullable
    InjectedDefect defect;

    @Option(
            names = "--peer",
            paramLabel = "PEER",
            description = "Sends the changes to 'duckdb', or to a PostgreSQL JDBC URL, instead.")
    @Nullable
    String peerName;

    @Option(
            names = "--peer-connections",
            paramLabel = "N",
            description = "The number of connections that apply changes to PostgreSQL.")
    int peerConnectionCount = 16;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Writes the times, gateway and result of every query to FILE, as gzip-compressed JSON.")
    @Nullable
    Path historyFile;

    @Option(
            names = "--defer-check",
            description = "Leaves the answers in --history to `verify --check`. The report lists that as a failure.")
    boolean defersCheck;

    @Mixin
    WorkloadOptions workloadOptions = new WorkloadOptions(1_800_000, 200_000_000);

    @Override
    Report createReport() throws IOException, SQLException, InterruptedException {
        long rate = workloadOptions.getRate();
        double analystRate = getAnalystRate();
        WorkloadOptions.checkOption(rate > 0, "--rate is " + rate + ", expected a positive value");
        WorkloadOptions.checkOption(
                analystRate >= 0.001 && analystRate <= 1000,
                "--analyst-rate is " + analystRate + ", expected 0.001 to 1000");
        WorkloadOptions.checkOption(!defersCheck || historyFile != null, "--defer-check needs --history");
        WorkloadOptions.checkOption(durations.duration.toSeconds() >= 5, "--duration must be at least 5s");
        WorkloadOptions.checkOption(
                clientCount == null || clientCount > 0, "--clients is " + clientCount + ", expected a positive value");
        WorkloadOptions.checkOption(
                workloadOptions.kind == WorkloadKind.DEFAULT || (peerName == null && !scenario.needsDefaultWorkload()),
                (peerName == null ? "--scenario " + scenario : "--peer") + " needs --workload default");
        if (scenario == Scenario.PARTIAL_UPDATES || scenario == Scenario.WHOLE_ROW_UPDATES) {
            workloadOptions.kind = WorkloadKind.DIVERSE;
        }
        if (scenario == Scenario.SINGLE_SOURCE) {
            workloadOptions.sourceCount = 1;
        }
        WorkloadOptions.checkOption(
                columnUpdateOrder == null || (isLarge() && scenario == Scenario.DEFAULT),
                "--column-updates needs --workload large, and no --scenario");
        Workload workload = workloadOptions.createWorkload(
                columnUpdateOrder == null
                        ? scenario.createChangeMix(rate, bulkChangeCount, durations.warmUp)
                        : ChangeMix.createColumnUpdates(columnUpdateOrder));
        WorkloadOptions.checkOption(
                columnUpdateOrder == null || workload.getPreloadedRowCount(Table.LARGE_SCAN_EVENT) > 0,
                "--column-updates needs more --rows");
        if (scenario.hasEvent()) {
            checkEventOptions(workload);
        }
        if (peerName != null) {
            try (Peer peer = peerName.equalsIgnoreCase("duckdb")
                    ? new DuckDbPeer()
                    : new PostgresPeer(peerName, peerConnectionCount)) {
                return new PeerBenchmark(peer, workload, System.out)
                        .runBenchmark(durations.warmUp, durations.duration, workloadOptions.tick);
            }
        }
        ClusterEndpoints existingCluster = findExistingCluster();
        WorkloadOptions.checkOption(
                existingCluster == null
                        || (nodeCount == null
                                && !scenario.killsNodes()
                                && !scenario.hasMaintenance()
                                && scenario != Scenario.SLOW_NODE),
                "--nodes and the scenarios that start or pause nodes need local nodes, not --servers");
        WorkloadOptions.checkOption(
                (!scenario.hasMaintenance() && scenario != Scenario.SLOW_NODE)
                        || Objects.requireNonNullElse(nodeCount, isLarge() ? 1 : ManagedCluster.NODE_COUNT) >= 3,
                "--scenario %s needs at least 3 --nodes".formatted(scenario));
        WorkloadOptions.checkOption(
                scenario != Scenario.ADD_NODE || scanWorkerCount == 0,
                "--scenario add-node cannot be combined with --scan-workers");
        WorkloadOptions.checkOption(
                existingCluster == null || (scanWorkerCount == 0 && scenario != Scenario.SCAN_SCALING),
                "--scan-workers and --scenario scan-scaling need local nodes, not --servers");
        if (existingCluster == null && isLarge() && clusterOptions.memory == null) {
            clusterOptions.memory = LARGE_WORKLOAD_MEMORY;
        }
        BenchmarkSettings settings = createSettings(workload, existingCluster == null);
        if (existingCluster != null) {
            return new Benchmark(settings, existingCluster, null, System.out).runBenchmark(defersCheck);
        }
        LocalClusterOptions defaults = clusterOptions.createOptions(getMaxDefaultGibibytes());
        int localNodeCount = Objects.requireNonNullElse(nodeCount, isLarge() ? 1 : defaults.nodeCount());
        try (ManagedCluster cluster = startCluster(
                new LocalClusterOptions(localNodeCount, defaults.basePort(), defaults.memory())
                        .withScanWorkerCount(scanWorkerCount),
                true)) {
            return new Benchmark(settings, cluster.getEndpoints(), cluster, System.out).runBenchmark(defersCheck);
        }
    }

    private boolean isLarge() {
        return workloadOptions.kind == WorkloadKind.LARGE;
    }

    private double getAnalystRate() {
        return Objects.requireNonNullElse(
                analystRate, isLarge() ? LARGE_WORKLOAD_ANALYST_RATE : QueryMix.DEFAULT.analystRate());
    }

    private void checkEventOptions(Workload workload) {
        long minSeconds = ScenarioEvent.getMinDurationSeconds(scenario);
        WorkloadOptions.checkOption(
                durations.duration.toSeconds() >= minSeconds,
                "--scenario %s needs a --duration of at least %ds".formatted(scenario, minSeconds));
        WorkloadOptions.checkOption(
                peerName == null && workloadOptions.listSourceIndexes().size() == workload.sourceCount(),
                "--scenario %s cannot be combined with --peer or --partition".formatted(scenario));
        WorkloadOptions.checkOption(
                scenario != Scenario.SOURCE_DOWN || workload.sourceCount() > ScenarioEvent.SILENT_SOURCE_INDEX,
                "--scenario source-down needs at least 2 --sources");
    }

    /** The diverse workload's rows are three times as large, and its updates read them. */
    private int getMaxDefaultGibibytes() {
        return workloadOptions.kind == WorkloadKind.DIVERSE ? 32 : 16;
    }

    private BenchmarkSettings createSettings(Workload workload, boolean isLocal) {
        QueryMix queryMix = omitsQueries || scenario == Scenario.SCAN_COMPARISON
                ? QueryMix.PROBES_ONLY
                : QueryMix.DEFAULT.withAggregateCache(!omitsCache).withAnalystRate(getAnalystRate());
        queryMix = scenario == Scenario.SCAN_SCALING ? queryMix.withoutAnalysts() : queryMix;
        WorkloadOptions.checkOption(
                !createsIndexes || workload.kind().getTables().contains(Table.PARCEL),
                "--indexes needs a workload with the table parcel");
        WorkloadOptions.checkOption(isLocal || !evictsPageCache, "--evict-page-cache needs local nodes");
        boolean hasMemoryLimit = isLocal || clusterOptions.memory != null;
        long memoryLimitBytes = hasMemoryLimit
                ? NodeConfig.parseMemory(clusterOptions.getMemory(getMaxDefaultGibibytes()))
                : Long.MAX_VALUE;
        return new BenchmarkSettings(
                scenario,
                clientCount == null ? scenario.getDefaultClientCount() : clientCount,
                workload,
                scenario == Scenario.SOURCE_DOWN
                        ? queryMix.withExcludedSource(ScenarioEvent.SILENT_SOURCE_INDEX)
                        : queryMix,
                durations.warmUp,
                durations.duration,
                workloadOptions.tick,
                memoryLimitBytes,
                defect,
                workloadOptions.listSourceIndexes(),
                workloadOptions.getStartMicros(),
                historyFile,
                createsIndexes,
                evictsPageCache || workload.kind() == WorkloadKind.LARGE);
    }
}
