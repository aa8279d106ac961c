package io.livemirror.workload.verify;

import io.livemirror.core.error.SqlState;
import io.livemirror.workload.bench.Report;
import io.livemirror.workload.bench.TimeWindow;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.FaultWindow;
import io.livemirror.workload.history.History;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one fault cost the clients. docs/benchmark-method.md defines the figures. NaN means that one does not apply. */
record FaultCost(
        long gapMillis,
        long rejoinGapMillis,
        double outageLagMillis,
        double rejoinLagMillis,
        long restartMillis,
        long recoveryMillis,
        double drainRate,
        long dashboardLatencyMillis,
        long refusalCount,
        long errorCount) {
    private static final String ROW_FORMAT = "%-29s %6s %10s %10s %10s %9s %10s %9s %13s %8s %6s";
    static final String HEADER = ROW_FORMAT.formatted(
            "fault (times in ms)",
            "gap",
            "rejoin gap",
            "outage p99",
            "rejoin p99",
            "restart",
            "recovery",
            "drain/s",
            "dashboard p99",
            "refusals",
            "errors");

    /** After the gap, the senders deliver their backlog. The lag of the remaining nodes is measured after that. */
    private static final long RESUMPTION_MICROS = Timestamps.MICROS_PER_SECOND;

    static FaultCost measureFault(History history, FaultWindow fault, List<VisibilityGap> gaps) {
        TimeWindow window = new TimeWindow(fault.injectedMicros(), fault.endMicros());
        long repairedMicros = fault.repairedMicros();
        VisibilityGap gap = findLongestGap(gaps, window, candidate -> candidate.startMicros() < repairedMicros);
        VisibilityGap rejoinGap = findLongestGap(gaps, window, candidate -> candidate.startMicros() >= repairedMicros);
        List<Observation> probes = window.selectObservations(history.observations(), QueryRole.PROBE);
        // Clients of the faulty node get no answer, which says nothing about the others.
        List<Observation> outageProbes = probes.stream()
                .filter(probe -> probe.answer() != null
                        && probe.sentMicros() >= gap.endMicros() + RESUMPTION_MICROS
                        && probe.receivedMicros() < repairedMicros)
                .toList();
        List<Observation> rejoinProbes = probes.stream()
                .filter(probe -> probe.scheduledMicros() >= repairedMicros && !isConnectionFailure(probe))
                .toList();
        long recoveryMicros = Math.max(0, findLastStaleMicros(probes) - repairedMicros);
        List<Observation> dashboards = window.selectObservations(history.observations(), QueryRole.DASHBOARD);
        List<Observation> answered =
                dashboards.stream().filter(query -> query.answer() != null).toList();
        long refusalCount = dashboards.stream().filter(Observation::wasRefused).count();
        return new FaultCost(
                gap.getMicros() / 1000,
                rejoinGap.getMicros() / 1000,
                computeLagPercentile(outageProbes),
                computeLagPercentile(rejoinProbes),
                fault.restartMicros() / 1000,
                recoveryMicros / 1000,
                computeDrainRate(history, fault, recoveryMicros),
                Math.round(Distribution.ofLatency(answered).getPercentile(99)),
                refusalCount,
                dashboards.size() - answered.size() - refusalCount);
    }

    List<Long> listTimes() {
        return List.of(gapMillis, rejoinGapMillis, restartMillis, recoveryMillis, dashboardLatencyMillis);
    }

    List<@Nullable BigDecimal> listLags() {
        return Arrays.asList(Report.roundFigure(outageLagMillis), Report.roundFigure(rejoinLagMillis));
    }

    String formatRow(String faultName) {
        return ROW_FORMAT.formatted(
                faultName,
                gapMillis,
                rejoinGapMillis,
                formatFigure(outageLagMillis),
                formatFigure(rejoinLagMillis),
                restartMillis,
                recoveryMillis,
                formatFigure(drainRate),
                dashboardLatencyMillis,
                refusalCount,
                errorCount);
    }

    /** Such a probe went to a node that was not running. Its client sends the next one to another node. */
    private static boolean isConnectionFailure(Observation probe) {
        String state = probe.sqlState();
        return state != null && (state.startsWith("08") || state.equals(SqlState.ADMIN_SHUTDOWN.getCode()));
    }

    private static String formatFigure(double value) {
        return Double.isNaN(value) ? "-" : "%.0f".formatted(value);
    }

    private static VisibilityGap findLongestGap(
            List<VisibilityGap> gaps, TimeWindow window, Predicate<VisibilityGap> filter) {
        return gaps.stream()
                .filter(gap -> window.containsTime(gap.endMicros()) && filter.test(gap))
                .max(Comparator.comparingLong(VisibilityGap::getMicros))
                .orElse(new VisibilityGap(window.startMicros(), window.startMicros()));
    }

    private static double computeLagPercentile(List<Observation> probes) {
        return probes.isEmpty() ? Double.NaN : Distribution.ofLag(probes).getPercentile(99);
    }

    /** The lag that remains after a repair is the backlog. It has drained once the last stale probe was sent. */
    private static long findLastStaleMicros(List<Observation> probes) {
        return probes.stream()
                .filter(probe -> probe.answer() == null
                        ? !isConnectionFailure(probe)
                        : probe.sentMicros() - probe.answer().snapshotMicros() > VisibilityGap.INTERRUPTION_MICROS)
                .mapToLong(Observation::sentMicros)
                .max()
                .orElse(0);
    }

    /** Returns the changes per second that became visible from the end of the senders' silence until the recovery. */
    private static double computeDrainRate(History history, FaultWindow fault, long recoveryMicros) {
        if (!fault.name().equals(Fault.BACKLOG.toString()) || recoveryMicros == 0) {
            return Double.NaN;
        }
        long drainedMicros =
                fault.repairedMicros() - fault.injectedMicros() + recoveryMicros - VisibilityGap.INTERRUPTION_MICROS;
        return (double) history.workload().rate() * drainedMicros / recoveryMicros;
    }
}
