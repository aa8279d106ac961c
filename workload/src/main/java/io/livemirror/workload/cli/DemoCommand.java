package io.livemirror.workload.cli;

import io.livemirror.server.cli.Subcommand;
import io.livemirror.server.local.FreePorts;
import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.driver.ProgressMeter;
import io.livemirror.workload.driver.QueryDriver;
import io.livemirror.workload.driver.QueryMix;
import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.query.QueryRole;
import io.livemirror.workload.query.QueryTemplate;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code livemirror demo}. */
@Command(
        name = "demo",
        description = "Starts 3 nodes and a generator sized to this machine, and shows the lag and a live query.")
public final class DemoCommand implements Subcommand, Callable<Integer> {
    private static final int PREFERRED_BASE_PORT = 5440;
    private static final int MAX_WARM_UP_SECONDS = 8;
    /** Below this, bin/livemirror also turns off the optimizing compiler; see journal/decisions/small-machines.md. */
    private static final int MIN_LARGE_MACHINE_CORE_COUNT = 8;

    private static final QueryMix QUERY_MIX = new QueryMix(3, 0, 0, 0, true);

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            defaultValue = "30s",
            description = "How long to run after a short warm-up.")
    Duration duration = Duration.ZERO;

    @Option(names = "--rate", paramLabel = "N", description = "Changes per second. The default depends on the machine.")
    @Nullable
    Long rate;

    @Mixin
    ClusterOptions clusterOptions = new ClusterOptions();

    /** Set by an interrupt, which stops the nodes while the query still runs. That failure is not reported. */
    private volatile boolean isExiting;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> isExiting = true));
        if (clusterOptions.basePort == null && FreePorts.reserveRange(PREFERRED_BASE_PORT)) {
            clusterOptions.basePort = PREFERRED_BASE_PORT;
        }
        int coreCount = Runtime.getRuntime().availableProcessors();
        boolean isSmallMachine = coreCount < MIN_LARGE_MACHINE_CORE_COUNT;
        LocalClusterOptions options = clusterOptions.createOptions(isSmallMachine ? 1 : 4);
        long machineRate = Math.min(1_000_000, (isSmallMachine ? 2_500L : 20_000L) * coreCount);
        Workload workload = new Workload(
                1,
                isSmallMachine ? 4 : Math.min(3 * coreCount, 48),
                (isSmallMachine ? 20 : 10) * machineRate,
                rate == null ? machineRate : rate,
                ChangeMix.DEFAULT,
                Timestamps.getCurrentMicros());
        PrintStream output = System.out;
        try (ManagedCluster cluster = clusterOptions.startCluster(options, null);
                LoadRun run = new LoadRun(
                        cluster.getEndpoints(),
                        workload,
                        IntStream.range(0, workload.sourceCount()).boxed().toList(),
                        QUERY_MIX,
                        // At a low rate, the CPU time depends on the batch count and not on the change count.
                        Duration.ofMillis(isSmallMachine ? 10 : 5),
                        output);
                QuerySession session = new QuerySession(
                        cluster.getEndpoints(),
                        0,
                        new QuerySession.Settings(QueryDriver.ANALYST_TIMEOUT, Duration.ZERO, true))) {
            run.loadRows();
            output.printf(
                    """

                    %d sources commit %,d changes/s to the tables parcel, orders, scan_event and hub_load.
                      Connect:  psql -h 127.0.0.1 -p %3$d -U livemirror livemirror   (or: bin/livemirror sql --port %3$d)
                      Console:  http://%4$s/
                      Query:    %5$s

                    """,
                    workload.sourceCount(),
                    workload.rate(),
                    options.basePort(),
                    cluster.getEndpoints().httpAddresses().getFirst(),
                    QueryTemplate.STUCK_PARCELS.createQuery(0).formatSql());
            run.startLoad(0);
            ProgressMeter meter = new ProgressMeter(run);
            output.println("Warming up while the nodes compile their code");
            warmUp(meter, session);
            long endMicros = Timestamps.getCurrentMicros() + Timestamps.toMicros(duration);
            for (long dueMicros = Timestamps.getCurrentMicros(); dueMicros < endMicros; ) {
                dueMicros = Math.max(dueMicros + Timestamps.MICROS_PER_SECOND, Timestamps.getCurrentMicros());
                Timestamps.sleepUntil(dueMicros);
                meter.finishInterval();
                String line = meter.formatRateAndLag() + "  " + queryStuckParcels(session);
                if (!isExiting) {
                    output.println(line);
                }
            }
        }
        output.println("Stopped the nodes.");
        return 0;
    }

    /** Repeats the query until snapshots arrive within the freshness limit for a second, or the warm-up times out. */
    private static void warmUp(ProgressMeter meter, QuerySession session) throws InterruptedException {
        long endMicros = Timestamps.getCurrentMicros() + MAX_WARM_UP_SECONDS * Timestamps.MICROS_PER_SECOND;
        while (Timestamps.getCurrentMicros() < endMicros) {
            queryStuckParcels(session);
            Thread.sleep(Duration.ofSeconds(1));
            meter.finishInterval();
            List<Observation> probes = meter.listObservations(QueryRole.PROBE);
            if (!probes.isEmpty()
                    && Distribution.ofSnapshotAge(probes).getPercentile(99) < QueryDriver.FRESHNESS_LIMIT.toMillis()) {
                return;
            }
        }
    }

    private static String queryStuckParcels(QuerySession session) {
        Observation observation =
                session.executeQuery(QueryTemplate.STUCK_PARCELS, 0, Timestamps.getCurrentMicros(), false);
        Observation.Answer answer = observation.answer();
        if (answer == null) {
            return "the query failed: " + observation.errorMessage();
        }
        return "%,9d stuck parcels as of %d ms before the query, which took %d ms"
                .formatted(
                        answer.totals()[0],
                        Math.max(0, observation.sentMicros() - answer.snapshotMicros()) / 1000,
                        (observation.receivedMicros() - observation.sentMicros()) / 1000);
    }
}
