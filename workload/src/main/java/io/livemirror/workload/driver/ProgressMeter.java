package io.livemirror.workload.driver;

import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Summarizes a running load since the previous call. */
public final class ProgressMeter {
    private final LoadRun run;
    private final Set<String> reportedErrorStates = new HashSet<>();
    private List<Observation> recentObservations = List.of();
    private int observationCount;
    private long changeCount;
    private long previousMicros;
    private double changeRate;

    public ProgressMeter(LoadRun run) {
        this.run = run;
        this.previousMicros = run.getStartMicros();
    }

    /** Ends the current interval, which the other methods then describe. Throws if a sender has failed. */
    public void finishInterval() {
        run.getChanges().checkFailure();
        long nowMicros = Timestamps.getCurrentMicros();
        long newChangeCount = run.getChanges().getChangeCount();
        changeRate = (newChangeCount - changeCount) * 1e6 / Math.max(1, nowMicros - previousMicros);
        changeCount = newChangeCount;
        previousMicros = nowMicros;
        recentObservations = run.listObservations(observationCount);
        observationCount += recentObservations.size();
    }

    public List<Observation> listObservations(QueryRole role) {
        return Distribution.selectObservations(recentObservations, role, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public String formatRateAndLag() {
        Distribution lag = Distribution.ofLag(listObservations(QueryRole.PROBE));
        return "%4.0f s  %,9.0f changes/s  lag p50 %5.1f p99 %6.1f ms"
                .formatted(
                        (previousMicros - run.getStartMicros()) / 1e6,
                        changeRate,
                        lag.getPercentile(50),
                        lag.getPercentile(99));
    }

    /** Returns the rate, the lag and the latencies of answered queries, and the first error of each kind. */
    public String formatProgress() {
        StringBuilder text = new StringBuilder(formatRateAndLag());
        for (QueryRole role : List.of(QueryRole.PROBE, QueryRole.DASHBOARD, QueryRole.ANALYST, QueryRole.ADDED)) {
            if (role == QueryRole.ADDED && listObservations(role).isEmpty()) {
                continue;
            }
            Distribution latency = Distribution.ofLatency(listObservations(role).stream()
                    .filter(query -> query.answer() != null)
                    .toList());
            text.append("  %s %.0f/%.0f"
                    .formatted(
                            role.name().toLowerCase(Locale.ROOT),
                            latency.getPercentile(50),
                            latency.getPercentile(99)));
        }
        List<Observation> errors = recentObservations.stream()
                .filter(query -> query.answer() == null && !query.wasRefused())
                .toList();
        text.append(" ms  refused %d  errors %d"
                .formatted(
                        recentObservations.stream()
                                .filter(Observation::wasRefused)
                                .count(),
                        errors.size()));
        for (Observation error : errors) {
            if (reportedErrorStates.add(String.valueOf(error.sqlState()))) {
                text.append("\n        %s failed with %s: %s"
                        .formatted(error.template().getName(), error.sqlState(), error.errorMessage()));
            }
        }
        return text.toString();
    }
}
