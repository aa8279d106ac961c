package io.livemirror.workload.history;

import io.livemirror.workload.query.QueryRole;
import java.util.Collection;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.DoubleStream;

/** Exact percentiles of durations in milliseconds. A failed query has an infinite duration. */
public final class Distribution {
    private final double[] sortedMillis;

    private Distribution(double[] sortedMillis) {
        this.sortedMillis = sortedMillis;
    }

    public static Distribution ofMillis(DoubleStream millis) {
        return new Distribution(millis.sorted().toArray());
    }

    /** Returns the probes' send times minus their snapshot timestamps. */
    public static Distribution ofLag(Collection<Observation> probes) {
        return create(probes, (observation, answer) -> observation.sentMicros() - answer.snapshotMicros());
    }

    /** Returns the ages of the snapshots when the responses arrived. */
    public static Distribution ofSnapshotAge(Collection<Observation> probes) {
        return create(probes, (observation, answer) -> observation.receivedMicros() - answer.snapshotMicros());
    }

    /** Returns the latencies from the scheduled send times. */
    public static Distribution ofLatency(Collection<Observation> observations) {
        return create(observations, (observation, _) -> observation.receivedMicros() - observation.scheduledMicros());
    }

    /** Returns the observations of clients with {@code role} that were scheduled in {@code [startMicros, endMicros)}. */
    public static List<Observation> selectObservations(
            Collection<Observation> observations, QueryRole role, long startMicros, long endMicros) {
        return observations.stream()
                .filter(observation -> observation.template().getRole() == role
                        && observation.scheduledMicros() >= startMicros
                        && observation.scheduledMicros() < endMicros)
                .toList();
    }

    private static Distribution create(
            Collection<Observation> observations, BiFunction<Observation, Observation.Answer, Long> toMicros) {
        return new Distribution(observations.stream()
                .mapToDouble(observation -> observation.answer() == null
                        ? Double.POSITIVE_INFINITY
                        : toMicros.apply(observation, observation.answer()) / 1000.0)
                .sorted()
                .toArray());
    }

    /** Returns the nearest-rank {@code percentile}, or 0 if there are no values. */
    public double getPercentile(double percentile) {
        return sortedMillis.length == 0
                ? 0
                : sortedMillis[Math.max(0, (int) Math.ceil(percentile / 100 * sortedMillis.length) - 1)];
    }
}
