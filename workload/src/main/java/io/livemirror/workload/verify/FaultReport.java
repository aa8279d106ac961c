package io.livemirror.workload.verify;

import io.livemirror.workload.bench.Report;
import io.livemirror.workload.bench.TimeWindow;
import io.livemirror.workload.history.CheckReport;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.FaultWindow;
import io.livemirror.workload.history.History;
import io.livemirror.workload.history.HistoryChecker;
import io.livemirror.workload.history.Invariant;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import io.livemirror.workload.query.QueryTemplate;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/** Checks a fault test's history, and measures what each fault cost the clients. */
public record FaultReport(History history, PrintStream progress) {
    /** A longer gap outside the schedule's faults is reported as an interruption. */
    private static final long INTERRUPTION_MICROS = 250 * Timestamps.MICROS_PER_MILLI;
    /** The nodes' code is not compiled yet at the start. */
    private static final long WARM_UP_MICROS = 5 * Timestamps.MICROS_PER_SECOND;

    /** A time during which the newest snapshot that any probe had received did not advance. */
    private record Gap(long startMicros, long endMicros) {
        long getMicros() {
            return endMicros - startMicros;
        }
    }

    public Report createReport() {
        Report report = new Report();
        List<Gap> gaps = listGaps();
        Map<String, Object> figuresByFault = new LinkedHashMap<>();
        progress.printf(
                "%-30s %8s %14s %10s %10s %16s %9s %7s%n",
                "fault",
                "gap ms",
                "rejoin gap ms",
                "restart s",
                "recovery s",
                "dashboard p99 ms",
                "refusals",
                "errors");
        for (FaultWindow fault : history.faults()) {
            figuresByFault.put((figuresByFault.size() + 1) + ":" + fault.name(), measureFault(fault, gaps));
        }
        report.putFigure("offered_rate", history.workload().rate());
        report.putFigure("fault_count", history.faults().size());
        report.putFigure("gap_rejoin_restart_recovery_p99_ms_by_fault", figuresByFault);
        report.putFigure(
                "other_gaps_second_and_ms",
                gaps.stream()
                        .filter(gap -> gap.getMicros() > INTERRUPTION_MICROS
                                && isHealthy(gap.startMicros())
                                && isHealthy(gap.endMicros()))
                        .limit(40)
                        .map(gap -> List.of(
                                (gap.startMicros() - history.startMicros()) / Timestamps.MICROS_PER_SECOND,
                                gap.getMicros() / 1000))
                        .toList());
        List<Observation> probes =
                Distribution.selectObservations(history.observations(), QueryRole.PROBE, 0, Long.MAX_VALUE);
        report.putFigure(
                "healthy_lag_p99_ms",
                Distribution.ofLag(probes.stream()
                                .filter(probe -> isHealthy(probe.sentMicros()) && isHealthy(probe.receivedMicros()))
                                .toList())
                        .getPercentile(99));
        CheckReport checks = HistoryChecker.checkHistory(history);
        progress.printf("%-30s %10s %10s%n", "invariant", "checks", "violations");
        for (Invariant invariant : Invariant.values()) {
            progress.printf(
                    "%-30s %10d %10d%n",
                    invariant.name().toLowerCase(Locale.ROOT),
                    checks.getCheckCount(invariant),
                    checks.getViolationCount(invariant));
        }
        report.addChecks(checks);
        return report;
    }

    /** Prints a row for {@code fault}, and returns its first five figures in milliseconds. */
    private List<Long> measureFault(FaultWindow fault, List<Gap> gaps) {
        TimeWindow window = new TimeWindow(fault.injectedMicros(), fault.endMicros());
        long gapMillis = findLongestMillis(
                gaps, gap -> window.containsTime(gap.endMicros()) && gap.startMicros() < fault.repairedMicros());
        long rejoinGapMillis = findLongestMillis(
                gaps, gap -> window.containsTime(gap.endMicros()) && gap.startMicros() >= fault.repairedMicros());
        // The lag that remains after a repair is the backlog. It has drained once the last stale probe was sent.
        long recoveredMicros = window.selectObservations(history.observations(), QueryRole.PROBE).stream()
                .filter(probe -> probe.answer() == null
                        || probe.sentMicros() - probe.answer().snapshotMicros() > INTERRUPTION_MICROS)
                .mapToLong(Observation::sentMicros)
                .max()
                .orElse(0);
        long recoveryMillis = Math.max(0, recoveredMicros - fault.repairedMicros()) / 1000;
        List<Observation> dashboards = window.selectObservations(history.observations(), QueryRole.DASHBOARD);
        long latencyMillis = Math.round(Distribution.ofLatency(dashboards.stream()
                        .filter(query -> query.answer() != null)
                        .toList())
                .getPercentile(99));
        progress.printf(
                "%-30s %8d %14d %10.1f %10.1f %16d %9d %7d%n",
                fault.name(),
                gapMillis,
                rejoinGapMillis,
                fault.restartMicros() / 1e6,
                recoveryMillis / 1e3,
                latencyMillis,
                dashboards.stream().filter(Observation::wasRefused).count(),
                dashboards.stream()
                        .filter(query -> query.answer() == null && !query.wasRefused())
                        .count());
        return List.of(gapMillis, rejoinGapMillis, fault.restartMicros() / 1000, recoveryMillis, latencyMillis);
    }

    private static long findLongestMillis(List<Gap> gaps, Predicate<Gap> filter) {
        return gaps.stream().filter(filter).mapToLong(Gap::getMicros).max().orElse(0) / 1000;
    }

    private List<Gap> listGaps() {
        List<Gap> gaps = new ArrayList<>();
        long newestSnapshotMicros = 0;
        long advancedMicros = history.startMicros();
        for (Observation observation : history.observations().stream()
                .sorted(Comparator.comparingLong(Observation::receivedMicros))
                .toList()) {
            Observation.Answer answer = observation.answer();
            if (observation.template() == QueryTemplate.PROBE
                    && answer != null
                    && answer.snapshotMicros() > newestSnapshotMicros) {
                gaps.add(new Gap(advancedMicros, observation.receivedMicros()));
                newestSnapshotMicros = answer.snapshotMicros();
                advancedMicros = observation.receivedMicros();
            }
        }
        return gaps;
    }

    private boolean isHealthy(long micros) {
        return micros > history.startMicros() + WARM_UP_MICROS
                && history.faults().stream()
                        .noneMatch(fault -> micros >= fault.injectedMicros() && micros < fault.endMicros());
    }
}
