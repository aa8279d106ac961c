package io.livemirror.workload.verify;

import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.ProgressMeter;
import io.livemirror.workload.driver.QueryMix;
import io.livemirror.workload.history.FaultWindow;
import io.livemirror.workload.history.History;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a workload with its queries while a schedule of faults is injected, and records the history. */
public record FaultTest(
        Workload workload,
        List<Fault> schedule,
        Duration interval,
        Duration outage,
        Duration minimumDuration,
        Duration tick,
        PrintStream progress) {

    private static final long PROGRESS_INTERVAL_MICROS = 5 * Timestamps.MICROS_PER_SECOND;
    private static final int MIN_BULK_CHANGE_COUNT = 200_000;
    private static final long FULL_QUERY_LOAD_RATE = 500_000;

    /** Returns a mix that keeps the tables' size, so that files are soon rewritten, and that changes keys. */
    public static ChangeMix createChangeMix(List<Fault> schedule, long rate) {
        ChangeMix mix = ChangeMix.SOAK.withKeyChanges();
        return schedule.contains(Fault.KILL_DURING_LARGE_TRANSACTION)
                ? mix.withBulkTransactions(
                        Math.clamp(rate, MIN_BULK_CHANGE_COUNT, 1_000_000), 365 * Timestamps.MICROS_PER_DAY)
                : mix;
    }

    /** Without {@code nodeFaults}, the schedule runs once and the caller injects other faults from outside. */
    public History recordHistory(ClusterEndpoints endpoints, @Nullable NodeFaults nodeFaults)
            throws IOException, SQLException, InterruptedException {
        try (LoadRun run = new LoadRun(
                endpoints,
                workload,
                IntStream.range(0, workload.sourceCount()).boxed().toList(),
                createQueryMix(),
                tick,
                progress)) {
            run.loadRows();
            run.startLoad(0);
            progress.println("The load started at " + Timestamps.toInstant(run.getStartMicros()));
            long endMicros = run.getStartMicros() + Timestamps.toMicros(minimumDuration);
            FaultInjector injector = new FaultInjector(run, nodeFaults, interval, outage);
            ProgressMeter meter = new ProgressMeter(run);
            List<FaultWindow> windows = new ArrayList<>();
            injector.awaitRecovery();
            List<Fault> round = schedule.stream()
                    .sorted(Comparator.comparing(fault -> fault != Fault.KILL_DURING_LARGE_TRANSACTION))
                    .toList();
            do {
                for (Fault fault : round) {
                    Thread.sleep(interval);
                    progress.println("Injecting " + fault);
                    windows.add(injector.injectFault(fault));
                    reportProgress(meter);
                }
                round = round.stream()
                        .filter(fault -> fault != Fault.KILL_DURING_LARGE_TRANSACTION)
                        .toList();
            } while (nodeFaults != null && !round.isEmpty() && Timestamps.getCurrentMicros() < endMicros);
            while (Timestamps.getCurrentMicros() < endMicros) {
                Timestamps.sleepUntil(Math.min(endMicros, Timestamps.getCurrentMicros() + PROGRESS_INTERVAL_MICROS));
                reportProgress(meter);
            }
            injector.awaitRecovery();
            run.scheduleEnd(Timestamps.getCurrentMicros());
            run.awaitChanges();
            return run.finishRun(windows);
        }
    }

    /** Scales the clients with the rate, up to the benchmark's probes and dashboards, so that a small machine keeps up. */
    private QueryMix createQueryMix() {
        double scale = Math.min(1, (double) workload.rate() / FULL_QUERY_LOAD_RATE);
        return new QueryMix(
                Math.max(3, (int) (21 * scale)), Math.max(8, (int) (40 * scale)), 30, Math.max(0.5, 2 * scale), true);
    }

    private void reportProgress(ProgressMeter meter) {
        meter.finishInterval();
        progress.println(meter.formatProgress());
    }
}
