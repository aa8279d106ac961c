package io.livemirror.workload.verify;

import io.livemirror.workload.bench.Report;
import io.livemirror.workload.history.CheckReport;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.FaultWindow;
import io.livemirror.workload.history.History;
import io.livemirror.workload.history.HistoryChecker;
import io.livemirror.workload.history.Invariant;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import java.io.PrintStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Checks a fault test's history, and measures what each fault cost the clients. */
public record FaultReport(History history, PrintStream progress) {
    /** The nodes' code is not compiled yet at the start. */
    private static final long WARM_UP_MICROS = 5 * Timestamps.MICROS_PER_SECOND;

    public Report createReport() {
        Report report = new Report();
        List<VisibilityGap> gaps = VisibilityGap.listGaps(history);
        Map<String, Object> timesByFault = new LinkedHashMap<>();
        Map<String, Object> lagsByFault = new LinkedHashMap<>();
        progress.println(FaultCost.HEADER);
        for (FaultWindow fault : history.faults()) {
            FaultCost cost = FaultCost.measureFault(history, fault, gaps);
            progress.println(cost.formatRow(fault.name()));
            String key = (timesByFault.size() + 1) + ":" + fault.name();
            timesByFault.put(key, cost.listTimes());
            lagsByFault.put(key, cost.listLags());
            if (!Double.isNaN(cost.drainRate())) {
                report.putFigure("backlog_drain_rate", Math.round(cost.drainRate()));
            }
        }
        report.putFigure("offered_rate", history.workload().rate());
        report.putFigure("fault_count", history.faults().size());
        report.putFigure("gap_rejoin_restart_recovery_p99_ms_by_fault", timesByFault);
        report.putFigure("outage_rejoin_lag_p99_ms_by_fault", lagsByFault);
        report.putFigure(
                "other_gaps_second_and_ms",
                gaps.stream()
                        .filter(gap -> gap.getMicros() > VisibilityGap.INTERRUPTION_MICROS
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

    private boolean isHealthy(long micros) {
        return micros > history.startMicros() + WARM_UP_MICROS
                && history.faults().stream()
                        .noneMatch(fault -> micros >= fault.injectedMicros() && micros < fault.endMicros());
    }
}
