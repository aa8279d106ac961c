package io.livemirror.workload.bench;

import io.livemirror.server.local.LocalCluster;
import io.livemirror.workload.driver.ManagedCluster;
import io.livemirror.workload.driver.SourceFeed;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.history.Acknowledgement;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The overload or outage of a scenario, and the criteria of the recovery from it. */
public final class ScenarioEvent {
    public static final int SILENT_SOURCE_INDEX = 1;
    static final long START_DELAY_MICROS = 20 * Timestamps.MICROS_PER_SECOND;

    /** Lag has recovered once its p99 is within the limit in every later interval of this length. */
    private static final long INTERVAL_MICROS = 10 * Timestamps.MICROS_PER_SECOND;

    private static final double MAX_SAVE_DELAY_MILLIS = 1_000;
    private static final int RESTARTED_NODE_ID = 1;
    private static final int MAX_RESTART_SECONDS = 15;
    private static final int MAX_CLUSTER_RESTART_SECONDS = 20;

    private final Scenario scenario;
    private final TimeWindow measurement;
    private final TimeWindow event;
    private final Report report;
    private volatile long restartMicros = Long.MAX_VALUE;

    ScenarioEvent(Scenario scenario, TimeWindow measurement, Report report) {
        this.scenario = scenario;
        this.measurement = measurement;
        this.report = report;
        long startMicros = measurement.startMicros() + START_DELAY_MICROS;
        event = new TimeWindow(startMicros, startMicros + getEventMicros(scenario));
    }

    /** Returns the shortest measurement in which a recovery can be observed. */
    public static long getMinDurationSeconds(Scenario scenario) {
        return (START_DELAY_MICROS + getEventMicros(scenario) + 2 * INTERVAL_MICROS) / Timestamps.MICROS_PER_SECOND;
    }

    private static long getEventMicros(Scenario scenario) {
        return switch (scenario) {
            case OVERLOAD -> ChangeMix.OVERLOAD_MICROS;
            case RESTART, KILL_ALL -> 0;
            default -> Timestamps.MICROS_PER_MINUTE;
        };
    }

    /** Pauses the scenario's senders for the event, or restarts a node of {@code cluster}. An overload is part of the workload instead. */
    void runEvent(List<SourceFeed> feeds, @Nullable ManagedCluster cluster) throws IOException {
        List<SourceFeed> pausedFeeds = switch (scenario) {
            case CATCH_UP -> feeds;
            case SOURCE_DOWN -> List.of(feeds.get(SILENT_SOURCE_INDEX));
            default -> List.of();
        };
        Timestamps.sleepUntil(event.startMicros());
        pausedFeeds.forEach(feed -> feed.setPaused(true));
        Timestamps.sleepUntil(event.endMicros());
        if (scenario == Scenario.SOURCE_DOWN) {
            evaluateOtherSources(feeds);
        }
        pausedFeeds.forEach(feed -> feed.setPaused(false));
        if (scenario == Scenario.RESTART) {
            LocalCluster nodes = Objects.requireNonNull(cluster).getLocalCluster();
            nodes.killNode(RESTARTED_NODE_ID);
            restartMicros = Timestamps.getCurrentMicros();
            nodes.startNode(RESTARTED_NODE_ID);
        } else if (scenario == Scenario.KILL_ALL) {
            LocalCluster nodes = Objects.requireNonNull(cluster).getLocalCluster();
            nodes.kill();
            restartMicros = Timestamps.getCurrentMicros();
            nodes.start(Objects.requireNonNull(nodes.findOptions()));
            report.putFigure("restart_to_sql_seconds", (Timestamps.getCurrentMicros() - restartMicros) / 1e6);
        }
    }

    /** Returns whether {@code query} was running when the event killed a node. */
    boolean hasInterrupted(Observation query) {
        return scenario.killsNodes()
                && query.scheduledMicros() < event.startMicros()
                && query.receivedMicros() >= event.startMicros();
    }

    /** Reports the time from the start of the node's process until each dashboard has had an answer within its freshness limit. */
    private void evaluateRestart(List<Observation> observations) {
        double seconds = measurement.selectObservations(observations, QueryRole.DASHBOARD).stream()
                .collect(Collectors.toMap(
                        query -> List.of(query.template(), query.parameter()),
                        query -> query.answer() != null && query.sentMicros() > restartMicros
                                ? (query.receivedMicros() - restartMicros) / 1e6
                                : Double.POSITIVE_INFINITY,
                        Math::min))
                .values()
                .stream()
                .reduce(Math::max)
                .orElse(Double.NaN);
        report.putFigure("restart_to_fresh_dashboards_seconds", seconds);
        int maxSeconds = scenario == Scenario.RESTART ? MAX_RESTART_SECONDS : MAX_CLUSTER_RESTART_SECONDS;
        report.requireCondition(
                Double.isNaN(seconds) || seconds < maxSeconds,
                "restart_to_fresh_dashboards_seconds was %.1f, expected less than %d",
                seconds,
                maxSeconds);
    }

    private void evaluateOtherSources(List<SourceFeed> feeds) {
        double saveDelayMillis = feeds.stream()
                .filter(feed -> feed.getSourceIndex() != SILENT_SOURCE_INDEX)
                .map(feed -> feed.readAcknowledgement(false))
                .mapToDouble(saved -> (saved.observedMicros() - saved.watermarkMicros()) / 1000.0)
                .max()
                .orElse(0);
        report.putFigure("other_sources_save_delay_ms", saveDelayMillis);
        report.requireCondition(
                saveDelayMillis < MAX_SAVE_DELAY_MILLIS,
                "other sources were saved %.0f ms late while one was down",
                saveDelayMillis);
    }

    /** Returns the interval from the event's start until lag has recovered, or else until the measurement's end. */
    TimeWindow evaluateRecovery(List<Observation> observations) {
        if (scenario.killsNodes()) {
            evaluateRestart(observations);
        }
        List<Observation> probes = measurement.selectObservations(observations, QueryRole.PROBE);
        long recoveredMicros = Long.MAX_VALUE;
        for (long startMicros = measurement.endMicros() - INTERVAL_MICROS;
                startMicros >= event.endMicros()
                        && computeLagP99(probes, new TimeWindow(startMicros, startMicros + INTERVAL_MICROS))
                                < PassCriteria.MAX_LAG_MILLIS;
                startMicros -= Timestamps.MICROS_PER_SECOND / 2) {
            recoveredMicros = startMicros;
        }
        double recoverySeconds = recoveredMicros == Long.MAX_VALUE
                ? Double.POSITIVE_INFINITY
                : (recoveredMicros - event.endMicros()) / 1e6;
        int maxRecoverySeconds = scenario == Scenario.SOURCE_DOWN ? 5 : 60;
        report.putFigure("recovery_seconds", recoverySeconds);
        report.putSeries(
                "lag_p99_ms_by_10s",
                measurement.splitIntoParts(INTERVAL_MICROS).stream()
                        .mapToDouble(interval -> computeLagP99(probes, interval)));
        report.requireCondition(
                recoverySeconds < maxRecoverySeconds,
                "recovery_seconds was %.1f, expected less than %d",
                recoverySeconds,
                maxRecoverySeconds);
        return new TimeWindow(event.startMicros(), Math.min(recoveredMicros, measurement.endMicros()));
    }

    private static double computeLagP99(List<Observation> probes, TimeWindow interval) {
        List<Observation> selected = interval.selectObservations(probes, QueryRole.PROBE);
        return selected.isEmpty()
                ? Double.POSITIVE_INFINITY
                : Distribution.ofLag(selected).getPercentile(99);
    }

    /** Compares the throughput and the cost of a change during {@code disruption} with those outside it. */
    void reportCosts(TimeWindow disruption, List<Acknowledgement> acknowledgements, ResourceMonitor monitor) {
        TimeWindow behind =
                scenario == Scenario.CATCH_UP ? new TimeWindow(event.endMicros(), disruption.endMicros()) : disruption;
        report.putFigure("behind_rate", Math.round(computeSavedRate(acknowledgements, behind)));
        report.putSeries(
                "saved_rate_by_10s",
                measurement.splitIntoParts(INTERVAL_MICROS).stream()
                        .mapToDouble(interval -> Math.rint(computeSavedRate(acknowledgements, interval))));
        reportPhaseCosts("behind", List.of(behind), acknowledgements, monitor);
        reportPhaseCosts(
                "steady",
                List.of(
                        new TimeWindow(measurement.startMicros(), disruption.startMicros()),
                        new TimeWindow(disruption.endMicros(), measurement.endMicros())),
                acknowledgements,
                monitor);
    }

    private void reportPhaseCosts(
            String phase, List<TimeWindow> windows, List<Acknowledgement> acknowledgements, ResourceMonitor monitor) {
        double changeCount = integrateRate(windows, window -> computeSavedRate(acknowledgements, window));
        ToDoubleFunction<ToDoubleFunction<ResourceSample>> perChange =
                field -> integrateRate(windows, window -> monitor.computeRate(window, field)) / changeCount;
        report.putFigure(
                phase + "_cpu_seconds_per_million_changes", 1e6 * perChange.applyAsDouble(ResourceSample::cpuSeconds));
        report.putFigure(
                phase + "_disk_write_bytes_per_change", perChange.applyAsDouble(ResourceSample::diskWriteBytes));
        report.putFigure(phase + "_spill_bytes_per_change", perChange.applyAsDouble(ResourceSample::getSpillBytes));
    }

    private static double integrateRate(List<TimeWindow> windows, ToDoubleFunction<TimeWindow> rate) {
        return windows.stream()
                .filter(window -> window.getSeconds() > 0)
                .mapToDouble(window -> rate.applyAsDouble(window) * window.getSeconds())
                .sum();
    }

    /** Returns the changes per second that the senders saw saved in {@code window}, from the transactions' mean size. */
    static double computeSavedRate(List<Acknowledgement> acknowledgements, TimeWindow window) {
        long transactionCount = countSavedTransactions(acknowledgements, window.endMicros())
                - countSavedTransactions(acknowledgements, window.startMicros());
        return SourceGenerator.MEAN_SIZE * transactionCount / window.getSeconds();
    }

    private static long countSavedTransactions(List<Acknowledgement> acknowledgements, long micros) {
        return acknowledgements.stream()
                .filter(saved -> saved.observedMicros() <= micros)
                .collect(Collectors.toMap(Acknowledgement::sourceIndex, Acknowledgement::savedSequence, Math::max))
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
